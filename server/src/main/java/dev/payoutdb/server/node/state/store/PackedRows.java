package dev.payoutdb.server.node.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encoded rows, appended to pages that are reused. They cost the garbage collector nothing, where a parsed row is about 20
 * objects. An entry is the lengths of its key and its value, the key and the value. The last entry of a key counts.
 */
public final class PackedRows {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int REMOVED_VALUE_LENGTH = -1;
    private static final int PAGE_BITS = 16;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int FIRST_PAGE_BYTES = 1 << 10;
    private static final int MAX_SPARE_PAGE_COUNT = 512;
    private static final int INITIAL_SLOT_COUNT = 16;

    /** Clients choose the keys, so the seed differs between processes. No result or order depends on it. */
    private static final long HASH_SEED =
            Hashing.goodFastHash(Long.SIZE).hashLong(0).asLong();

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<byte[]> pages = new ArrayList<>();
    private int usedPageCount;
    private int pageOffset;

    /** For each entry, its key's hash in the high half, and its address plus 1 in the low half. */
    private final LongArrayList entries = new LongArrayList();

    /** An open-addressing index of {@link #entries}, at most half full. A lookup first adds those that it lacks. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private int indexedCount;

    /** {@code key} is in UTF-8, and {@code hash} is its {@link #computeHash}. */
    public byte @Nullable [] get(byte[] key, int hash) {
        int address = findAddress(key, hash);
        return address < 0 ? null : copyValue(address);
    }

    public boolean contains(byte[] key, int hash) {
        return findAddress(key, hash) >= 0;
    }

    /** Adds or replaces a row, which is the first {@code valueLength} bytes of {@code value}. Only {@link #clear} frees its old space. */
    public void put(byte[] key, byte[] value, int valueLength) {
        int entryBytes = HEADER_BYTES + key.length + Math.max(0, valueLength);
        byte[] page = selectPage(entryBytes);
        INTS.set(page, pageOffset, key.length);
        INTS.set(page, pageOffset + Integer.BYTES, valueLength);
        System.arraycopy(key, 0, page, pageOffset + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, page, pageOffset + HEADER_BYTES + key.length, Math.max(0, valueLength));
        int address = Math.multiplyExact(usedPageCount - 1, PAGE_BYTES) + pageOffset;
        entries.add((long) computeHash(key) << Integer.SIZE | (address + 1));
        pageOffset += entryBytes;
    }

    void remove(byte[] key) {
        put(key, key, REMOVED_VALUE_LENGTH);
    }

    /** Returns the page that has room for {@code entryBytes} at {@link #pageOffset}. A larger entry gets a page of its own. */
    private byte[] selectPage(int entryBytes) {
        if (usedPageCount > 0 && pageOffset + entryBytes <= Math.min(PAGE_BYTES, pages.get(usedPageCount - 1).length)) {
            return pages.get(usedPageCount - 1);
        }
        if (usedPageCount == pages.size() || pages.get(usedPageCount).length < entryBytes) {
            pages.add(
                    usedPageCount, new byte[Math.max(entryBytes, usedPageCount == 0 ? FIRST_PAGE_BYTES : PAGE_BYTES)]);
        }
        pageOffset = 0;
        return pages.get(usedPageCount++);
    }

