package dev.payoutdb.testbed.chaos;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for a condition of a running cluster. */
public final class Polling {
    private Polling() {}

    /** The condition did not hold within its timeout. */
    public static final class PollingTimeoutException extends RuntimeException {
        private static final long serialVersionUID = 1;

        PollingTimeoutException(String description, Duration timeout) {
            super("timed out after %d s waiting for %s".formatted(timeout.toSeconds(), description));
        }
    }

    /** Returns the first present result of {@code attempt}. */
    @CanIgnoreReturnValue
    public static <T> T waitFor(
            String description, Duration timeout, Duration interval, Supplier<Optional<T>> attempt) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<T> result = attempt.get();
            if (result.isPresent()) {
                return result.get();
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new PollingTimeoutException(description, timeout);
            }
            Uninterruptibles.sleepUninterruptibly(interval);
        }
    }

    public static void waitUntil(String description, Duration timeout, Duration interval, BooleanSupplier condition) {
        waitFor(description, timeout, interval, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
    }
}
