package dev.payoutdb.storage.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a segment's file sequentially, through a window. It finds the valid entries that follow invalid bytes. */
final class SegmentScanner {
    private static final int WINDOW_BYTES = 1 << 20;

    /** Receives the contents of a range, in order. */
    interface Visitor {
        default void visitEntry(Entry entry, long offset) {}

        /** Is called for {@code [startOffset, endOffset)}, in which no valid entry starts. */
        void visitInvalidBytes(long startOffset, long endOffset);
    }

    private final Segment segment;
    private final long salt;
    private final long limit;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;
    private long unreadableEndOffset;

    /** Creates a scanner for the entries that end at or before the offset {@code limit}. */
    SegmentScanner(Segment segment, long limit) {
        this.segment = segment;
        this.limit = limit;
        salt = segment.getHeader().salt();
    }

    /** Visits all that starts in {@code [startOffset, stopOffset)}, and returns the offset at which it ends. */
    long scanRange(long startOffset, long stopOffset, Visitor visitor) {
        long offset = startOffset;
        while (offset < Math.min(stopOffset, limit)) {
            Entry entry = readEntry(offset);
            long nextOffset = entry == null ? findEntry(offset + 1) : offset + entry.getSize();
            if (entry == null) {
                visitor.visitInvalidBytes(offset, nextOffset);
            } else {
                visitor.visitEntry(entry, offset);
            }
            offset = nextOffset;
        }
        return offset;
    }

    /** Returns the entry at {@code offset}, valid until the next call, or null if there is no valid one. */
    @Nullable
    Entry readEntry(long offset) {
        int size = peekSize(offset);
        if (size < 0 || !Entry.hasKnownType(window, (int) (offset - windowOffset)) || !loadWindow(offset, size)) {
            return null;
        }
        return Entry.decode(window, (int) (offset - windowOffset), salt, offset);
    }

    /** Returns the unverified size of the entry at {@code offset}, or -1 if it has no possible one. */
    int peekSize(long offset) {
        return loadWindow(offset, Entry.HEADER_BYTES) ? Entry.peekSize(window, (int) (offset - windowOffset)) : -1;
    }

    /** Returns the offset of the first valid entry at or after {@code startOffset}, or the limit. */
    long findEntry(long startOffset) {
        for (long offset = startOffset; offset < limit; offset++) {
            if (readEntry(offset) != null) {
                return offset;
            }
        }
        return limit;
    }

    /** Returns whether the disk failed to read a byte at or after {@code offset}. */
    boolean hasReadFailedAfter(long offset) {
        return unreadableEndOffset > offset;
    }

    /** Makes the window cover {@code size} bytes from {@code offset}, and returns false if they exceed the limit. */
    private boolean loadWindow(long offset, int size) {
        if (offset + size > limit) {
            return false;
        }
        if (offset < windowOffset || offset + size > windowOffset + window.limit()) {
            int windowBytes = (int) Math.min(Math.max(size, WINDOW_BYTES), limit - offset);
            if (window.capacity() < windowBytes) {
                window = ByteBuffer.allocate(windowBytes);
            }
            long failedEndOffset = segment.readBytes(offset, window.clear().limit(windowBytes));
            unreadableEndOffset = Math.max(unreadableEndOffset, failedEndOffset);
            windowOffset = offset;
        }
        return true;
    }
}
