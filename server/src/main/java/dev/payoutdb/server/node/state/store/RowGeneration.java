package dev.payoutdb.server.node.state.store;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changed rows of one generation of a {@link RowTable}, behind one index. Each is an <em>entry</em>, which has an object,
 * encoded bytes, or both. A later entry of a key replaces the earlier one. See journal/apply-cache-misses.md.
 */
final class RowGeneration<M> {
    static final int NO_ENTRY = -1;

    private static final int NO_ADDRESS = -1;
    private static final int INITIAL_CAPACITY = 16;

    /** Clients can choose keys with equal hash codes. The further ones are in {@link #overflow}. */
    private static final int MAX_EQUAL_HASH_COUNT = 4;

    /** The number of slots whose cache misses overlap while entries are indexed. */
    private static final int INDEX_GROUP_SIZE = 64;

    /** Clients choose the keys, so it differs between processes. No result or order depends on it. */
    private static final long HASH_MULTIPLIER =
            Hashing.goodFastHash(Long.SIZE).hashLong(0).asLong() | 1;

    private static final long MIX_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RowPages pages = new RowPages();

    // By entry. One that is replaced has neither an address nor a row, and only one with a row has a key.
    private int[] hashes = new int[INITIAL_CAPACITY];
    private int[] addresses = new int[INITIAL_CAPACITY];
    private @Nullable String[] keys = new String[INITIAL_CAPACITY];
    private @Nullable Object[] rows = new Object[INITIAL_CAPACITY];
    private int entryCount;

    /** At most half full. A slot has a hash in its high half, and an entry plus 1 in its low half. A lookup first adds the new entries. */
    private long[] slots = new long[2 * INITIAL_CAPACITY];

    private final Map<String, Integer> overflow = new HashMap<>();
    private int indexedCount;

    static int computeHash(String key) {
        long product = key.hashCode() * HASH_MULTIPLIER;
        return (int) (((product ^ (product >>> Integer.SIZE)) * MIX_MULTIPLIER) >>> Integer.SIZE);
    }

    void addRow(String key, M row) {
        int entry = appendEntry(key, NO_ADDRESS);
        keys[entry] = key;
        rows[entry] = row;
    }

    /** Adds a row that is the first {@code valueLength} bytes of {@code value}. */
    void addEncodedRow(String key, byte[] value, int valueLength) {
        var _ = appendEntry(key, pages.appendRow(StateLayout.encodeString(key), value, valueLength));
    }

