package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.StoredRunFiles;

/**
 * The payouts of a pay run on some shards.
 *
 * @param replacementCount those that replace a payout of the same run, as a reissue does
 */
public record RunPayoutCounts(long payoutCount, long replacementCount) {
    public static final RunPayoutCounts NONE = new RunPayoutCounts(0, 0);

    public RunPayoutCounts add(RunPayoutCounts other) {
        return new RunPayoutCounts(payoutCount + other.payoutCount, replacementCount + other.replacementCount);
    }

    /** Returns a lower bound of the declared rows of {@code run} that have no payout. These must be the counts of all shards. */
    public long countMissingRows(StoredRunFiles run) {
        long missingOriginalCount = run.getDeclaredOriginalCount() - (payoutCount - replacementCount);
        return Math.max(0, Math.max(run.getDeclaredKeyCount() - payoutCount, missingOriginalCount));
    }
}
