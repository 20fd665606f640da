package dev.payoutdb.testbed.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that have no notification. */
public final class Polling {
    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. It is tested every {@code interval}. */
    public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            sleep(interval);
        }
        return true;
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
