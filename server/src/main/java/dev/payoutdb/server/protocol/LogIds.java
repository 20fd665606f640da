package dev.payoutdb.server.protocol;

import dev.payoutdb.core.topology.ShardMap;

/** The IDs of the logs in a journal. A shard can have several logs, and the ID of its first is the shard's number. */
public final class LogIds {
    /** No shard number reaches this, because each shard has at least one bucket. */
    private static final int STRIDE = ShardMap.BUCKET_COUNT;

    private LogIds() {}

    public static int compute(int shard, int logIndex) {
        return logIndex * STRIDE + shard;
    }

    public static int getShard(int logId) {
        return logId % STRIDE;
    }
}
