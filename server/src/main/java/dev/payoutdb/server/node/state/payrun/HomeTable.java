package dev.payoutdb.server.node.state.payrun;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.proto.HomeUpdate;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.store.PackedRows;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows about the files of the employers whose home this shard is. Records carry whole rows, so this table interprets none. */
public final class HomeTable implements WriteBackTable {
    /** The first byte of the keys that {@link #scanRows} finds. */
    public static final byte ORDERED_KEY_PREFIX = 0;

    /** The first byte of the random keys whose rows rarely change. The store never frees their space. */
    public static final byte PERMANENT_KEY_PREFIX = 1;

    /** The first byte of the random keys whose rows are replaced or deleted within weeks. */
    public static final byte EXPIRING_KEY_PREFIX = 2;

    /** The heap that a changed row takes beside its bytes. */
    private static final int ROW_OVERHEAD_BYTES = 48;

    /** Rows that were read ahead and never used are dropped beyond this count. */
    private static final int MAX_READ_AHEAD_ROWS = 16_384;

    /** The event loop reads the rest of a larger load itself. */
    private static final int MAX_LOAD_BYTES = 1 << 20;

    private static final int LOOKUP_GROUP_KEY_COUNT = 64;

    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** A row that another thread reads. The event loop sets {@code isLoaded} afterward. */
    private static final class Slot {
        final ByteString key;

        @Nullable
        ByteString row;

        boolean isLoaded;

        Slot(ByteString key) {
            this.key = key;
        }
    }

    /** The changed rows of one table of the store. An empty value is a deletion. */
    private static final class Partition {
        final byte tablePrefix;
        PackedRows dirty = new PackedRows();
        PackedRows frozen = new PackedRows();

        Partition(char tablePrefix) {
            this.tablePrefix = (byte) tablePrefix;
        }

        Iterable<Mutation> freezeGeneration(KeyValueStore store) {
            PackedRows generation = dirty;
            dirty = frozen;
            frozen = generation;
            return () -> Iterators.transform(
                    generation.iterateRows(tablePrefix, store.needsSortedKeys(tablePrefix)),
                    row -> requireNonNull(row.value()).length == 0 ? new Mutation(row.key(), null) : row);
        }
    }

    private final KeyValueStore store;
    private final Partition otherRows = new Partition(StateLayout.HOME_PREFIX);
    private final Partition permanentRows = new Partition(StateLayout.PERMANENT_HOME_PREFIX);
    private final Partition expiringRows = new Partition(StateLayout.EXPIRING_HOME_PREFIX);
    private final List<Partition> partitions = List.of(otherRows, permanentRows, expiringRows);

    /** Has only keys whose row in the store is current. A change or the first use removes its key. */
    private final SequencedMap<ByteString, Slot> readAhead = new LinkedHashMap<>();

    // The changes whose keys are ordered.
    private NavigableMap<ByteString, ByteString> orderedDirty = createOrderedMap();
    private NavigableMap<ByteString, ByteString> orderedFrozen = createOrderedMap();
    private long dirtyBytes;

    public HomeTable(KeyValueStore store) {
        this.store = store;
    }

    public void applyUpdate(HomeUpdate update) {
        for (HomeUpdate.Change change : update.getChangesList()) {
            getPartition(change.getKey())
                    .dirty
                    .put(
                            change.getKey().toByteArray(),
                            change.getValue().toByteArray(),
                            change.getValue().size());
            if (change.getKey().byteAt(0) == ORDERED_KEY_PREFIX) {
                orderedDirty.put(change.getKey(), change.getValue());
            }
            if (!readAhead.isEmpty()) {
                readAhead.remove(change.getKey());
            }
            dirtyBytes += ROW_OVERHEAD_BYTES
                    + change.getKey().size()
                    + change.getValue().size();
        }
    }

    /** Returns the row of {@code key}, which is empty if there is none. */
    public ByteString getRow(ByteString key) {
        Slot slot = readAhead.isEmpty() ? null : readAhead.remove(key);
        ByteString row = slot != null && slot.isLoaded ? slot.row : null;
        if (row == null) {
            row = findChangedRow(key);
        }
        return row != null ? row : readStoredRow(key);
    }

    private @Nullable ByteString findChangedRow(ByteString key) {
        byte[] keyBytes = key.toByteArray();
        int hash = PackedRows.computeHash(keyBytes);
        Partition partition = getPartition(key);
        byte[] row = partition.dirty.get(keyBytes, hash);
        row = row != null ? row : partition.frozen.get(keyBytes, hash);
        return row == null ? null : UnsafeByteOperations.unsafeWrap(row);
    }

