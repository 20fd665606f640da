package dev.payoutdb.server.protocol;

/** A delay that doubles with each failure. */
public final class Backoff {
    private final long minDelayMs;
    private final long maxDelayMs;
    private long delayMs;

    public Backoff(long minDelayMs, long maxDelayMs) {
        this.minDelayMs = minDelayMs;
        this.maxDelayMs = maxDelayMs;
    }

    /** Records a failure, and returns the delay before the next attempt. */
    public long increaseDelayMs() {
        delayMs = Math.clamp(2 * delayMs, minDelayMs, maxDelayMs);
        return delayMs;
    }

    public void resetDelay() {
        delayMs = 0;
    }

    public boolean hasFailures() {
        return delayMs > 0;
    }
}
