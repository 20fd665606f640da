package dev.payoutdb.server.gateway;

/** Tells whether the gateway's own speed has limited its sending for most of a recent window. */
final class SaturationDetector {
    private static final long WINDOW_MS = 250;
    private static final double MIN_LIMITED_MS_PER_SECOND = 500;

    /** One sample counts as at most this long, so that a single pause shows no saturation. */
    private static final int MAX_SAMPLE_MS = 50;

    /** The next gateway's help ends the saturation, and must not end at once because of that. */
    private static final long HOLD_MS = 1_000;

    private final RateMeter limitedMs = new RateMeter(WINDOW_MS);
    private long nowMs;
    private long saturatedUntilMs;

    SaturationDetector(long nowMs) {
        this.nowMs = nowMs;
        saturatedUntilMs = nowMs;
    }

    /** Records whether the gateway was the limit since the previous sample. */
    void recordSample(long timeMs, boolean isLimited) {
        if (isLimited) {
            limitedMs.add(timeMs, (int) Math.min(timeMs - nowMs, MAX_SAMPLE_MS));
            if (limitedMs.getRatePerSecond(timeMs) >= MIN_LIMITED_MS_PER_SECOND) {
                saturatedUntilMs = timeMs + HOLD_MS;
            }
        }
        nowMs = timeMs;
    }

    boolean isSaturated() {
        return nowMs < saturatedUntilMs;
    }
}
