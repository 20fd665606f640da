package dev.payoutdb.server.node.state.store;

import com.google.common.collect.Iterables;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Immutable rows in the order of a log position or an epoch. */
public final class PositionTable<V> implements WriteBackTable {
    /** A put, or a delete if {@code row} is null. {@code inserted} means that no older generation has the row. */
    private record Change<V>(@Nullable V row, boolean inserted) {}

    private static final int ENTRY_BYTES = 80;
    private static final int MAX_GROWN_PAGE_SIZE = 1_024;

    private final KeyValueStore store;
    private final byte prefix;
    private final Function<V, byte[]> encoder;
    private final Function<byte[], V> decoder;
    private NavigableMap<Long, Change<V>> dirty = new TreeMap<>();
    private NavigableMap<Long, Change<V>> frozen = new TreeMap<>();

    public PositionTable(KeyValueStore store, char prefix, Function<V, byte[]> encoder, Function<byte[], V> decoder) {
        this.store = store;
        this.prefix = (byte) prefix;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    /** Adds a row that the table does not have. If it is deleted in the same generation, it costs no write. */
    public void insert(long position, V row) {
        dirty.compute(position, (_, deletion) -> new Change<>(row, deletion == null));
    }

    public void put(long position, V row) {
        dirty.put(position, new Change<>(row, false));
    }

    public void delete(long position) {
        Change<V> previous = dirty.remove(position);
        if (previous == null || !previous.inserted()) {
            dirty.put(position, new Change<>(null, false));
        }
    }

    /** Returns the next rows after {@code afterPosition}: at most {@code limit}, and none only if there are none. */
    public NavigableMap<Long, V> scan(long afterPosition, int limit) {
        return scan(afterPosition, Long.MAX_VALUE - 1, limit);
    }

    /** As {@link #scan(long, int)}, for the rows up to {@code lastPosition}. */
    public NavigableMap<Long, V> scan(long afterPosition, long lastPosition, int limit) {
        NavigableMap<Long, V> rows = new TreeMap<>();
        long cursor = afterPosition;
        // Each read of the store walks its tombstones, so a run of unwritten deletions must take few reads.
        for (int pageSize = limit; rows.isEmpty() && cursor < lastPosition; pageSize = growPageSize(pageSize)) {
            List<Row> stored = store.scan(encodeKey(cursor + 1), encodeKey(lastPosition + 1), pageSize);
            stored.forEach(row -> rows.put(decodeKey(row.key()), decoder.apply(row.value())));
            long completeThrough = stored.size() < pageSize ? lastPosition : rows.lastKey();
            completeThrough = overlay(frozen, cursor, completeThrough, pageSize, rows);
            completeThrough = overlay(dirty, cursor, completeThrough, pageSize, rows);
            rows.tailMap(completeThrough, false).clear();
            cursor = completeThrough;
        }
        while (rows.size() > limit) {
            rows.pollLastEntry();
        }
        return rows;
    }

    private static int growPageSize(int pageSize) {
        return Math.max(pageSize, (int) Math.min(8L * pageSize, MAX_GROWN_PAGE_SIZE));
    }

    public NavigableMap<Long, V> scanAll() {
        return scan(0, Integer.MAX_VALUE);
    }

    /** Returns the greatest {@code limit} positions in descending order. No row of the table may have been deleted. */
    public List<Long> listLastPositions(int limit) {
        Stream<Long> unwritten = Stream.of(frozen, dirty)
                .flatMap(generation -> generation.descendingKeySet().stream().limit(limit));
        Stream<Long> stored = store.scanBackward(encodeKey(0), encodeKey(Long.MAX_VALUE), limit).stream()
                .map(row -> decodeKey(row.key()));
        return Stream.concat(unwritten, stored)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .limit(limit)
                .toList();
    }

    /** Applies up to {@code limit} changes to {@code rows}, and returns the position up to which they are complete. */
    private long overlay(
            NavigableMap<Long, Change<V>> generation,
            long afterPosition,
            long throughPosition,
            int limit,
            Map<Long, V> rows) {
        int changeCount = 0;
        for (Map.Entry<Long, Change<V>> entry :
                generation.subMap(afterPosition, false, throughPosition, true).entrySet()) {
            V row = entry.getValue().row();
            if (row == null) {
                rows.remove(entry.getKey());
            } else {
                rows.put(entry.getKey(), row);
            }
            if (++changeCount == limit) {
                return entry.getKey();
            }
        }
        return throughPosition;
    }

    @Override
    public long getDirtyBytes() {
        return (long) dirty.size() * ENTRY_BYTES;
    }

    @Override
    public void dropFrozenGeneration() {
        frozen = new TreeMap<>();
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        NavigableMap<Long, Change<V>> generation = dirty;
        frozen = generation;
        dirty = new TreeMap<>();
        return Iterables.transform(generation.entrySet(), change -> {
            V row = change.getValue().row();
            return new Mutation(encodeKey(change.getKey()), row == null ? null : encoder.apply(row));
        });
    }

    private byte[] encodeKey(long position) {
        return encodeKey(prefix, position);
    }

    public static byte[] encodeKey(byte prefix, long position) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(position).array();
    }

    private static long decodeKey(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    public @Nullable V find(long position) {
        Change<V> change = dirty.getOrDefault(position, frozen.get(position));
        if (change != null) {
            return change.row();
        }
        byte[] stored = store.get(encodeKey(position));
        return stored == null ? null : decoder.apply(stored);
    }
}
