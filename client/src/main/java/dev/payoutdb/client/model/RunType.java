package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** What a pay run pays for its period. Runs of different types never repeat each other's wages. */
public enum RunType {
    /** A destination is paid once for a period, whatever the amount. */
    REGULAR,
    BONUS,
    @JsonEnumDefaultValue
    OFF_CYCLE;

    /** Returns the name in the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
