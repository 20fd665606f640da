package dev.payoutdb.server.node.state;

/** What a caller asks {@link StateView#findBlocker} to permit. */
public enum ShardOperation {
    /** Show a stored payout or account. */
    READ_ROWS,

    /** Rely on a stored row or claim having every payment of its key, as the replay of a write does. */
    TRUST_ROWS,

    /** Conclude from the absence of a row that the bank has no payment from this cluster under its key. */
    PROVE_ABSENCE,

    /** Claim a key or commit a payout that the state lacks. */
    WRITE_NEW_KEY,

    /** Stop a payout that this cluster has not sent. */
    CANCEL,

    /** Conclude from the absence of a batch that neither this cluster nor an earlier system has sent a payout. */
    PROVE_UNSENT,

    /** Admit payouts to a batch. */
    SEND
}
