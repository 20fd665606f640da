package dev.payoutdb.server.node.state;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;

/** Builds the log's record of a receipt that its payout cannot explain. */
public final class ReceiptConflicts {
    private ReceiptConflicts() {}

    public static ConflictingReceipt create(Receipt receipt, String explanation) {
        PayoutRequest received = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        return ConflictingReceipt.newBuilder()
                .setIdempotencyKey(receipt.getIdempotencyKey())
                .setReceiptId(receipt.getReceiptId())
                .setDeclined(receipt.getDeclined())
                .setExplanation(explanation)
                .setAmountMinor(received.getAmountMinor())
                .setCurrency(received.getCurrency())
                .build();
    }

    /** Returns the conflict of a receipt whose content differs from its payout's. */
    public static ConflictingReceipt createMismatch(Receipt receipt) {
        return create(
                receipt,
                "receipt_id=%s is for other content than the payout with this key.".formatted(receipt.getReceiptId()));
    }

    /** Returns the conflict that stops a payout until its body is known. The receipt, if it matches then, removes it. */
    public static ConflictingReceipt createUndecidable(Receipt receipt) {
        return create(
                receipt,
                "receipt_id=%s cannot be compared, because this unresolved entry of release 0.3.0 has no bank numbers. Submit the payout again, and it is checked."
                        .formatted(receipt.getReceiptId()));
    }

    /** Returns the conflict of a receipt that has an {@code invalid_reason}. */
    public static ConflictingReceipt createInvalid(Receipt receipt) {
        return create(
                receipt, "receipt_id=%s is invalid: %s.".formatted(receipt.getReceiptId(), receipt.getInvalidReason()));
    }
}