    /**
     * Returns copies of the rows, one at a time, with {@code prefix} before each key. Another thread may look up rows meanwhile.
     *
     * @param isSorted whether they must be in the order of their keys, and not in that of their changes
     */
    public Iterator<Mutation> iterateRows(byte prefix, boolean isSorted) {
        IntStream addresses = isSorted ? sortCurrentEntries() : selectCurrentEntries();
        PrimitiveIterator.OfInt current = IntIterators.wrap(
                addresses.filter(address -> !isRemoved(address)).toArray());
        return Iterators.transform(current, address -> {
            // The copy starts one byte early, to make room for the prefix.
            byte[] key = Arrays.copyOfRange(getPage(address), getKeyStart(address) - 1, getKeyEnd(address));
            key[0] = prefix;
            return new Mutation(key, copyValue(address));
        });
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

    private IntStream sortCurrentEntries() {
        int[] addresses = entries.longStream().mapToInt(PackedRows::getAddress).toArray();
        long[] abbreviations = abbreviateKeys(addresses);
        IntComparator order = (left, right) -> abbreviations[left] == abbreviations[right]
                ? compareKeys(addresses[left], addresses[right])
                : Long.compareUnsigned(abbreviations[left], abbreviations[right]);
        int[] sorted = IntStream.range(0, addresses.length).toArray();
        IntArrays.stableSort(sorted, order);
        return IntStream.range(0, sorted.length)
                .filter(index -> index + 1 == sorted.length || order.compare(sorted[index], sorted[index + 1]) != 0)
                .map(index -> addresses[sorted[index]]);
    }

    /** Returns the 8 bytes of each key after the prefix that all have, so that most comparisons read no page. */
    private long[] abbreviateKeys(int[] addresses) {
        int commonLength = Integer.MAX_VALUE;
        for (int address : addresses) {
            int first = addresses[0];
            int mismatch = Arrays.mismatch(
                    getPage(first),
                    getKeyStart(first),
                    getKeyEnd(first),
                    getPage(address),
                    getKeyStart(address),
                    getKeyEnd(address));
            commonLength = Math.min(commonLength, mismatch < 0 ? readHeader(address, 0) : mismatch);
        }
        long[] abbreviations = new long[addresses.length];
        for (int index = 0; index < addresses.length; index++) {
            byte[] page = getPage(addresses[index]);
            int start = getKeyStart(addresses[index]) + commonLength;
            int end = getKeyEnd(addresses[index]);
            for (int offset = start; offset < start + Long.BYTES; offset++) {
                abbreviations[index] =
                        abbreviations[index] << Byte.SIZE | (offset < end ? Byte.toUnsignedInt(page[offset]) : 0);
            }
        }
        return abbreviations;
    }

    /** Includes the keys of replaced and removed rows. */
    void forEachKey(Consumer<String> consumer) {
        entries.longStream()
                .mapToInt(PackedRows::getAddress)
                .mapToObj(this::decodeKey)
                .forEach(consumer);
    }

    /** Removes all rows. It keeps the pages that were used, so that a steady load allocates none. */
    public void clear() {
        if (entries.isEmpty()) {
            return;
        }
        pages.subList(Math.min(usedPageCount, MAX_SPARE_PAGE_COUNT), pages.size())
                .clear();
        usedPageCount = 0;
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
            if (getHash(slots[index]) == hash
                    && Arrays.equals(getPage(address), getKeyStart(address), getKeyEnd(address), key, 0, key.length)) {
                return isRemoved(address) ? -1 : address;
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
                && compareKeys(getAddress(leftEntry), getAddress(rightEntry)) == 0;
    }

    private int compareKeys(int left, int right) {
        return Arrays.compareUnsigned(
                getPage(left),
                getKeyStart(left),
                getKeyEnd(left),
                getPage(right),
                getKeyStart(right),
                getKeyEnd(right));
    }

    private String decodeKey(int address) {
        return new String(getPage(address), getKeyStart(address), readHeader(address, 0), UTF_8);
    }

    private byte[] copyValue(int address) {
        int keyEnd = getKeyEnd(address);
        return Arrays.copyOfRange(getPage(address), keyEnd, keyEnd + readHeader(address, Integer.BYTES));
    }

    private boolean isRemoved(int address) {
        return readHeader(address, Integer.BYTES) == REMOVED_VALUE_LENGTH;
    }

    private int readHeader(int address, int fieldOffset) {
        return (int) INTS.get(getPage(address), (address & (PAGE_BYTES - 1)) + fieldOffset);
    }

    private byte[] getPage(int address) {
        return pages.get(address >>> PAGE_BITS);
    }

    private static int getKeyStart(int address) {
        return (address & (PAGE_BYTES - 1)) + HEADER_BYTES;
    }

    private int getKeyEnd(int address) {
        return getKeyStart(address) + readHeader(address, 0);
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
