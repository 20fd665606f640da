package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** What a payout means for the corrected file of its cancelled pay run. */
public enum CancellationGroup {
    /** The run's cancellation has stopped the wage, so the corrected file must pay it. */
    STOPPED,
    /** It was cancelled by its key. */
    CANCELLED_EARLIER,
    /** It may still be paid or be stopped. */
    @JsonEnumDefaultValue
    UNDECIDED,
    /** The bank has answered it or may have paid it, or an operator has written it off. */
    TOO_LATE,
    /** Another payout of its chain decides. */
    SUPERSEDED;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
