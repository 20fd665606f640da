package dev.payoutdb.server.node.state.store;

import static dev.payoutdb.server.node.state.store.RowGeneration.NO_ENTRY;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows by string key, which are never deleted. A row of the open generation has the mutable type {@code M}, so that
 * changing it again costs a few field writes, until it is packed. Every other row has the immutable type {@code I}.
 */
public final class RowTable<M, I> implements WriteBackTable {

    /** Converts between a row's three forms, and estimates the heap that its mutable form takes. */
    public record Codec<M, I>(
            Function<M, I> freezer,
            Function<I, M> thawer,
            Function<I, byte[]> encoder,
            Function<byte[], I> decoder,
            ToIntFunction<M> weigher) {
        /** Returns the codec of rows that are replaced as a whole. */
        public static <T extends MessageLite> Codec<T, T> createForMessage(Parser<T> parser) {
            return new Codec<>(
                    Function.identity(),
                    Function.identity(),
                    MessageLite::toByteArray,
                    bytes -> Protos.parse(parser, bytes),
                    MessageLite::getSerializedSize);
        }
    }

    /** Rows that another thread reads and decodes. Each is current unless a generation that was not written then has its key. */
    public final class Prefetch {
        private final long startWrittenCount = writtenCount;

        /** Has null for a key that the store lacks. */
        private final Map<String, @Nullable M> rows = new HashMap<>();

        private long byteCount;

        /**
         * Reads rows on any one thread, before {@link #runWith}, up to {@link #MAX_PREFETCH_BYTES}. It returns those that exist, and
         * were not read before.
         */
        @CanIgnoreReturnValue
        public List<M> readRows(List<String> keys) {
            List<M> newRows = new ArrayList<>();
            List<String> newKeys = new ArrayList<>(keys.size());
            for (String key : keys) {
                int rowCount = rows.size();
                rows.putIfAbsent(key, null);
                if (rows.size() > rowCount) {
                    newKeys.add(key);
                }
            }
            Lists.partition(newKeys, LOOKUP_GROUP_SIZE).forEach(group -> readGroup(group, newRows));
            return newRows;
        }

        private void readGroup(List<String> keys, List<M> newRows) {
            if (byteCount >= MAX_PREFETCH_BYTES) {
                keys.forEach(rows::remove);
                return;
            }
            try {
                List<byte @Nullable []> values = store.getAll(Lists.transform(keys, RowTable.this::encodeKey));
                for (int index = 0; index < keys.size(); index++) {
                    byte[] encoded = values.get(index);
                    byteCount += encoded == null ? 0 : encoded.length;
                    M row = thawRow(decodeRow(encoded));
                    if (row != null) {
                        rows.put(keys.get(index), row);
                        newRows.add(row);
                    }
                }
            } catch (DamagedStoreException _) {
                // The event loop meets the damage if it needs one of these rows.
                keys.forEach(rows::remove);
            }
        }

        /** Runs {@code task} on the event loop. Meanwhile {@link #findView} uses these rows instead of the store's. */
        public void runWith(Runnable task) {
            prefetch = this;
            try {
                task.run();
            } finally {
                prefetch = null;
            }
        }

        private boolean hasCurrentRow(String key) {
            return startWrittenCount >= frozenCount - 1 && rows.containsKey(key);
        }
    }

    /** A row that is being read ahead. {@code row} stays null if the store has none. */
    private static final class Slot<I> {
        boolean isLoaded;

        @Nullable
        I row;
    }

    /** A read of rows from the store, ahead of their use. */
    public final class Load {
        private final List<String> keys = new ArrayList<>();
        private final List<Slot<I>> slots = new ArrayList<>();
        private int readCount;

        /** Reads the rows on another thread, if there are any, and then runs {@code onLoaded} with those that exist. */
        public void start(EventLoop loop, Consumer<List<I>> onLoaded) {
            List<I> rows = new ArrayList<>();
            if (keys.isEmpty()) {
                onLoaded.accept(rows);
                return;
            }
            loop.executeBlocking(() -> read(rows), () -> {
                publishRows();
                onLoaded.accept(rows);
            });
        }

        /** Reads the rows on the event loop, which is faster than one lookup after the other. */
        public void readNow() {
            read(new ArrayList<>(keys.size()));
            publishRows();
        }

        private void publishRows() {
            slots.subList(0, readCount).forEach(slot -> slot.isLoaded = true);
        }

