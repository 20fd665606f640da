package dev.payoutdb.testbed.load;

/** The events that a load counts. */
public enum Metric {
    PAYOUTS_OFFERED,
    PAYOUTS_ACKNOWLEDGED,
    /** Neither acknowledged nor still retried. Includes those that the generator had no capacity to send. */
    PAYOUTS_FAILED,
    WRITE_RETRIES,
    REPLAYS,
    CONFLICTS,
    READS_OFFERED,
    READS_ANSWERED,
    /** Reads whose last attempt was refused. */
    READS_REFUSED,
    /** Reads whose last attempt had no reply. */
    READS_FAILED,
    READ_RETRIES,
    READS_FROM_PRIMARY,
    /** Answered reads without a token whose budget is 1 s or more. */
    RELAXED_READS,
    RELAXED_READS_FROM_PRIMARY,
    LOOKUP_KEYS,
    /** Requests that were not sent because the generator's limit on requests in flight was reached. */
    REQUESTS_DROPPED
}
