package dev.payoutdb.testbed.load;

import java.util.List;
import java.util.OptionalInt;

/**
 * Shares a fixed number of permits between requests, so that those of a stuck shard cannot take them all. A shard's
 * requests may hold a multiple of the free permits, which leaves some free however many shards are stuck.
 */
final class ShardQuota {
    private static final int HELD_PERMITS_PER_FREE_PERMIT = 3;

    private final int[] heldCountsByShard;
    private int freeCount;

    ShardQuota(int shardCount, int permitCount) {
        heldCountsByShard = new int[shardCount];
        freeCount = permitCount;
    }

    boolean isExhausted(int shard) {
        // The only shard of a cluster has no other to leave permits for.
        return heldCountsByShard.length == 1
                ? freeCount == 0
                : heldCountsByShard[shard] >= HELD_PERMITS_PER_FREE_PERMIT * freeCount;
    }

    /** Returns one of {@code shards} that may take no further permit. */
    OptionalInt findExhaustedShard(List<Integer> shards) {
        for (int shard : shards) {
            if (isExhausted(shard)) {
                return OptionalInt.of(shard);
            }
        }
        return OptionalInt.empty();
    }

    /** Takes one permit for a request that needs all of the distinct {@code shards}. */
    void acquirePermit(List<Integer> shards) {
        addHeldCount(shards, 1);
    }

    void releasePermit(List<Integer> shards) {
        addHeldCount(shards, -1);
    }

    private void addHeldCount(List<Integer> shards, int count) {
        freeCount -= count;
        for (int shard : shards) {
            heldCountsByShard[shard] += count;
        }
    }
}
