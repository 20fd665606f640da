package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why the payouts of a pay run wait, or its last release.
 *
 * @param releaseAt null if it waits only for an approval
 * @param effectiveDate the day that {@code payDate} stands for, after the employer's policy for closed days
 * @param digest what an approval must name, or null once the run is released or cancelled
 * @param submittedBy the credentials that have submitted the held rows, and so cannot approve them
 */
public record Hold(
        String payRunId,
        String employer,
        State state,
        @Nullable Instant releaseAt,
        @Nullable LocalDate payDate,
        @Nullable LocalDate effectiveDate,
        @Nullable Instant releasedAt,
        @Nullable String digest,
        long rowCount,
        List<ControlTotal.Amount> amounts,
        List<String> submittedBy,
        @Nullable Approval approval) {
    public enum State {
        @JsonEnumDefaultValue
        AWAITING_APPROVAL,
        SCHEDULED,
        RELEASED,
        CANCELLED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Approval(String actor, String reason, Instant approvedAt) {}
}
