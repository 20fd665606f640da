package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** Observes changes of the applied state. Within an epoch, every change of a visible field is reported. */
public interface StateListener {
    /** The record at {@code position} added a claim. */
    default void onClaimAdded(String idempotencyKey, String accountId, long position) {}

    /** The record at {@code position} created or changed {@code payout}, and with it its account. {@code payout} is a live row, and must not be kept. */
    default void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {}

    /** The record at {@code position} closed {@code batch} with {@code outcome}, whose receipts are applied. */
    default void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, long position) {}

    /** The applied position has advanced. Called after a run of records, when the state may be read. */
    default void onApplied() {}

    /** The state was discarded, and will be replaced by a snapshot. */
    default void onReload() {}
}
