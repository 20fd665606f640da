package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Notes when this node saw each refusal of the bank, and when the newest accepted request was sent, in any role. A refusal precedes
 * that time whatever the wall clocks say, so a new primary continues its predecessor's wait. All times are monotonic. See journal/refused-requests.md.
 */
public final class RefusalTimes implements StateListener {
    private final LongSupplier monotonicClock;
    private final Map<Long, Long> seenAtMsByBatchPosition = new HashMap<>();
    private final Map<Long, Long> openedAtMsByBatchPosition = new HashMap<>();
    private long acceptedSentAtMs = ShardContext.NEVER_MS;

    private RefusalTimes(LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    public static RefusalTimes observeState(ShardState state, LongSupplier monotonicClock) {
        RefusalTimes times = new RefusalTimes(monotonicClock);
        state.addListener(times);
        return times;
    }

    /** Returns a time at which the open batch at {@code position}, which has a refusal, already had its present state. */
    public long getRefusedByMs(long position) {
        return seenAtMsByBatchPosition.getOrDefault(position, monotonicClock.getAsLong());
    }

    /** Records that the bank has accepted a request of any shard, which was sent at {@code sentAtMs}. */
    public void recordAcceptance(long sentAtMs) {
        acceptedSentAtMs = Math.max(acceptedSentAtMs, sentAtMs);
    }

    /** Returns when the newest accepted request was sent. An answer can arrive long after later requests were refused. */
    public long getAcceptedSentAtMs() {
        return acceptedSentAtMs;
    }

    @Override
    public void onBatchOpened(long position) {
        openedAtMsByBatchPosition.put(position, monotonicClock.getAsLong());
    }

    @Override
    public void onBatchUpdated(long position, StoredBatch batch) {
        if (batch.hasRefusal()) {
            seenAtMsByBatchPosition.put(position, monotonicClock.getAsLong());
        }
    }

    @Override
    public void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, List<PayoutRow> answered, long position) {
        seenAtMsByBatchPosition.remove(outcome.getBatchPosition());
        Long openedAtMs = openedAtMsByBatchPosition.remove(outcome.getBatchPosition());
        if (openedAtMs != null && outcome.getReceiptsCount() > 0) {
            recordAcceptance(openedAtMs);
        }
    }

    @Override
    public void onReload() {
        seenAtMsByBatchPosition.clear();
        openedAtMsByBatchPosition.clear();
    }
}
