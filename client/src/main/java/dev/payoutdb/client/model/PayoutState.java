package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** Whether a payout has reached the bank. */
public enum PayoutState {
    /** No send is known. */
    PENDING,
    /** It may have reached the bank. */
    @JsonEnumDefaultValue
    UNCERTAIN,
    /** The bank has accepted it, and its result is open. */
    SUBMITTED,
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
