package dev.payoutdb.server.gateway.http;

import java.util.concurrent.TimeUnit;

/**
 * Keeps every request of one adapter behind the provider's {@code Retry-After}. It also spaces out the requests for which
 * the gateway has taken no permit: probes, and the later parts of a read. Thread-safe.
 */
final class RequestPacer {
    private final ProviderLimits limits;
    private long pausedUntilNanos = System.nanoTime();
    private long lastRequestAtNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(1);
    private String pauseReason = "";

    RequestPacer(ProviderLimits limits) {
        this.limits = limits;
    }

    synchronized boolean isPaused() {
        return System.nanoTime() - pausedUntilNanos < 0;
    }

    synchronized long getRemainingPauseMs() {
        return Math.max(0, Math.ceilDiv(pausedUntilNanos - System.nanoTime(), 1_000_000));
    }

    synchronized String getPauseReason() {
        return pauseReason;
    }

    synchronized void pauseRequests(long durationMs, String reason) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
        if (durationMs > 0 && endNanos - pausedUntilNanos > 0) {
            pausedUntilNanos = endNanos;
            pauseReason = reason;
        }
    }

    /** Makes {@code successor} wait for the rest of this pause. */
    synchronized void copyPauseTo(RequestPacer successor) {
        successor.pauseRequests(getRemainingPauseMs(), pauseReason);
    }

    synchronized void recordRequest() {
        lastRequestAtNanos = System.nanoTime();
    }

    /** Reserves one request's share of the rate limit, and returns the delay after which to send it. */
    synchronized long reserveDelayMs() {
        int rate = limits.getLimits().maxRequestsPerSecond();
        long intervalMs = rate == 0 ? 0 : Math.ceilDiv(1_000, rate);
        long delayMs = Math.max(0, intervalMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastRequestAtNanos));
        pauseRequests(delayMs + intervalMs, "The rate limit permits no request");
        return delayMs;
    }
}
