package dev.payoutdb.server.gateway;

import java.util.OptionalLong;

/** Measures how long one gateway has been able to send to one bank without an interruption. A new process begins with none. */
final class AvailabilityMeter {
    /** A busy adapter is often unready for a moment. A longer time without a sample is a pause of this process. */
    private static final long MAX_GAP_MS = 1_000;

    private OptionalLong availableSinceMs = OptionalLong.empty();
    private long lastSampleAtMs;
    private long lastReadyAtMs;

    /** Continues the measurement of an adapter to the same bank, such as one with the previous token. */
    void copyFrom(AvailabilityMeter previous) {
        availableSinceMs = previous.availableSinceMs;
        lastSampleAtMs = previous.lastSampleAtMs;
        lastReadyAtMs = previous.lastReadyAtMs;
    }

    void recordReady(long nowMs) {
        if (availableSinceMs.isEmpty() || nowMs - lastSampleAtMs >= MAX_GAP_MS) {
            availableSinceMs = OptionalLong.of(nowMs);
        }
        lastSampleAtMs = nowMs;
        lastReadyAtMs = nowMs;
    }

    /** A pause that the bank has asked for, or a wait for its answer, is no interruption by itself. The primaries decide whether it was too long. */
    void recordThrottled(long nowMs) {
        if (nowMs - lastSampleAtMs < MAX_GAP_MS) {
            lastSampleAtMs = nowMs;
        }
    }

    void recordFailure() {
        availableSinceMs = OptionalLong.empty();
    }

    OptionalLong findDurationMs(long nowMs) {
        return availableSinceMs.isPresent() && nowMs - lastReadyAtMs < MAX_GAP_MS
                ? OptionalLong.of(nowMs - availableSinceMs.getAsLong())
                : OptionalLong.empty();
    }
}
