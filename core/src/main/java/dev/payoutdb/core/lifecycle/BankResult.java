package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredReturn;
import java.util.Optional;

/** What the bank's log says about a payout's own payment. It overrides an operator's resolution. */
public sealed interface BankResult {
    enum None implements BankResult {
        INSTANCE
    }

    /** The bank has accepted the payout, and its result is open. */
    record Submitted(String receiptId, SettlementWait settlementWait) implements BankResult {}

    record Paid(String receiptId) implements BankResult {}

    record Declined(String receiptId, String code) implements BankResult {}

    /** All the money of {@code receiptId} came back. */
    record Returned(String receiptId, StoredReturn entry) implements BankResult {}

    static BankResult from(Receipt arrival) {
        if (arrival.getSubmitted()) {
            return new Submitted(arrival.getReceiptId(), SettlementWait.NOT_OVERDUE);
        }
        return arrival.getDeclined()
                ? new Declined(arrival.getReceiptId(), arrival.getCode())
                : new Paid(arrival.getReceiptId());
    }

    /** Returns the ID of the payout's receipt, or an empty string. */
    default String getReceiptId() {
        return switch (this) {
            case None _ -> "";
            case Submitted submitted -> submitted.receiptId();
            case Paid paid -> paid.receiptId();
            case Declined declined -> declined.receiptId();
            case Returned returned -> returned.receiptId();
        };
    }

    /** Returns the bank's code for the decline or the return, or an empty string. */
    default String getFailureCode() {
        return switch (this) {
            case None _, Submitted _, Paid _ -> "";
            case Declined declined -> declined.code();
            case Returned returned -> returned.entry().getCode();
        };
    }

    /** Returns whether {@code arrival} is the first receipt, or the open result of that receipt. */
    default boolean isAdvancedBy(Receipt arrival) {
        return this instanceof None
                || (this instanceof Submitted submitted
                        && !arrival.getSubmitted()
                        && submitted.receiptId().equals(arrival.getReceiptId()));
    }

    /** Returns why {@code arrival} conflicts with this result. It does not if it advances or repeats it. */
    default Optional<String> explainConflict(Receipt arrival) {
        if (this instanceof None) {
            return Optional.empty();
        }
        // The acceptance and the result of one receipt may be read in either order.
        boolean haveResults = !arrival.getSubmitted() && !(this instanceof Submitted);
        if (haveResults && arrival.getDeclined() != this instanceof Declined) {
            return Optional.of("receipt_id=%s has another result than the log.".formatted(arrival.getReceiptId()));
        }
        return getReceiptId().equals(arrival.getReceiptId())
                ? Optional.empty()
                : Optional.of("The provider has two receipts for this key: receipt_id=%s and receipt_id=%s."
                        .formatted(getReceiptId(), arrival.getReceiptId()));
    }
}
