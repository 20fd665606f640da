package dev.payoutdb.server.node.state;

import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.CachingKeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RowCache;
import java.nio.file.Path;
import java.util.Map;

/** The row caches of a node, sized for a shard of 750,000 accounts that pays each of them on one day. */
public final class StateCaches {
    // An index is at most 60% full, because a full bucket loses a row. A slot takes 8 bytes of heap.
    private static final int ACCOUNT_SLOT_COUNT = 1_250_000;
    private static final int KEY_SLOT_COUNT = 2_500_000;

    private static final long ACCOUNT_FILE_BYTES = 256L << 20;
    private static final long KEY_FILE_BYTES = 512L << 20;

    private StateCaches() {}

    /** Returns {@code store} with caches, in {@code directory}, of all accounts and of the newest claims and payouts. */
    public static KeyValueStore addCaches(KeyValueStore store, Path directory) {
        RowCache accounts = RowCache.create(directory, ACCOUNT_FILE_BYTES, ACCOUNT_SLOT_COUNT);
        RowCache keys = RowCache.create(directory, KEY_FILE_BYTES, KEY_SLOT_COUNT);
        return new CachingKeyValueStore(
                store,
                Map.of(
                        (byte) StateLayout.ACCOUNT_PREFIX,
                        accounts,
                        (byte) StateLayout.CLAIM_PREFIX,
                        keys,
                        (byte) StateLayout.PAYOUT_PREFIX,
                        keys),
                (byte) StateLayout.ACCOUNT_PREFIX);
    }
}
