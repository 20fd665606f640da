package dev.payoutdb.storage.log;

import com.google.protobuf.CodedInputStream;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.DiskFile;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.storage.log.Journal.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads, verifies and parses on other threads the chunks that a sequential reader of one log is about to ask for. The results
 * are found by their runs, which name journal addresses, so no later change of the log makes them stale. A read that fails is
 * left to the event loop, which handles damage. See journal/gap-copy.md.
 */
final class ChunkReadAhead {
    private static final int BLOCKS_PER_WINDOW = 4;
    private static final int READS_PER_BLOCK = 4;
    private static final int MAX_BLOCK_BYTES = 1 << 20;
    private static final int MAX_TOTAL_BYTES = 8 << 20;
    private static final long BLOCK_LIFETIME_MS = 1_000;

    /** Runs that one file read covers. */
    private record FileRange(Segment segment, DiskFile file, List<ChunkRun> runs) {}

    /** The consecutive runs that one task reads. */
    private static final class Block {
        final List<FileRange> ranges = new ArrayList<>();
        long lastPosition;
        long byteCount;
        long createdAtMs;
        Map<ChunkRun, List<LogChunk>> chunksByRun = Map.of();
    }

    private final EventLoop loop;
    private final Journal journal;
    private final SegmentSet segments;
    private final int shard;
    private final CoalescingTimer expiryTimer;
    private final NavigableMap<Long, Block> blocksByFirstPosition = new TreeMap<>();

    ChunkReadAhead(EventLoop loop, Journal journal, SegmentSet segments, int shard) {
        this.loop = loop;
        this.journal = journal;
        this.segments = segments;
        this.shard = shard;
        expiryTimer = new CoalescingTimer(loop::schedule);
    }

    /** Returns the verified chunks that the address range of {@code run} has for this log, or none if they have not been read. */
    List<LogChunk> findChunks(ChunkRun run) {
        Map.Entry<Long, Block> floor = blocksByFirstPosition.floorEntry(run.firstPosition());
        return floor == null ? List.of() : floor.getValue().chunksByRun.getOrDefault(run, List.of());
    }

    /** Takes in that a read of at most {@code maxBytes} has returned {@code (afterPosition, position]} of a range that ends at {@code endPosition}. */
    void recordRead(ChunkIndex index, long afterPosition, long position, long endPosition, int maxBytes) {
        blocksByFirstPosition
                .values()
                .removeIf(block -> block.lastPosition > afterPosition && block.lastPosition <= position);
        long blockBytes = Math.min(MAX_BLOCK_BYTES, (long) READS_PER_BLOCK * maxBytes);
        long nextPosition = position + 1;
        for (int count = 0; count < BLOCKS_PER_WINDOW && nextPosition <= endPosition; count++) {
            Map.Entry<Long, Block> floor = blocksByFirstPosition.floorEntry(nextPosition);
            Block block = floor != null && floor.getValue().lastPosition >= nextPosition
                    ? floor.getValue()
                    : startBlock(index, nextPosition, endPosition, blockBytes);
            if (block.ranges.isEmpty()) {
                return;
            }
            nextPosition = block.lastPosition + 1;
        }
    }

    /** Returns a block without ranges if the run at {@code position} is not in a file, or if too much has been read ahead. */
    private Block startBlock(ChunkIndex index, long position, long endPosition, long blockBytes) {
        Block block = new Block();
        long totalBytes = blocksByFirstPosition.values().stream()
                .mapToLong(other -> other.byteCount)
                .sum();
        int firstIndex = index.findRun(position);
        for (int i = firstIndex;
                totalBytes < MAX_TOTAL_BYTES
                        && block.byteCount < blockBytes
                        && index.getPositionBefore(i) < endPosition;
                i++) {
            ChunkRun run = index.getRun(i);
            if (run.isDamaged() || run.getEndAddress() > journal.getDurableAddress()) {
                break;
            }
            addRun(block, run);
        }
        if (!block.ranges.isEmpty()) {
            block.createdAtMs = loop.monotonicMillis();
            blocksByFirstPosition.put(index.getRun(firstIndex).firstPosition(), block);
            Map<ChunkRun, List<LogChunk>> chunksByRun = new HashMap<>();
            loop.executeBlocking(
                    () -> block.ranges.forEach(range -> readRange(range, chunksByRun)),
                    () -> block.chunksByRun = chunksByRun);
            scheduleExpiry();
        }
        return block;
    }

    private void addRun(Block block, ChunkRun run) {
        Segment segment = segments.getSegmentAt(run.address());
        long skippedBytes = block.ranges.isEmpty()
                        || !block.ranges.getLast().segment().equals(segment)
                ? -1
                : run.address() - block.ranges.getLast().runs().getLast().getEndAddress();
        if (skippedBytes < 0 || skippedBytes > ChunkReader.MAX_SKIPPED_BYTES) {
            block.ranges.add(new FileRange(segment, segment.getFile(), new ArrayList<>()));
            skippedBytes = 0;
        }
        block.ranges.getLast().runs().add(run);
        block.byteCount += skippedBytes + run.span();
        block.lastPosition = run.lastPosition();
    }

    /** Frees the blocks of readers that have stopped. */
    private void scheduleExpiry() {
        if (!expiryTimer.isScheduled() && !blocksByFirstPosition.isEmpty()) {
            expiryTimer.schedule(BLOCK_LIFETIME_MS, () -> {
                blocksByFirstPosition
                        .values()
                        .removeIf(block -> loop.monotonicMillis() - block.createdAtMs >= BLOCK_LIFETIME_MS);
                scheduleExpiry();
            });
        }
    }

    private void readRange(FileRange range, Map<ChunkRun, List<LogChunk>> chunksByRun) {
        long startAddress = range.runs().getFirst().address();
        ByteBuffer bytes = ByteBuffer.allocate((int) (range.runs().getLast().getEndAddress() - startAddress));
        try {
            if (range.segment().isOpen()) {
                range.file().read(startAddress - range.segment().getStartAddress(), bytes);
                Extent extent = new Extent(range.segment(), startAddress, bytes.flip());
                range.runs().forEach(run -> chunksByRun.put(run, decodeRun(extent, run)));
            }
        } catch (UncheckedIOException _) {
            // The file is damaged, or a trim has closed it. The loop reads these runs itself if it needs them.
        }
    }

    /** Returns the chunks before the first invalid entry. They share the bytes of {@code extent}. */
    private List<LogChunk> decodeRun(Extent extent, ChunkRun run) {
        List<LogChunk> chunks = new ArrayList<>(1);
        for (long address = run.address(); address + Entry.HEADER_BYTES <= run.getEndAddress(); ) {
            int start = extent.getIndex(address);
            int size = Entry.peekSize(extent.bytes(), start);
            if (size < 0) {
                break;
            }
            if (Entry.isChunkOf(extent.bytes(), start, shard)) {
                Entry entry = extent.decodeEntry(address);
                if (entry == null) {
                    break;
                }
                chunks.add(parseWithoutCopy(entry));
            }
            address += size;
        }
        return chunks;
    }

    private static LogChunk parseWithoutCopy(Entry entry) {
        CodedInputStream input = entry.payload().newCodedInput();
        input.enableAliasing(true);
        try {
            return LogChunk.parseFrom(input);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot parse a chunk of %d bytes".formatted(entry.getSize()), e);
        }
    }
}
