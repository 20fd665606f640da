package dev.payoutdb.cli.backup;

import java.time.Duration;
import java.util.List;

/** The default of {@code --max-rate}. See journal/backup-rate.md. */
final class BackupRate {
    private static final int MIN_MEBIBYTES_PER_SECOND = 10;
    private static final Duration TARGET_DURATION = Duration.ofHours(2);

    /** The uncompressed rows of one payout, with its claim and its index entries. */
    private static final int ESTIMATED_PAYOUT_BYTES = 400;

    private BackupRate() {}

    /** Returns the rate that copies {@code shardCount} shards in {@link #TARGET_DURATION}. One without a known count is taken to be average. */
    static int computeMebibytesPerSecond(int shardCount, List<Long> knownPayoutCounts) {
        double meanPayoutCount =
                knownPayoutCounts.stream().mapToLong(Long::longValue).average().orElse(0);
        double mebibytes = Math.scalb(meanPayoutCount * shardCount * ESTIMATED_PAYOUT_BYTES, -20);
        return Math.max(MIN_MEBIBYTES_PER_SECOND, (int) Math.ceil(mebibytes / TARGET_DURATION.toSeconds()));
    }
}
