package dev.payoutdb.storage.log;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/** Copies the tail of a shard's log to a file in the segment format, which the journal never reads or deletes. */
final class LogArchive {
    private static final int PAGE_BYTES = 1 << 20;

    private LogArchive() {}

    /** Writes one file for each range of readable chunks after {@code afterPosition}. */
    static void writeArchives(Disk disk, int shard, ShardLog log, long afterPosition) {
        for (long position = afterPosition; position < log.getEnd().getPosition(); ) {
            List<LogChunk> firstPage = log.read(position, Long.MAX_VALUE, PAGE_BYTES);
            position = firstPage.isEmpty()
                    ? log.findDamage(position).orElseThrow().endPosition()
                    : writeArchive(disk, shard, log, firstPage);
        }
    }

    /** Writes {@code firstPage} and the readable chunks that follow it, and returns their last position. */
    private static long writeArchive(Disk disk, int shard, ShardLog log, List<LogChunk> firstPage) {
        long afterPosition = firstPage.getFirst().getFirstPosition() - 1;
        LogPoint base = log.getPointAt(afterPosition);
        LogPoint end = base;
        SegmentHeader header = SegmentHeader.create(1, 0, 0, List.of(ShardCheckpoint.createEmpty(shard, base)));
        String temporaryName = "archive.log" + SegmentWriter.TEMPORARY_SUFFIX;
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.write(0, header.encode());
            long offset = header.getSize();
            for (List<LogChunk> chunks = firstPage;
                    !chunks.isEmpty();
                    chunks = log.read(end.getPosition(), Long.MAX_VALUE, PAGE_BYTES)) {
                ByteBuffer page = ByteBuffer.allocate(
                        chunks.stream().mapToInt(Entry::computeSize).sum());
                for (LogChunk chunk : chunks) {
                    Entry.encode(page, header.salt(), offset + page.position(), EntryType.APPEND, shard, chunk);
                }
                file.write(offset, page.flip());
                offset += page.capacity();
                end = Protos.getLastPoint(chunks.getLast());
            }
            SegmentWriter.writeZeros(file, offset, offset + SegmentWriter.RESERVE_BYTES);
            file.sync();
        }
        disk.renameFile(temporaryName, chooseFileName(disk, shard, afterPosition, end));
        disk.syncDirectory();
        return end.getPosition();
    }

    /** An earlier archive of the same range may hold bodies that this one lacks, so none is ever replaced. */
    private static String chooseFileName(Disk disk, int shard, long afterPosition, LogPoint end) {
        List<String> existingNames = disk.listFiles();
        String prefix = "archive-s" + shard + "-e" + end.getEpoch() + "-p" + (afterPosition + 1) + "-"
                + end.getPosition() + ".";
        int copyNumber = 1;
        while (existingNames.contains(prefix + copyNumber + ".log")) {
            copyNumber++;
        }
        return prefix + copyNumber + ".log";
    }
}
