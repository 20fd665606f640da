package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The blocking half of the journal. It fsyncs each group before it writes the next, so a crash can damage only the last
 * group. Any thread may call it.
 */
final class SegmentWriter {
    static final String TEMPORARY_SUFFIX = ".tmp";

    /** An fdatasync within the file's size needs no file system journal commit. See journal/log-storage.md. */
    private static final int PREALLOCATION_BYTES = 256 << 10;

    private static final ByteBuffer ZEROS = ByteBuffer.allocate(PREALLOCATION_BYTES);

    private final Disk disk;
    private final long segmentBytes;
    private final Queue<WriteGroup> queue = new ConcurrentLinkedQueue<>();
    private Segment segment;
    private long allocatedBytes;
    private @Nullable RuntimeException failure;

    SegmentWriter(Disk disk, long segmentBytes, Segment lastSegment) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.segment = lastSegment;
        this.allocatedBytes = lastSegment.getFile().getSize();
    }

    /** Durably creates the file of {@code segment}, with its header. */
    static void createFile(Disk disk, Segment segment) {
        String temporaryName = segment.getFileName() + TEMPORARY_SUFFIX;
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.write(0, segment.getHeader().encode());
            file.sync();
        }
        disk.renameFile(temporaryName, segment.getFileName());
        disk.syncDirectory();
        segment.setFile(disk.openFile(segment.getFileName()));
    }

    /** Queues {@code group} without blocking. */
    void enqueue(WriteGroup group) {
        queue.add(group);
    }

    /** Makes all queued groups durable. After a failure it only throws: a second fsync could succeed without the data. */
    synchronized void writeQueuedGroups() {
        if (failure != null) {
            throw new IllegalStateException("The journal is unusable after a failed write or fsync", failure);
        }
        try {
            for (WriteGroup group = queue.poll(); group != null; group = queue.poll()) {
                if (!group.segment().equals(segment)) {
                    switchSegment(group.segment());
                }
                writeGroup(group);
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    private void writeGroup(WriteGroup group) {
        DiskFile file = segment.getFile();
        file.write(group.address() - segment.getStartAddress(), group.bytes().duplicate());
        long endOffset = group.getEndAddress() - segment.getStartAddress();
        if (endOffset > allocatedBytes) {
            // Large groups would use up the zeros too soon to repay writing them.
            int zeroCount = group.bytes().limit() > PREALLOCATION_BYTES / 8
                    ? 0
                    : Math.clamp(segmentBytes - endOffset, 0, PREALLOCATION_BYTES);
            if (zeroCount > 0) {
                file.write(endOffset, ZEROS.slice(0, zeroCount));
            }
            allocatedBytes = endOffset + zeroCount;
        }
        file.sync();
    }

    private void switchSegment(Segment next) {
        createFile(disk, next);
        // Without this marker, the loss of the newest file would look like a shorter, intact journal.
        long endOffset = next.getHeader().previousLength();
        ByteBuffer marker = ByteBuffer.allocate(Entry.HEADER_BYTES);
        Entry.encodeMarker(marker, segment.getHeader().salt(), endOffset, EntryType.SEGMENT_END);
        segment.getFile().write(endOffset, marker.flip());
        segment.getFile().sync();
        segment = next;
        allocatedBytes = 0;
    }
}
