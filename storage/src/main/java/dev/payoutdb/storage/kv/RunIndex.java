package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.proto.StoredRunIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable hash index that says which of some consecutive runs have a key. An entry is 40 bits of the key's hash, followed by a
 * run's number. Entries are sorted, and divided into buckets by their hash. The index file has one block for each bucket. The mapped
 * filter file has a block of fixed size for each, with the location of its entries and their Bloom filter. Every probe verifies the
 * blocks that it reads, so damage cannot make a key absent.
 */
final class RunIndex {
    /** Sorted entries. */
    @FunctionalInterface
    interface EntryCursor {
        /** Returns {@link RunIndex#END} after the last entry. */
        long readNext() throws IOException;
    }

    static final long END = Long.MAX_VALUE;

    private static final int HASH_BITS = 40;
    private static final int RUN_NUMBER_BITS = Long.SIZE - 1 - HASH_BITS;
    private static final int RUN_NUMBER_MASK = (1 << RUN_NUMBER_BITS) - 1;

    // With 9.3 bits for each entry, about 1.5% of the absent keys pass a filter.
    private static final int BUCKET_ENTRY_COUNT = 96;
    private static final int FILTER_BLOCK_BYTES = 128;
    private static final int FILTER_START = RowFile.CHECKSUM_BYTES + RowFile.POINTER_BYTES;
    private static final int FILTER_BITS = (FILTER_BLOCK_BYTES - FILTER_START) * Byte.SIZE;
    private static final int FILTER_PROBE_COUNT = 6;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final long MAX_MAPPED_ENTRY_BYTES = 128 << 20;
    private static final long[] NO_ENTRIES = {};

    private final RowFile filterFile;
    private final RowFile entryFile;
    private final StoredRunIndex stored;
    private final MemorySegment filter;
    private final long bucketCount;

    RunIndex(RowFile filterFile, RowFile entryFile, StoredRunIndex stored) throws IOException {
        this.filterFile = filterFile;
        this.entryFile = entryFile;
        this.stored = stored;
        filter = filterFile.map(stored.getFilter().getByteCount());
        bucketCount = filter.byteSize() / FILTER_BLOCK_BYTES;
        if (stored.getEntries().getByteCount() <= MAX_MAPPED_ENTRY_BYTES) {
            entryFile.mapForReads(stored.getEntries().getByteCount());
        }
    }

    /** Writes the {@code entryCount} entries of {@code entries}, and returns their index, whose bytes are durable. */
    static RunIndex write(RowDirectory directory, EntryCursor entries, long entryCount) throws IOException {
        RowFileWriter filterWriter = new RowFileWriter(directory, directory.createFile(RowFile.Kind.FILTER));
        RowFileWriter entryWriter = new RowFileWriter(directory, directory.createFile(RowFile.Kind.INDEX));
        long bucketCount = entryCount / BUCKET_ENTRY_COUNT + 1;
        LongArrayList bucketEntries = new LongArrayList();
        long entry = entries.readNext();
        for (long bucket = 0; bucket < bucketCount; bucket++) {
            bucketEntries.clear();
            for (; entry != END && getBucket(entry, bucketCount) == bucket; entry = entries.readNext()) {
                bucketEntries.add(entry);
            }
            writeBucket(filterWriter, entryWriter, bucketEntries);
        }
        checkArgument(entry == END, "The entries are not sorted at entry=%s", entry);
        return new RunIndex(
                filterWriter.getFile(),
                entryWriter.getFile(),
                StoredRunIndex.newBuilder()
                        .setFilter(filterWriter.sync())
                        .setEntries(entryWriter.sync())
                        .build());
    }

