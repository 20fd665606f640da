package dev.payoutdb.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides whether and when requests are retried. All requests of a client share its budget, a token bucket. */
final class RetryPolicy {
    private final long timeoutNanos;
    private final long initialBackoffNanos;
    private final long maxBackoffNanos;
    private final int capacity;
    private final double retriesPerSecond;
    private double availableRetries;
    private long refilledAtNanos = System.nanoTime();

    RetryPolicy(ClientOptions options) {
        timeoutNanos = options.retryTimeout.toNanos();
        initialBackoffNanos = options.initialBackoff.toNanos();
        maxBackoffNanos = options.maxBackoff.toNanos();
        capacity = options.retryBudgetCapacity;
        retriesPerSecond = options.retriesPerSecond;
        availableRetries = capacity;
    }

    Backoff startRequest() {
        return new Backoff();
    }

    private synchronized boolean acquireRetry() {
        long nowNanos = System.nanoTime();
        availableRetries = Math.min(capacity, availableRetries + (nowNanos - refilledAtNanos) / 1e9 * retriesPerSecond);
        refilledAtNanos = nowNanos;
        if (availableRetries < 1) {
            return false;
        }
        availableRetries--;
        return true;
    }

    /** The retry state of one request. */
    final class Backoff {
        private final long startedAtNanos = System.nanoTime();
        private long backoffNanos = initialBackoffNanos;

        /** Sleeps for {@code retryAfter} plus a jittered backoff. Returns false at once if no retry may follow. */
        boolean awaitRetry(Duration retryAfter) {
            long delayNanos =
                    retryAfter.toNanos() + ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos + 1);
            backoffNanos = Math.min(maxBackoffNanos, backoffNanos * 2);
            if (System.nanoTime() - startedAtNanos + delayNanos > timeoutNanos || !acquireRetry()) {
                return false;
            }
            try {
                TimeUnit.NANOSECONDS.sleep(delayNanos);
                return true;
            } catch (InterruptedException error) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
    }
}
