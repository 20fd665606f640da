package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import java.util.List;

/** Counts the work of a node that the number of its log records does not show: deliveries and reads. */
public final class LoadCounter implements StateListener {
    private static final int READS_PER_OPERATION = 8;

    private long deliveryCount;
    private long readCount;

    public void recordReads(int queryCount) {
        readCount += queryCount;
    }

    @Override
    public void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, List<PayoutRow> answered, long position) {
        deliveryCount += batch.getIdempotencyKeysCount();
    }

    /** Returns the work since the node started, in operations that each count as one log record. */
    public long getOperationCount() {
        return deliveryCount + readCount / READS_PER_OPERATION;
    }
}
