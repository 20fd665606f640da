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
    /** Above this many operations per second, a shard's own load explains a slow commit. */
    private static final long HOT_SHARD_LOAD = 5_000;

    /** The same for the median shard. The slowest machine completes the least, so its own load understates the demand. */
    private static final long HOT_GROUP_LOAD = 2_500;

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
        return HeartbeatStatistics.newBuilder()
                .setDurationMs(Ints.saturatedCast(own.computeDurationMs(nowMs, intervalMs)))
                .setLatestDurationMs(Ints.saturatedCast(own.computeLatestDurationMs(nowMs, intervalMs)))
                .setOtherShardsDurationMs(Ints.saturatedCast(computeMedian(
                        others,
                        other -> Math.max(
                                0, other.computeDurationMs(nowMs, intervalMs) - computeExtraDistanceMs(own, other)))))
                .setHot(own.computeLoad() > HOT_SHARD_LOAD || isGroupHot(nowMs))
                .build();
    }

    private boolean isGroupHot(long nowMs) {
        List<HeartbeatWindow> active = windows.values().stream()
                .filter(window -> window.isActive(nowMs))
                .toList();
        return active.size() > 1 && computeMedian(active, HeartbeatWindow::computeLoad) > HOT_GROUP_LOAD;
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
