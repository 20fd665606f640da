package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a payout's row allows. */
public final class PayoutRules {
    public static final String UNIDENTIFIED_RECEIPT_ID = PayoutOutcomes.UNIDENTIFIED_RECEIPT_ID;

    private PayoutRules() {}

    /** Returns whether the payout may enter a batch: it is proven unsent, and its body is known. */
    public static boolean isSendable(StoredPayoutOrBuilder payout) {
        return isProvenUnsent(payout) && payout.getGapStatus() != GapStatus.UNRESOLVED;
    }

    public static boolean isProvenUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING && payout.getBatchPosition() == 0;
    }

    /** Returns whether the payout was rebuilt from a receipt, and neither a client nor a pay run has claimed it since. */
    public static boolean isKnownOnlyFromReceipt(StoredPayoutOrBuilder payout) {
        return payout.getEvidence().getForcedLedgerEpoch() != 0
                && payout.getEvidence().getPayRunId().isEmpty()
                && !payout.getResubmitted();
    }

    /** Returns whether the payout was stopped before it was sent, on request or as an unneeded replacement. */
    public static boolean isCancelledUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.CANCELLED && !payout.hasResolvedBy();
    }

    /** Returns whether the cancellation of its pay run stopped the payout, and no cancellation or write-off has named its key. */
    public static boolean isCancelledOnlyByPayRun(StoredPayoutOrBuilder payout) {
        return isCancelledUnsent(payout)
                && payout.hasCancelledBy()
                && !payout.getCancelledByKey()
                && !payout.hasWrittenOffBy();
    }

    /**
     * Returns whether a cancellation of its pay run closes the payout, because it went from undecided straight to cancelled. One
     * that an earlier cancellation may have reported as too late is not in the corrected file, and must stay owed.
     */
    public static boolean isWrittenOffBySweep(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.CANCELLED
                && payout.hasResolvedBy()
                && !payout.getResolvedAgain()
                && !payout.getCancellationSuperseded()
                && payout.getConflictingReceiptsCount() == 0
                && PayoutOutcomes.needsReplacement(payout)
                && !PayoutOutcomes.isDisputed(payout);
    }

    /** A payout that was cancelled on request is not owed, but only its write-off forbids a replacement. */
    public static boolean permitsWriteOff(StoredPayoutOrBuilder payout) {
        return PayoutOutcomes.needsReplacement(payout)
                || (PayoutOutcomes.isWithdrawn(payout)
                        && (payout.hasCancelledBy() || payout.getWrittenOffWithPayRun())
                        && !PayoutOutcomes.isWrittenOffByOperator(payout));
    }

    /** Returns whether an operator may close the payout. */
    public static boolean isResolvable(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.UNCERTAIN
                || (isProvenUnsent(payout) && payout.getGapStatus() == GapStatus.UNRESOLVED);
    }

    /** Returns why an operator may not record {@code result} for the payout. */
    public static Optional<String> findResolutionRefusal(StoredPayoutOrBuilder payout, PayoutState result) {
        if (!isResolvable(payout)
                && !(result == PayoutState.CANCELLED && PayoutOutcomes.isDeclinedWithoutReceipt(payout))) {
            return Optional.of(
                    "Only an uncertain payout, or an unresolved one that is proven unsent, can be resolved. This one has state=%s."
                            .formatted(payout.getState().name().toLowerCase(Locale.ROOT)));
        }
        // The conflict of a withheld key stays after the cancellation, so the payout is neither owed nor replaceable.
        boolean cancelsWithheldKey = result == PayoutState.CANCELLED
                && payout.getConflictingReceiptsList().stream()
                        .allMatch(conflict -> conflict.getReceiptId().equals(UNIDENTIFIED_RECEIPT_ID));
        return result == PayoutState.PAID || cancelsWithheldKey
                ? Optional.empty()
                : PayoutOutcomes.findPayingConflict(payout).map(PayoutOutcomes::describePayingConflict);
    }

    /** Returns whether the payout's receipt says declined. A returned payout was paid on arrival. */
    public static boolean isDeclinedOnArrival(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED && !payout.hasBankReturn();
    }

    /** Returns whether a conflict with {@code receiptId} added nothing to the payout's row under the rules before version 4. */
    public static boolean isConflictRecorded(StoredPayoutOrBuilder payout, String receiptId) {
        return findConflictIndex(payout, receiptId) >= 0
                || (payout.hasBankReturn() && payout.getReceiptId().equals(receiptId));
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

    /** Returns whether any payout that {@code replacement} replaces, directly or through a chain, may be paid. */
    public static boolean replacesPaidPayout(
            PayoutEvidence replacement, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return hasPredecessor(replacement, payoutFinder, PayoutOutcomes::mayBePaid);
    }

    /** Returns whether {@link #replacesPaidPayout} holds only because of conflicting receipts. */
    public static boolean replacesDisputedPayout(
            PayoutEvidence replacement, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return replacesPaidPayout(replacement, payoutFinder)
                && !hasPredecessor(replacement, payoutFinder, original -> original.getState() == PayoutState.PAID);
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

    /** Returns the index of {@code receiptId} among the payout's conflicting receipts, or -1. */
    public static int findConflictIndex(StoredPayoutOrBuilder payout, String receiptId) {
        for (int index = 0; index < payout.getConflictingReceiptsCount(); index++) {
            if (payout.getConflictingReceipts(index).getReceiptId().equals(receiptId)) {
                return index;
            }
        }
        return -1;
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
