package dev.payoutdb.testbed.proxy;

import org.jspecify.annotations.Nullable;

/**
 * The replication streams that a fault applies to.
 *
 * @param shard the shard, or null for every shard
 * @param follower the name of the receiving node, or null for every follower
 */
public record ReplicationScope(
        @Nullable Integer shard, @Nullable String follower) {
    public static final ReplicationScope ALL = new ReplicationScope(null, null);

    public static ReplicationScope ofShard(int shard) {
        return new ReplicationScope(shard, null);
    }

    public static ReplicationScope ofFollower(String follower) {
        return new ReplicationScope(null, follower);
    }
}
