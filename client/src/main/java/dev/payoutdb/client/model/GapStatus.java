package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** How much a gap ledger knows of a payout's request. */
public enum GapStatus {
    /** The original request was found. */
    RECOVERED,
    /** The request was rebuilt from the bank's receipt. */
    RECONSTRUCTED,
    /** Only the key, the account and the amount are known. */
    @JsonEnumDefaultValue
    UNRESOLVED;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
