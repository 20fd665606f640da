package dev.payoutdb.server.node.outbox;

import java.util.Map;
import java.util.TreeMap;

/**
 * Joins the gateways' periods of availability. A time that none of them covers is an outage, in which someone may have delivered
 * pending payouts by other means. So a gateway that has restarted, or has not noticed anything, need not report an outage. All times
 * are monotonic. See journal/bank-outages.md.
 */
public final class BankOutages {
    static final long NEVER_MS = Long.MIN_VALUE / 2;

    /** A shorter period does not end an outage. It may be a restarted gateway whose statements are delayed, before the others state more. */
    private static final long MIN_PERIOD_MS = 1_000;

    /** A gateway that failed longer than this before the last one has a fault of its own. */
    private static final long MAX_DETECTION_SPREAD_MS = 60_000;

    /** {@code minOutageMs} is the shortest outage whose read waits for the whole {@code lagBoundMs}. */
    public record Bounds(long minOutageMs, long lagBoundMs) {
        long computeWaitMs(long outageMs) {
            return outageMs >= minOutageMs ? lagBoundMs : Math.min(lagBoundMs, minOutageMs);
        }
    }

    /** The first statement of unavailability of each gateway that was available before it, or {@code Long.MAX_VALUE} while it is. */
    private final Map<String, Long> failureTimesMsByGateway = new TreeMap<>();

    /** When the first gateway noticed the last outage. An idle gateway notices it only when it gets a batch. */
    private long firstFailureAtMs = Long.MAX_VALUE;

    /** The end of the previous period of availability. */
    private long previousUntilMs;

    private long availableSinceMs;
    private long availableUntilMs;

    /** No gateway's statement counts for an earlier time, because an outage is established until then. */
    private long minSinceMs = NEVER_MS;

    /** The first statement of unavailability since {@link #availableUntilMs}. */
    private long unavailableSinceMs = Long.MAX_VALUE;

    private final long startedAtMs;
    private long unseenStartMs;

    private long earlierReadAfterMs = NEVER_MS;

    /** As {@link #earlierReadAfterMs}, without the short outages. */
    private long earlierLongReadAfterMs = NEVER_MS;

    /** Starts with a bank that was available until {@code availableUntilMs}, and needs no read for that time. */
    public BankOutages(long availableUntilMs) {
        this.availableUntilMs = availableUntilMs;
        startedAtMs = availableUntilMs;
        previousUntilMs = availableUntilMs;
        availableSinceMs = availableUntilMs;
    }

    /** Counts an outage that is under way at the start as {@code durationMs} longer, because an earlier primary may have seen that much. */
    void allowForUnseenStart(long durationMs) {
        unseenStartMs = durationMs;
    }

    long getAvailableUntilMs() {
        return availableUntilMs;
    }

    /** Records that a gateway has been able to send for the last {@code durationMs}. */
    public void recordAvailability(long nowMs, long durationMs, Bounds bounds) {
        long sinceMs = Math.max(nowMs - durationMs, minSinceMs);
        if (sinceMs > availableUntilMs) {
            if (availableSinceMs <= previousUntilMs || availableUntilMs - availableSinceMs >= MIN_PERIOD_MS) {
                earlierReadAfterMs = getReadAfterMs(bounds);
                earlierLongReadAfterMs = getLongReadAfterMs(bounds);
                previousUntilMs = availableUntilMs;
                firstFailureAtMs = failureTimesMsByGateway.values().stream()
                        .filter(timeMs -> timeMs >= previousUntilMs - MAX_DETECTION_SPREAD_MS)
                        .min(Long::compare)
                        .orElse(Long.MAX_VALUE);
            }
            availableSinceMs = sinceMs;
        } else {
            availableSinceMs = Math.min(availableSinceMs, sinceMs);
        }
        availableUntilMs = nowMs;
        unavailableSinceMs = Long.MAX_VALUE;
    }

    /** Records that a gateway cannot send. If none can for long, one that was cut off meanwhile cannot deny the outage. */
    public void recordUnavailability(long nowMs, Bounds bounds) {
        unavailableSinceMs = Math.min(unavailableSinceMs, nowMs);
        if (nowMs - unavailableSinceMs >= bounds.minOutageMs()) {
            establishOutage(nowMs);
        }
    }

    /** Returns whether the gateways have stated only unavailability since {@code timeMs}. */
    boolean isUnavailableSince(long timeMs) {
        return unavailableSinceMs <= timeMs;
    }

    void recordGatewayState(String gateway, boolean isAvailable, long nowMs) {
        if (isAvailable) {
            failureTimesMsByGateway.put(gateway, Long.MAX_VALUE);
        } else {
            failureTimesMsByGateway.computeIfPresent(gateway, (_, timeMs) -> Math.min(timeMs, nowMs));
        }
    }

    /** Records that the outage since the last availability has lasted until {@code nowMs}, whatever a gateway states later. */
    public void establishOutage(long nowMs) {
        minSinceMs = nowMs;
    }

    public boolean isOutageEstablished() {
        return minSinceMs > availableUntilMs;
    }

    void requireReadAfter(long timeMs) {
        earlierReadAfterMs = Math.max(earlierReadAfterMs, timeMs);
        earlierLongReadAfterMs = Math.max(earlierLongReadAfterMs, timeMs);
    }

    private long getLastOutageMs() {
        return availableSinceMs
                - Math.min(previousUntilMs - (previousUntilMs == startedAtMs ? unseenStartMs : 0), firstFailureAtMs);
    }

    /** As {@link #getReadAfterMs}, without the outages that were shorter than {@code minOutageMs}. */
    long getLongReadAfterMs(Bounds bounds) {
        boolean isLong = availableSinceMs > previousUntilMs && getLastOutageMs() >= bounds.minOutageMs();
        return Math.max(earlierLongReadAfterMs, isLong ? availableSinceMs + bounds.lagBoundMs() : NEVER_MS);
    }

    /** Returns the earliest start of a read of the bank's log that shows every payment from the outages that have ended. */
    public long getReadAfterMs(Bounds bounds) {
        return Math.max(
                earlierReadAfterMs,
                availableSinceMs > previousUntilMs
                        ? availableSinceMs + bounds.computeWaitMs(getLastOutageMs())
                        : NEVER_MS);
    }
}
