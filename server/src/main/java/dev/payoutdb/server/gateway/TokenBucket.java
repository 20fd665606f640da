package dev.payoutdb.server.gateway;

/** A token bucket whose balance may be overdrawn. */
final class TokenBucket {
    private double tokensPerSecond = 1;
    private double capacity = Double.POSITIVE_INFINITY;
    private double balance = Double.POSITIVE_INFINITY;
    private long refilledAtMs;

    /** Creates a bucket that the first {@link #refill} fills. */
    TokenBucket(long nowMs) {
        refilledAtMs = nowMs;
    }

    void refill(long nowMs, double tokensPerSecond, double capacity) {
        this.tokensPerSecond = tokensPerSecond;
        this.capacity = capacity;
        refill(nowMs);
    }

    /** Refills at the previous rate, up to the previous capacity. */
    void refill(long nowMs) {
        balance = Math.min(capacity, balance + tokensPerSecond * (nowMs - refilledAtMs) / 1000);
        refilledAtMs = nowMs;
    }

    /** Takes {@code tokens}, or returns them if negative. */
    void take(double tokens) {
        balance -= tokens;
    }

    /** Returns how long after the last refill the balance reaches one token. */
    long getWaitMs() {
        return balance >= 1 ? 0 : (long) Math.ceil((1 - balance) * 1000 / tokensPerSecond);
    }
}
