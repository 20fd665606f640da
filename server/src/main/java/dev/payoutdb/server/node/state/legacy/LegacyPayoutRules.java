package dev.payoutdb.server.node.state.legacy;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The conditions on one payout's row. */
final class LegacyPayoutRules {
    static final String UNIDENTIFIED_RECEIPT_ID = "unidentified";
    private static final String ARRIVAL_RESULT = "arrival";

    private LegacyPayoutRules() {}

    /** Returns whether the payout is paid, or a conflicting receipt may have moved money under its key. */
    static boolean mayBePaid(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PAID
                || findPayingConflict(payout).isPresent();
    }

    /** Returns the first conflicting receipt that is neither declined nor reversed. */
    static Optional<ConflictingReceipt> findPayingConflict(StoredPayoutOrBuilder payout) {
        for (int index = 0; index < payout.getConflictingReceiptsCount(); index++) {
            ConflictingReceipt conflict = payout.getConflictingReceipts(index);
            if (isPaying(conflict)) {
                return Optional.of(conflict);
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code conflict} may have left money with the worker. */
    static boolean isPaying(ConflictingReceipt conflict) {
        return !conflict.getDeclined() && !conflict.getReversed();
    }

    /** Returns whether the worker still waits for this payout, or for a replacement of it. */
    static boolean isOwed(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING
                || payout.getState() == PayoutState.UNCERTAIN
                || needsReplacement(payout);
    }

    /**
     * Returns whether the payout failed, and nobody has replaced or withdrawn it. A conflicting receipt forbids the
     * replacement, but does not prove that the worker has the money.
     */
    static boolean needsReplacement(StoredPayoutOrBuilder payout) {
        return endsUnpaidChain(payout) && !isClosedOnRequest(payout);
    }

    /** Returns whether the payout was cancelled on request or written off, and is neither paid nor replaced. */
    static boolean isWithdrawn(StoredPayoutOrBuilder payout) {
        return endsUnpaidChain(payout) && isClosedOnRequest(payout);
    }

    /** Returns whether the payout failed, but the bank may have paid it or a payout that it replaces. */
    static boolean isDisputed(StoredPayoutOrBuilder payout) {
        return isDeclinedOrCancelled(payout) && (payout.getReplacesPaidPayout() || mayBePaid(payout));
    }

    /** Returns whether a write-off states that the wage needs no payout. That of a pay run's cancellation does not. */
    static boolean isWrittenOffByOperator(StoredPayoutOrBuilder payout) {
        return payout.hasWrittenOffBy() && !payout.getWrittenOffWithPayRun();
    }

    private static boolean endsUnpaidChain(StoredPayoutOrBuilder payout) {
        return isDeclinedOrCancelled(payout)
                && payout.getReplacedBy().isEmpty()
                && (!payout.getReplacesPaidPayout() || payout.getReplacesDisputedPayout());
    }

    private static boolean isClosedOnRequest(StoredPayoutOrBuilder payout) {
        return (payout.hasCancelledBy() && !payout.getCancellationSuperseded())
                || payout.hasWrittenOffBy()
                || isCancelledWithheldKey(payout);
    }

    /** An operator cancels a withheld key because a later payout of its chain has reached the bank. */
    private static boolean isCancelledWithheldKey(StoredPayoutOrBuilder payout) {
        return payout.getResolvedState() == PayoutState.CANCELLED
                && findPayingConflict(payout)
                        .filter(conflict -> conflict.getReceiptId().equals(UNIDENTIFIED_RECEIPT_ID))
                        .isPresent();
    }

    private static boolean isDeclinedOrCancelled(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED || payout.getState() == PayoutState.CANCELLED;
    }

    /** Returns whether only an operator's record, and no receipt, says that the payout is declined. */
    static boolean isDeclinedWithoutReceipt(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED
                && payout.getReceiptId().isEmpty();
    }

    /** Returns the conflicting receipts of {@code payout} except that of a withheld key. */
    static List<ConflictingReceipt> listIdentifiedConflicts(StoredPayoutOrBuilder payout) {
        return payout.getConflictingReceiptsList().stream()
                .filter(conflict -> !conflict.getReceiptId().equals(UNIDENTIFIED_RECEIPT_ID))
                .toList();
    }

    /** Returns whether the payout may enter a batch: it is proven unsent, and its body is known. */
    static boolean isSendable(StoredPayoutOrBuilder payout) {
        return isProvenUnsent(payout) && payout.getGapStatus() != GapStatus.UNRESOLVED;
    }

    static boolean isProvenUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING && payout.getBatchPosition() == 0;
    }

    /** Returns whether the payout was stopped before it was sent, on request or as an unneeded replacement. */
    static boolean isCancelledUnsent(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.CANCELLED && !payout.hasResolvedBy();
    }

    /** Returns whether the cancellation of its pay run stopped the payout, and no cancellation or write-off has named its key. */
    static boolean isCancelledOnlyByPayRun(StoredPayoutOrBuilder payout) {
        return isCancelledUnsent(payout)
                && payout.hasCancelledBy()
                && !payout.getCancelledByKey()
                && !payout.hasWrittenOffBy();
    }

    /**
     * Returns whether a cancellation of its pay run closes the payout, because it went from undecided straight to cancelled. One
     * that an earlier cancellation may have reported as too late is not in the corrected file, and must stay owed.
     */
    static boolean isWrittenOffBySweep(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.CANCELLED
                && payout.hasResolvedBy()
                && !payout.getResolvedAgain()
                && !payout.getCancellationSuperseded()
                && payout.getConflictingReceiptsCount() == 0
                && needsReplacement(payout)
                && !isDisputed(payout);
    }

    /** A payout that was cancelled on request is not owed, but only its write-off forbids a replacement. */
    static boolean permitsWriteOff(StoredPayoutOrBuilder payout) {
        return needsReplacement(payout)
                || (isWithdrawn(payout)
                        && (payout.hasCancelledBy() || payout.getWrittenOffWithPayRun())
                        && !isWrittenOffByOperator(payout));
    }

    /** Returns whether an operator may close the payout. */
    static boolean isResolvable(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.UNCERTAIN
                || (isProvenUnsent(payout) && payout.getGapStatus() == GapStatus.UNRESOLVED);
    }

    /** Returns whether the payout's receipt says declined. A returned payout was paid on arrival. */
    static boolean isDeclinedOnArrival(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED && !payout.hasBankReturn();
    }

    /** Returns whether a conflict with {@code receiptId} added nothing to the payout's row under the rules before version 4. */
    static boolean isConflictRecorded(StoredPayoutOrBuilder payout, String receiptId) {
        return findConflictIndex(payout, receiptId) >= 0
                || (payout.hasBankReturn() && payout.getReceiptId().equals(receiptId));
    }

    /** Returns the position under which the ledger of {@code ledgerEpoch} lists the payout, or 0 if it does not. */
    static long getEntryPosition(StoredPayoutOrBuilder payout, long ledgerEpoch) {
        for (int index = 0; index < payout.getLedgersCount(); index++) {
            LedgerMembership membership = payout.getLedgers(index);
            if (membership.getLedgerEpoch() == ledgerEpoch) {
                return membership.getEntryPosition();
            }
        }
        return 0;
    }

    /** Returns whether any payout that {@code replacement} replaces, directly or through a chain, may be paid. */
    static boolean replacesPaidPayout(
            PayoutEvidence replacement, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return hasPredecessor(replacement, payoutFinder, LegacyPayoutRules::mayBePaid);
    }

    /** Returns whether {@link #replacesPaidPayout} holds only because of conflicting receipts. */
    static boolean replacesDisputedPayout(
            PayoutEvidence replacement, Function<String, @Nullable StoredPayoutOrBuilder> payoutFinder) {
        return replacesPaidPayout(replacement, payoutFinder)
                && !hasPredecessor(replacement, payoutFinder, original -> original.getState() == PayoutState.PAID);
    }

    static boolean hasPredecessor(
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
    static int findConflictIndex(StoredPayoutOrBuilder payout, String receiptId) {
        for (int index = 0; index < payout.getConflictingReceiptsCount(); index++) {
            if (payout.getConflictingReceipts(index).getReceiptId().equals(receiptId)) {
                return index;
            }
        }
        return -1;
    }

    private static String getInvalidResult(Receipt receipt) {
        if (receipt.getInvalidReason().isEmpty()) {
            return "";
        }
        return receipt.getMayBeReturn() ? "result=" + receipt.getUnknownResult() : ARRIVAL_RESULT;
    }

    /** Returns the index of the entry of {@code conflict} among the payout's conflicts, or -1. A bank may reuse an ID for a later result. */
    static int findEntryIndex(StoredPayoutOrBuilder payout, ConflictingReceipt conflict) {
        return Iterables.indexOf(payout.getConflictingReceiptsList(), stored -> isSameEntry(stored, conflict));
    }

    private static boolean isSameEntry(ConflictingReceipt stored, ConflictingReceipt conflict) {
        if (!stored.getReceiptId().equals(conflict.getReceiptId())) {
            return false;
        }
        if (!conflict.getInvalidResult().isEmpty()) {
            // Earlier releases stored no result.
            return conflict.getInvalidResult().equals(ARRIVAL_RESULT)
                    || conflict.getInvalidResult().equals(stored.getInvalidResult())
                    || (stored.getInvalidResult().isEmpty()
                            && stored.getExplanation().contains(" is invalid: "));
        }
        return stored.getDeclined() == conflict.getDeclined()
                && (stored.getInvalidResult().isEmpty()
                        || stored.getInvalidResult().equals(ARRIVAL_RESULT))
                && (stored.getCurrency().isEmpty()
                        || conflict.getCurrency().isEmpty()
                        || stored.getAmountMinor() == conflict.getAmountMinor());
    }

    /** Returns whether {@code conflict} would add nothing to the payout's row. */
    static boolean isRecorded(StoredPayoutOrBuilder payout, ConflictingReceipt conflict) {
        boolean isArrival = conflict.getInvalidResult().isEmpty()
                || conflict.getInvalidResult().equals(ARRIVAL_RESULT);
        return findEntryIndex(payout, conflict) >= 0
                || (isArrival && payout.hasBankReturn() && payout.getReceiptId().equals(conflict.getReceiptId()));
    }

    static ConflictingReceipt create(Receipt receipt, String explanation) {
        PayoutRequest received = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        ConflictingReceipt.Builder conflict = ConflictingReceipt.newBuilder()
                .setIdempotencyKey(receipt.getIdempotencyKey())
                .setReceiptId(receipt.getReceiptId())
                .setDeclined(receipt.getDeclined())
                .setExplanation(explanation)
                .setInvalidResult(getInvalidResult(receipt))
                .setAmountMinor(received.getAmountMinor())
                .setCurrency(received.getCurrency());
        if (receipt.getLacksAmount()) {
            conflict.setDeferredReturn(PayoutReturns.create(receipt));
        }
        return conflict.build();
    }

    /** Returns why {@code receipt} conflicts with the known receipt of its key, or null if it repeats that one. */
    static @Nullable String explainSecondReceipt(String knownReceiptId, boolean isKnownDeclined, Receipt receipt) {
        if (receipt.getDeclined() != isKnownDeclined) {
            return "receipt_id=%s has another result than the log.".formatted(receipt.getReceiptId());
        }
        return knownReceiptId.equals(receipt.getReceiptId())
                ? null
                : "The provider has two receipts for this key: receipt_id=%s and receipt_id=%s."
                        .formatted(knownReceiptId, receipt.getReceiptId());
    }

    /** Returns the conflict of a receipt that has an {@code invalid_reason}. */
    static ConflictingReceipt createInvalid(Receipt receipt) {
        return create(
                receipt, "receipt_id=%s is invalid: %s.".formatted(receipt.getReceiptId(), receipt.getInvalidReason()));
    }

    /** Returns whether {@code receiptId} is the payout's receipt or one of its conflicting receipts. */
    static boolean hasReceipt(StoredPayoutOrBuilder payout, String receiptId) {
        return payout.getReceiptId().equals(receiptId) || findConflictIndex(payout, receiptId) >= 0;
    }

    /** Returns whether {@code returned} has the amount of {@code conflict}, which is known. */
    static boolean matchesConflict(PayoutReturn returned, ConflictingReceipt conflict) {
        return !returned.hasPayment()
                || (returned.getPayment().getAmountMinor() == conflict.getAmountMinor()
                        && Ascii.equalsIgnoreCase(returned.getPayment().getCurrency(), conflict.getCurrency()));
    }

    /** Returns whether the payout has the cancellation group {@code stopped}. */
    static boolean isStopped(StoredPayoutOrBuilder payout) {
        return isWithdrawn(payout)
                && !isDisputed(payout)
                && !isWrittenOffByOperator(payout)
                && !payout.getCancelledByKey();
    }

    static boolean permitsResolution(StoredPayoutOrBuilder payout, PayoutState result) {
        boolean cancelsWithheldKey = result == PayoutState.CANCELLED
                && listIdentifiedConflicts(payout).isEmpty();
        return (isResolvable(payout) || (result == PayoutState.CANCELLED && isDeclinedWithoutReceipt(payout)))
                && (result == PayoutState.PAID
                        || cancelsWithheldKey
                        || findPayingConflict(payout).isEmpty());
    }
}