    private static void writeBucket(RowFileWriter filterWriter, RowFileWriter entryWriter, LongArrayList entries)
            throws IOException {
        long offset = entryWriter.getByteCount();
        ByteBuffer block = entryWriter.beginBlock(entries.size() * Long.BYTES);
        byte[] bits = new byte[FILTER_BITS / Byte.SIZE];
        for (int index = 0; index < entries.size(); index++) {
            long entry = entries.getLong(index);
            block.putLong(entry);
            long state = entry >>> RUN_NUMBER_BITS;
            for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
                state *= GOLDEN_RATIO;
                int bit = getFilterBit(state);
                bits[bit >>> 3] |= (byte) (1 << (bit & 7));
            }
        }
        entryWriter.endBlock();
        filterWriter
                .beginBlock(FILTER_BLOCK_BYTES)
                .putLong(offset)
                .putInt(Math.toIntExact(entryWriter.getByteCount() - offset))
                .put(bits);
        filterWriter.endBlock();
    }

    static long createEntry(long hash, int runNumber) {
        checkArgument(runNumber < RUN_NUMBER_MASK, "runNumber=%s is too large", runNumber);
        return (hash >>> (Long.SIZE - HASH_BITS)) << RUN_NUMBER_BITS | runNumber;
    }

    static int getRunNumber(long entry) {
        return (int) entry & RUN_NUMBER_MASK;
    }

    /** Returns the entries with {@code hash}, oldest run first. */
    long[] findEntries(long hash) throws IOException {
        byte[] filterBlock = probeFilter(hash);
        return filterBlock == null
                ? NO_ENTRIES
                : selectEntries(entryFile.readBlock(filterBlock, RowFile.CHECKSUM_BYTES), hash);
    }

    /** Loads the filter of {@code hash} into the processor's cache. The result has no meaning. */
    long touchFilter(long hash) {
        return RowFile.touchBytes(
                filter, getBucket(createEntry(hash, 0), bucketCount) * FILTER_BLOCK_BYTES, FILTER_BLOCK_BYTES);
    }

    /** Returns the filter's block, which begins with the pointer to the bucket, or null if no entry has {@code hash}. */
    byte @Nullable [] probeFilter(long hash) {
        long target = createEntry(hash, 0);
        byte[] filterBlock = readFilterBlock(getBucket(target, bucketCount));
        long state = target >>> RUN_NUMBER_BITS;
        for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
            state *= GOLDEN_RATIO;
            int bit = getFilterBit(state);
            if ((filterBlock[FILTER_START + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
                return null;
            }
        }
        return filterBlock;
    }

    /** Returns those in the verified bucket {@code entries} that have {@code hash}, oldest run first. */
    static long[] selectEntries(byte[] entries, long hash) {
        long target = createEntry(hash, 0);
        LongArrayList matches = new LongArrayList(2);
        for (int offset = RowFile.CHECKSUM_BYTES; offset < entries.length; offset += Long.BYTES) {
            long entry = BigEndian.readLong(entries, offset);
            if ((entry & ~RUN_NUMBER_MASK) == target) {
                matches.add(entry);
            }
        }
        return matches.toLongArray();
    }

    EntryCursor openCursor() {
        return new EntryCursor() {
            private ByteBuffer entries = ByteBuffer.allocate(0);
            private long nextBucket;

            @Override
            public long readNext() throws IOException {
                while (!entries.hasRemaining() && nextBucket < bucketCount) {
                    entries = ByteBuffer.wrap(
                                    entryFile.readBlock(readFilterBlock(nextBucket++), RowFile.CHECKSUM_BYTES))
                            .position(RowFile.CHECKSUM_BYTES);
                }
                return entries.hasRemaining() ? entries.getLong() : END;
            }
        };
    }

    /** Reads the filter sequentially, and maps its pages. An unreadable page is left for a lookup or the verification to report. */
    void loadFilter() {
        try {
            filter.load();
        } catch (InternalError _) {
            // The JVM reports a failed page fault this way.
        }
    }

    private byte[] readFilterBlock(long bucket) {
        return filterFile.readBlock(filter, bucket * FILTER_BLOCK_BYTES, FILTER_BLOCK_BYTES);
    }

    private static long getBucket(long entry, long bucketCount) {
        return Math.unsignedMultiplyHigh((entry & ~RUN_NUMBER_MASK) << 1, bucketCount);
    }

    private static int getFilterBit(long state) {
        return (int) (((state >>> Integer.SIZE) * FILTER_BITS) >>> Integer.SIZE);
    }

    long getEntryCount() {
        return (stored.getEntries().getByteCount() - bucketCount * RowFile.CHECKSUM_BYTES) / Long.BYTES;
    }

    RowFile getFilterFile() {
        return filterFile;
    }

    RowFile getEntryFile() {
        return entryFile;
    }

    StoredRunIndex getStored() {
        return stored;
    }
}
