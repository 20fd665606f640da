package dev.payoutdb.testbed.chaos;

import java.util.Map;

/**
 * One shard's failover. All times are milliseconds from the moment just before the fault was injected.
 *
 * @param phasesMs the time of each step in the ledger's timeline, in order, and then of a new payout's first acknowledgement
 * @param firstReceiptMs the provider's first {@code received_at} of a payout that was first sent after the death
 * @param gapPaidMs the provider's last {@code received_at} of a gap payout, or 0 if all had arrived before the death
 * @param uncertainCount the ledger's uncertain entries when its payable entries had been sent
 */
public record FailoverTiming(
        String ledgerId,
        Map<String, Long> counts,
        long uncertainCount,
        Map<String, Long> phasesMs,
        long signedOffMs,
        long firstReceiptMs,
        long gapPaidMs) {
    /** Returns the time until the ledger was signed off and the bank had a new payout. */
    public long getPayingAgainMs() {
        return Math.max(signedOffMs, firstReceiptMs);
    }

    public long getEntryCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
