package dev.payoutdb.client.model;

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
        @Nullable String updatedBy) {
    public EmployerSettings getSettings() {
        return new EmployerSettings(displayName);
    }
}
