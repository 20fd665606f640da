package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;
import static dev.payoutdb.storage.kv.MappedRows.ROW_START;
import static dev.payoutdb.storage.kv.MappedRows.TOUCHED_ROW_COUNT;

import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Uncompressed rows in an append-only mapped file, with a hash table of their offsets in native memory. So a lookup needs no system call,
 * and only memory can call a key absent. One thread at a time writes, and any thread may read meanwhile.
 */
final class RowLog {
    private static final VarHandle SLOTS = ValueLayout.JAVA_LONG.arrayElementVarHandle();

    // A slot is 0, or the highest bits of the key's hash followed by the row's offset plus 1. Probing is linear.
    private static final int OFFSET_BITS = 36;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;
    private static final int MIN_SLOT_COUNT = 1 << 8;
    private static final int MAX_SLOT_COUNT = 1 << (Long.SIZE - OFFSET_BITS);

    private static final int OPEN_BATCH_ROW_COUNT = 4_096;

    /** The durable state of a log at one commit. */
    record Extent(RowLog log, MappedRows rows, StoredRowFile stored) {
        /** As {@link RowLogRepair#repairFile}. */
        boolean repairFile() throws IOException {
            return RowLogRepair.repairFile(log.directory, rows.file(), stored);
        }
    }

    private final RowDirectory directory;
    private final RowFile file;
    private RowFileWriter writer;

    /** Covers every row that a slot has. */
    private volatile MappedRows rows;

    private volatile MemorySegment slots;
    private LongArrayList unpublishedSlots = new LongArrayList();
    private int keyCount;
    private long outdatedBytes;

    @SuppressWarnings("UnusedVariable") // Its writes keep the compiler from removing the loads.
    private long loadedSum;

    private RowLog(RowDirectory directory, RowFileWriter writer, int slotCount) {
        this.directory = directory;
        this.writer = writer;
        file = writer.getFile();
        rows = new MappedRows(file, MemorySegment.NULL, 0);
        slots = allocateTable(slotCount);
    }

    static RowLog create(RowDirectory directory) throws IOException {
        return create(directory, MIN_SLOT_COUNT);
    }

    /** Returns an empty log whose hash table need not grow for as many keys as this one has. */
    RowLog createSuccessor() throws IOException {
        return create(directory, Math.max(MIN_SLOT_COUNT, 2 * Integer.highestOneBit(keyCount / 3 * 4)));
    }

    private static RowLog create(RowDirectory directory, int slotCount) throws IOException {
        return new RowLog(directory, new RowFileWriter(directory, directory.createFile(RowFile.Kind.LOG)), slotCount);
    }

    /** Reads the whole log to build its hash table, which also brings it into the page cache. */
    static Extent open(RowDirectory directory, StoredRowFile stored, KeyHasher hasher, RowCatalog catalog)
            throws IOException {
        RowFile file = directory.openFile(RowFile.Kind.LOG, stored);
        RowFileWriter writer;
        try {
            writer = RowFileWriter.resume(directory, file, stored);
        } catch (DamagedStoreException e) {
            if (!RowLogRepair.repairFile(directory, file, stored)) {
                throw e;
            }
            catalog.recordDamage(e);
            writer = RowFileWriter.resume(directory, file, stored);
        }
        // A compacted log is in the order of its hashes, which would take quadratic time to insert into a growing
        // table.
        RowLog log = new RowLog(directory, writer, stored.getSlotCount());
        Extent extent = log.sync();
        for (long offset = 0; offset < stored.getByteCount(); ) {
            byte[] block = extent.rows().readBlock(offset);
            log.unpublishedSlots.add(createSlot(hasher.hash(RowEncoding.readKey(block, ROW_START)), offset));
            if (log.unpublishedSlots.size() == OPEN_BATCH_ROW_COUNT) {
                log.publishRows();
            }
            offset += block.length;
        }
        log.publishRows();
        return extent;
    }

    /** Returns the newest row of {@code key}. It verifies each candidate before it compares the key. */
    @Nullable
    Mutation findRow(byte[] key, long hash) {
        MemorySegment table = slots;
        for (int index = getFirstIndex(table, hash); ; index = getNextIndex(table, index)) {
            long slot = getSlot(table, index);
            if (slot == 0) {
                return null;
            }
            if (hasSameHash(slot, hash)) {
                byte[] block = rows.readBlock(getOffset(slot));
                if (RowEncoding.compareKey(block, ROW_START, key) == 0) {
                    return RowEncoding.readRow(block, ROW_START, key);
                }
            }
        }
    }

    /** Loads the first slot of {@code hash} into the processor's cache. The result has no meaning. */
    long touchSlot(long hash) {
        MemorySegment table = slots;
        return getSlot(table, getFirstIndex(table, hash));
    }

    /** As {@link #touchSlot}, for the start of the probable row. */
    long touchRow(long hash) {
        long slot = findSlot(hash);
        return slot == 0 ? 0 : RowFile.touchBytes(rows.mapping(), getOffset(slot), 1);
    }

    /** Returns whether the log probably has a row with {@code hash}, without reading the file. */
    boolean hasHash(long hash) {
        return findSlot(hash) != 0;
    }

    private long findSlot(long hash) {
        MemorySegment table = slots;
        int index = getFirstIndex(table, hash);
        while (getSlot(table, index) != 0 && !hasSameHash(getSlot(table, index), hash)) {
            index = getNextIndex(table, index);
        }
        return getSlot(table, index);
    }

