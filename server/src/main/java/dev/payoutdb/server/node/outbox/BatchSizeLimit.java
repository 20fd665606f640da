package dev.payoutdb.server.node.outbox;

/**
 * Shrinks a shard's batches while the provider returns no receipts. Each gateway has its own circuit breaker, so without
 * this, every gateway that takes over would lose a full window of payouts to the same outage.
 */
public final class BatchSizeLimit {
    private static final int MAX_CONSECUTIVE_FAILURES = 3;
    private static final int RECOVERY_FACTOR = 8;
    private static final int MAX_BATCH_PAYOUTS = 2_000;
    private static final long PROBE_INTERVAL_MS = 1_000;

    private int maxPayouts = MAX_BATCH_PAYOUTS;
    private int consecutiveFailureCount;
    private long firstFailedPosition;
    private long nextProbeAtMs = Long.MIN_VALUE;

    int getMaxPayouts() {
        return maxPayouts;
    }

    boolean isFailing() {
        return consecutiveFailureCount >= MAX_CONSECUTIVE_FAILURES;
    }

    /** Continues the failures that an earlier primary has seen. */
    void startFailing() {
        consecutiveFailureCount = MAX_CONSECUTIVE_FAILURES;
        maxPayouts = 1;
    }

    /** Returns whether a batch may be formed now. While requests fail, one may in each interval. */
    boolean takePermit(long nowMs) {
        if (maxPayouts > 1) {
            return true;
        }
        boolean isDue = nowMs >= nextProbeAtMs;
        nextProbeAtMs = isDue ? nowMs + PROBE_INTERVAL_MS : nextProbeAtMs;
        return isDue;
    }

    /** Records the end of the request of the batch at {@code position}. The late answer to an earlier batch ends no failures. */
    void recordRequest(long position, boolean hasReceipts) {
        if (!hasReceipts) {
            firstFailedPosition = consecutiveFailureCount++ == 0 ? position : firstFailedPosition;
            maxPayouts = isFailing() ? 1 : maxPayouts;
        } else if (!isFailing() || position > firstFailedPosition) {
            consecutiveFailureCount = 0;
            maxPayouts = Math.min(MAX_BATCH_PAYOUTS, maxPayouts * RECOVERY_FACTOR);
        }
    }
}
