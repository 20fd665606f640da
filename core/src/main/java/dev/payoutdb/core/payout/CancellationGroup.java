package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** What a payout means for the corrected file of its cancelled pay run. */
public enum CancellationGroup {
    /** The run's cancellation has stopped the wage, so the corrected file must pay it. */
    STOPPED,
    /** It was cancelled by its key, for a reason that only an operator can judge. */
    CANCELLED_EARLIER,
    UNDECIDED,
    /** The bank has answered it, or it is written off. */
    TOO_LATE,
    /** Another payout of its chain decides. */
    SUPERSEDED;

    public static CancellationGroup classify(StoredPayoutOrBuilder payout) {
        if (PayoutOutcomes.isOwed(payout)) {
            return payout.getState() == PayoutState.DECLINED ? TOO_LATE : UNDECIDED;
        }
        if (!PayoutOutcomes.isWithdrawn(payout)) {
            return payout.getState() == PayoutState.PAID ? TOO_LATE : SUPERSEDED;
        }
        if (PayoutOutcomes.isDisputed(payout) || PayoutOutcomes.isWrittenOffByOperator(payout)) {
            return TOO_LATE;
        }
        return payout.getCancelledByKey() ? CANCELLED_EARLIER : STOPPED;
    }
}
