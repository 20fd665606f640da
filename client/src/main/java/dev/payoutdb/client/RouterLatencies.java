package dev.payoutdb.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Finds routers that answer, but much more slowly than one that is further away. It times probes that a router answers by
 * itself, because a slow request may also mean a slow shard or a large reply. {@link RouterSelector} synchronizes it.
 */
final class RouterLatencies {
    private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MARGIN_NANOS = Duration.ofMillis(20).toNanos();
    private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long SAMPLING_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final int SAMPLE_COUNT = 5;

    private final List<Deque<Long>> samples = new ArrayList<>();
    private final BitSet slowRouters = new BitSet();
    private long comparedAtNanos;
    private boolean isUndecided;

    RouterLatencies(int routerCount, long nowNanos) {
        for (int index = 0; index < routerCount; index++) {
            samples.add(new ArrayDeque<>());
        }
        comparedAtNanos = nowNanos;
    }

    boolean isSlow(int index) {
        return slowRouters.get(index);
    }

    /** Returns whether a request that took {@code requestNanos} makes a round of probes due. */
    boolean beginComparison(long requestNanos, long nowNanos) {
        boolean isDue = samples.size() > 1
                && (requestNanos > SLOW_REQUEST_NANOS || !slowRouters.isEmpty())
                && nowNanos - comparedAtNanos > (isUndecided ? SAMPLING_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
        if (isDue) {
            comparedAtNanos = nowNanos;
        }
        return isDue;
    }

    void recordProbe(int index, long durationNanos) {
        Deque<Long> own = samples.get(index);
        own.addLast(durationNanos);
        if (own.size() > SAMPLE_COUNT) {
            own.removeFirst();
        }
        isUndecided = false;
        long limitNanos = Long.MAX_VALUE;
        for (int router = samples.size() - 1; router >= 0; router--) {
            List<Long> sorted = samples.get(router).stream().sorted().toList();
            if (!sorted.isEmpty()) {
                long medianNanos = sorted.get((sorted.size() - 1) / 2);
                slowRouters.set(router, 2 * sorted.size() > SAMPLE_COUNT && medianNanos > limitNanos);
                isUndecided |= isSlow(router) != (samples.get(router).getLast() > limitNanos);
                limitNanos = Math.min(limitNanos, 2 * medianNanos + MARGIN_NANOS);
            }
        }
    }
}
