package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/** What an entry of the bank's log is to the payout with its key. Every reader of receipts decides by this. */
public enum ReceiptMatch {
    /** The first receipt of exactly this payment. */
    FIRST,
    /** The result or further details of the receipt that the payout has, or a new notification of change. */
    UPDATE,
    /** It adds nothing to what the payout has. */
    REPETITION,
    /** Another receipt of this payment, or the same one with another result. */
    SECOND,
    OTHER_CONTENT,
    /** It can be compared only once the payout has its body again. */
    UNDECIDABLE,
    /** A readable return. The payout's lifecycle decides what it undoes. */
    RETURN,
    INVALID,
    /** An unreadable copy of the receipt that the payout has. */
    INVALID_REPETITION;

    public static ReceiptMatch classify(StoredPayoutOrBuilder payout, Receipt entry) {
        boolean hasReceipt = !payout.getReceiptId().isEmpty();
        if (!entry.getInvalidReason().isEmpty()) {
            return hasReceipt && payout.getReceiptId().equals(entry.getReceiptId()) && !entry.getMayBeReturn()
                    ? INVALID_REPETITION
                    : INVALID;
        }
        if (entry.hasChangeNotice()) {
            return PaymentDetails.findUpdate(payout, entry).isPresent() ? UPDATE : REPETITION;
        }
        if (!entry.getReturnedReceiptId().isEmpty()) {
            return RETURN;
        }
        if (!PaymentHash.matchesReceipt(payout.getEvidence(), payout.getBody(), entry)) {
            return PaymentHash.isUndecidable(payout.getEvidence(), payout.getBody(), entry)
                    ? UNDECIDABLE
                    : OTHER_CONTENT;
        }
        if (!hasReceipt) {
            return FIRST;
        }
        BankResult result = PayoutLifecycle.from(payout).bank();
        if (result.explainConflict(entry).isPresent()) {
            return SECOND;
        }
        return result.isAdvancedBy(entry)
                        || PaymentDetails.findUpdate(payout, entry).isPresent()
                ? UPDATE
                : REPETITION;
    }
}
