package dev.payoutdb.server.config;

import org.jspecify.annotations.Nullable;

/**
 * The bank's endpoint, and the limits that each gateway keeps to.
 *
 * @param maxRequestsPerSecond 0 for no limit
 * @param adapter the name of a bank adapter on the class path, or null for the HTTP adapter
 * @param allowPlainHttp permits an {@code http} URL off loopback, which sends the bank credential and account numbers
 *     unencrypted. It is meant for the simulated provider on a test network.
 */
public record ProviderConfig(
        String url,
        int maxPayoutsPerRequest,
        int maxRequestsPerSecond,
        @Nullable String adapter,
        @Nullable Boolean allowPlainHttp) {
    public ProviderConfig(String url, int maxPayoutsPerRequest, int maxRequestsPerSecond) {
        this(url, maxPayoutsPerRequest, maxRequestsPerSecond, null, null);
    }
}
