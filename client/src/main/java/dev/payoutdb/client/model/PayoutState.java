package dev.payoutdb.client.model;

import java.util.Locale;

/** Whether a payout has reached the bank. */
public enum PayoutState {
    /** No send is known. */
    PENDING,
    /** It may have reached the bank. */
    UNCERTAIN,
    PAID,
    DECLINED,
    /** Closed without a payment. */
    CANCELLED;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
