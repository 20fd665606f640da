package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;

/** Finds where the entries of a segment end, when no following header says so. */
final class SegmentTail implements SegmentScanner.Visitor {
    private static final int BLOCK_BYTES = 64 << 10;

    private final Segment segment;
    private final long fileSize;
    private final SegmentScanner scanner;

    /** The start of the last write, which is the only one that a crash can have torn. */
    private long lastWriteOffset;

    /** The end of the valid entries that follow {@link #lastWriteOffset} without interruption. */
    private long endOffset;

    /** The end of the last valid entry, which may follow invalid bytes. */
    private long lastEntryEndOffset;

    private boolean hasEndMarker;

    private SegmentTail(Segment segment) {
        this.segment = segment;
        fileSize = segment.getFile().getSize();
        scanner = new SegmentScanner(segment, fileSize);
        lastWriteOffset = segment.getHeader().getSize();
        endOffset = lastWriteOffset;
        lastEntryEndOffset = lastWriteOffset;
    }

    static SegmentTail scanSegment(Segment segment) {
        SegmentTail tail = new SegmentTail(segment);
        tail.scanner.scanRange(tail.endOffset, tail.fileSize, tail);
        return tail;
    }

    @Override
    public void visitEntry(Entry entry, long offset) {
        lastEntryEndOffset = offset + entry.getSize();
        if (entry.type() == EntryType.SEGMENT_END) {
            hasEndMarker = true;
            endOffset = offset;
        } else if (entry.type() == EntryType.WRITE_START) {
            lastWriteOffset = offset;
            endOffset = offset + entry.getSize();
        } else if (offset == endOffset) {
            endOffset += entry.getSize();
        }
    }

    @Override
    public void visitInvalidBytes(long startOffset, long endOffset) {
        // If a later write follows, the replay reports these bytes as damage. Otherwise they are zeros or a torn write.
    }

    boolean hasEndMarker() {
        return hasEndMarker;
    }

    /** Returns the length of a segment that has a successor. Without its end marker, any of its bytes may have been entries. */
    long getClosedLength() {
        return hasEndMarker ? endOffset : Math.max(fileSize, lastEntryEndOffset + Entry.HEADER_BYTES);
    }

    /** Returns whether anything but the zeros of the reserve follows the valid entries. */
    boolean hasBytesAfterEnd() {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        ByteBuffer zeros = ByteBuffer.allocate(BLOCK_BYTES);
        for (long offset = endOffset; offset < fileSize; offset += BLOCK_BYTES) {
            int length = (int) Math.min(BLOCK_BYTES, fileSize - offset);
            segment.readBytes(offset, block.clear().limit(length));
            if (!block.rewind().equals(zeros.limit(length))) {
                return true;
            }
        }
        return false;
    }

    /** Prepares the newest segment for further writes, and returns the offset of the next one. */
    long makeDurable(boolean isHeaderLost) {
        DiskFile file = segment.getFile();
        long nextOffset = endOffset;
        if (isHeaderLost || isTruncated() || scanner.hasReadFailedAfter(endOffset)) {
            // Fsynced entries may be missing. Invalid bytes before a marker make every replay report them as damage.
            long markerOffset = getClosedLength() + 2L * Entry.HEADER_BYTES;
            file.write(Math.max(fileSize, endOffset), ByteBuffer.wrap(new byte[] {Segment.UNREADABLE_BYTE}));
            segment.writeMarker(markerOffset, EntryType.WRITE_START);
            nextOffset = markerOffset + Entry.HEADER_BYTES;
        }
        // After a failed fsync, Linux keeps the pages in its cache and marks them clean. Only a new write stores them.
        ByteBuffer lastWrite = ByteBuffer.allocate(Math.toIntExact(endOffset - lastWriteOffset));
        if (lastWrite.hasRemaining()) {
            file.read(lastWriteOffset, lastWrite);
            file.write(lastWriteOffset, lastWrite.flip());
        }

        // A torn entry's size must be erased before the truncation is durable, or the file would look truncated.
        long reserveEndOffset = nextOffset + SegmentWriter.RESERVE_BYTES;
        SegmentWriter.writeZeros(file, nextOffset, reserveEndOffset);
        file.sync();
        // Intact entries behind a torn one must never join the journal. Overwriting them would need space on a full
        // disk.
        file.truncate(reserveEndOffset);
        file.sync();
        return nextOffset;
    }

    /** The writer durably extends the file beyond a write before it begins that write, so no crash leaves it this short. */
    private boolean isTruncated() {
        int claimedSize = scanner.peekSize(endOffset);
        long claimedEndOffset = endOffset + (claimedSize > Entry.HEADER_BYTES ? claimedSize : 0);
        return segment.getHeader().hasReserve() && fileSize < claimedEndOffset + SegmentWriter.RESERVE_BYTES;
    }
}
