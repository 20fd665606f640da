package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.PromotionTrigger;
import java.util.List;

/** Derives the delay of the next return from the log's epoch starts, so that it survives every restart and promotion. */
final class ReturnBackoff {
    /** A return has failed if a failure moves the role again within this time. */
    private static final long STABLE_DURATION_MS = 600_000;

    private static final int MAX_DOUBLING_COUNT = 7;

    private ReturnBackoff() {}

    /** Doubles {@code baseDelayMs} for each failed return since the last stable one or an operator's promotion. {@code starts} are oldest first. */
    static long computeDelayMs(long baseDelayMs, List<EpochStart> starts) {
        int failureCount = 0;
        EpochStart lastReturn = null;
        for (EpochStart start : starts) {
            if (start.getTrigger() == PromotionTrigger.PREFERRED_SITE) {
                lastReturn = start;
            } else if (start.getTrigger() == PromotionTrigger.OPERATOR_REQUEST) {
                failureCount = 0;
                lastReturn = null;
            } else if (lastReturn != null && start.getTrigger() != PromotionTrigger.SHUTDOWN) {
                // These are two machines' wall clocks. An error only changes the delay.
                long durationMs = start.getTimeline().getDetectedAtMs()
                        - lastReturn.getTimeline().getDetectedAtMs();
                failureCount = durationMs < STABLE_DURATION_MS ? failureCount + 1 : 0;
                lastReturn = null;
            }
        }
        return scaleDelayMs(baseDelayMs, failureCount);
    }

    static long scaleDelayMs(long baseDelayMs, int failureCount) {
        return baseDelayMs << Math.min(failureCount, MAX_DOUBLING_COUNT);
    }
}
