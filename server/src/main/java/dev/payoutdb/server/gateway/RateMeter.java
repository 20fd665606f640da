package dev.payoutdb.server.gateway;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures a rate over a sliding window. */
final class RateMeter {
    private record Sample(long timeMs, int count) {}

    private final long windowMs;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long totalCount;

    RateMeter(long windowMs) {
        this.windowMs = windowMs;
    }

    void add(long nowMs, int count) {
        removeOldSamples(nowMs);
        samples.addLast(new Sample(nowMs, count));
        totalCount += count;
    }

    double getRatePerSecond(long nowMs) {
        removeOldSamples(nowMs);
        return totalCount * 1000.0 / windowMs;
    }

    private void removeOldSamples(long nowMs) {
        while (!samples.isEmpty() && nowMs - samples.getFirst().timeMs() > windowMs) {
            totalCount -= samples.removeFirst().count();
        }
    }
}
