package dev.payoutdb.server.protocol;

/** The timeout of a read of the provider: short while the provider is quick, and long enough when it is slow. */
public final class AdaptiveTimeout {
    private static final long MAX_TIMEOUT_MS = 60_000;
    private static final int DURATION_FACTOR = 3;

    private final long minTimeoutMs;
    private volatile long timeoutMs;

    public AdaptiveTimeout(long minTimeoutMs) {
        this.minTimeoutMs = minTimeoutMs;
        this.timeoutMs = minTimeoutMs;
    }

    public long getTimeoutMs() {
        return timeoutMs;
    }

    /** Records how long the last request took to succeed, fail or time out. */
    public void recordDuration(long durationMs) {
        timeoutMs = Math.clamp(DURATION_FACTOR * durationMs, minTimeoutMs, MAX_TIMEOUT_MS);
    }
}
