package dev.payoutdb.testbed.provider;

import com.google.common.hash.Hashing;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a receipt's bytes by its index, and its index by its key. It is a chained hash table that never resizes: 64 MiB
 * of buckets and 16 bytes for each receipt, all outside the heap. It is thread-safe.
 */
final class ReceiptIndex implements AutoCloseable {
    private static final int BUCKET_COUNT = 1 << 24;
    private static final int ENTRIES_PER_BLOCK = 1 << 18;
    /** The offset at which the receipt ends, the chain's next receipt, and the upper half of the key's hash. */
    private static final int ENTRY_BYTES = 16;

    private static final int LINK_OFFSET = 8;
    private static final int FINGERPRINT_OFFSET = 12;

    private final Arena arena = Arena.ofShared();
    /** Buckets and links hold a receipt's index plus 1, and 0 for none. */
    private final MemorySegment buckets = arena.allocate(ValueLayout.JAVA_INT, BUCKET_COUNT);

    private final List<MemorySegment> blocks = new ArrayList<>();
    private int size;

    synchronized int getSize() {
        return size;
    }

    /** Adds the next receipt, which ends at {@code endOffset} of the log file. */
    synchronized void add(String key, long endOffset) {
        if (size % ENTRIES_PER_BLOCK == 0) {
            blocks.add(arena.allocate((long) ENTRIES_PER_BLOCK * ENTRY_BYTES, Long.BYTES));
        }
        long hash = hashKey(key);
        MemorySegment entry = getEntry(size);
        entry.set(ValueLayout.JAVA_LONG, 0, endOffset);
        entry.set(ValueLayout.JAVA_INT, LINK_OFFSET, buckets.getAtIndex(ValueLayout.JAVA_INT, getBucket(hash)));
        entry.set(ValueLayout.JAVA_INT, FINGERPRINT_OFFSET, getFingerprint(hash));
        size = Math.incrementExact(size);
        buckets.setAtIndex(ValueLayout.JAVA_INT, getBucket(hash), size);
    }

    /** Returns the file offset of receipt {@code index}. For {@link #getSize} it is the end of the last one. */
    synchronized long getOffset(int index) {
        return index == 0 ? 0 : getEntry(index - 1).get(ValueLayout.JAVA_LONG, 0);
    }

    /** Returns, oldest first, the indexes of all receipts with {@code key}, and rarely of one with another key. */
    synchronized List<Integer> findCandidates(String key) {
        long hash = hashKey(key);
        List<Integer> indexes = new ArrayList<>();
        int link = buckets.getAtIndex(ValueLayout.JAVA_INT, getBucket(hash));
        while (link != 0) {
            MemorySegment entry = getEntry(link - 1);
            if (entry.get(ValueLayout.JAVA_INT, FINGERPRINT_OFFSET) == getFingerprint(hash)) {
                indexes.add(link - 1);
            }
            link = entry.get(ValueLayout.JAVA_INT, LINK_OFFSET);
        }
        return indexes.reversed();
    }

    @Override
    public synchronized void close() {
        arena.close();
    }

    private MemorySegment getEntry(int index) {
        return blocks.get(index / ENTRIES_PER_BLOCK)
                .asSlice((long) (index % ENTRIES_PER_BLOCK) * ENTRY_BYTES, ENTRY_BYTES);
    }

    private static long hashKey(String key) {
        return Hashing.farmHashFingerprint64()
                .hashString(key, StandardCharsets.UTF_8)
                .asLong();
    }

    private static long getBucket(long hash) {
        return hash & (BUCKET_COUNT - 1);
    }

    private static int getFingerprint(long hash) {
        return (int) (hash >>> Integer.SIZE);
    }
}
