package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An employer, which has its own keys, accounts and pay runs.
 *
 * @param version counts the changes of its settings
 * @param updatedBy the credential that made the last change
 */
public record Employer(
        String employer,
        long version,
        @Nullable String displayName,
        String timeZone,
        String bankingCalendar,
        EmployerSettings.ClosedDayPolicy closedDayPolicy,
        @Nullable List<ControlTotal.Amount> approvalThresholds,
        @Nullable String updatedBy) {
    public EmployerSettings getSettings() {
        return new EmployerSettings(displayName, timeZone, bankingCalendar, closedDayPolicy, approvalThresholds);
    }
}
