package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** A request that the cluster accepts for a payout. */
public enum PayoutAction {
    CANCEL,
    RESOLVE_AS_PAID,
    RESOLVE_AS_DECLINED,
    RESOLVE_AS_CANCELLED,
    SETTLE_CONFLICT,
    /** A new payout may name this one in {@code replaces}. */
    REPLACE,
    REISSUE,
    WRITE_OFF,
    /** A value from a later release. */
    @JsonEnumDefaultValue
    UNKNOWN;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
