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

    /** A segment's durable size always exceeds the end of its entries by this much, so a shorter file was truncated. */
    static final int RESERVE_BYTES = Entry.HEADER_BYTES;

    /** How far the file is extended, without writing zeros, beyond a large group. */
    private static final int SPARSE_EXTENSION_BYTES = 4 << 20;

    /** An fdatasync within the file's size needs no file system journal commit. See journal/log-storage.md. */
    private static final int PREALLOCATION_BYTES = 256 << 10;

    private static final int MIN_USABLE_BYTES_FOR_PREALLOCATION = 4 * PREALLOCATION_BYTES;

    private static final ByteBuffer ZEROS = ByteBuffer.allocate(PREALLOCATION_BYTES);

    private final Disk disk;
    private final long segmentBytes;
    private final Queue<WriteGroup> queue = new ConcurrentLinkedQueue<>();
    private Segment segment;
    private long fileSize;
    /** The end of the bytes that have been written, as entries or as zeros. */
    private long allocatedBytes;

    private @Nullable RuntimeException failure;

    SegmentWriter(Disk disk, long segmentBytes, Segment lastSegment) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.segment = lastSegment;
        this.fileSize = lastSegment.getFile().getSize();
        this.allocatedBytes = fileSize;
    }

    /** Durably creates the file of the segment with {@code header}. */
    static void createFile(Disk disk, SegmentHeader header) {
        String fileName = Segment.formatFileName(header.sequence());
        try (DiskFile file = disk.openFile(fileName + TEMPORARY_SUFFIX)) {
            file.write(0, header.encode());
            writeZeros(file, header.getSize(), header.getSize() + (long) RESERVE_BYTES);
            file.sync();
        }
        disk.renameFile(fileName + TEMPORARY_SUFFIX, fileName);
        disk.syncDirectory();
    }

    /** Without this marker, the loss of the newest file would look like a shorter, intact journal. */
    static void writeEndMarker(Segment segment, SegmentHeader nextHeader) {
        segment.writeMarker(nextHeader.previousLength(), EntryType.SEGMENT_END);
        segment.getFile().sync();
    }

    static void writeZeros(DiskFile file, long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset += PREALLOCATION_BYTES) {
            file.write(offset, ZEROS.slice(0, (int) Math.min(endOffset - offset, PREALLOCATION_BYTES)));
        }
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
        long endOffset = group.getEndAddress() - segment.getStartAddress();
        boolean exceedsFile = endOffset + RESERVE_BYTES > fileSize;
        extendFile(endOffset, group.bytes().limit());
        if (exceedsFile) {
            file.sync();
        }
        file.write(group.address() - segment.getStartAddress(), group.bytes().duplicate());
        file.sync();
        if (file.getSize() < fileSize) {
            // The file was truncated while open. The durable group now marks any hole before it, so its size need not.
            writeZeros(file, fileSize - 1, fileSize);
            file.sync();
        }
    }

    /** Extends the file well before the entries reach its end, so that the extension rarely needs an fsync of its own. */
    private void extendFile(long endOffset, int groupBytes) {
        // Large groups would use up the zeros too soon to repay writing them.
        boolean isSparse = groupBytes > PREALLOCATION_BYTES / 8;
        long extensionBytes = Math.min(segmentBytes, isSparse ? SPARSE_EXTENSION_BYTES : PREALLOCATION_BYTES);
        long targetSize = endOffset + RESERVE_BYTES + extensionBytes;
        allocatedBytes = Math.max(allocatedBytes, endOffset);
        if ((isSparse ? fileSize : allocatedBytes) < targetSize - extensionBytes / 2) {
            // An almost full disk needs its space for the entries that permit a trim.
            isSparse = isSparse || disk.getUsableBytes() < MIN_USABLE_BYTES_FOR_PREALLOCATION;
            writeZeros(segment.getFile(), isSparse ? targetSize - 1 : allocatedBytes, targetSize);
            allocatedBytes = isSparse ? allocatedBytes : targetSize;
            fileSize = Math.max(fileSize, targetSize);
        }
    }

    private void switchSegment(Segment next) {
        createFile(disk, next.getHeader());
        next.setFile(disk.openFile(next.getFileName()));
        writeEndMarker(segment, next.getHeader());
        // The unused zeros are freed without an fsync, because a crash may keep them.
        segment.getFile().truncate(next.getHeader().previousLength() + Entry.HEADER_BYTES);
        segment = next;
        fileSize = next.getFile().getSize();
        allocatedBytes = fileSize;
    }
}
