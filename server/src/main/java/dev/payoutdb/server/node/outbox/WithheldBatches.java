package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Prepares payouts that must be sent although an outage may hide their manual delivery: the trial that tests whether submissions work
 * again, and those that recurring outages hold. Their first batch is never handed over, which makes them uncertain, so that nobody
 * delivers them. They are sent once the bank's log has been read a lag bound later. A later primary learns from the gateway that
 * these batches are abandoned. See journal/bank-outages.md.
 */
final class WithheldBatches {
    /** A batch that the gate has refused for this long returns to the outbox, so that it cannot block the others. */
    private static final long PERMIT_TIMEOUT_MS = 15_000;

    /** A slower read has probably used up the bank's quota. A 429 for these payouts would cost another lag bound and read. */
    private static final long SLOW_READ_MS = 5_000;

    private static final long QUOTA_RECOVERY_MS = 3_000;

    private final ShardContext context;
    private final CommitLog commitLog;
    private final OutageGuard outageGuard;
    private final SendGate gate;
    private final NavigableSet<Long> positions = new TreeSet<>();
    private int payoutCount;

    /** When the newest batch became uncertain. */
    private long uncertainSinceMs = Long.MAX_VALUE;

    private long readyAtMs = Long.MAX_VALUE;
    private long refusedSinceMs = Long.MAX_VALUE;

    WithheldBatches(ShardContext context, CommitLog commitLog, OutageGuard outageGuard, SendGate gate) {
        this.context = context;
        this.commitLog = commitLog;
        this.outageGuard = outageGuard;
        this.gate = gate;
    }

    boolean isWithheld(long position) {
        return positions.contains(position);
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    /** Counts the payouts that were withheld since there were none. */
    int getPayoutCount() {
        return isEmpty() ? 0 : payoutCount;
    }

    /** Withholds the batch of {@code memberCount} payouts that was just appended at {@code position}. */
    void withholdBatch(long position, int memberCount) {
        payoutCount = getPayoutCount() + memberCount;
        positions.add(position);
        uncertainSinceMs = Long.MAX_VALUE;
        refusedSinceMs = Long.MAX_VALUE;
        readyAtMs = Long.MAX_VALUE;
        commitLog.awaitApplied(appendOutcome(position, Disposition.OVERDUE), () -> {
            if (isWithheld(position) && positions.last() == position) {
                uncertainSinceMs = context.getMonotonicMs();
            }
        });
    }

    /** Returns whether the state has every manual delivery of the payouts. Otherwise it starts a due read. */
    boolean isReady() {
        if (isEmpty() || uncertainSinceMs == Long.MAX_VALUE) {
            return false;
        }
        long nowMs = context.getMonotonicMs();
        if (readyAtMs == Long.MAX_VALUE && outageGuard.requestReadPastLagBound(uncertainSinceMs)) {
            long readMs = nowMs - uncertainSinceMs - outageGuard.getLagBoundMs();
            readyAtMs = nowMs + (readMs >= SLOW_READ_MS ? QUOTA_RECOVERY_MS : 0);
        }
        return nowMs >= readyAtMs;
    }

    /**
     * Returns the oldest batch to the outbox, and returns up to {@code limit} of its keys that pass the gate again. A batch that is
     * appended next admits those that are still unpaid. The caller has checked {@link #isReady}.
     */
    List<String> takeKeys(int limit) {
        long nowMs = context.getMonotonicMs();
        StoredBatch batch = context.getState().getOpenBatches().get(positions.first());
        List<String> members = batch == null ? List.of() : batch.getBatch().getIdempotencyKeysList();
        List<String> keys = members.stream()
                .filter(key -> gate.takePermit(context.getState().getPayoutView(key), 0))
                .limit(limit)
                .toList();
        refusedSinceMs = Math.min(refusedSinceMs, nowMs);
        if (!keys.isEmpty() || members.isEmpty() || nowMs - refusedSinceMs >= PERMIT_TIMEOUT_MS) {
            refusedSinceMs = Long.MAX_VALUE;
            appendOutcome(positions.removeFirst(), Disposition.ABANDONED);
        }
        return keys;
    }

    /** Returns every batch to the outbox. */
    void releaseAll() {
        while (!isEmpty()) {
            appendOutcome(positions.removeFirst(), Disposition.ABANDONED);
        }
    }

    private long appendOutcome(long position, Disposition disposition) {
        return commitLog.append(LogRecord.newBuilder()
                .setOutcome(BatchOutcome.newBuilder().setBatchPosition(position).setDisposition(disposition)));
    }
}
