package dev.payoutdb.server.node.state;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.CachingKeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import dev.payoutdb.storage.kv.RowCache;
import dev.payoutdb.storage.kv.RowLayout;
import java.nio.file.Path;
import java.util.Map;

/** Opens the store of a node's state. */
public final class StateStores {
    // The caches suit 750,000 accounts that are all paid on one day.
    // An index is at most 60% full, because a full bucket loses a row. A slot takes 8 bytes of heap.
    private static final int ACCOUNT_SLOT_COUNT = 1_250_000;
    private static final int KEY_SLOT_COUNT = 2_500_000;

    private static final long ACCOUNT_FILE_BYTES = 256L << 20;
    private static final long KEY_FILE_BYTES = 512L << 20;

    private StateStores() {}

    public static RocksKeyValueStore openStore(Path directory, Topology topology) {
        RowLayout layout = new RowLayout(
                String.valueOf(StateLayout.ACCOUNT_PREFIX),
                String.valueOf(new char[] {
                    StateLayout.CLAIM_PREFIX, StateLayout.PAYOUT_PREFIX, StateLayout.PERMANENT_HOME_PREFIX
                }),
                String.valueOf(StateLayout.EXPIRING_HOME_PREFIX),
                topology.getSetting(Setting.ROW_TAIL_BYTES));
        return topology.getSetting(Setting.ROW_FILES_ENABLED) == 1
                ? RocksKeyValueStore.open(directory, layout)
                : RocksKeyValueStore.openTuned(directory);
    }

    /** Returns {@code store} with caches of all accounts and of the newest claims and payouts, unless row files replace them. */
    public static KeyValueStore addCaches(KeyValueStore store, Path directory, Topology topology) {
        if (topology.getSetting(Setting.ROW_FILES_ENABLED) == 1) {
            return store;
        }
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
