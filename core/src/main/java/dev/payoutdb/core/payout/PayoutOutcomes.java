package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What a payout's row says about its money. */
public final class PayoutOutcomes {
    /** The ID of the conflicting receipt of a withheld key. */
    public static final String UNIDENTIFIED_RECEIPT_ID = "unidentified";

    private PayoutOutcomes() {}

    /** Returns whether the payout is paid, or a conflicting receipt may have moved money under its key. */
    public static boolean mayBePaid(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PAID
                || findPayingConflict(payout).isPresent();
    }

    /** Returns whether each row of {@code run} is paid. A row is a payout together with its replacements in the run. */
    public static boolean areAllRowsPaid(StoredPayRun run) {
        long paidCount = run.getTotalsList().stream()
                .filter(total -> total.getState() == PayoutState.PAID)
                .mapToLong(Total::getCount)
                .sum();
        return paidCount - run.getDuplicatePaymentCount() >= run.getPayoutCount() - run.getReplacementCount();
    }

    /** Returns the first conflicting receipt that is neither declined nor reversed. */
    public static Optional<ConflictingReceipt> findPayingConflict(StoredPayoutOrBuilder payout) {
        for (int index = 0; index < payout.getConflictingReceiptsCount(); index++) {
            ConflictingReceipt conflict = payout.getConflictingReceipts(index);
            if (isPaying(conflict)) {
                return Optional.of(conflict);
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code conflict} may have left money with the worker. */
    public static boolean isPaying(ConflictingReceipt conflict) {
        return !conflict.getDeclined() && !conflict.getReversed();
    }

    /** Returns whether the worker still waits for this payout, or for a replacement of it. */
    public static boolean isOwed(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PENDING
                || payout.getState() == PayoutState.UNCERTAIN
                || needsReplacement(payout);
    }

    /**
     * Returns whether the payout failed, and nobody has replaced or withdrawn it. A conflicting receipt forbids the
     * replacement, but does not prove that the worker has the money.
     */
    public static boolean needsReplacement(StoredPayoutOrBuilder payout) {
        return endsUnpaidChain(payout) && !isClosedOnRequest(payout);
    }

    /** Returns whether the payout was cancelled on request or written off, and is neither paid nor replaced. */
    public static boolean isWithdrawn(StoredPayoutOrBuilder payout) {
        return endsUnpaidChain(payout) && isClosedOnRequest(payout);
    }

    /** Returns whether the payout failed, but the bank may have paid it or a payout that it replaces. */
    public static boolean isDisputed(StoredPayoutOrBuilder payout) {
        return isDeclinedOrCancelled(payout) && (payout.getReplacesPaidPayout() || mayBePaid(payout));
    }

    /** Returns whether a write-off states that the wage needs no payout. That of a pay run's cancellation does not. */
    public static boolean isWrittenOffByOperator(StoredPayoutOrBuilder payout) {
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
    public static boolean isDeclinedWithoutReceipt(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.DECLINED
                && payout.getReceiptId().isEmpty();
    }

    /** Returns the conflicting receipts of {@code payout} except that of a withheld key. */
    public static List<ConflictingReceipt> listIdentifiedConflicts(StoredPayoutOrBuilder payout) {
        return payout.getConflictingReceiptsList().stream()
                .filter(conflict -> !conflict.getReceiptId().equals(UNIDENTIFIED_RECEIPT_ID))
                .toList();
    }

    /**
     * As {@link #findReplacementRefusal}, for a replacement whose key is withheld. It is never sent, so neither a write-off nor
     * the dispute of its chain's withheld keys is an obstacle.
     */
    public static Optional<String> findWithheldReplacementRefusal(StoredPayout original) {
        return findReplacementRefusal(
                omitWithheldKeyDispute(original).toBuilder().clearWrittenOffBy());
    }

    private static StoredPayout omitWithheldKeyDispute(StoredPayout original) {
        List<ConflictingReceipt> identified = listIdentifiedConflicts(original);
        return identified.size() == original.getConflictingReceiptsCount()
                ? original
                : original.toBuilder()
                        .clearConflictingReceipts()
                        .addAllConflictingReceipts(identified)
                        .setReplacesPaidPayout(
                                original.getReplacesPaidPayout() && !original.getReplacesDisputedPayout())
                        .clearReplacesDisputedPayout()
                        .build();
    }

    /** Returns why no new payout may name {@code original} in {@code replaces}. */
    public static Optional<String> findReplacementRefusal(StoredPayoutOrBuilder original) {
        if (!isDeclinedOrCancelled(original)) {
            return Optional.of("Only a cancelled, declined or returned payout can be replaced. This one has state=%s."
                    .formatted(original.getState().name().toLowerCase(Locale.ROOT)));
        }
        if (!original.getReplacedBy().isEmpty()) {
            return Optional.of(
                    "The payout already has a replacement: replaced_by=%s.".formatted(original.getReplacedBy()));
        }
        if (original.hasWrittenOffBy()) {
            return Optional.of(describeWriteOff(original));
        }
        if (original.getReplacesDisputedPayout()) {
            return Optional.of(
                    "The bank may have paid a payout that this one replaces: see conflicting_receipts of %s and its predecessors. If the bank confirms that they moved no money, settle that conflict with receipts_reversed first."
                            .formatted(original.getEvidence().getReplaces()));
        }
        if (original.getReplacesPaidPayout()) {
            return Optional.of("The payout replaces one that the bank has paid, so it needs no replacement.");
        }
        if (isDeclinedWithoutReceipt(original)) {
            return Optional.of(
                    "The bank has no receipt of this decline. If it confirms that it will never pay the payout, resolve it as cancelled, and then replace it.");
        }
        return findPayingConflict(original).map(PayoutOutcomes::describePayingConflict);
    }

    public static String describeWriteOff(StoredPayoutOrBuilder payout) {
        return "The payout %s was written off by %s: %s. If the wage is owed after all, pay it under a new key without replaces."
                .formatted(
                        payout.getEvidence().getIdempotencyKey(),
                        payout.getWrittenOffBy().getActor(),
                        payout.getWrittenOffBy().getReason());
    }

    public static String describePayingConflict(ConflictingReceipt conflict) {
        return "The bank may have paid this key: see receipt_id=%s in conflicting_receipts. If the bank confirms that it moved no money, settle the conflict with receipts_reversed first."
                .formatted(conflict.getReceiptId());
    }
}
