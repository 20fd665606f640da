package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.FailureCodes;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Optional;

/** Builds the log's record of a receipt that its payout cannot explain. */
public final class ReceiptConflicts {
    /** The {@code invalid_result} of a return or a decline that the bank no longer shows. */
    public static final String DELETED_RESULT = "deleted";

    private static final String DISPUTED_ID_SUFFIX = "/code";

    private ReceiptConflicts() {}

    private static String getInvalidResult(Receipt receipt) {
        if (receipt.getInvalidReason().isEmpty()) {
            return "";
        }
        return receipt.getMayBeReturn() ? "result=" + receipt.getUnknownResult() : Conflicts.ARRIVAL_RESULT;
    }

    /** Returns whether {@code conflict} would add nothing to the payout's row. */
    public static boolean isRecorded(StoredPayoutOrBuilder payout, ConflictingReceipt conflict) {
        return PayoutLifecycle.from(payout).isRecorded(conflict);
    }

    /** Returns whether an operator has reviewed the conflict of {@code receipt}, and no other has appeared since. */
    public static boolean isReviewed(StoredPayoutOrBuilder payout, Receipt receipt) {
        return !payout.getConflictOpen()
                && PayoutLifecycle.from(payout).conflicts().findEntryIndex(create(receipt, "")) >= 0;
    }

    public static ConflictingReceipt create(Receipt receipt, String explanation) {
        PayoutRequest received = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        ConflictingReceipt.Builder conflict = ConflictingReceipt.newBuilder()
                .setIdempotencyKey(receipt.getIdempotencyKey())
                .setReceiptId(receipt.getReceiptId())
                .setDeclined(receipt.getDeclined())
                .setExplanation(explanation)
                .setInvalidResult(getInvalidResult(receipt))
                .setAmountMinor(received.getAmountMinor())
                .setCurrency(received.getCurrency());
        if (receipt.getUnknownResult().equals(Conflicts.DISHONORED_RESULT)) {
            conflict.setDishonorCode(receipt.getCode())
                    .setExplanation(
                            "receipt_id=%s dishonors a return of this payout, with code=%s. The money has gone to the worker's bank again."
                                    .formatted(receipt.getReceiptId(), receipt.getCode()));
        }
        if (receipt.getLacksAmount()) {
            conflict.setDeferredReturn(PayoutReturns.create(receipt));
        }
        return conflict.build();
    }

    /** Returns the conflict of a receipt whose content differs from its payout's. */
    public static ConflictingReceipt createMismatch(Receipt receipt) {
        return create(
                receipt,
                "receipt_id=%s is for other content than the payout with this key.".formatted(receipt.getReceiptId()));
    }

    /** Returns the conflict that stops a payout until its body is known. The receipt, if it matches then, removes it. */
    public static ConflictingReceipt createUndecidable(Receipt receipt) {
        return create(receipt, describeUndecidable(receipt.getReceiptId()));
    }

    /** Returns whether {@code payout} has a conflict from {@link #createUndecidable}, and now the body that decides it. */
    public static boolean hasDecidableConflict(StoredPayoutOrBuilder payout) {
        return !payout.getBody().isEmpty()
                && payout.getConflictingReceiptsList().stream()
                        .anyMatch(conflict ->
                                conflict.getExplanation().equals(describeUndecidable(conflict.getReceiptId())));
    }

    /** Stored conflicts are recognized by this text, so it must not change. */
    private static String describeUndecidable(String receiptId) {
        return "receipt_id=%s cannot be compared, because this unresolved entry of release 0.3.0 has no bank numbers. Submit the payout again, and it is checked."
                .formatted(receiptId);
    }

    /** Returns the conflict of a return that the bank no longer shows. It counts as a payment, like a dishonor. */
    public static ConflictingReceipt createDeletedReturn(KnownReturn deleted) {
        return ConflictingReceipt.newBuilder()
                .setIdempotencyKey(deleted.idempotencyKey())
                .setReceiptId(deleted.receiptId())
                .setInvalidResult(DELETED_RESULT)
                .setExplanation(
                        "The bank no longer shows receipt_id=%s, the return of receipt_id=%s. If it has withdrawn that return, the worker has the money."
                                .formatted(deleted.receiptId(), deleted.returnedReceiptId()))
                .build();
    }

    /** As {@link #createDeletedReturn}, for the decline of {@code payout}. */
    public static ConflictingReceipt createDeletedDecline(StoredPayoutOrBuilder payout) {
        return ConflictingReceipt.newBuilder()
                .setIdempotencyKey(payout.getEvidence().getIdempotencyKey())
                .setReceiptId(payout.getReceiptId())
                .setInvalidResult(DELETED_RESULT)
                .setExplanation(
                        "The bank no longer shows receipt_id=%s, the decline of this payout. If it has withdrawn that decline, the worker may have the money."
                                .formatted(payout.getReceiptId()))
                .build();
    }

    /** Returns the conflict of {@code entry} if it is a readable decline or return, and its code does not prove that the worker is unpaid. */
    public static Optional<ConflictingReceipt> findDisputedFailure(Receipt entry) {
        return entry.getLacksAmount()
                        || (entry.getDeclined() && entry.getInvalidReason().isEmpty())
                ? findDisputedFailure(entry.getIdempotencyKey(), entry.getReceiptId(), entry.getCode())
                : Optional.empty();
    }

    /** As {@link #findDisputedFailure(Receipt)}, for the result that {@code payout} has stored. */
    public static Optional<ConflictingReceipt> findDisputedResult(StoredPayoutOrBuilder payout) {
        return findDisputedFailure(
                payout.getEvidence().getIdempotencyKey(),
                payout.hasBankReturn() ? payout.getBankReturn().getReceiptId() : payout.getReceiptId(),
                PayoutLifecycle.from(payout).bank().getFailureCode());
    }

    /** The conflict stands for the payment that the code hints at. It has its own ID, so that no reading of the entry removes it. */
    private static Optional<ConflictingReceipt> findDisputedFailure(String key, String receiptId, String code) {
        String meaning = switch (FailureCodes.classifyCode(code)) {
            case FINAL -> "";
            case DUPLICATE -> "a duplicate, whose first copy may be paid";
            case DISHONOR -> "the dishonor of a return, which sends the money to the worker's bank again";
            case CONTESTED_DISHONOR -> "a contested dishonor, so either bank may have the money";
        };
        return meaning.isEmpty()
                ? Optional.empty()
                : Optional.of(ConflictingReceipt.newBuilder()
                        .setIdempotencyKey(key)
                        .setReceiptId(receiptId + DISPUTED_ID_SUFFIX)
                        .setExplanation(
                                "receipt_id=%s has code=%s, which means %s. Ask the bank whether the worker has the money."
                                        .formatted(receiptId, code, meaning))
                        .build());
    }

    /** Returns the conflict of a receipt that has an {@code invalid_reason}. */
    public static ConflictingReceipt createInvalid(Receipt receipt) {
        return create(
                receipt, "receipt_id=%s is invalid: %s.".formatted(receipt.getReceiptId(), receipt.getInvalidReason()));
    }
}
