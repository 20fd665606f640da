package dev.payoutdb.server.protocol;

import dev.payoutdb.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** A lower bound of the time since a value last changed, on this process's monotonic clock. */
public final class ValueAge<T> {
    private final EventLoop loop;
    private @Nullable T value;
    private long changedAtMs;

    public ValueAge(EventLoop loop) {
        this.loop = loop;
    }

    /** Records that {@code currentValue} is at least {@code minAgeMs} old. */
    public void observeValue(T currentValue, long minAgeMs) {
        long observedAtMs = loop.monotonicMillis() - minAgeMs;
        changedAtMs = currentValue.equals(value) ? Math.min(changedAtMs, observedAtMs) : observedAtMs;
        value = currentValue;
    }

    public long getAgeMs(T currentValue) {
        observeValue(currentValue, 0);
        return loop.monotonicMillis() - changedAtMs;
    }
}
