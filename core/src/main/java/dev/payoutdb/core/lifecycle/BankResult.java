package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredReturn;
import java.util.Optional;

/** What the bank's log says about a payout's own payment. It overrides an operator's resolution. */
public sealed interface BankResult {
    enum None implements BankResult {
        INSTANCE
    }

    record Paid(String receiptId) implements BankResult {}

    record Declined(String receiptId, String code) implements BankResult {}

    /** All the money of {@code receiptId} came back. */
    record Returned(String receiptId, StoredReturn entry) implements BankResult {}

    static BankResult from(Receipt arrival) {
        return arrival.getDeclined()
                ? new Declined(arrival.getReceiptId(), arrival.getCode())
                : new Paid(arrival.getReceiptId());
    }

    /** Returns the ID of the payout's receipt, or an empty string. */
    default String getReceiptId() {
        return switch (this) {
            case None _ -> "";
            case Paid paid -> paid.receiptId();
            case Declined declined -> declined.receiptId();
            case Returned returned -> returned.receiptId();
        };
    }

    /** Returns the bank's code for the decline or the return, or an empty string. */
    default String getFailureCode() {
        return switch (this) {
            case None _, Paid _ -> "";
            case Declined declined -> declined.code();
            case Returned returned -> returned.entry().getCode();
        };
    }

    /** Returns why {@code arrival} conflicts with this result. It does not if it is the first receipt, or repeats that. */
    default Optional<String> explainConflict(Receipt arrival) {
        if (this instanceof None) {
            return Optional.empty();
        }
        if (arrival.getDeclined() != this instanceof Declined) {
            return Optional.of("receipt_id=%s has another result than the log.".formatted(arrival.getReceiptId()));
        }
        return getReceiptId().equals(arrival.getReceiptId())
                ? Optional.empty()
                : Optional.of("The provider has two receipts for this key: receipt_id=%s and receipt_id=%s."
                        .formatted(getReceiptId(), arrival.getReceiptId()));
    }
}
