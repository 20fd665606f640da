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

    static void writeArchive(Disk disk, int shard, ShardLog log, long afterPosition) {
        LogPoint base = Protos.createPoint(log.getEpochAt(afterPosition), afterPosition);
        LogPoint end = log.getEnd();
        SegmentHeader header = new SegmentHeader(1, 0, 0, List.of(ShardCheckpoint.createEmpty(shard, base)));
        String fileName = chooseFileName(disk, shard, afterPosition, end);
        String temporaryName = fileName + SegmentWriter.TEMPORARY_SUFFIX;
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.write(0, header.encode());
            long offset = header.getSize();
            for (long position = afterPosition; position < end.getPosition(); ) {
                List<LogChunk> chunks = log.read(position, end.getPosition(), PAGE_BYTES);
                ByteBuffer page = ByteBuffer.allocate(
                        chunks.stream().mapToInt(Entry::computeSize).sum());
                for (LogChunk chunk : chunks) {
                    Entry.encode(page, header.salt(), offset + page.position(), EntryType.APPEND, shard, chunk);
                }
                file.write(offset, page.flip());
                offset += page.capacity();
                position = Protos.getLastPosition(chunks.getLast());
            }
            file.sync();
        }
        disk.renameFile(temporaryName, fileName);
        disk.syncDirectory();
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
