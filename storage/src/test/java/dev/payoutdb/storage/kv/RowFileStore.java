package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A prototype engine for {@link StateLayoutExperiment}: an append-only file of checksummed rows, indexed by sorted runs of
 * fingerprints. It has no recovery, scans, deletes or reclamation of space, so it bounds what a whole engine could gain.
 */
final class RowFileStore implements StateLayoutExperiment.Engine {
    private static final int MEMORY_ENTRY_COUNT = 700_000;
    private static final int BLOCK_ENTRY_COUNT = 64;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int BLOCK_BYTES = BLOCK_ENTRY_COUNT * ENTRY_BYTES;
    private static final int RUN_SIZE_RATIO = 3;
    private static final int LENGTH_BITS = 16;
    private static final int BUFFER_BYTES = 1 << 20;

    /** Entries of a fingerprint and a location, with each block's first fingerprint and checksum in memory. */
    private record Run(
            Path path, FileChannel file, long entryCount, LongBuffer firstFingerprints, IntBuffer checksums) {}

    private final Path directory;
    private final FileChannel rows;
    private final ByteBuffer writeBuffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final long[] table = new long[1 << 21];
    private final Deque<Run> runs = new ArrayDeque<>();
    private int tableCount;
    private int runNumber;
    private long rowBytes;

    RowFileStore(Path directory) throws IOException {
        this.directory = directory;
        rows = createFile(directory.resolve("rows"));
    }

    private static FileChannel createFile(Path path) throws IOException {
        return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    @Override
    public void write(List<Mutation> mutations) throws IOException {
        for (Mutation mutation : mutations) {
            int start = writeBuffer.position();
            writeBuffer
                    .putInt(0)
                    .put((byte) mutation.key().length)
                    .put(mutation.key())
                    .put(mutation.value());
            int length = writeBuffer.position() - start;
            writeBuffer.putInt(start, computeChecksum(writeBuffer, start + Integer.BYTES, length - Integer.BYTES));
            long fingerprint = computeFingerprint(mutation.key());
            int index = findTableIndex(fingerprint);
            tableCount += table[index] == 0 ? 1 : 0;
            table[index] = fingerprint;
            table[index + 1] = (rowBytes + start) << LENGTH_BITS | length;
            if (writeBuffer.remaining() < 1 << LENGTH_BITS) {
                rowBytes += flushBuffer(rows);
            }
        }
        rowBytes += flushBuffer(rows);
        rows.force(false);
        if (tableCount >= MEMORY_ENTRY_COUNT) {
            writeTable();
        }
    }

    private int flushBuffer(FileChannel file) throws IOException {
        int byteCount = file.write(writeBuffer.flip());
        writeBuffer.clear();
        return byteCount;
    }

    private int findTableIndex(long fingerprint) {
        int index = (int) fingerprint & (table.length - 2);
        while (table[index] != 0 && table[index] != fingerprint) {
            index = (index + 2) & (table.length - 2);
        }
        return index;
    }

    private void writeTable() throws IOException {
        LongBuffer sorted = LongBuffer.allocate(2 * tableCount);
        IntStream.range(0, table.length / 2)
                .mapToLong(index -> table[2 * index])
                .filter(fingerprint -> fingerprint != 0)
                .sorted()
                .forEach(fingerprint -> sorted.put(fingerprint).put(table[findTableIndex(fingerprint) + 1]));
        Run run = mergeEntries(sorted.flip(), LongBuffer.allocate(0));
        while (!runs.isEmpty() && runs.getFirst().entryCount() <= RUN_SIZE_RATIO * run.entryCount()) {
            run = mergeEntries(takeEntries(run), takeEntries(runs.removeFirst()));
        }
        runs.addFirst(run);
        Arrays.fill(table, 0);
        tableCount = 0;
    }

    private static LongBuffer takeEntries(Run run) throws IOException {
        Files.delete(run.path());
        try (FileChannel file = run.file()) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, run.entryCount() * ENTRY_BYTES)
                    .asLongBuffer();
        }
    }

    private Run mergeEntries(LongBuffer newer, LongBuffer older) throws IOException {
        Path path = directory.resolve("run-" + runNumber++);
        FileChannel file = createFile(path);
        int maxBlockCount = (newer.remaining() + older.remaining()) / 2 / BLOCK_ENTRY_COUNT + 1;
        LongBuffer firstFingerprints = LongBuffer.allocate(maxBlockCount);
        IntBuffer checksums = IntBuffer.allocate(maxBlockCount);
        long byteCount = 0;
        while (newer.hasRemaining() || older.hasRemaining()) {
            int start = writeBuffer.position();
            while (writeBuffer.position() < start + BLOCK_BYTES && (newer.hasRemaining() || older.hasRemaining())) {
                if (peekFingerprint(newer) == peekFingerprint(older)) {
                    older.position(older.position() + 2);
                }
                LongBuffer source = peekFingerprint(newer) < peekFingerprint(older) ? newer : older;
                writeBuffer.putLong(source.get()).putLong(source.get());
            }
            firstFingerprints.put(writeBuffer.getLong(start));
            checksums.put(computeChecksum(writeBuffer, start, writeBuffer.position() - start));
            byteCount += writeBuffer.hasRemaining() ? 0 : flushBuffer(file);
        }
        byteCount += flushBuffer(file);
        file.force(false);
        return new Run(path, file, byteCount / ENTRY_BYTES, firstFingerprints, checksums);
    }

    private static long peekFingerprint(LongBuffer entries) {
        return entries.hasRemaining() ? entries.get(entries.position()) : Long.MAX_VALUE;
    }

    @Override
    public byte @Nullable [] get(byte[] key) throws IOException {
        long fingerprint = computeFingerprint(key);
        int index = findTableIndex(fingerprint);
        long location = table[index + 1];
        for (Iterator<Run> remaining = runs.iterator(); location == 0 && remaining.hasNext(); ) {
            location = findLocation(remaining.next(), fingerprint);
        }
        if (location == 0) {
            return null;
        }
        ByteBuffer row = ByteBuffer.allocate((int) location & ((1 << LENGTH_BITS) - 1));
        rows.read(row, location >>> LENGTH_BITS);
        int keyEnd = Integer.BYTES + 1 + row.get(Integer.BYTES);
        checkState(
                row.getInt(0) == computeChecksum(row, Integer.BYTES, row.limit() - Integer.BYTES), "A row is damaged");
        checkState(
                Arrays.equals(row.array(), Integer.BYTES + 1, keyEnd, key, 0, key.length), "Two fingerprints collide");
        return Arrays.copyOfRange(row.array(), keyEnd, row.limit());
    }

    private static long findLocation(Run run, long fingerprint) throws IOException {
        int found = Arrays.binarySearch(
                run.firstFingerprints().array(), 0, run.firstFingerprints().position(), fingerprint);
        int blockIndex = found >= 0 ? found : Math.max(0, -found - 2);
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        int byteCount = run.file().read(block, (long) blockIndex * BLOCK_BYTES);
        checkState(
                run.checksums().get(blockIndex) == computeChecksum(block, 0, byteCount), "An index block is damaged");
        for (int offset = 0; offset < byteCount; offset += ENTRY_BYTES) {
            if (block.getLong(offset) == fingerprint) {
                return block.getLong(offset + Long.BYTES);
            }
        }
        return 0;
    }

    private static long computeFingerprint(byte[] key) {
        return Hashing.farmHashFingerprint64().hashBytes(key).asLong() | 1;
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), offset, length);
        return (int) checksum.getValue();
    }
}
