package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;

/**
 * Prepares the one payout that tests whether an outage of submissions has ended. Any pending payout may just have been delivered by other
 * means. So its first batch is never handed over, which makes it uncertain, and it is sent only once the bank's log has been read a
 * lag bound later. A later primary learns from the gateway that this batch is abandoned. See journal/bank-outages.md.
 */
final class TrialPayout {
    /** A payout that the gate has refused for this long gives way to another, so that it cannot prolong the outage. */
    private static final long PERMIT_TIMEOUT_MS = 15_000;

    private final ShardContext context;
    private final CommitLog commitLog;
    private final OutageGuard outageGuard;
    private final SendGate gate;

    /** The position of the batch that is not handed over, or 0. */
    private long batchPosition;

    private List<String> keys = List.of();
    private long uncertainSinceMs = Long.MAX_VALUE;

    /** When the log had been read for the payout. */
    private long readySinceMs = Long.MAX_VALUE;

    TrialPayout(ShardContext context, CommitLog commitLog, OutageGuard outageGuard, SendGate gate) {
        this.gate = gate;
        this.context = context;
        this.commitLog = commitLog;
        this.outageGuard = outageGuard;
    }

    boolean isWithheld(long position) {
        return position == batchPosition;
    }

    boolean exists() {
        return batchPosition != 0;
    }

    /** Withholds the batch that was just appended at {@code position}. */
    void withholdBatch(long position, List<String> memberKeys) {
        batchPosition = position;
        keys = memberKeys;
        uncertainSinceMs = Long.MAX_VALUE;
        readySinceMs = Long.MAX_VALUE;
        commitLog.awaitApplied(
                appendOutcome(Disposition.OVERDUE),
                () -> uncertainSinceMs = isWithheld(position) ? context.getMonotonicMs() : uncertainSinceMs);
    }

    /** Returns whether the state has every manual delivery of the payout. Otherwise it starts a due read. */
    boolean isReady() {
        if (exists()
                && readySinceMs == Long.MAX_VALUE
                && uncertainSinceMs != Long.MAX_VALUE
                && outageGuard.requestReadPastLagBound(uncertainSinceMs)) {
            readySinceMs = context.getMonotonicMs();
        }
        return exists() && readySinceMs != Long.MAX_VALUE;
    }

    /** Returns whether the payout passes the gate again. No outage holds it, because it has been uncertain since its own read's start. */
    boolean takePermit() {
        if (keys.stream().allMatch(key -> gate.takePermit(context.getState().getPayoutView(key), 0))) {
            return true;
        }
        if (context.getMonotonicMs() - readySinceMs >= PERMIT_TIMEOUT_MS) {
            releaseBatch();
        }
        return false;
    }

    /** Returns the payout to the outbox, and returns its key. A batch that is appended next admits it if it is still unpaid. */
    List<String> releaseBatch() {
        if (!exists()) {
            return List.of();
        }
        appendOutcome(Disposition.ABANDONED);
        batchPosition = 0;
        return keys;
    }

    private long appendOutcome(Disposition disposition) {
        return commitLog.append(LogRecord.newBuilder()
                .setOutcome(BatchOutcome.newBuilder()
                        .setBatchPosition(batchPosition)
                        .setDisposition(disposition)));
    }
}
