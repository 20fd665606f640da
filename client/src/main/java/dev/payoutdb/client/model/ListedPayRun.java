package dev.payoutdb.client.model;

import java.util.List;

/**
 * A pay run in a list of pay runs. {@link PayRun} has its details.
 *
 * @param hasCancellation whether a shard has the run's cancellation
 * @param totals all payouts by state, replacements included
 * @param owed the payouts that are pending or uncertain, or have failed and need a replacement
 */
public record ListedPayRun(String payRunId, boolean hasCancellation, List<Total> totals, List<Total> owed) {}
