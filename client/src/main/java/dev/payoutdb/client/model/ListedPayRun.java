package dev.payoutdb.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pay run in a list of pay runs. {@link PayRun} has its details.
 *
 * @param payTime when its first file was to be paid, in a list by time
 * @param hasCancellation whether a shard has the run's cancellation
 * @param missingCount at least this many rows of its files have no payout. Null in a list by ID, or if a shard is unavailable.
 * @param totals all payouts by state, replacements included
 * @param owed the payouts that are pending or uncertain, or have failed and need a replacement
 */
public record ListedPayRun(
        String payRunId,
        String employer,
        @Nullable Instant payTime,
        boolean hasCancellation,
        @Nullable Long missingCount,
        List<Total> totals,
        List<Total> owed) {}
