package dev.payoutdb.testbed.history;

import java.time.Duration;

/**
 * How {@link HistoryChecker} checks.
 *
 * @param exclusive whether the histories are the only clients that the cluster has ever had, so that any other key is
 *     a violation
 * @param settleTimeout the longest wait for the outboxes to drain before the check
 * @param clockTolerance the largest offset between the clocks of a primary and the provider
 * @param latencyStartMicros payouts first sent before this time are left out of {@link Verdict#receiptLatency}
 */
public record CheckOptions(
        boolean exclusive, Duration settleTimeout, Duration clockTolerance, long latencyStartMicros) {
    /** For a new cluster on one machine. The tolerance covers timestamps that are truncated to milliseconds. */
    public static final CheckOptions DEFAULT = new CheckOptions(true, Duration.ofSeconds(60), Duration.ofMillis(2), 0);

    public CheckOptions withSettleTimeout(Duration timeout) {
        return new CheckOptions(exclusive, timeout, clockTolerance, latencyStartMicros);
    }

    public CheckOptions withLatencyStartMicros(long startMicros) {
        return new CheckOptions(exclusive, settleTimeout, clockTolerance, startMicros);
    }

    public CheckOptions withExclusive(boolean value) {
        return new CheckOptions(value, settleTimeout, clockTolerance, latencyStartMicros);
    }
}
