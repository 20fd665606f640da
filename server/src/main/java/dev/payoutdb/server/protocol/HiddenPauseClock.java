package dev.payoutdb.server.protocol;

import dev.payoutdb.core.runtime.EventLoop;

/**
 * Sums the time by which the wall clock has jumped ahead of the monotonic clock. A hypervisor that pauses or restores a virtual
 * machine may stop the monotonic clock, so that such a jump is the only evidence of the pause.
 *
 * <p>A step of the wall clock looks the same. So the sum may only make a proof older, and must never shorten a wait.
 */
public final class HiddenPauseClock {
    /** Exceeds the wall clock's resolution, and the usual time between the readings of the two clocks. */
    private static final long MIN_JUMP_MS = 5;

    private final EventLoop loop;
    private long wallClockOffsetMs;
    private long hiddenNanos;

    public HiddenPauseClock(EventLoop loop) {
        this.loop = loop;
        wallClockOffsetMs = loop.currentTimeMillis() - loop.monotonicMillis();
    }

    /** Compares the clocks, and returns the sum of all forward jumps. {@code nowNanos} is a recent {@link EventLoop#nanoTime}. */
    public long pollHiddenNanos(long nowNanos) {
        long jumpMs = loop.currentTimeMillis() - Math.floorDiv(nowNanos, 1_000_000) - wallClockOffsetMs;
        if (Math.abs(jumpMs) >= MIN_JUMP_MS) {
            wallClockOffsetMs += jumpMs;
            hiddenNanos += Math.max(0, jumpMs) * 1_000_000;
        }
        return hiddenNanos;
    }

    /** Returns the result of the last {@link #pollHiddenNanos}. */
    public long getHiddenNanos() {
        return hiddenNanos;
    }

    /** Returns a timestamp for a proof: the monotonic time with the hidden pauses. */
    public long readTimestamp() {
        long nowNanos = loop.nanoTime();
        return nowNanos + pollHiddenNanos(nowNanos);
    }

    /** Returns the monotonic time that is as long ago as {@code timestamp}, by the last poll. */
    public long toMonotonicNanos(long timestamp) {
        return timestamp - hiddenNanos;
    }
}
