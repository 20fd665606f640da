package dev.payoutdb.server.node.state.store;

import com.google.common.hash.Hashing;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encoded rows by binary key. The last entry of a key counts. */
public final class PackedRows {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int INITIAL_SLOT_COUNT = 16;

    /** Clients choose the keys, so the seed differs between processes. No result or order depends on it. */
    private static final long HASH_SEED =
            Hashing.goodFastHash(Long.SIZE).hashLong(0).asLong();

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RowPages pages = new RowPages();

    /** For each entry, its key's hash in the high half, and its address plus 1 in the low half. */
    private final LongArrayList entries = new LongArrayList();

    /** An open-addressing index of {@link #entries}, at most half full. A lookup first adds those that it lacks. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private int indexedCount;

    /** {@code key} is in UTF-8, and {@code hash} is its {@link #computeHash}. */
    public byte @Nullable [] get(byte[] key, int hash) {
        int address = findAddress(key, hash);
        return address < 0 ? null : pages.copyValue(address);
    }

    public boolean contains(byte[] key, int hash) {
        return findAddress(key, hash) >= 0;
    }

    /** Adds or replaces a row, which is the first {@code valueLength} bytes of {@code value}. Only {@link #clear} frees its old space. */
    public void put(byte[] key, byte[] value, int valueLength) {
        int address = pages.appendRow(key, value, valueLength);
        entries.add((long) computeHash(key) << Integer.SIZE | (address + 1));
    }

    void remove(byte[] key) {
        put(key, key, RowPages.REMOVED_VALUE_LENGTH);
    }

    /**
     * Returns copies of the rows, one at a time, with {@code prefix} before each key. Another thread may look up rows meanwhile.
     *
     * @param isSorted whether they must be in the order of their keys, and not in that of their changes
     */
    public Iterator<Mutation> iterateRows(byte prefix, boolean isSorted) {
        return pages.iterateRows(
                selectCurrentEntries()
                        .filter(address -> !pages.isRemoved(address))
                        .toArray(),
                prefix,
                isSorted);
    }

    /** Returns the address of each key's last entry. It builds an index of its own, because a lookup may change the other. */
    private IntStream selectCurrentEntries() {
        long[] lastEntries = new long[4 * Integer.highestOneBit(Math.max(1, entries.size()))];
        BitSet replaced = new BitSet(entries.size());
        for (int index = entries.size() - 1; index >= 0; index--) {
            long entry = entries.getLong(index);
            int slotIndex = findSlot(lastEntries, entry);
            replaced.set(index, lastEntries[slotIndex] != 0);
            lastEntries[slotIndex] = entry;
        }
        return IntStream.range(0, entries.size())
                .filter(index -> !replaced.get(index))
                .map(index -> getAddress(entries.getLong(index)));
    }

    /** Removes all rows. It keeps the pages that were used, so that a steady load allocates none. */
    public void clear() {
        if (entries.isEmpty()) {
            return;
        }
        pages.clear();
        if (indexedCount < slots.length / 8) {
            slots = new long[INITIAL_SLOT_COUNT];
        } else {
            Arrays.fill(slots, 0);
        }
        indexedCount = 0;
        entries.clear();
    }

    /** Returns the address of the row of {@code key}, or -1. */
    private int findAddress(byte[] key, int hash) {
        if (entries.isEmpty()) {
            return -1;
        }
        updateIndex();
        for (int index = hash & (slots.length - 1); slots[index] != 0; index = (index + 1) & (slots.length - 1)) {
            int address = getAddress(slots[index]);
            if (getHash(slots[index]) == hash && pages.hasKey(address, key)) {
                return pages.isRemoved(address) ? -1 : address;
            }
        }
        return -1;
    }

    private void updateIndex() {
        if (entries.size() > slots.length / 2) {
            slots = new long[4 * Integer.highestOneBit(entries.size())];
            indexedCount = 0;
        }
        for (; indexedCount < entries.size(); indexedCount++) {
            long entry = entries.getLong(indexedCount);
            slots[findSlot(slots, entry)] = entry;
        }
    }

    /** Returns the index in {@code table} of the slot that has the key of {@code entry}, or else of the free one for it. */
    private int findSlot(long[] table, long entry) {
        int index = getHash(entry) & (table.length - 1);
        while (table[index] != 0 && !haveEqualKeys(table[index], entry)) {
            index = (index + 1) & (table.length - 1);
        }
        return index;
    }

    private boolean haveEqualKeys(long leftEntry, long rightEntry) {
        return getHash(leftEntry) == getHash(rightEntry)
                && pages.compareKeys(getAddress(leftEntry), getAddress(rightEntry)) == 0;
    }

    public static int computeHash(byte[] key) {
        long hash = HASH_SEED + key.length;
        int index = 0;
        for (; index + Long.BYTES <= key.length; index += Long.BYTES) {
            hash = mixWord(hash, (long) LONGS.get(key, index));
        }
        long tail = 0;
        for (; index < key.length; index++) {
            tail = tail << Byte.SIZE | Byte.toUnsignedInt(key[index]);
        }
        return (int) mixWord(hash, tail);
    }

    private static long mixWord(long hash, long word) {
        return Math.multiplyHigh(hash ^ word, HASH_MULTIPLIER) ^ ((hash ^ word) * HASH_MULTIPLIER);
    }

    private static int getHash(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    private static int getAddress(long entry) {
        return (int) entry - 1;
    }
}
