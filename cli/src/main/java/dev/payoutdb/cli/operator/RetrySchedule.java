package dev.payoutdb.cli.operator;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Times the retries of a command whose client makes none. Only {@link #recordRetryAfter} is thread-safe. */
final class RetrySchedule {
    private static final long INITIAL_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(2).toNanos();

    private long retryAfterEndNanos = System.nanoTime();

    synchronized void recordRetryAfter(Duration retryAfter) {
        if (retryAfter.toNanos() > getRetryAfterNanos()) {
            retryAfterEndNanos = System.nanoTime() + retryAfter.toNanos();
        }
    }

    private synchronized long getRetryAfterNanos() {
        return Math.max(0, retryAfterEndNanos - System.nanoTime());
    }

    /** Returns a backoff whose {@code timeout} begins at its first {@link Backoff#awaitRetry}. */
    Backoff createBackoff(Duration timeout) {
        return new Backoff(timeout);
    }

    final class Backoff {
        private final Duration timeout;
        private boolean isStarted;
        private long startedAtNanos;
        private long backoffNanos = INITIAL_BACKOFF_NANOS;

        private Backoff(Duration timeout) {
            this.timeout = timeout;
        }

        /** Sleeps for any {@code Retry-After} plus the backoff. Returns false at once if that would exceed the timeout. */
        boolean awaitRetry() {
            if (!isStarted) {
                isStarted = true;
                startedAtNanos = System.nanoTime();
            }
            long delayNanos = getRetryAfterNanos() + backoffNanos;
            if (System.nanoTime() - startedAtNanos + delayNanos > timeout.toNanos()) {
                return false;
            }
            backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
            try {
                TimeUnit.NANOSECONDS.sleep(delayNanos);
                return true;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return false;
            }
        }

        /** Makes the next {@link #awaitRetry} begin a new timeout. */
        void resetTimeout() {
            isStarted = false;
            backoffNanos = INITIAL_BACKOFF_NANOS;
        }
    }
}
