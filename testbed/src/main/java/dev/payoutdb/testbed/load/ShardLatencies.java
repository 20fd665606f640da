package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.LatencySummary;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;

/** The latencies of the requests that overlap an interval, split by whether they need certain shards. Thread-safe. */
public final class ShardLatencies {
    /** A request is affected if its reply waits for one of the affected shards. */
    public enum Group {
        AFFECTED_WRITE,
        AFFECTED_READ,
        OTHER_WRITE,
        OTHER_READ
    }

    private final Set<Integer> affectedShards;
    private final Map<Group, Histogram> histograms = new EnumMap<>(Group.class);
    private long failedWriteCount;
    private long failedReadCount;
    private long endMicros = Long.MAX_VALUE;

    ShardLatencies(Set<Integer> affectedShards) {
        this.affectedShards = Set.copyOf(affectedShards);
    }

    /** Ends the interval. Requests that were scheduled before {@code timeMicros} still count when they finish. */
    public synchronized void endInterval(long timeMicros) {
        endMicros = timeMicros;
    }

    /** Failed requests are included, with the time until they failed. */
    public synchronized LatencySummary getLatency(Group group) {
        return LatencySummary.fromMicros(getHistogram(group));
    }

    /** Returns the number of writes with a payout that no retry got acknowledged. */
    public synchronized long getFailedWriteCount() {
        return failedWriteCount;
    }

    /** Returns the number of reads that were refused or got no reply. */
    public synchronized long getFailedReadCount() {
        return failedReadCount;
    }

    synchronized void recordRequest(
            boolean isWrite, List<Integer> shards, long scheduledMicros, long finishedMicros, boolean isFailed) {
        if (scheduledMicros >= endMicros) {
            return;
        }
        Group group = Collections.disjoint(affectedShards, shards)
                ? (isWrite ? Group.OTHER_WRITE : Group.OTHER_READ)
                : (isWrite ? Group.AFFECTED_WRITE : Group.AFFECTED_READ);
        getHistogram(group).recordValue(Math.max(0, finishedMicros - scheduledMicros));
        failedWriteCount += isFailed && isWrite ? 1 : 0;
        failedReadCount += isFailed && !isWrite ? 1 : 0;
    }

    private Histogram getHistogram(Group group) {
        return histograms.computeIfAbsent(group, _ -> new Histogram(3));
    }
}
