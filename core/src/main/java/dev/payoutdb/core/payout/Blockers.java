package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.Blocker;

/** The sentences that explain each {@link Blocker}. They are only shown: programs decide by the blocker's code. */
public final class Blockers {
    private Blockers() {}

    public static String describeBlocker(Blocker blocker) {
        return switch (blocker) {
            case NO_BLOCKER, UNRECOGNIZED -> "";
            case STATE_UNAVAILABLE -> "The node is loading or repairing its state.";
            case GATEWAY_FENCE_PENDING -> "The gateways are not fenced yet.";
            case RECONCILIATION_PENDING -> "The cross-check of logs and receipts is still running.";
            case CONTRADICTIONS_OPEN ->
                "Sources contradict each other. An operator must review and settle the contradictions.";
            case RECEIPT_KEYS_UNKNOWN ->
                "An invalid receipt does not tell which payout it is for or replaces. Ask the bank, and settle the contradictions with those keys in withhold_keys.";
            case RESTORE_EPOCH_PENDING ->
                "The shard's data is older than the provider's receipt log. A restore epoch is about to start.";
            case RESTORE_CHECK_PENDING ->
                "After a restart of its witnesses, the shard first waits for the bank's lag bound, 5 minutes by default, and reads the receipt log. That needs a gateway that reaches the bank, and no operator.";
            case FIRST_READ_PENDING ->
                "The provider's receipt log has not been read to its end yet. That needs a gateway that reaches the bank, and no operator.";
            case FENCE_CONFIRMATION_PENDING ->
                "An operator must confirm that the old gateways are stopped or their bank credentials revoked, and that the bank holds no unprocessed request from them.";
            case BANK_LIST_UNCONFIRMED ->
                "An operator must confirm that the lost payouts went to no bank that the topology omits.";
            case RECEIPT_READ_PENDING ->
                "The provider's receipt log has not been read since the operator's confirmation.";
            case CLAIM_REBUILD_PENDING -> "The key claims are not rebuilt from all shards yet.";
            case FILE_REBUILD_PENDING ->
                "After a restore, a forced failover or an upgrade, the shard first reads the recent payouts of every shard.";
            case SIGN_OFF_PENDING -> "A gap ledger is not signed off.";
            case OUTBOX_PAUSED -> "An operator has paused the outbox.";
        };
    }
}