    /** Returns the first {@code limit} rows from {@code startKey} to before {@code endKey}, which both begin with {@link #ORDERED_KEY_PREFIX}. */
    public SortedMap<ByteString, ByteString> scanRows(ByteString startKey, ByteString endKey, int limit) {
        NavigableMap<ByteString, ByteString> rows = createOrderedMap();
        ByteString fromKey = startKey;
        while (rows.size() < limit && KEY_ORDER.compare(fromKey, endKey) < 0) {
            List<KeyValueStore.Row> stored = store.scan(encodeKey(fromKey), encodeKey(endKey), limit);
            stored.forEach(row -> rows.put(
                    ByteString.copyFrom(row.key(), 1, row.key().length - 1), ByteString.copyFrom(row.value())));
            ByteString toKey = stored.size() < limit ? endKey : rows.lastKey().concat(ByteString.copyFrom(new byte[1]));
            rows.putAll(orderedFrozen.subMap(fromKey, toKey));
            rows.putAll(orderedDirty.subMap(fromKey, toKey));
            rows.values().removeIf(ByteString::isEmpty);
            fromKey = toKey;
        }
        while (rows.size() > limit) {
            rows.pollLastEntry();
        }
        return rows;
    }

    private static NavigableMap<ByteString, ByteString> createOrderedMap() {
        return new TreeMap<>(KEY_ORDER);
    }

    private ByteString readStoredRow(ByteString key) {
        return wrapRow(store.get(encodeKey(key)));
    }

    private static ByteString wrapRow(byte @Nullable [] stored) {
        return stored == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(stored);
    }

    /** Reads the rows of {@code keys} on another thread, so that their next {@link #getRow} does not block the event loop. */
    public void readAhead(EventLoop loop, List<ByteString> keys, Runnable onLoaded) {
        List<Slot> slots = new ArrayList<>(keys.size());
        for (ByteString key : keys) {
            Slot slot = new Slot(key);
            if (findChangedRow(key) == null && readAhead.putIfAbsent(key, slot) == null) {
                slots.add(slot);
            }
        }
        while (readAhead.size() > MAX_READ_AHEAD_ROWS) {
            readAhead.pollFirstEntry();
        }
        loop.executeBlocking(() -> loadSlots(slots), () -> {
            slots.forEach(slot -> slot.isLoaded = true);
            onLoaded.run();
        });
    }

    private void loadSlots(List<Slot> slots) {
        try {
            long byteCount = 0;
            for (List<Slot> group : Lists.partition(slots, LOOKUP_GROUP_KEY_COUNT)) {
                for (Partition partition : partitions) {
                    byteCount += loadGroup(group.stream()
                            .filter(slot -> getPartition(slot.key).equals(partition))
                            .toList());
                }
                if (byteCount >= MAX_LOAD_BYTES) {
                    return;
                }
            }
        } catch (DamagedStoreException _) {
            // The remaining slots have no row, so the event loop meets the damage if it needs that row.
        }
    }

    /** Returns the size of the rows of {@code group}, which are of one table. */
    private long loadGroup(List<Slot> group) {
        List<byte @Nullable []> rows =
                store.getAll(group.stream().map(slot -> encodeKey(slot.key)).toList());
        long byteCount = 0;
        for (int index = 0; index < group.size(); index++) {
            ByteString row = wrapRow(rows.get(index));
            group.get(index).row = row;
            byteCount += row.size();
        }
        return byteCount;
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        dropFrozenGeneration();
        orderedFrozen = orderedDirty;
        orderedDirty = createOrderedMap();
        dirtyBytes = 0;
        return Iterables.concat(partitions.stream()
                .map(partition -> partition.freezeGeneration(store))
                .toList());
    }

    @Override
    public void dropFrozenGeneration() {
        orderedFrozen = createOrderedMap();
        partitions.forEach(partition -> partition.frozen.clear());
    }

    private Partition getPartition(ByteString key) {
        return switch (key.byteAt(0)) {
            case PERMANENT_KEY_PREFIX -> permanentRows;
            case EXPIRING_KEY_PREFIX -> expiringRows;
            default -> otherRows;
        };
    }

    private byte[] encodeKey(ByteString key) {
        byte[] encoded = new byte[1 + key.size()];
        encoded[0] = getPartition(key).tablePrefix;
        key.copyTo(encoded, 1);
        return encoded;
    }
}
