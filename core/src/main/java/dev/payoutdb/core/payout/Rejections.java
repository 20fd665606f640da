package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** What a payout's row records about the requests that the bank has rejected. See journal/rejections.md. */
public final class Rejections {
    public static final long MAX_BACKOFF_MS = 3_600_000;

    private static final long MIN_BACKOFF_MS = 1_000;

    /** A payout waits for this fraction of the time since its first rejection, so a short cause delays it briefly. */
    private static final int BACKOFF_DIVISOR = 4;

    private Rejections() {}

    /** Returns whether the bank has rejected a request with {@code payout}, which is still to be sent. */
    public static boolean isRejected(StoredPayoutOrBuilder payout) {
        return payout.hasRejection() && payout.getState() == PayoutState.PENDING;
    }

    /** Returns {@code previous} after a further rejection, which no lookup has verified yet. */
    public static Rejection addRejection(Rejection previous, String error, boolean wasAlone, long timestampMs) {
        return Rejection.newBuilder()
                .setError(error)
                .setCount(previous.getCount() + 1)
                .setAlone(wasAlone)
                .setPreviousBackoffMs(
                        previous.getBackoffMs() > 0 ? previous.getBackoffMs() : previous.getPreviousBackoffMs())
                .setFirstRejectedAtMs(previous.getCount() == 0 ? timestampMs : previous.getFirstRejectedAtMs())
                .build();
    }

    /** Returns {@code rejection} after its verification. A payout that shared its request may be valid, and has no backoff. */
    public static Rejection markVerified(Rejection rejection, long timestampMs) {
        // The two timestamps may be from different clocks, so the backoff at most doubles.
        long maxBackoffMs = Math.clamp(2 * rejection.getPreviousBackoffMs(), MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        long backoffMs = rejection.getAlone()
                ? Math.clamp(
                        (timestampMs - rejection.getFirstRejectedAtMs()) / BACKOFF_DIVISOR,
                        MIN_BACKOFF_MS,
                        maxBackoffMs)
                : 0;
        return rejection.toBuilder()
                .setVerifiedAtMs(timestampMs)
                .setBackoffMs(backoffMs)
                .build();
    }

    /** Returns the wall-clock time from which the payout is sent again, or 0 before the verification. */
    public static long getNextAttemptAtMs(Rejection rejection) {
        return rejection.getVerifiedAtMs() + rejection.getBackoffMs();
    }
}
