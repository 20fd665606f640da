package dev.payoutdb.server.gateway;

import dev.payoutdb.server.protocol.Backoff;

/**
 * Limits how many payouts a failing provider can leave uncertain. See journal/real-banks.md.
 *
 * <p>The window bounds the payouts in flight, and grows only with answers. Failures open the circuit, which closes the
 * window. After a delay it admits one payout, and each answer multiplies it. Until it has its initial size again, one
 * failure opens the circuit for twice as long.
 */
final class CircuitBreaker {
    private static final int INITIAL_WINDOW = 5_000;
    private static final int RECOVERY_FACTOR = 8;
    private static final int MAX_CONSECUTIVE_FAILURES = 3;
    /** Of the 32 outcomes in {@link #failureBits}. */
    private static final int MAX_RECENT_FAILURES = 8;

    private static final long MIN_OPEN_MS = 500;
    private static final long MAX_OPEN_MS = 30_000;
    /** A gateway that gets no payout to probe with stops reporting its last failure this long after its delay. */
    private static final long REPORT_MS = 10_000;

    /** Describes a request when it is sent. {@code inFlightCount} includes its own payouts. */
    record Admission(long generation, int payoutCount, int inFlightCount) {}

    private final Backoff backoff = new Backoff(MIN_OPEN_MS, MAX_OPEN_MS);
    private int window = INITIAL_WINDOW;
    private int inFlightCount;
    /** The payouts of the failures since the last answer. They still occupy the window. */
    private int failedCount;
    /** The latest outcomes, with a 1 for a failure and the newest in the lowest bit. */
    private int failureBits;
    /** Counts the openings. The outcomes of requests from before the latest one change nothing. */
    private long generation;

    private long nowMs;
    private long openUntilMs;
    private int maxWindow = INITIAL_WINDOW;
    private String lastError = "";

    CircuitBreaker(long nowMs) {
        this.nowMs = nowMs;
        this.openUntilMs = nowMs;
    }

    /** Advances the time at which the other methods act. */
    void advanceTo(long timeMs, int maxInFlightPayouts) {
        nowMs = timeMs;
        maxWindow = maxInFlightPayouts;
    }

    /** Lets an open circuit admit its single payout now. */
    void cancelDelay() {
        openUntilMs = Math.min(openUntilMs, nowMs);
    }

    /** Returns the most payouts that a request may have, which is 0 while the circuit is open. */
    int getMaxRequestSize() {
        if (nowMs < openUntilMs) {
            return 0;
        }
        return Math.max(1, isRecovering() ? Math.min(window, maxWindow) : maxWindow - failedCount);
    }

    /** Returns whether a request of {@code payoutCount} may begin. The last request can exceed the window, but not its maximum. */
    boolean hasCapacity(int payoutCount) {
        return nowMs >= openUntilMs
                && (inFlightCount == 0 || (inFlightCount + failedCount < window && payoutCount <= getFreeCount()));
    }

    /** Returns how many more payouts {@code max_in_flight_payouts} admits. */
    int getFreeCount() {
        return Math.max(inFlightCount == 0 ? 1 : 0, maxWindow - inFlightCount - failedCount);
    }

    boolean isRecovering() {
        return window < INITIAL_WINDOW;
    }

    /** Returns whether the circuit opened recently, and no submission has been answered since. */
    boolean isFailing() {
        return window == 1 && (inFlightCount > 0 || nowMs < openUntilMs + REPORT_MS);
    }

    String getLastError() {
        return lastError;
    }

    Admission admitRequest(int payoutCount) {
        inFlightCount += payoutCount;
        return new Admission(generation, payoutCount, inFlightCount);
    }

    void releaseRequest(Admission admission) {
        inFlightCount -= admission.payoutCount();
    }

    void recordAnswer(Admission admission) {
        if (admission.generation() != generation) {
            return;
        }
        failureBits <<= 1;
        failedCount = 0;
        window = isRecovering()
                ? Math.min(INITIAL_WINDOW, window * RECOVERY_FACTOR)
                : Math.min(window + admission.payoutCount(), INITIAL_WINDOW + 2 * admission.inFlightCount());
        if (!isRecovering()) {
            backoff.resetDelay();
        }
    }

    void recordFailure(Admission admission, String error) {
        lastError = error;
        if (admission.generation() != generation) {
            return;
        }
        failureBits = (failureBits << 1) | 1;
        if (isRecovering()
                || failedCount + admission.payoutCount() >= maxWindow
                || Integer.numberOfTrailingZeros(~failureBits) >= MAX_CONSECUTIVE_FAILURES
                || Integer.bitCount(failureBits) >= MAX_RECENT_FAILURES) {
            generation++;
            failureBits = 0;
            failedCount = 0;
            window = 1;
            openUntilMs = nowMs + backoff.increaseDelayMs();
        } else {
            failedCount += admission.payoutCount();
            window = Math.max(INITIAL_WINDOW, window / 2);
        }
    }
}
