package dev.payoutdb.testbed.history;

/** The counts that a {@link Verdict} reports beside the violations. */
public enum Tally {
    SENT,
    ACKNOWLEDGED,
    /** Payouts whose every attempt was answered with the outcome {@code not_committed}. */
    NOT_COMMITTED,
    STORED,
    PAID,
    DECLINED,
    CANCELLED,
    /** Pending payouts that have a body, so the outbox should send them. */
    PENDING,
    UNCERTAIN,
    SUBMITTED,
    /** Payouts that are unresolved although the provider has a receipt, or lack its receipt, result or return. */
    UNSETTLED_WITH_RECEIPT,
    RECOVERED,
    RECONSTRUCTED,
    UNRESOLVED,
    LEDGERS,
    UNSIGNED_LEDGERS,
    RECEIPTS,
    /** Arrivals of old-epoch payouts between a promotion and its sign-off that can have been in flight. */
    IN_FLIGHT_ARRIVALS,
    CHECKED_READS,
    /** Sampled answers that were not checked, because the history had reached {@link History#MAX_OBSERVATIONS}. */
    DROPPED_OBSERVATIONS,
    CHECKED_ACCOUNTS,
    /** The different epoch IDs in the sampled session tokens. */
    CHECKED_EPOCH_IDS
}
