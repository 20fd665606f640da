package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Reports a data directory whose file system is nearly full. It has its own thread, because a failing disk can block. */
record DiskSpaceMonitor(String processName, LongSupplier usableBytes, Conditions conditions) {
    private static final String CODE = "disk_low";
    private static final long MIN_USABLE_BYTES = 1L << 30;
    private static final long INTERVAL_SECONDS = 5;

    @SuppressWarnings("FutureReturnValueIgnored") // The check runs until the process ends.
    void start() {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("disk-space").daemon().factory())
                .scheduleWithFixedDelay(this::checkSpace, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    void checkSpace() {
        if (usableBytes.getAsLong() < MIN_USABLE_BYTES) {
            conditions.raise(
                    CODE,
                    Severity.CRITICAL,
                    processName,
                    "Its disk has under 1 GiB free. The process stops when the disk is full.",
                    "Free or add space.");
        } else {
            conditions.clear(CODE, processName);
        }
    }
}
