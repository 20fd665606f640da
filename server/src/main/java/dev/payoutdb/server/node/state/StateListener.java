package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import java.util.List;

/** Observes changes of the applied state. */
public interface StateListener {
    /** All records of {@code chunk} are applied. Only the state's header may be read. */
    default void onChunkApplied(LogChunk chunk) {}

    /** The record at {@code position} opened a batch. */
    default void onBatchOpened(long position) {}

    /** The open batch at {@code position} was refused, or became overdue. */
    default void onBatchUpdated(long position, StoredBatch batch) {}

    /** The record at {@code position} closed {@code batch} with {@code outcome}, whose receipts are applied.
     * {@code answered} has the row of each receipt, which must not be kept. */
    default void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, List<PayoutRow> answered, long position) {}

    /** The applied position has advanced. Called after a run of records, when the state may be read. */
    default void onApplied() {}

    /** The state was discarded, and will be replaced by a snapshot. */
    default void onReload() {}
}
