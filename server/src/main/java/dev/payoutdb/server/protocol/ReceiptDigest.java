package dev.payoutdb.server.protocol;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.Receipt;
import java.util.List;

/**
 * The digest of one batch's receipts, in order. A gateway computes it from what the bank returned, and a node from its payouts,
 * so the two are equal only if the bank received each payment as it was committed. Gateways store it, so a
 * change of its definition makes the first recovery after the upgrade compare every receipt.
 */
public final class ReceiptDigest {
    /** A range with more batches than this is compared receipt by receipt. */
    public static final int MAX_BATCH_COUNT = 250_000;

    private long value;

    /** Returns the digest of the {@code receipts} that the bank has returned for one batch. */
    public static long computeOfReceipts(List<Receipt> receipts) {
        ReceiptDigest digest = new ReceiptDigest();
        receipts.forEach(digest::addReceipt);
        return digest.computeValue();
    }

    /** Adds what the bank says it received. A return, an invalid receipt and one without a payment hash match no payout. */
    public void addReceipt(Receipt receipt) {
        boolean isValidArrival = receipt.getInvalidReason().isEmpty()
                && receipt.getReturnedReceiptId().isEmpty()
                && !receipt.getPaymentHash().isEmpty();
        addFields(
                receipt.getIdempotencyKey(),
                receipt.getReceiptId(),
                receipt.getPaymentHash(),
                receipt.getDeclined(),
                receipt.getSubmitted(),
                isValidArrival);
    }

    /** Adds the receipt that the bank must have for {@code evidence}. */
    public void addPayout(PayoutEvidence evidence, String receiptId, boolean isDeclined, boolean isSubmitted) {
        addFields(evidence.getIdempotencyKey(), receiptId, evidence.getPaymentHash(), isDeclined, isSubmitted, true);
    }

    private void addFields(
            String key,
            String receiptId,
            ByteString paymentHash,
            boolean isDeclined,
            boolean isSubmitted,
            boolean isValidArrival) {
        long fingerprint = ReceiptFingerprint.hashPayment(
                ReceiptFingerprint.hashText(key), paymentHash, receiptId, isDeclined, isSubmitted);
        value = ReceiptFingerprint.combineHashes(value, isValidArrival ? fingerprint : ~fingerprint);
    }

    public long computeValue() {
        return value;
    }
}
