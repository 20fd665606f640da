package dev.payoutdb.storage.log;

import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.Journal.Extent;
import java.util.ArrayList;
import java.util.List;

/** Reads chunks through an index, and merges the file reads of chunks that lie close together. */
final class ChunkReader {
    /** Copying this many bytes of other shards' entries costs about as much as another system call. */
    private static final int MAX_SKIPPED_BYTES = 2 << 10;

    private static final int MAX_READ_BYTES = 256 << 10;

    private ChunkReader() {}

    /** Returns the chunks with indexes in {@code [startIndex, endIndex)}, after verifying their checksums. */
    static List<LogChunk> readChunks(Journal journal, ChunkIndex index, int startIndex, int endIndex) {
        List<LogChunk> chunks = new ArrayList<>(endIndex - startIndex);
        Extent extent = null;
        for (int i = startIndex; i < endIndex; i++) {
            long address = index.getAddress(i);
            if (extent == null || !extent.containsEntry(address, index.getSize(i))) {
                extent = journal.findInMemory(address);
            }
            if (extent == null) {
                extent = journal.readFromFile(address, computeReadSize(journal, index, i, endIndex));
            }
            chunks.add(extent.decodeEntry(address).parsePayload(LogChunk.parser()));
        }
        return chunks;
    }

    private static int computeReadSize(Journal journal, ChunkIndex index, int startIndex, int endIndex) {
        long startAddress = index.getAddress(startIndex);
        long addressLimit = Math.min(journal.getReadLimit(startAddress), startAddress + MAX_READ_BYTES);
        long endAddress = startAddress + index.getSize(startIndex);
        for (int i = startIndex + 1; i < endIndex; i++) {
            long skippedBytes = index.getAddress(i) - endAddress;
            long nextEndAddress = index.getAddress(i) + index.getSize(i);
            if (skippedBytes < 0 || skippedBytes > MAX_SKIPPED_BYTES || nextEndAddress > addressLimit) {
                break;
            }
            endAddress = nextEndAddress;
        }
        return (int) (endAddress - startAddress);
    }
}
