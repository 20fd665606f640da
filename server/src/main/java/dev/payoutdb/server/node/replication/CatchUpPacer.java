package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitTimes;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Limits how fast lagging followers get the log from a primary that takes payouts. At full speed, they take the primary's loop,
 * its network and the machines that they share from the commits. A follower always gets records faster than the log grows,
 * and one that is current is not limited. See journal/catch-up-pacing.md.
 */
final class CatchUpPacer {
    private static final long MIN_REPLY_INTERVAL_MS = 10;
    private static final long WINDOW_MS = 200;

    private final ShardContext context;
    private final Supplier<CommitTimes> commitTimes;
    private final CatchUpRate rate = new CatchUpRate();
    private final Map<String, Long> repliedAtMs = new HashMap<>();
    private final LogGrowth growth = new LogGrowth();
    private CommitTimes windowStartTimes = CommitTimes.NONE;
    private long windowStartMs = ShardContext.NEVER_MS;
    private long limitedAtMs = ShardContext.NEVER_MS;

    CatchUpPacer(ShardContext context, Supplier<CommitTimes> commitTimes) {
        this.commitTimes = commitTimes;
        this.context = context;
    }

    /** Call it several times a second. */
    void sampleLog() {
        if (context.getMonotonicMs() - windowStartMs >= WINDOW_MS) {
            closeWindow();
        }
        growth.recordSample(
                context.getMonotonicMs(),
                context.getLog().getCommittedPosition(),
                context.getState().getHeader().getPayoutCount());
    }

    private void closeWindow() {
        CommitTimes times = commitTimes.get();
        long sampleCount = times.sampleCount() - windowStartTimes.sampleCount();
        windowStartMs = context.getMonotonicMs();
        if (sampleCount > 0) {
            rate.recordWindow(
                    (times.totalNanos() - windowStartTimes.totalNanos()) / 1e6 / sampleCount,
                    windowStartMs - limitedAtMs < LogGrowth.SAMPLE_INTERVAL_MS);
        }
        windowStartTimes = times;
    }

    /** Returns the position up to which {@code follower} may be sent the log now, which is {@code afterPosition} if it must wait. */
    long grantRecords(String follower, long afterPosition) {
        long committedPosition = context.getLog().getCommittedPosition();
        long extraRecordsPerSecond = context.getSetting(Setting.CATCH_UP_RECORDS_PER_SECOND);
        if (!growth.requiresPacing(afterPosition)
                || windowStartTimes.sampleCount() == 0
                || extraRecordsPerSecond == 0) {
            return committedPosition;
        }
        long nowMs = context.getMonotonicMs();
        long elapsedMs = nowMs - repliedAtMs.getOrDefault(follower, ShardContext.NEVER_MS);
        if (elapsedMs < MIN_REPLY_INTERVAL_MS) {
            return afterPosition;
        }
        repliedAtMs.put(follower, nowMs);
        limitedAtMs = nowMs;
        long creditedMs = elapsedMs > LogGrowth.SAMPLE_INTERVAL_MS ? MIN_REPLY_INTERVAL_MS : elapsedMs;
        long recordCount =
                (long) Math.ceil(creditedMs * growth.computeCatchUpRate(rate.getFactor() * extraRecordsPerSecond));
        return Math.min(committedPosition, afterPosition + recordCount);
    }
}