    private int appendEntry(String key, int address) {
        if (entryCount == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * entryCount);
            addresses = Arrays.copyOf(addresses, 2 * entryCount);
            keys = Arrays.copyOf(keys, 2 * entryCount);
            rows = Arrays.copyOf(rows, 2 * entryCount);
        }
        hashes[entryCount] = computeHash(key);
        addresses[entryCount] = address;
        return entryCount++;
    }

    /** Gives {@code entry} the first {@code valueLength} bytes of {@code value}. It keeps its object. */
    void setEncodedRow(int entry, byte[] value, int valueLength) {
        addresses[entry] = pages.appendRow(StateLayout.encodeString(getKey(entry)), value, valueLength);
    }

    /** Drops the object of {@code entry}. If it has no bytes, the generation then lacks its key. */
    void releaseRow(int entry) {
        keys[entry] = null;
        rows[entry] = null;
    }

    int getEntryCount() {
        return entryCount;
    }

    @SuppressWarnings("unchecked") // Only addRow stores an object.
    @Nullable
    M findRow(int entry) {
        return entry == NO_ENTRY ? null : (M) rows[entry];
    }

    byte[] copyValue(int entry) {
        return pages.copyValue(addresses[entry]);
    }

    String getKey(int entry) {
        String key = keys[entry];
        return key != null ? key : pages.decodeKey(addresses[entry]);
    }

    /** Returns the current entry of {@code key}, or {@link #NO_ENTRY}. */
    int findEntry(String key) {
        if (entryCount == 0) {
            return NO_ENTRY;
        }
        updateIndex();
        int slotIndex = findSlot(key, computeHash(key));
        if (slotIndex >= 0) {
            return getEntry(slots[slotIndex]);
        }
        int entry = overflow.getOrDefault(key, NO_ENTRY);
        return entry != NO_ENTRY && isLive(entry) ? entry : NO_ENTRY;
    }

    /** Returns the index of the slot that has {@code key} or is free for it, or -1 if the key belongs in {@link #overflow}. */
    private int findSlot(String key, int hash) {
        int mask = slots.length - 1;
        int equalHashCount = 0;
        for (int index = hash & mask; ; index = (index + 1) & mask) {
            long slot = slots[index];
            if (slot == 0) {
                return index;
            }
            if (getHash(slot) == hash) {
                if (hasKey(getEntry(slot), key)) {
                    return index;
                }
                if (++equalHashCount == MAX_EQUAL_HASH_COUNT) {
                    return -1;
                }
            }
        }
    }

    /** Returns the index of the first slot that has {@code hash} or is free. It compares no key. */
    private int findSlotOfHash(int hash) {
        int mask = slots.length - 1;
        int index = hash & mask;
        while (slots[index] != 0 && getHash(slots[index]) != hash) {
            index = (index + 1) & mask;
        }
        return index;
    }

    private boolean hasKey(int entry, String key) {
        String entryKey = keys[entry];
        return entryKey != null
                ? entryKey.equals(key)
                : addresses[entry] != NO_ADDRESS && pages.hasKey(addresses[entry], StateLayout.encodeString(key));
    }

    private boolean isLive(int entry) {
        return addresses[entry] != NO_ADDRESS || keys[entry] != null;
    }

    /** Indexes the new entries. Afterward, no key has two. */
    void updateIndex() {
        if (indexedCount < entryCount) {
            indexNewEntries();
        }
    }

    private void indexNewEntries() {
        if (entryCount > slots.length / 2) {
            slots = new long[4 * Integer.highestOneBit(entryCount)];
            overflow.clear();
            indexedCount = 0;
        }
        while (indexedCount < entryCount) {
            int endEntry = Math.min(entryCount, indexedCount + INDEX_GROUP_SIZE);
            touchSlots(hashes, indexedCount, endEntry);
            for (int entry = indexedCount; entry < endEntry; entry++) {
                if (isLive(entry)) {
                    indexEntry(entry);
                }
            }
            indexedCount = endEntry;
        }
    }

    private void indexEntry(int entry) {
        int slotIndex = findSlotOfHash(hashes[entry]);
        if (slots[slotIndex] != 0) {
            String key = getKey(entry);
            slotIndex = findSlot(key, hashes[entry]);
            Integer replaced = slotIndex < 0 ? overflow.put(key, entry) : Integer.valueOf(getEntry(slots[slotIndex]));
            if (replaced != null && replaced != NO_ENTRY) {
                addresses[replaced] = NO_ADDRESS;
                releaseRow(replaced);
            }
        }
        if (slotIndex >= 0) {
            slots[slotIndex] = (long) hashes[entry] << Integer.SIZE | (entry + 1);
        }
    }

    /** Loads the first slots of some hashes into the processor's cache. */
    private void touchSlots(int[] keyHashes, int startIndex, int endIndex) {
        long[] table = slots;
        long sum = 0;
        for (int index = startIndex; index < endIndex; index++) {
            sum += table[keyHashes[index] & (table.length - 1)];
        }
        MemoryLoads.keepResult(sum);
    }

    /**
     * Touches the entries of the first {@code hashCount} hashes, and adds their objects to {@code foundRows}. It compares no key, so one may be of
     * another key. It moves the hashes without an entry to the array's start, and returns their count.
     */
    @CanIgnoreReturnValue
    int touchEntries(int[] keyHashes, int hashCount, List<M> foundRows) {
        updateIndex();
        touchSlots(keyHashes, 0, hashCount);
        int[] entries = new int[hashCount];
        int foundCount = 0;
        int missingCount = 0;
        for (int index = 0; index < hashCount; index++) {
            int hash = keyHashes[index];
            int entry = getEntry(slots[findSlotOfHash(hash)]);
            if (entry == NO_ENTRY) {
                keyHashes[missingCount++] = hash;
            } else {
                entries[foundCount++] = entry;
            }
        }
        long sum = 0;
        for (int index = 0; index < foundCount; index++) {
            String key = keys[entries[index]];
            sum += key == null ? pages.touchRow(addresses[entries[index]]) : MemoryLoads.touchText(key);
        }
        for (int index = 0; index < foundCount; index++) {
            M row = findRow(entries[index]);
            if (row != null) {
                foundRows.add(row);
            }
        }
        MemoryLoads.keepResult(sum);
        return missingCount;
    }

    /** Includes the keys of entries that are replaced, but not indexed yet. */
    void forEachKey(Consumer<String> consumer) {
        for (int entry = 0; entry < entryCount; entry++) {
            if (isLive(entry)) {
                consumer.accept(getKey(entry));
            }
        }
    }

    /** Returns copies of the encoded rows, on any thread. The index must be up to date, and only {@link #releaseRow} may change an entry meanwhile. */
    Iterator<Mutation> iterateRows(byte prefix, boolean isSorted) {
        return pages.iterateRows(
                Arrays.stream(addresses, 0, entryCount)
                        .filter(address -> address != NO_ADDRESS)
                        .toArray(),
                prefix,
                isSorted);
    }

    /** Removes all rows. It keeps the memory that they needed, so that a steady load allocates none. */
    void clear() {
        if (entryCount == 0) {
            return;
        }
        pages.clear();
        if (entryCount < slots.length / 16) {
            int capacity = Math.max(INITIAL_CAPACITY, 2 * Integer.highestOneBit(entryCount));
            slots = new long[2 * capacity];
            hashes = new int[capacity];
            addresses = new int[capacity];
            keys = new String[capacity];
            rows = new Object[capacity];
        } else {
            Arrays.fill(slots, 0);
            Arrays.fill(keys, 0, entryCount, null);
            Arrays.fill(rows, 0, entryCount, null);
        }
        overflow.clear();
        indexedCount = 0;
        entryCount = 0;
    }

    private static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    private static int getEntry(long slot) {
        return (int) slot - 1;
    }
}
