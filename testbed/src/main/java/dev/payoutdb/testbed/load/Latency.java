package dev.payoutdb.testbed.load;

/** The latencies that a load measures, each from the request's scheduled time to its last reply. */
public enum Latency {
    /** Of a new payout, retries included. A batch counts once for each payout. */
    ACKNOWLEDGEMENT,
    /** Of every answered read. */
    READ,
    /** Of the answered reads without a token whose budget is 1 s or more. */
    RELAXED_READ,
    /** From the scheduled time until the generator starts the request. A high value means that it is saturated. */
    SCHEDULING
}
