package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** What a cancelled payout means for the corrected file of its pay run. */
public enum CancellationGroup {
    /** The run's cancellation has stopped the wage, so the corrected file must pay it. */
    STOPPED,
    /** It was cancelled by its key. */
    CANCELLED_EARLIER,
    /** It is still owed. */
    @JsonEnumDefaultValue
    UNDECIDED,
    /** An operator has written it off, or the bank may have paid it. */
    TOO_LATE,
    /** Another payout of its chain decides. */
    SUPERSEDED;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
