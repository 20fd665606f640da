package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What an operator sets for an {@link Employer}.
 *
 * @param timeZone the IANA zone of its pay dates and local times
 * @param bankingCalendar the ID of a holiday calendar of the library Strata
 * @param approvalThresholds what it may pay in 24 hours without an approval. An unlisted currency has 0. Null if it needs no approvals.
 */
public record EmployerSettings(
        @Nullable String displayName,
        String timeZone,
        String bankingCalendar,
        ClosedDayPolicy closedDayPolicy,
        @Nullable List<ControlTotal.Amount> approvalThresholds) {
    public static final EmployerSettings DEFAULTS =
            new EmployerSettings(null, "UTC", "NYFD", ClosedDayPolicy.REFUSE, null);

    /** What happens to a pay date on which the banks are closed. */
    public enum ClosedDayPolicy {
        @JsonEnumDefaultValue
        REFUSE,
        PRECEDING,
        FOLLOWING;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public EmployerSettings withDisplayName(@Nullable String newDisplayName) {
        return new EmployerSettings(newDisplayName, timeZone, bankingCalendar, closedDayPolicy, approvalThresholds);
    }

    public EmployerSettings withCalendar(String newTimeZone, String newBankingCalendar, ClosedDayPolicy newPolicy) {
        return new EmployerSettings(displayName, newTimeZone, newBankingCalendar, newPolicy, approvalThresholds);
    }

    public EmployerSettings withApprovalThresholds(@Nullable List<ControlTotal.Amount> newThresholds) {
        return new EmployerSettings(displayName, timeZone, bankingCalendar, closedDayPolicy, newThresholds);
    }
}
