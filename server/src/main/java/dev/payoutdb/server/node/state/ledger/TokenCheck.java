package dev.payoutdb.server.node.state.ledger;

/** How a session token's entry for a shard relates to a node's applied log. */
public sealed interface TokenCheck {
    /** The record is applied. */
    record Reached() implements TokenCheck {}

    /** The record may still be applied. */
    record NotReached() implements TokenCheck {}

    /** The epoch {@code ledgerEpoch} started without the record, because it was forced or its disks were old. */
    record Lost(long ledgerEpoch) implements TokenCheck {}

    /** No such record was ever committed. */
    record Invalid() implements TokenCheck {}
}
