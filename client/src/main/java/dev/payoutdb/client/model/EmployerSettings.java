package dev.payoutdb.client.model;

import org.jspecify.annotations.Nullable;

/** What an operator sets for an {@link Employer}. */
public record EmployerSettings(@Nullable String displayName) {
    public static final EmployerSettings DEFAULTS = new EmployerSettings(null);

    public EmployerSettings withDisplayName(@Nullable String newDisplayName) {
        return new EmployerSettings(newDisplayName);
    }
}