        private void read(List<I> rows) {
            try {
                for (long byteCount = 0; readCount < keys.size() && byteCount < MAX_LOAD_BYTES; ) {
                    List<String> group = keys.subList(readCount, Math.min(keys.size(), readCount + LOOKUP_GROUP_SIZE));
                    for (byte[] encoded : store.getAll(Lists.transform(group, RowTable.this::encodeKey))) {
                        if (encoded != null) {
                            I row = codec.decoder().apply(encoded);
                            slots.get(readCount).row = row;
                            rows.add(row);
                            byteCount += encoded.length;
                        }
                        readCount++;
                    }
                }
            } catch (DamagedStoreException _) {
                // The remaining slots stay unloaded, so the event loop meets the damage if it needs that row.
            }
        }

        /** Frees the rows that were not changed. */
        public void release() {
            for (int index = 0; index < keys.size() && !readAhead.isEmpty(); index++) {
                readAhead.remove(keys.get(index), slots.get(index));
            }
        }
    }

    /** The blocks of this many lookups fit a core's second-level cache. */
    public static final int LOOKUP_GROUP_SIZE = 32;

    private static final int SAMPLE_INTERVAL = 16;

    /** The event loop reads the rest of a larger load itself. */
    private static final int MAX_LOAD_BYTES = 2 << 20;

    /** A few bytes of the log can name a row of 8 KiB. The event loop reads the rest of a slice's rows itself. */
    private static final int MAX_PREFETCH_BYTES = 6 << 20;

    /** A frozen generation keeps so many of its objects until their first use. They are the payouts that await their receipts. */
    private static final int MAX_KEPT_BYTES = 16 << 20;

    /** The heap that a packed row takes beside its bytes: its header and its index slots. */
    private static final int PACKED_ROW_OVERHEAD_BYTES = 48;

    private final KeyValueStore store;
    private final char prefix;
    private final Codec<M, I> codec;
    private final RowWriter writer = new RowWriter();

    /** Has only keys that neither generation has, so that the store's row is current. A change removes its key. */
    private final Map<String, Slot<I>> readAhead = new HashMap<>();

    // The first of these three that has a key has its current row.
    private RowGeneration<M> open = new RowGeneration<>();
    /** The rows of the frozen generation that the writing thread encodes. */
    private Map<String, I> frozenUnencoded = new HashMap<>();

    private RowGeneration<M> frozen = new RowGeneration<>();

    private long dirtyBytes;
    private long storeReadCount;

    private @Nullable Prefetch prefetch;

    // How many generations were frozen, and how many of those the store is known to have.
    private long frozenCount;
    private long writtenCount;

    public RowTable(KeyValueStore store, char prefix, Codec<M, I> codec) {
        this.store = store;
        this.prefix = prefix;
        this.codec = codec;
    }

    @Nullable
    public I find(String key) {
        int entry = open.findEntry(key);
        M row = open.findRow(entry);
        return row == null ? findClean(key, entry) : codec.freezer().apply(row);
    }

    @Nullable
    public M findDirty(String key) {
        return open.findRow(open.findEntry(key));
    }

    /** Returns a row that has no mutable form. */
    @Nullable
    public I findClean(String key) {
        return findClean(key, open.findEntry(key));
    }

    private @Nullable I findClean(String key, int openEntry) {
        I row = findInGenerations(key, openEntry);
        return row != null ? row : readStoredRow(key);
    }

    private @Nullable I findInGenerations(String key, int openEntry) {
        if (openEntry != NO_ENTRY) {
            return decodeRow(open.copyValue(openEntry));
        }
        int entry = frozen.findEntry(key);
        return entry != NO_ENTRY ? decodeRow(frozen.copyValue(entry)) : frozenUnencoded.get(key);
    }

    private @Nullable I readStoredRow(String key) {
        storeReadCount++;
        Slot<I> slot = readAhead.isEmpty() ? null : readAhead.get(key);
        return slot != null && slot.isLoaded ? slot.row : decodeRow(store.get(encodeKey(key)));
    }

