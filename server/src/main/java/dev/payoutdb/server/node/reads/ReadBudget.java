package dev.payoutdb.server.node.reads;

/** A token bucket of loop time, which keeps a primary's reads to a share of it. */
final class ReadBudget {
    private static final long MAX_CREDIT_NANOS = 3_000_000;
    /** A longer slice was interrupted, by the garbage collector or the scheduler, and is not the reads' own cost. */
    private static final long MAX_CHARGE_NANOS = 3_000_000;

    private long creditNanos = MAX_CREDIT_NANOS;
    private long refilledAtNanos;

    ReadBudget(long nowNanos) {
        this.refilledAtNanos = nowNanos;
    }

    /** Returns how long reads must pause, or 0 if a slice may run now. */
    long computeDelayMs(long nowNanos, long sharePercent) {
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + (nowNanos - refilledAtNanos) / 100 * sharePercent);
        refilledAtNanos = nowNanos;
        return creditNanos > 0 ? 0 : 1 + -creditNanos * 100 / sharePercent / 1_000_000;
    }

    void charge(long elapsedNanos) {
        creditNanos -= Math.min(elapsedNanos, MAX_CHARGE_NANOS);
    }
}
