package dev.payoutdb.server.router;

/**
 * Limits the writes that one {@link WriteChannel} has in flight to what its primary commits in {@value #TARGET_DELAY_MS} ms. With a longer
 * queue, a slow primary would commit only writes that have timed out, and copies of them. See journal/write-overload.md.
 */
final class CongestionWindow {
    static final int MIN_WRITE_COUNT = 250;
    static final int MAX_WRITE_COUNT = 8_000;
    static final long TARGET_DELAY_MS = 1_000;

    private int writeLimit = MAX_WRITE_COUNT;
    private long lastIncreaseAtMs = Long.MIN_VALUE;

    int getWriteLimit() {
        return writeLimit;
    }

    /** Records that a batch took from {@code sentAtMs} to {@code nowMs}. It and the batches before it had {@code writeCount} writes. */
    void recordDelay(long sentAtMs, long nowMs, int writeCount) {
        long delayMs = nowMs - sentAtMs;
        if (delayMs > TARGET_DELAY_MS) {
            writeLimit = Math.clamp(writeCount * TARGET_DELAY_MS / delayMs, MIN_WRITE_COUNT, MAX_WRITE_COUNT);
        } else if (delayMs < TARGET_DELAY_MS / 2 && sentAtMs >= lastIncreaseAtMs) {
            writeLimit = Math.min(2 * writeLimit, MAX_WRITE_COUNT);
            lastIncreaseAtMs = nowMs;
        }
    }
}
