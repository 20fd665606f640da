package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** One shard's recent heartbeats, as a witness saw them. */
final class HeartbeatWindow {
    private static final int EXPECTED_COUNT = 10;
    private static final int REQUIRED_COUNT = 4;
    private static final long MIN_INTERVAL_MS = Setting.HEARTBEAT_INTERVAL_MS.getDefaultValue();
    private static final long ACTIVE_TIMEOUT_MS = 10_000;
    private static final long RATE_INTERVAL_MS = 1_000;

    /** A primary that its load saturates appends in bursts, so a few quiet seconds do not show that the load has ended. */
    private static final long RATE_RETENTION_MS = 30_000;

    /** The mean rate is divided by this, so that one short burst does not delay the move from a slow primary. */
    private static final int MEAN_RATE_DIVISOR = 2;

    /** A large body costs the primary as much as several records, and counts as one for each multiple of this. */
    private static final int RECORD_BYTES = 200;

    private record Sample(long receivedAtMs, long durationMs) {}

    private record Rate(long measuredAtMs, long operationCount, long durationMs) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Deque<Rate> rates = new ArrayDeque<>();
    private String primary = "";
    private long epoch;
    private long completedHeartbeat;
    private long rateStartedAtMs;
    private long operationCount;
    private long reportedOperationCount;
    private long roundTripMs;

    void recordAppend(WitnessAppend append, long nowMs) {
        for (LogChunk chunk : append.getChunksList()) {
            operationCount += Math.max(chunk.getRecordCount(), chunk.getBodies().size() / RECORD_BYTES);
        }
        if (append.getGrant().getEpoch() > epoch) {
            epoch = append.getGrant().getEpoch();
            primary = append.getGrant().getNode();
            completedHeartbeat = 0;
            rateStartedAtMs = nowMs;
            operationCount = 0;
            reportedOperationCount = append.getOperationCount();
            samples.clear();
        }
        if (append.getGrant().getEpoch() == epoch && append.getOperationCount() > reportedOperationCount) {
            operationCount += append.getOperationCount() - reportedOperationCount;
            reportedOperationCount = append.getOperationCount();
        }
        if (append.getGrant().getEpoch() < epoch || append.getCompletedHeartbeat() <= completedHeartbeat) {
            return;
        }
        completedHeartbeat = append.getCompletedHeartbeat();
        roundTripMs = append.getRoundTripMs();
        // With a short heartbeat_interval_ms, a brief run between two pauses would otherwise fill the window.
        if (samples.isEmpty() || nowMs - samples.getLast().receivedAtMs() >= MIN_INTERVAL_MS / 2) {
            samples.addLast(new Sample(nowMs, append.getHeartbeatDurationMs()));
        }
        if (samples.size() > 2 * EXPECTED_COUNT) {
            samples.removeFirst();
        }
        if (nowMs - rateStartedAtMs >= RATE_INTERVAL_MS) {
            rates.addLast(new Rate(nowMs, operationCount, nowMs - rateStartedAtMs));
            rates.removeIf(rate -> nowMs - rate.measuredAtMs() > RATE_RETENTION_MS);
            rateStartedAtMs = nowMs;
            operationCount = 0;
        }
    }

    String getPrimary() {
        return primary;
    }

    /** Returns the duration of the epoch's fastest heartbeat. */
    long getRoundTripMs() {
        return roundTripMs;
    }

    /** Returns the operations per second of the last second, or half the mean of the last 30 s if that is more. */
    long computeLoad() {
        if (rates.isEmpty()) {
            return 0;
        }
        long meanRate = 1_000 * rates.stream().mapToLong(Rate::operationCount).sum() / RATE_RETENTION_MS;
        return Math.max(
                1_000 * rates.getLast().operationCount() / rates.getLast().durationMs(), meanRate / MEAN_RATE_DIVISOR);
    }

    /** Returns whether a heartbeat has completed lately. The durations are defined only then. */
    boolean isActive(long nowMs) {
        return !samples.isEmpty() && nowMs - samples.getLast().receivedAtMs() <= ACTIVE_TIMEOUT_MS;
    }

    /** Returns the time within which 4 of the last 10 expected heartbeats completed, or the longest if fewer did. */
    long computeDurationMs(long nowMs, long intervalMs) {
        long windowMs = EXPECTED_COUNT * Math.max(intervalMs, MIN_INTERVAL_MS);
        long[] durations = samples.stream()
                .filter(sample -> nowMs - sample.receivedAtMs() <= windowMs)
                .mapToLong(Sample::durationMs)
                .sorted()
                .toArray();
        return durations.length >= REQUIRED_COUNT
                ? durations[REQUIRED_COUNT - 1]
                : Arrays.stream(durations).reduce(computeLatestDurationMs(nowMs, intervalMs), Math::max);
    }

    /** An idle primary reports a heartbeat's completion only with the next one, so two intervals of silence are normal. */
    long computeLatestDurationMs(long nowMs, long intervalMs) {
        Sample latest = samples.getLast();
        return Math.max(latest.durationMs(), nowMs - latest.receivedAtMs() - 2 * Math.max(intervalMs, MIN_INTERVAL_MS));
    }
}
