package dev.payoutdb.server.node.replication;

/**
 * Finds the catch-up rate that the commits can bear, as delay-based congestion control does. It starts at the minimum, rises
 * while commits take their usual time, and falls when they take longer.
 */
final class CatchUpRate {
    private static final double MAX_SLOWDOWN = 1.1;

    /** Keeps the noise of commits within one site from counting as a slowdown. */
    private static final double TOLERANCE_MS = 1;

    private static final double INCREASE = 1.25;
    private static final double DECREASE = 0.6;
    private static final double MAX_FACTOR = 1_000;
    private static final double BASELINE_WEIGHT = 0.05;

    private double baselineMs;
    private double factor = 1;

    /** Takes in one window's mean commit time, and whether a follower was limited in that window. */
    void recordWindow(double commitMs, boolean isCatchingUp) {
        if (!isCatchingUp || baselineMs == 0) {
            baselineMs = baselineMs == 0 ? commitMs : baselineMs + BASELINE_WEIGHT * (commitMs - baselineMs);
            factor = Math.max(1, factor * DECREASE);
        } else {
            boolean isSlow = commitMs > MAX_SLOWDOWN * baselineMs + TOLERANCE_MS;
            factor = Math.clamp(factor * (isSlow ? DECREASE : INCREASE), 1, MAX_FACTOR);
        }
    }

    /** Returns the rate as a multiple of the minimum. */
    double getFactor() {
        return factor;
    }
}
