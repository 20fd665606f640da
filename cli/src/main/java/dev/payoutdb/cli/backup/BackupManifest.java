package dev.payoutdb.cli.backup;

import dev.payoutdb.cli.support.Text;
import java.time.Instant;
import java.util.List;

/** The table of contents of a backup. It is written last, so a directory without one holds no backup. */
record BackupManifest(
        int formatVersion,
        String id,
        String clusterId,
        String release,
        long createdAtMs,
        long maxStalenessMs,
        List<ShardFile> shards,
        List<String> revokedTokenSha256) {
    static final int FORMAT_VERSION = 4;

    /** Has no {@code revoked_token_sha256} and no {@code max_staleness_ms}. */
    static final int FIRST_FORMAT_VERSION = 1;

    static final int DEFAULT_MAX_STALENESS_SECONDS = 60;

    /** Returns the time before which every acknowledged write is in the backup. The copied followers may have lagged. */
    String describeRecoveryPoint() {
        return Text.formatTime(Instant.ofEpochMilli(createdAtMs - maxStalenessMs))
                + (formatVersion == FIRST_FORMAT_VERSION
                        ? ", or earlier if it was taken with a longer --max-staleness than the default"
                        : "");
    }

    /** The file of one shard, and the last record that its state includes. */
    record ShardFile(int shard, long epoch, long position, long payoutCount, long sizeBytes, String sha256) {}
}
