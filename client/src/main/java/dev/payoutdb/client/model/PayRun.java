package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sums of a pay run over all shards.
 *
 * @param settled whether no payout is pending or uncertain
 * @param fullyPaid whether every line is paid, itself or through a replacement in this run, and none has an open conflict
 * @param payoutCount all payouts, replacements included
 * @param replacedElsewhereCount the payouts whose replacement is not in this run
 * @param withdrawnCount the payouts that were cancelled on request or written off
 * @param missingCount at least this many keys of the manifest have no payout in this run
 * @param owed the payouts that are pending or uncertain, or have failed and need a replacement
 * @param cancelled whether every shard has the {@code cancellation}
 */
public record PayRun(
        String payRunId,
        boolean settled,
        boolean fullyPaid,
        long payoutCount,
        long replacementCount,
        long replacedElsewhereCount,
        long withdrawnCount,
        long conflictCount,
        long missingCount,
        List<Total> totals,
        List<Total> owed,
        @Nullable Attribution cancellation,
        boolean cancelled) {
    public long countPayouts(PayoutState state) {
        return totals.stream()
                .filter(total -> total.state() == state)
                .mapToLong(Total::count)
                .sum();
    }
}
