package dev.payoutdb.server.config;

/** Who signs off a gap ledger that accounts for every position. */
public enum SignOffPolicy {
    AUTO,
    MANUAL
}
