package dev.payoutdb.testbed.history;

import java.time.Duration;
import java.util.function.IntPredicate;

/**
 * How {@link HistoryChecker} checks.
 *
 * @param exclusive whether the histories are the only clients that the cluster has ever had, so that any other key is
 *     a violation
 * @param settleTimeout the longest wait for the outboxes to drain before the check
 * @param clockTolerance the largest offset between the clocks of a primary and the provider
 * @param latencyStartMicros payouts first sent before this time are left out of {@link Verdict#receiptLatency}
 * @param receiptsByKey whether to look up the receipts of the histories' keys instead of reading the provider's whole
 *     log. Many generators then divide the work, but none sees a receipt whose key no client sent. See
 *     journal/separate-machines.md.
 * @param readsLedgerEntries whether to read the entries of a shard's ledgers. For another shard, a payout's location is
 *     compared only with the ledgers' ranges.
 */
public record CheckOptions(
        boolean exclusive,
        Duration settleTimeout,
        Duration clockTolerance,
        long latencyStartMicros,
        boolean receiptsByKey,
        IntPredicate readsLedgerEntries) {
    /** For a new cluster on one machine. The tolerance covers timestamps that are truncated to milliseconds. */
    public static final CheckOptions DEFAULT =
            new CheckOptions(true, Duration.ofSeconds(60), Duration.ofMillis(2), 0, false, _ -> true);

    public CheckOptions withSettleTimeout(Duration timeout) {
        return new CheckOptions(
                exclusive, timeout, clockTolerance, latencyStartMicros, receiptsByKey, readsLedgerEntries);
    }

    public CheckOptions withLatencyStartMicros(long startMicros) {
        return new CheckOptions(
                exclusive, settleTimeout, clockTolerance, startMicros, receiptsByKey, readsLedgerEntries);
    }

    public CheckOptions withReceiptsByKey() {
        return new CheckOptions(exclusive, settleTimeout, clockTolerance, latencyStartMicros, true, readsLedgerEntries);
    }

    public CheckOptions withLedgerEntriesOf(IntPredicate shards) {
        return new CheckOptions(exclusive, settleTimeout, clockTolerance, latencyStartMicros, receiptsByKey, shards);
    }

    public CheckOptions withExclusive(boolean value) {
        return new CheckOptions(
                value, settleTimeout, clockTolerance, latencyStartMicros, receiptsByKey, readsLedgerEntries);
    }
}
