package dev.payoutdb.cli.pay;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.client.PayoutdbException;
import java.time.Duration;
import java.util.function.Supplier;

/** Retries the requests that precede and follow a payroll's submissions, whose client makes no retries itself. Thread-safe. */
record RequestRetrier(Duration retryTimeout, ReceiptLogWait receiptLogWait, RouterDelay routerDelay) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** Repeats {@code request} until it succeeds, fails for good, or has failed for {@code retryTimeout}. */
    <T> T execute(Supplier<T> request) {
        // The timeout begins with the first failure, because the seal of a large file can take longer.
        long startNanos = 0;
        for (int failureCount = 0; ; failureCount++) {
            try {
                return request.get();
            } catch (PayoutdbException.UnavailableException error) {
                Duration delay = Comparators.max(RETRY_DELAY, routerDelay.getRemainingDelay());
                boolean isExtended = receiptLogWait.extendsTimeout(error.getProblem());
                if (isExtended || failureCount == 0) {
                    startNanos = System.nanoTime();
                }
                if (Thread.currentThread().isInterrupted()
                        || (!isExtended
                                && System.nanoTime() + delay.toNanos() - startNanos >= retryTimeout.toNanos())) {
                    throw error;
                }
                Uninterruptibles.sleepUninterruptibly(delay);
            }
        }
    }
}
