package dev.payoutdb.storage.log;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.Journal.Extent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of consecutive chunks through an index. It merges the file reads of runs that lie close together. */
final class ChunkReader {
    /** Copying this many bytes of other shards' entries costs about as much as another system call. */
    static final int MAX_SKIPPED_BYTES = 2 << 10;

    private static final int MAX_READ_BYTES = 256 << 10;

    /** Bounds the time for which a read of runs with many other logs' entries occupies the event loop. */
    private static final int MAX_FOREIGN_BYTES = 8 << 20;

    private final Journal journal;
    private final ChunkReadAhead readAhead;
    private final ChunkIndex index;
    private final int shard;
    private final long endPosition;
    private final List<LogChunk> chunks = new ArrayList<>();
    private long position;
    private long remainingBytes;
    private long foreignBytes;

    /** Prepares a read of {@code (afterPosition, endPosition]}, which must be retained. */
    ChunkReader(
            Journal journal,
            ChunkReadAhead readAhead,
            ChunkIndex index,
            int shard,
            long afterPosition,
            long endPosition,
            int maxBytes) {
        this.journal = journal;
        this.readAhead = readAhead;
        this.index = index;
        this.shard = shard;
        this.endPosition = endPosition;
        position = afterPosition;
        remainingBytes = Math.max(1, maxBytes);
    }

    List<LogChunk> getChunks() {
        return chunks;
    }

    /**
     * Reads until a limit or a damaged run is reached, and returns null. If a run turns out to have an invalid entry, it
     * stops there and returns that run. It may be called again once the index has been corrected.
     */
    @Nullable
    ChunkRun readUntilInvalidRun() {
        Extent extent = null;
        for (int i = index.countRunsThrough(position); needsMore() && foreignBytes < MAX_FOREIGN_BYTES; i++) {
            ChunkRun run = index.getRun(i);
            if (run.isDamaged()) {
                break;
            }
            for (LogChunk chunk : readAhead.findChunks(run)) {
                if (position >= run.lastPosition() || !needsMore() || !acceptChunk(chunk, chunk.getSerializedSize())) {
                    break;
                }
            }
            if (position >= run.lastPosition() || !needsMore()) {
                continue;
            }
            if (extent == null || !extent.containsRun(run)) {
                extent = journal.findInMemory(run.address());
            }
            if (extent == null || !extent.containsRun(run)) {
                extent = journal.readExtent(run.address(), computeReadSize(i));
            }
            if (!readRun(extent, run)) {
                return run;
            }
            foreignBytes += run.span() - run.size();
        }
        return null;
    }

    private boolean needsMore() {
        return position < endPosition && remainingBytes > 0;
    }

    /** Skips the entries of other logs without verifying them. If one misleads it, a chunk of the run is missed. */
    private boolean readRun(Extent extent, ChunkRun run) {
        long address = run.address();
        while (position < run.lastPosition() && needsMore()) {
            int start = extent.getIndex(address);
            int size = address + Entry.HEADER_BYTES > run.getEndAddress() ? -1 : Entry.peekSize(extent.bytes(), start);
            if (size < 0) {
                return false;
            }
            if (Entry.isChunkOf(extent.bytes(), start, shard) && !acceptEntry(extent.decodeEntry(address))) {
                return false;
            }
            address += size;
        }
        return true;
    }

    private boolean acceptEntry(@Nullable Entry entry) {
        return entry != null
                && acceptChunk(
                        entry.parsePayload(LogChunk.parser()), entry.payload().size());
    }

    private boolean acceptChunk(LogChunk chunk, int byteCount) {
        if (chunk.getFirstPosition() > position + 1) {
            return false;
        }
        if (Protos.getLastPosition(chunk) > position) {
            chunks.add(chunk);
            position = Protos.getLastPosition(chunk);
            remainingBytes -= byteCount;
        }
        return true;
    }

    private int computeReadSize(int startIndex) {
        ChunkRun first = index.getRun(startIndex);
        long addressLimit = Math.min(journal.getReadLimit(first.address()), first.address() + MAX_READ_BYTES);
        long endAddress = first.getEndAddress();
        long includedBytes = first.size();
        for (int i = startIndex + 1; index.getPositionBefore(i) < endPosition && includedBytes < remainingBytes; i++) {
            ChunkRun next = index.getRun(i);
            long skippedBytes = next.address() - endAddress;
            if (skippedBytes < 0 || skippedBytes > MAX_SKIPPED_BYTES || next.getEndAddress() > addressLimit) {
                break;
            }
            endAddress = next.getEndAddress();
            includedBytes += next.size();
        }
        return (int) (endAddress - first.address());
    }
}
