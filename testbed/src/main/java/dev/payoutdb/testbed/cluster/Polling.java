package dev.payoutdb.testbed.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for conditions that have no notification. */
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
        return pollResult(timeout, interval, attempt)
                .orElseThrow(() -> new PollingTimeoutException(description, timeout));
    }

    public static void waitUntil(String description, Duration timeout, Duration interval, BooleanSupplier condition) {
        if (!pollCondition(timeout, interval, condition)) {
            throw new PollingTimeoutException(description, timeout);
        }
    }

    /** Returns whether {@code condition} became true within {@code timeout}. It is tested every {@code interval}. */
    public static boolean pollCondition(Duration timeout, Duration interval, BooleanSupplier condition) {
        return pollResult(timeout, interval, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty())
                .isPresent();
    }

    private static <T> Optional<T> pollResult(Duration timeout, Duration interval, Supplier<Optional<T>> attempt) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Optional<T> result = attempt.get();
        while (result.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            sleep(interval);
            result = attempt.get();
        }
        return result;
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new ClusterException("The wait was interrupted", exception);
        }
    }
}
