package dev.payoutdb.server.router;

import dev.payoutdb.core.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Decides whether a router delays work by a few milliseconds to batch it. That saves CPU time when many independent clients
 * send requests. But clients that send their next request only after a reply would lose most of their throughput. So the
 * router periodically tries the other mode for a moment, and batches only while that does not lower its request rate. See
 * journal/read-batching.md.
 */
public final class BatchingControl {
    /** This many queries count as one more request, because a lookup gains more from batching than a single read. */
    public static final int QUERIES_PER_REQUEST = 32;

    static final long TRIAL_MS = 50;
    static final long MIN_TRIAL_INTERVAL_MS = 250;
    static final long MAX_TRIAL_INTERVAL_MS = 2_000;

    /** Below these rates, a delay would merge too few requests. */
    private static final double MIN_REQUESTS_PER_MS = 2;

    private static final double MIN_REQUESTS_PER_MS_AND_LOOP = 0.75;

    /** The lowest ratio of the rates with and without batching that is taken for noise. */
    private static final double MIN_RATE_RATIO = 0.8;

    private final double minRequestsPerMs;

    private volatile boolean batching;

    public BatchingControl(int loopCount) {
        minRequestsPerMs = Math.max(MIN_REQUESTS_PER_MS, loopCount * MIN_REQUESTS_PER_MS_AND_LOOP);
    }

    /** Any thread may call it. */
    public boolean isBatching() {
        return batching;
    }

    /** Begins to decide, on {@code loop}. {@code requestCount} returns the requests that all loops have received so far. */
    public void start(EventLoop loop, LongSupplier requestCount) {
        new Trials(loop, requestCount).scheduleTrial();
    }

    private final class Trials {
        private final EventLoop loop;
        private final LongSupplier requestCount;

        private long windowStartMs;
        private long windowStartCount;
        private long intervalMs = MIN_TRIAL_INTERVAL_MS;

        /** One trial changes nothing, because a pause or a burst may have fallen into it. */
        private boolean lastTrialFavoredChange;

        Trials(EventLoop loop, LongSupplier requestCount) {
            this.loop = loop;
            this.requestCount = requestCount;
            windowStartMs = loop.monotonicMillis();
            windowStartCount = requestCount.getAsLong();
        }

        void scheduleTrial() {
            loop.schedule(intervalMs, this::startTrial);
        }

        private void startTrial() {
            double usualRate = closeWindow();
            if (usualRate < minRequestsPerMs) {
                batching = false;
                lastTrialFavoredChange = false;
                intervalMs = MIN_TRIAL_INTERVAL_MS;
                scheduleTrial();
                return;
            }
            boolean wasBatching = batching;
            batching = !wasBatching;
            loop.schedule(TRIAL_MS, () -> finishTrial(wasBatching, usualRate));
        }

        private void finishTrial(boolean wasBatching, double usualRate) {
            double trialRate = closeWindow();
            double batchedRate = wasBatching ? usualRate : trialRate;
            double unbatchedRate = wasBatching ? trialRate : usualRate;
            boolean favorsChange = (batchedRate >= MIN_RATE_RATIO * unbatchedRate) != wasBatching;
            boolean changes = favorsChange && lastTrialFavoredChange;
            batching = wasBatching != changes;
            lastTrialFavoredChange = favorsChange && !changes;
            intervalMs = favorsChange ? MIN_TRIAL_INTERVAL_MS : Math.min(2 * intervalMs, MAX_TRIAL_INTERVAL_MS);
            scheduleTrial();
        }

        /** Returns the requests a millisecond since the last call. */
        private double closeWindow() {
            long nowMs = loop.monotonicMillis();
            long count = requestCount.getAsLong();
            double rate = (double) (count - windowStartCount) / (nowMs - windowStartMs);
            windowStartMs = nowMs;
            windowStartCount = count;
            return rate;
        }
    }
}
