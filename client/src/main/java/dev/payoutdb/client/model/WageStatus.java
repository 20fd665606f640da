package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** What a payout says about its wage. */
public enum WageStatus {
    PENDING,
    UNCERTAIN,
    SUBMITTED,
    PAID,
    /** A payout that this one replaces has paid the wage. */
    PAID_EARLIER,
    /** Its replacement has the wage's status. */
    REPLACED,
    /** The bank has not paid the wage, and never will. */
    FAILED,
    /** The payout has failed, but the bank may have paid the wage, or may still pay it. */
    DISPUTED,
    /** A client or the cancellation of its pay run has withdrawn the wage, and the bank has not paid it. */
    CANCELLED,
    /** As {@link #CANCELLED}, but the bank may have paid the wage. */
    CANCELLED_DISPUTED,
    /** An operator has stated that the wage is paid in another way, or is not owed. */
    WRITTEN_OFF,
    /** A value from a later release. */
    @JsonEnumDefaultValue
    UNKNOWN;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