    /** Adds a row that no lookup finds before {@link #publishRows}. */
    void appendRow(Mutation row, long hash) throws IOException {
        unpublishedSlots.add(createSlot(hash, writer.getByteCount()));
        RowEncoding.writeRow(writer.beginBlock(RowEncoding.getByteCount(row)), row);
        writer.endBlock();
    }

    Extent sync() throws IOException {
        StoredRowFile stored =
                writer.sync().toBuilder().setSlotCount(getSlotCount(slots)).build();
        MemorySegment mapping = rows.mapping();
        if (stored.getByteCount() > mapping.byteSize()) {
            // Mapping extends the file. The truncation keeps the mapping, which later appends make readable.
            mapping = file.map(stored.getByteCount() * 2);
            file.getChannel().truncate(stored.getByteCount());
        }
        rows = new MappedRows(file, mapping, stored.getByteCount());
        return new Extent(this, rows, stored);
    }

    /** Makes the appended rows visible, after {@link #sync}. */
    void publishRows() {
        for (int start = 0; start < unpublishedSlots.size(); start += TOUCHED_ROW_COUNT) {
            int end = Math.min(start + TOUCHED_ROW_COUNT, unpublishedSlots.size());
            long sum = 0;
            for (int index = start; index < end; index++) {
                sum += touchSlot(unpublishedSlots.getLong(index));
            }
            for (int index = start; index < end; index++) {
                sum += touchRow(unpublishedSlots.getLong(index));
            }
            loadedSum = sum;
            for (int index = start; index < end; index++) {
                putSlot(unpublishedSlots.getLong(index));
            }
        }
        unpublishedSlots = new LongArrayList();
    }

    /** Removes the unpublished rows, which follow {@code committed}. */
    void discardRowsAfter(StoredRowFile committed) throws IOException {
        if (!unpublishedSlots.isEmpty()) {
            unpublishedSlots = new LongArrayList();
            writer = RowFileWriter.resume(directory, file, committed);
        }
    }

    private void putSlot(long slot) {
        MemorySegment table = slots;
        int index = getFirstIndex(table, slot);
        for (; getSlot(table, index) != 0; index = getNextIndex(table, index)) {
            if (hasSameHash(getSlot(table, index), slot)
                    && rows.hasSameKey(getOffset(getSlot(table, index)), getOffset(slot))) {
                outdatedBytes += rows.readBlockBytes(getOffset(getSlot(table, index)));
                setSlot(table, index, slot);
                return;
            }
        }
        setSlot(table, index, slot);
        if (++keyCount > getSlotCount(table) / 4 * 3) {
            growTable();
        }
    }

    /** The old table stays allocated, because a reader may be using it. */
    private void growTable() {
        MemorySegment oldTable = slots;
        checkState(getSlotCount(oldTable) < MAX_SLOT_COUNT, "file=%s has too many keys: %s", file.getName(), keyCount);
        MemorySegment table = allocateTable(getSlotCount(oldTable) * 2);
        for (int oldIndex = 0; oldIndex < getSlotCount(oldTable); oldIndex++) {
            long slot = getSlot(oldTable, oldIndex);
            if (slot != 0) {
                int index = getFirstIndex(table, slot);
                while (getSlot(table, index) != 0) {
                    index = getNextIndex(table, index);
                }
                setSlot(table, index, slot);
            }
        }
        slots = table;
    }

    /** Returns whether outdated rows take {@code slackBytes} more than the current ones. */
    boolean needsCompaction(long slackBytes) {
        return outdatedBytes >= rows.byteCount() - outdatedBytes + slackBytes;
    }

    /** Returns a new log with only the newest row of each key. */
    Extent compact() throws IOException {
        MemorySegment table = slots;
        RowLog compacted = create(directory, getSlotCount(table));
        for (int index = 0; index < getSlotCount(table); index++) {
            long slot = getSlot(table, index);
            if (slot != 0) {
                byte[] block = rows.readBlock(getOffset(slot));
                setSlot(compacted.slots, index, createSlot(slot, compacted.writer.getByteCount()));
                compacted.writer.beginBlock(block.length).put(block, ROW_START, block.length - ROW_START);
                compacted.writer.endBlock();
            }
        }
        compacted.keyCount = keyCount;
        return compacted.sync();
    }

    private MemorySegment allocateTable(int slotCount) {
        return file.getArena().allocate(ValueLayout.JAVA_LONG, slotCount);
    }

    private static int getSlotCount(MemorySegment table) {
        return (int) (table.byteSize() / Long.BYTES);
    }

    private static long getSlot(MemorySegment table, int index) {
        return (long) SLOTS.getAcquire(table, 0L, (long) index);
    }

    private static void setSlot(MemorySegment table, int index, long slot) {
        SLOTS.setRelease(table, 0L, (long) index, slot);
    }

    private static long createSlot(long hash, long offset) {
        checkState(offset < OFFSET_MASK, "A log cannot have a row at offset=%s", offset);
        return (hash & ~OFFSET_MASK) | (offset + 1);
    }

    private static long getOffset(long slot) {
        return (slot & OFFSET_MASK) - 1;
    }

    private static boolean hasSameHash(long slot, long hash) {
        return (slot ^ hash) >>> OFFSET_BITS == 0;
    }

    private static int getFirstIndex(MemorySegment table, long hash) {
        return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(getSlotCount(table))));
    }

    private static int getNextIndex(MemorySegment table, int index) {
        return (index + 1) & (getSlotCount(table) - 1);
    }
}
