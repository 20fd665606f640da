package dev.payoutdb.cli.backup;

import java.util.List;

/** The table of contents of a backup. It is written last, so a directory without one holds no backup. */
record BackupManifest(
        int formatVersion,
        String id,
        String clusterId,
        String release,
        long createdAtMs,
        List<ShardFile> shards,
        List<String> revokedTokenSha256) {
    static final int FORMAT_VERSION = 2;

    /** Has no {@code revoked_token_sha256}. */
    static final int FIRST_FORMAT_VERSION = 1;

    /** The file of one shard, and the last record that its state includes. */
    record ShardFile(int shard, long epoch, long position, long payoutCount, long sizeBytes, String sha256) {}
}
