package dev.payoutdb.server.node.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/**
 * Encoded rows, appended to pages that are reused. They cost the garbage collector nothing, where a parsed row is about 20
 * objects. A row is the lengths of its key and its value, the key and the value.
 */
final class RowPages {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int REMOVED_VALUE_LENGTH = -1;
    private static final int PAGE_BITS = 16;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int FIRST_PAGE_BYTES = 1 << 10;
    private static final int MAX_SPARE_PAGE_COUNT = 512;

    private final List<byte[]> pages = new ArrayList<>();
    private int usedPageCount;
    private int pageOffset;

    /** Appends the first {@code valueLength} bytes of {@code value}, and returns their address, which is not negative. */
    int appendRow(byte[] key, byte[] value, int valueLength) {
        int entryBytes = HEADER_BYTES + key.length + Math.max(0, valueLength);
        byte[] page = selectPage(entryBytes);
        INTS.set(page, pageOffset, key.length);
        INTS.set(page, pageOffset + Integer.BYTES, valueLength);
        System.arraycopy(key, 0, page, pageOffset + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, page, pageOffset + HEADER_BYTES + key.length, Math.max(0, valueLength));
        int address = Math.multiplyExact(usedPageCount - 1, PAGE_BYTES) + pageOffset;
        pageOffset += entryBytes;
        return address;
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
     * Returns copies of the rows at {@code addresses}, one at a time, with {@code prefix} before each key.
     *
     * @param isSorted whether they must be in the order of their keys, which are distinct
     */
    Iterator<Mutation> iterateRows(int[] addresses, byte prefix, boolean isSorted) {
        PrimitiveIterator.OfInt ordered = IntIterators.wrap(isSorted ? sortByKey(addresses) : addresses);
        return Iterators.transform(ordered, address -> {
            // The copy starts one byte early, to make room for the prefix.
            byte[] key = Arrays.copyOfRange(getPage(address), getKeyStart(address) - 1, getKeyEnd(address));
            key[0] = prefix;
            return new Mutation(key, copyValue(address));
        });
    }

    private int[] sortByKey(int[] addresses) {
        long[] abbreviations = abbreviateKeys(addresses);
        int[] indexes = IntStream.range(0, addresses.length).toArray();
        IntArrays.stableSort(
                indexes,
                (left, right) -> abbreviations[left] == abbreviations[right]
                        ? compareKeys(addresses[left], addresses[right])
                        : Long.compareUnsigned(abbreviations[left], abbreviations[right]));
        return Arrays.stream(indexes).map(index -> addresses[index]).toArray();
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

    /** Removes all rows. It keeps the pages that were used, so that a steady load allocates none. */
    void clear() {
        pages.subList(Math.min(usedPageCount, MAX_SPARE_PAGE_COUNT), pages.size())
                .clear();
        usedPageCount = 0;
    }

    /** {@linkplain MemoryLoads Touches} the start of the row at {@code address}, unless that is negative. */
    int touchRow(int address) {
        return address < 0 ? 0 : readHeader(address, 0);
    }

    boolean hasKey(int address, byte[] key) {
        return Arrays.equals(getPage(address), getKeyStart(address), getKeyEnd(address), key, 0, key.length);
    }

    int compareKeys(int left, int right) {
        return Arrays.compareUnsigned(
                getPage(left),
                getKeyStart(left),
                getKeyEnd(left),
                getPage(right),
                getKeyStart(right),
                getKeyEnd(right));
    }

    String decodeKey(int address) {
        return new String(getPage(address), getKeyStart(address), readHeader(address, 0), UTF_8);
    }

    byte[] copyValue(int address) {
        int keyEnd = getKeyEnd(address);
        return Arrays.copyOfRange(getPage(address), keyEnd, keyEnd + readHeader(address, Integer.BYTES));
    }

    boolean isRemoved(int address) {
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
}
