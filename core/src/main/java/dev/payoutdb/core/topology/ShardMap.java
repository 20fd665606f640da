package dev.payoutdb.core.topology;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.payout.Employers;
import java.nio.charset.StandardCharsets;

/** Maps accounts and keys to fixed buckets, and buckets to shards. The hash function is part of the stored format. */
public record ShardMap(int shardCount) {
    public static final int BUCKET_COUNT = 1 << 16;

    public ShardMap {
        checkArgument(
                shardCount >= 1 && shardCount <= BUCKET_COUNT,
                "shardCount must be 1 to %s, was %s",
                BUCKET_COUNT,
                shardCount);
    }

    /** Returns the shard that holds the payouts of {@code accountId}. */
    public int getAccountShard(String accountId) {
        return getShard(accountId);
    }

    /** Returns the shard that holds the claim of {@code idempotencyKey}. */
    public int getClaimShard(String idempotencyKey) {
        return getShard(idempotencyKey);
    }

    /** Returns the shard that decides about the files of {@code employer}. */
    public int getHomeShard(String employer) {
        return getShard(employer);
    }

    /** Returns the shard that compares the payments of {@code accountId} with those of other employers' accounts with the same ID. */
    public int getPaymentShard(String accountId) {
        return getAccountShard(Employers.toLocalId(accountId));
    }

    private int getShard(String identifier) {
        int hash = Hashing.murmur3_32_fixed()
                .hashString(identifier, StandardCharsets.UTF_8)
                .asInt();
        return (hash & (BUCKET_COUNT - 1)) % shardCount;
    }
}
