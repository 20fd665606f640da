package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** What a payout's row allows. */
public final class PayoutRules {
    private PayoutRules() {}

    /** Returns whether the payout may enter a batch: it is proven unsent, and its body is known. */
    public static boolean isSendable(StoredPayoutOrBuilder payout) {
        return isProvenUnsent(payout) && payout.getGapStatus() != GapStatus.UNRESOLVED;
    }

    public static boolean isProvenUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING && payout.getBatchPosition() == 0;
    }

    /** Returns whether an operator may close the payout. */
    public static boolean isResolvable(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.UNCERTAIN
                || (isProvenUnsent(payout) && payout.getGapStatus() == GapStatus.UNRESOLVED);
    }

    /** Returns whether the payout is uncertain, or was uncertain when an operator closed it and still has no receipt. */
    static boolean isAwaitingReceipt(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.UNCERTAIN
                || (payout.hasResolvedBy()
                        && payout.getBatchPosition() != 0
                        && payout.getReceiptId().isEmpty());
    }

    /** Returns the position under which the ledger of {@code ledgerEpoch} lists the payout, or 0 if it does not. */
    public static long getEntryPosition(StoredPayoutOrBuilder payout, long ledgerEpoch) {
        for (int index = 0; index < payout.getLedgersCount(); index++) {
            LedgerMembership membership = payout.getLedgers(index);
            if (membership.getLedgerEpoch() == ledgerEpoch) {
                return membership.getEntryPosition();
            }
        }
        return 0;
    }
}
