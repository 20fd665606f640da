package dev.payoutdb.server.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Linux's {@code CLOCK_BOOTTIME}, which also counts the time for which the host was suspended. {@link System#nanoTime} does
 * not, so a freshness proof or a send deadline would outlast a suspension. Other systems use that clock.
 */
final class BootClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final @Nullable MethodHandle CLOCK_GETTIME =
            "Linux".equals(System.getProperty("os.name")) ? linkClockFunction() : null;

    private BootClock() {}

    @SuppressWarnings("restricted") // The JVM options enable native access.
    private static MethodHandle linkClockFunction() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                Linker.Option.critical(/* allowHeapAccess= */ true));
    }

    static long readNanos() {
        if (CLOCK_GETTIME == null) {
            return System.nanoTime();
        }
        long[] timespec = new long[2];
        int result;
        try {
            result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
        } catch (Throwable error) {
            throw new IllegalStateException("Cannot call clock_gettime", error);
        }
        checkState(result == 0, "clock_gettime(CLOCK_BOOTTIME) returned result=%s", result);
        return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
    }
}
