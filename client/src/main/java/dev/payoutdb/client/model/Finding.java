package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A reason to refuse a payroll file.
 *
 * @param rowIndex the row's index in the file, from 0
 * @param detail a sentence that names the earlier row and its run
 * @param earlier the newest row that this one collides with, if the kind has one
 */
public record Finding(
        Kind kind,
        long rowIndex,
        String idempotencyKey,
        String accountId,
        String detail,
        @Nullable EarlierRow earlier) {
    public enum Kind {
        /** An earlier row may pay this wage, to this account or destination. */
        REPEATED_WAGE,
        /** The key is new to a run that has others. */
        CHANGED_RUN,
        /** An earlier row has this destination, and another spelling of this key. */
        RESPELLED_KEY,
        /** An open cancelled run has this destination, and the row does not correct it. */
        CANCELLED_RUN,
        /** The row corrects a wage that is paid, or may still be. It cannot be confirmed. */
        TOO_LATE,
        /** An earlier file of the run has this key with another account. */
        REASSIGNED_KEY,
        /** A kind that this SDK does not know. */
        @JsonEnumDefaultValue
        OTHER;

        /** Returns the name in the API. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record EarlierRow(
            @Nullable String payRunId,
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            boolean sameFile) {}
}
