package dev.payoutdb.server.witness;

import com.google.common.primitives.Ints;
import dev.payoutdb.core.proto.HeartbeatStatistics;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Compares each shard's heartbeats with those of the witness's other shards, which tells a slow machine from overload. */
final class HeartbeatComparison {
    /** Below this rate, a shard's load does not explain a slow commit. */
    private static final long MIN_HOT_RECORDS_PER_SECOND = 5_000;

    private static final int HOT_FACTOR = 3;

    private final Environment environment;
    private final Map<Integer, HeartbeatWindow> windows = new TreeMap<>();

    HeartbeatComparison(Environment environment) {
        this.environment = environment;
    }

    void recordAppend(int shard, WitnessAppend append) {
        windows.computeIfAbsent(shard, _ -> new HeartbeatWindow())
                .recordAppend(append, environment.loop().monotonicMillis());
    }

    HeartbeatStatistics computeStatistics(int shard) {
        long nowMs = environment.loop().monotonicMillis();
        HeartbeatWindow own = windows.get(shard);
        if (own == null || !own.isActive(nowMs)) {
            return HeartbeatStatistics.getDefaultInstance();
        }
        long intervalMs = environment.getSetting(Setting.HEARTBEAT_INTERVAL_MS);
        // A slow machine slows all its primaries, so they are no evidence of general overload.
        List<HeartbeatWindow> others = windows.values().stream()
                .filter(other -> !other.equals(own) && other.isActive(nowMs))
                .filter(other -> !environment.network().areOnSameHost(own.getPrimary(), other.getPrimary()))
                .toList();
        long hotRecordsPerSecond = Math.max(
                MIN_HOT_RECORDS_PER_SECOND,
                HOT_FACTOR * computeMedian(others, HeartbeatWindow::computePeakRecordsPerSecond));
        return HeartbeatStatistics.newBuilder()
                .setDurationMs(Ints.saturatedCast(own.computeDurationMs(nowMs, intervalMs)))
                .setLatestDurationMs(Ints.saturatedCast(own.computeLatestDurationMs(nowMs, intervalMs)))
                .setOtherShardsDurationMs(Ints.saturatedCast(computeMedian(
                        others,
                        other -> Math.max(
                                0, other.computeDurationMs(nowMs, intervalMs) - computeExtraDistanceMs(own, other)))))
                .setHot(own.computePeakRecordsPerSecond() > hotRecordsPerSecond)
                .build();
    }

    /** Returns by how much the primary of {@code other} is further from its witnesses, which is no sign of overload. */
    private long computeExtraDistanceMs(HeartbeatWindow own, HeartbeatWindow other) {
        return Math.clamp(
                other.getRoundTripMs() - own.getRoundTripMs(), 0, environment.getSetting(Setting.SLOW_COMMIT_MS) / 2);
    }

    /** Returns the lower median, or 0 without windows. */
    private static long computeMedian(List<HeartbeatWindow> windows, ToLongFunction<HeartbeatWindow> property) {
        return windows.isEmpty()
                ? 0
                : windows.stream().mapToLong(property).sorted().toArray()[(windows.size() - 1) / 2];
    }
}
