package dev.payoutdb.core.payout;

import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** What a payout means for the corrected file of its cancelled pay run. */
public enum CancellationGroup {
    /** The run's cancellation has stopped the wage, so the corrected file must pay it. */
    STOPPED,
    /** It was cancelled by its key, for a reason that only an operator can judge. */
    CANCELLED_EARLIER,
    UNDECIDED,
    /** The bank has accepted or answered it, or it is written off. */
    TOO_LATE,
    /** Another payout of its chain decides. */
    SUPERSEDED;

    /** Returns whether the API and the exports show the group: if the payout is cancelled, or is listed with its cancelled run. */
    public static boolean isReported(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.CANCELLED || payout.getPayRunCancelled();
    }

    public static CancellationGroup classify(StoredPayoutOrBuilder payout) {
        return classify(PayoutLifecycle.from(payout));
    }

    public static CancellationGroup classify(PayoutLifecycle payout) {
        return switch (payout.getWageStatus()) {
            case PENDING, UNCERTAIN -> UNDECIDED;
            case FAILED, DISPUTED -> payout.getState() == PayoutState.DECLINED ? TOO_LATE : UNDECIDED;
            case SUBMITTED, PAID, CANCELLED_DISPUTED, WRITTEN_OFF -> TOO_LATE;
            case PAID_EARLIER, REPLACED -> SUPERSEDED;
            case CANCELLED -> payout.isStoppedByPayRun() ? STOPPED : CANCELLED_EARLIER;
        };
    }
}
