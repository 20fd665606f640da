package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * The shards of the payouts that a router has lately written or read, in 4 bytes for each key. A read by key then needs no
 * query for the key's claim. A hint may be missing or wrong, so all loops of a router share the table without a lock, and a
 * race may lose an update. See journal/read-batching.md and journal/router-wake-ups.md.
 */
public final class ShardHints {
    /** 32 MiB, which is about ten minutes of payouts at 12,000 a second. */
    public static final int PROCESS_SLOT_COUNT = 1 << 23;

    static final int NO_SHARD = -1;

    private static final int DEFAULT_SLOT_COUNT = 1 << 12;

    /** One missing hint costs a whole lookup a second round trip, so a key may use any slot of its bucket. */
    private static final int BUCKET_SLOT_COUNT = 8;

    private static final int SHARD_MASK = 0xffff;

    /** A slot is 0, or has a tag of the key's hash in its upper half and the shard in its lower half. A bucket's newest is first. */
    private final int[] slots;

    /** Creates a small table, for a router that shares it with no other. */
    ShardHints() {
        this(DEFAULT_SLOT_COUNT);
    }

    public ShardHints(int slotCount) {
        checkArgument(
                slotCount >= BUCKET_SLOT_COUNT && Integer.bitCount(slotCount) == 1,
                "slotCount must be a power of two from %s, was %s",
                BUCKET_SLOT_COUNT,
                slotCount);
        slots = new int[slotCount];
    }

    /** Returns the probable shard of the payout {@code idempotencyKey}, or {@link #NO_SHARD}. */
    int findShard(String idempotencyKey) {
        long hash = hashKey(idempotencyKey);
        int entry = slots[findSlot(hash)];
        return matchesTag(entry, hash) ? entry & SHARD_MASK : NO_SHARD;
    }

    void putShard(String idempotencyKey, int shard) {
        long hash = hashKey(idempotencyKey);
        int bucketStart = getBucketStart(hash);
        System.arraycopy(slots, bucketStart, slots, bucketStart + 1, findSlot(hash) - bucketStart);
        slots[bucketStart] = getTag(hash) | shard;
    }

    void removeShard(String idempotencyKey) {
        long hash = hashKey(idempotencyKey);
        int slot = findSlot(hash);
        if (matchesTag(slots[slot], hash)) {
            slots[slot] = 0;
        }
    }

    /** Returns the slot that has the tag of {@code hash}, or else the oldest of its bucket. */
    private int findSlot(long hash) {
        int slot = getBucketStart(hash);
        int lastSlot = slot + BUCKET_SLOT_COUNT - 1;
        while (slot < lastSlot && !matchesTag(slots[slot], hash)) {
            slot++;
        }
        return slot;
    }

    private static long hashKey(String idempotencyKey) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(idempotencyKey.getBytes(StandardCharsets.UTF_8))
                .asLong();
    }

    private int getBucketStart(long hash) {
        return (int) hash & (slots.length - BUCKET_SLOT_COUNT);
    }

    private static boolean matchesTag(int entry, long hash) {
        return (entry & ~SHARD_MASK) == getTag(hash);
    }

    /** Its highest bit is set, so that it matches no empty slot. */
    private static int getTag(long hash) {
        return ((int) (hash >>> Integer.SIZE) & ~SHARD_MASK) | Integer.MIN_VALUE;
    }
}
