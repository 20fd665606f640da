package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Conditions on a payout's row and its chain, for the paths that do not need its whole lifecycle. */
public final class PayoutRules {
    private PayoutRules() {}

    /** Returns whether the payout may enter a batch: it is proven unsent, and its body is known. */
    public static boolean isSendable(StoredPayoutOrBuilder payout) {
        return isProvenUnsent(payout) && payout.getGapStatus() != GapStatus.UNRESOLVED;
    }

    public static boolean isProvenUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING && payout.getBatchPosition() == 0;
    }

    /** Returns whether the payout is proven unsent, or was when a request stopped it. */
    public static boolean hasNoSend(StoredPayoutOrBuilder payout) {
        return isProvenUnsent(payout) || (payout.hasCancelledBy() && !payout.hasResolvedBy());
    }

    /** Returns whether the payout was rebuilt from a receipt, and neither a client nor a pay run has claimed it since. */
    public static boolean isKnownOnlyFromReceipt(StoredPayoutOrBuilder payout) {
        return payout.getEvidence().getForcedLedgerEpoch() != 0
                && payout.getEvidence().getPayRunId().isEmpty()
                && !payout.getResubmitted();
    }

    /** Returns whether the payout's receipt says declined. A returned payout was paid on arrival. */
    public static boolean isDeclinedOnArrival(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED && !payout.hasBankReturn();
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

    /** Returns whether the payouts that {@code replacement} replaces, directly or through a chain, have paid its wage. */
    public static EarlierPayment classifyEarlierPayment(
            PayoutEvidence replacement, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        if (!hasPredecessor(replacement, payoutFinder, PayoutOutcomes::mayBePaid)) {
            return EarlierPayment.NONE;
        }
        return hasPredecessor(replacement, payoutFinder, original -> original.getState() == PayoutState.PAID)
                ? EarlierPayment.PAID
                : EarlierPayment.DISPUTED;
    }

    public static boolean hasPredecessor(
            PayoutEvidence replacement,
            Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder,
            Predicate<StoredPayoutOrBuilder> condition) {
        String key = replacement.getReplaces();
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder original = payoutFinder.apply(key);
            if (original == null || condition.test(original)) {
                return original != null;
            }
            key = original.getEvidence().getReplaces();
        }
        return false;
    }

    public static boolean hasPaidPredecessor(
            StoredPayoutOrBuilder payout, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return reachesPaidPayout(payout, member -> member.getEvidence().getReplaces(), payoutFinder);
    }

    public static boolean reachesPaidPayout(
            StoredPayoutOrBuilder payout,
            Function<StoredPayoutOrBuilder, String> nextKeyGetter,
            Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        String payRunId = payout.getEvidence().getPayRunId();
        String key = payRunId.isEmpty() ? "" : nextKeyGetter.apply(payout);
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder member = payoutFinder.apply(key);
            if (member == null || !member.getEvidence().getPayRunId().equals(payRunId)) {
                return false;
            }
            if (member.getState() == PayoutState.PAID) {
                return true;
            }
            key = nextKeyGetter.apply(member);
        }
        return false;
    }
}
