package dev.payoutdb.server.router;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The shards of the payouts that a router has lately written or read, in 4 bytes for each key. A read by key then needs no
 * query for the key's claim. A hint may be missing or wrong, so all loops of a router share the table without a lock, and a
 * race may lose an update. See journal/read-batching.md.
 */
public final class ShardHints {
    static final int NO_SHARD = -1;

    private static final int INITIAL_SLOT_COUNT = 1 << 10;

    /** 32 MiB, which is about ten minutes of payouts at 12,000 a second. */
    static final int MAX_SLOT_COUNT = 1 << 23;

    /** The table grows when one slot in this many is used. A key evicts any other key of its slot. */
    private static final int SLOTS_PER_KEY = 16;

    private static final int SHARD_MASK = 0xffff;

    /** A slot is 0, or has a tag of the key's hash in its upper half and the shard in its lower half. */
    private volatile int[] slots = new int[INITIAL_SLOT_COUNT];

    private long updateCount;

    /** Returns the probable shard of the payout {@code idempotencyKey}, or {@link #NO_SHARD}. */
    int findShard(String idempotencyKey) {
        long hash = hashKey(idempotencyKey);
        int[] current = slots;
        int entry = current[getIndex(hash, current)];
        return (entry & ~SHARD_MASK) == getTag(hash) ? entry & SHARD_MASK : NO_SHARD;
    }

    void putShard(String idempotencyKey, int shard) {
        int[] current = slots;
        if (current.length < MAX_SLOT_COUNT && ++updateCount * SLOTS_PER_KEY > current.length) {
            // An entry lacks the next bit of its hash, so it is copied into both halves.
            int[] grown = Arrays.copyOf(current, 2 * current.length);
            System.arraycopy(current, 0, grown, current.length, current.length);
            slots = grown;
            current = grown;
        }
        long hash = hashKey(idempotencyKey);
        current[getIndex(hash, current)] = getTag(hash) | shard;
    }

    void removeShard(String idempotencyKey) {
        int[] current = slots;
        current[getIndex(hashKey(idempotencyKey), current)] = 0;
    }

    int getSlotCount() {
        return slots.length;
    }

    private static long hashKey(String idempotencyKey) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(idempotencyKey.getBytes(StandardCharsets.UTF_8))
                .asLong();
    }

    private static int getIndex(long hash, int[] table) {
        return (int) hash & (table.length - 1);
    }

    /** Its highest bit is set, so that it matches no empty slot. */
    private static int getTag(long hash) {
        return ((int) (hash >>> Integer.SIZE) & ~SHARD_MASK) | Integer.MIN_VALUE;
    }
}
