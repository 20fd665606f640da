package dev.payoutdb.server.config;

/** The bank's endpoint, and the limits that each gateway keeps to. */
public record ProviderConfig(String url, int maxPayoutsPerRequest, int maxRequestsPerSecond) {}
