package dev.payoutdb.server.router;

/**
 * Refuses reads at the router while a primary sheds them, so that even its refusals cost the primary little. It sends
 * at most {@link #HEADROOM} times what the primary recently accepted. Only an answer counts as accepted, so timeouts
 * never raise the limit.
 */
final class ReadThrottle {
    private static final double HEADROOM = 1.25;

    /** Once the primary has stopped shedding, the limit doubles in each half-life. With {@link #HEADROOM} that takes six. */
    private static final double RECOVERY_HEADROOM = 3;

    private static final long RECOVERY_HALF_LIFE_COUNT = 4;
    /** Admits a few reads at any refusal rate, so that a recovery is noticed. */
    private static final double MIN_ALLOWANCE = 20;

    private static final long HALF_LIFE_MS = 250;

    private double offeredCount;
    private double acceptedCount;
    private long decayedAtMs;
    private long halfLivesSinceRefusal;

    /** Returns whether to send a read. If so, {@link #recordOutcome} must follow. */
    boolean admitRead(long nowMs, double throttleDraw) {
        long halfLives = (nowMs - decayedAtMs) / HALF_LIFE_MS;
        if (halfLives != 0) {
            double factor = Math.pow(0.5, (double) Math.abs(halfLives));
            offeredCount *= factor;
            acceptedCount *= factor;
            decayedAtMs = nowMs;
            halfLivesSinceRefusal += Math.abs(halfLives);
        }
        double headroom = halfLivesSinceRefusal >= RECOVERY_HALF_LIFE_COUNT ? RECOVERY_HEADROOM : HEADROOM;
        double allowance = headroom * acceptedCount + MIN_ALLOWANCE;
        if (offeredCount <= allowance || throttleDraw * offeredCount < allowance) {
            return true;
        }
        offeredCount++;
        return false;
    }

    void recordOutcome(boolean accepted) {
        offeredCount++;
        acceptedCount += accepted ? 1 : 0;
        halfLivesSinceRefusal = accepted ? halfLivesSinceRefusal : 0;
    }
}
