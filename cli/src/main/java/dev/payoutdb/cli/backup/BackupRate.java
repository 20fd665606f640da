package dev.payoutdb.cli.backup;

import java.time.Duration;
import java.util.List;

/** The default of {@code --max-rate}. See journal/backup-rate.md. */
final class BackupRate {
    private static final int MIN_MEBIBYTES_PER_SECOND = 10;
    private static final Duration TARGET_DURATION = Duration.ofHours(2);

    /** The uncompressed rows of one payout, with a UUID as its key, its claim, its index entries and its home shard's rows. */
    private static final int ESTIMATED_PAYOUT_BYTES = 750;

    /** A little less than one stream of a large shard reaches, because it waits for each page. */
    private static final int STREAM_MEBIBYTES_PER_SECOND = 20;

    private static final int MAX_STREAM_COUNT = 16;

    private BackupRate() {}

    /** Returns the rate that copies {@code shardCount} shards in {@link #TARGET_DURATION}. One without a known count is taken to be average. */
    static int computeMebibytesPerSecond(int shardCount, List<Long> knownPayoutCounts) {
        double meanPayoutCount =
                knownPayoutCounts.stream().mapToLong(Long::longValue).average().orElse(0);
        double mebibytes = Math.scalb(meanPayoutCount * shardCount * ESTIMATED_PAYOUT_BYTES, -20);
        return Math.max(MIN_MEBIBYTES_PER_SECOND, (int) Math.ceil(mebibytes / TARGET_DURATION.toSeconds()));
    }

    /** Returns how many shards must be copied at once to reach a default rate. */
    static int computeStreamCount(int mebibytesPerSecond) {
        return Math.clamp(
                Math.ceilDiv(mebibytesPerSecond, STREAM_MEBIBYTES_PER_SECOND),
                BackupCommand.THREAD_COUNT,
                MAX_STREAM_COUNT);
    }
}
