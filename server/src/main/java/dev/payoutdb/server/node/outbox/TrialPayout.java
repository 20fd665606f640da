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
    private final ShardContext context;
    private final CommitLog commitLog;
    private final OutageGuard outageGuard;

    /** The position of the batch that is not handed over, or 0. */
    private long batchPosition;

    private List<String> keys = List.of();
    private long uncertainSinceMs = Long.MAX_VALUE;

    TrialPayout(ShardContext context, CommitLog commitLog, OutageGuard outageGuard) {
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
        commitLog.awaitApplied(
                appendOutcome(Disposition.OVERDUE),
                () -> uncertainSinceMs = isWithheld(position) ? context.getMonotonicMs() : uncertainSinceMs);
    }

    /** Returns whether the state has every manual delivery of the payout. Otherwise it starts a due read. */
    boolean isReady() {
        return exists() && uncertainSinceMs != Long.MAX_VALUE && outageGuard.requestReadPastLagBound(uncertainSinceMs);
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