    /**
     * {@linkplain MemoryLoads Touches} what a lookup of each of {@code keys} reads.
     *
     * @param rows receives most of their mutable rows, and perhaps those of other keys
     */
    public void touchRows(List<String> keys, List<M> rows) {
        int[] hashes = new int[keys.size()];
        long sum = 0;
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = RowGeneration.computeHash(keys.get(index));
            sum += MemoryLoads.touchText(keys.get(index));
        }
        int missingCount = open.touchEntries(hashes, hashes.length, rows);
        if (frozen.touchEntries(hashes, missingCount, rows) > 0 && prefetch != null) {
            for (String key : keys) {
                sum += prefetch.rows.containsKey(key) ? 1 : 0;
            }
        }
        MemoryLoads.keepResult(sum);
    }

    public Prefetch createPrefetch() {
        return new Prefetch();
    }

    /** Returns the row of {@code key} in its mutable form. Only {@link #add} makes a change of it count. */
    @Nullable
    public M findView(String key) {
        int entry = open.findEntry(key);
        M row = open.findRow(entry);
        return row != null ? row : findCleanView(key, entry);
    }

    private @Nullable M findCleanView(String key, int openEntry) {
        if (openEntry != NO_ENTRY) {
            return thawRow(decodeRow(open.copyValue(openEntry)));
        }
        int entry = frozen.findEntry(key);
        if (entry != NO_ENTRY) {
            M kept = frozen.findRow(entry);
            frozen.releaseRow(entry);
            return kept != null ? kept : thawRow(decodeRow(frozen.copyValue(entry)));
        }
        I unencoded = frozenUnencoded.get(key);
        if (unencoded != null) {
            return thawRow(unencoded);
        }
        if (prefetch == null || !prefetch.hasCurrentRow(key)) {
            return thawRow(readStoredRow(key));
        }
        storeReadCount++;
        return prefetch.rows.get(key);
    }

    private @Nullable M thawRow(@Nullable I row) {
        return row == null ? null : codec.thawer().apply(row);
    }

    /** Returns how many lookups the store has answered, with or without a read-ahead. */
    public long getStoreReadCount() {
        return storeReadCount;
    }

    private @Nullable I decodeRow(byte @Nullable [] encoded) {
        return encoded == null ? null : codec.decoder().apply(encoded);
    }

    /** Returns the row of {@code key} for changing. */
    @Nullable
    public M findForUpdate(String key) {
        int entry = open.findEntry(key);
        M row = open.findRow(entry);
        if (row != null) {
            return row;
        }
        M clean = findCleanView(key, entry);
        return clean == null ? null : add(key, clean);
    }

    /** Adds a row that has no mutable form yet, and returns it. */
    public M add(String key, M row) {
        open.addRow(key, row);
        removeReadAhead(key);
        dirtyBytes += codec.weigher().applyAsInt(row);
        return row;
    }

    /** Encodes the mutable row of {@code key}, if there is one. Later changes of that object would be lost. */
    public void pack(String key) {
        int entry = open.findEntry(key);
        M row = open.findRow(entry);
        if (row != null) {
            dirtyBytes += weighPackedRow(key, encodeEntry(entry, row))
                    - codec.weigher().applyAsInt(row);
            open.releaseRow(entry);
        }
    }

    /** Returns the length of the encoded row. */
    @CanIgnoreReturnValue
    private int encodeEntry(int entry, M row) {
        writer.clear();
        if (row instanceof RowWriter.Encodable encodable) {
            encodable.writeRow(writer);
        } else {
            writer.writeRawBytes(codec.encoder().apply(codec.freezer().apply(row)));
        }
        open.setEncodedRow(entry, writer.getBuffer(), writer.getLength());
        return writer.getLength();
    }

    /** Adds a row that has no mutable form, and is unlikely to change. */
    public void addPacked(String key, I row) {
        removeReadAhead(key);
        byte[] encoded = codec.encoder().apply(row);
        open.addEncodedRow(key, encoded, encoded.length);
        dirtyBytes += weighPackedRow(key, encoded.length);
    }

    /** A write copies its rows twice outside the heap. Packed rows fit a generation most densely, so they weigh more. */
    private static long weighPackedRow(String key, int byteCount) {
        return PACKED_ROW_OVERHEAD_BYTES + (key.length() + byteCount) * 7L / 4;
    }

    private void removeReadAhead(String key) {
        if (!readAhead.isEmpty()) {
            readAhead.remove(key);
        }
    }

    /** Returns whether the row of {@code key} is recent, so that reading it probably needs no disk access. */
    public boolean isCached(String key) {
        return store.isCached(encodeKey(key)) || isInMemory(key);
    }

    private boolean isInMemory(String key) {
        return open.findEntry(key) != NO_ENTRY || frozen.findEntry(key) != NO_ENTRY || frozenUnencoded.containsKey(key);
    }

    /** Prepares a read of those of {@code keys} that are not in memory, or of none if a sample has no such key. */
    public Load createLoad(List<String> keys) {
        Load load = new Load();
        int sampleIndex = 0;
        while (sampleIndex < keys.size() && isInMemory(keys.get(sampleIndex))) {
            sampleIndex += SAMPLE_INTERVAL;
        }
        if (sampleIndex >= keys.size()) {
            return load;
        }
        for (String key : keys) {
            if (!isInMemory(key)) {
                Slot<I> slot = new Slot<>();
                if (readAhead.putIfAbsent(key, slot) == null) {
                    load.keys.add(key);
                    load.slots.add(slot);
                }
            }
        }
        return load;
    }

    /**
     * Returns the next keys after {@code afterKey} that begin with {@code keyPrefix}, in the order of their bytes. There are
     * fewer than {@code limit} only at the end.
     */
    public List<String> scanKeys(String keyPrefix, String afterKey, int limit) {
        byte[] startKey = encodeKey(afterKey.isEmpty() ? keyPrefix : afterKey + '\0');
        byte[] endKey = encodeKey(keyPrefix);
        // UTF-8 has no byte 0xff.
        endKey[endKey.length - 1]++;
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        Consumer<byte[]> collector = key -> {
            if (Arrays.compareUnsigned(key, startKey) >= 0
                    && Arrays.compareUnsigned(key, keys.size() < limit ? endKey : keys.last()) < 0
                    && keys.add(key)
                    && keys.size() > limit) {
                keys.removeLast();
            }
        };
        store.scan(startKey, endKey, limit).forEach(row -> collector.accept(row.key()));
        Consumer<String> encoder = key -> collector.accept(encodeKey(key));
        frozen.forEachKey(encoder);
        open.forEachKey(encoder);
        frozenUnencoded.keySet().forEach(encoder);
        return keys.stream()
                .map(key -> new String(key, 1, key.length - 1, StandardCharsets.UTF_8))
                .toList();
    }

    /** Accounts for a row of the open generation that has grown. */
    public void addDirtyBytes(int byteCount) {
        dirtyBytes += byteCount;
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        Map<String, I> generation = new HashMap<>();
        open.updateIndex();
        long keptBytes = 0;
        for (int entry = 0; entry < open.getEntryCount(); entry++) {
            M row = open.findRow(entry);
            if (row instanceof RowWriter.Encodable encodable) {
                encodeEntry(entry, row);
                if (keptBytes >= MAX_KEPT_BYTES || !encodable.prepareReuse()) {
                    open.releaseRow(entry);
                }
                keptBytes += codec.weigher().applyAsInt(row);
            } else if (row != null) {
                generation.put(open.getKey(entry), codec.freezer().apply(row));
                open.releaseRow(entry);
            }
        }
        RowGeneration<M> packedGeneration = open;
        writtenCount = frozenCount++;
        open = frozen;
        open.clear();
        frozenUnencoded = generation;
        frozen = packedGeneration;
        dirtyBytes = 0;
        // The memtable resumes each insertion from the previous one, so sorted keys avoid most of its cache misses.
        return Iterables.concat(
                () -> packedGeneration.iterateRows((byte) prefix, store.needsSortedKeys((byte) prefix)),
                () -> iterateInKeyOrder(generation));
    }

    private Iterator<Mutation> iterateInKeyOrder(Map<String, I> generation) {
        List<Map.Entry<String, I>> rows = new ArrayList<>(generation.entrySet());
        rows.sort(Map.Entry.comparingByKey());
        return Iterators.transform(
                rows.iterator(),
                row -> new Mutation(encodeKey(row.getKey()), codec.encoder().apply(row.getValue())));
    }

    /** Keeps the rows until the next generation needs their pages, because a running prefetch may have read their older versions. */
    @Override
    public void dropFrozenGeneration() {
        writtenCount = frozenCount;
    }

    private byte[] encodeKey(String key) {
        return encodeKey(prefix, key);
    }

    public static byte[] encodeKey(char prefix, String key) {
        return prependPrefix(prefix, StateLayout.encodeString(key));
    }

    private static byte[] prependPrefix(char prefix, byte[] key) {
        byte[] prefixed = new byte[1 + key.length];
        prefixed[0] = (byte) prefix;
        System.arraycopy(key, 0, prefixed, 1, key.length);
        return prefixed;
    }
}
