package dev.payoutdb.server.config;

import org.jspecify.annotations.Nullable;

/**
 * The bank's endpoint, and the limits that each gateway keeps to.
 *
 * @param maxRequestsPerSecond 0 for no limit
 * @param adapter the name of a bank adapter on the class path, or null for the HTTP adapter
 */
public record ProviderConfig(
        String url,
        int maxPayoutsPerRequest,
        int maxRequestsPerSecond,
        @Nullable String adapter) {
    public ProviderConfig(String url, int maxPayoutsPerRequest, int maxRequestsPerSecond) {
        this(url, maxPayoutsPerRequest, maxRequestsPerSecond, null);
    }
}
