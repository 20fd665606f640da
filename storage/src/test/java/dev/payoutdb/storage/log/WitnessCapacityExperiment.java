package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.disk.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Fills a witness's journal with the smallest possible commits, and prints its heap, its restart time and its read rate.
 * The arguments are an empty directory, the shard count and the journal's size in bytes. See docs/performance.md.
 */
final class WitnessCapacityExperiment {
    private static final int SEGMENT_BYTES = 32 << 20;

    /** A claim, a payout with its body, a batch and an outcome, each in its own chunk. */
    private static final List<LogChunk> PAYOUT_CHUNKS =
            List.of(createChunk(50, 0), createChunk(140, 130), createChunk(90, 0), createChunk(110, 0));

    private WitnessCapacityExperiment() {}

    public static void main(String[] arguments) {
        int shardCount = Integer.parseInt(arguments[1]);
        ManualLoop loop = new ManualLoop(new Random(1));
        try (FileDisk disk = new FileDisk(Path.of(arguments[0]))) {
            long chunkCount = fillJournal(disk, loop, shardCount, Long.parseLong(arguments[2]));
            reopenJournal("with_index_file", disk, loop, shardCount, chunkCount);
            disk.deleteFile(IndexFile.NAME);
            reopenJournal("without_index_file", disk, loop, shardCount, chunkCount);
        }
    }

    /** Returns the number of chunks of each shard. */
    private static long fillJournal(FileDisk disk, ManualLoop loop, int shardCount, long sizeBytes) {
        try (LogStore store = JournalLogStore.openSparse(disk, loop, SEGMENT_BYTES)) {
            long position = 0;
            while (store.getSizeBytes() < sizeBytes) {
                for (LogChunk template : PAYOUT_CHUNKS) {
                    LogChunk chunk =
                            template.toBuilder().setFirstPosition(++position).build();
                    for (int shard = 0; shard < shardCount; shard++) {
                        store.getLog(shard).append(chunk);
                    }
                }
                loop.runUntilIdle();
            }
            System.out.printf(
                    "filled payouts=%d chunks=%d bytes=%d index_entries=%d heap_mib=%d%n",
                    position * shardCount / PAYOUT_CHUNKS.size(),
                    position * shardCount,
                    store.getSizeBytes(),
                    store.getIndexEntryCount(),
                    measureHeapMib());
            return position;
        }
    }

    private static void reopenJournal(String label, FileDisk disk, ManualLoop loop, int shardCount, long chunkCount) {
        long startNanos = System.nanoTime();
        try (LogStore store = JournalLogStore.openSparse(disk, loop, SEGMENT_BYTES)) {
            long openedNanos = System.nanoTime();
            ShardLog log = store.getLog(shardCount - 1);
            for (long position = 0; position < chunkCount; ) {
                List<LogChunk> chunks = log.read(position, chunkCount, 1 << 20);
                position += chunks.size();
                checkState(
                        Protos.getLastPosition(chunks.getLast()) == position,
                        "A chunk before position=%s is missing",
                        position);
            }
            System.out.printf(
                    "%s open_ms=%d read_one_shard_ms=%d index_entries=%d heap_mib=%d%n",
                    label,
                    (openedNanos - startNanos) / 1_000_000,
                    (System.nanoTime() - openedNanos) / 1_000_000,
                    store.getIndexEntryCount(),
                    measureHeapMib());
            loop.runUntilIdle();
        }
    }

    private static long measureHeapMib() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
    }

    private static LogChunk createChunk(int evidenceBytes, int bodyBytes) {
        return LogChunk.newBuilder()
                .setEpoch(1)
                .setRecordCount(1)
                .setTimestampMs(1_800_000_000_000L)
                .setEvidence(ByteString.copyFrom(new byte[evidenceBytes]))
                .setBodies(ByteString.copyFrom(new byte[bodyBytes]))
                .build();
    }
}
