package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a segment's file sequentially, through a window, at open. */
final class SegmentScanner {
    private static final int WINDOW_BYTES = 1 << 20;

    private final DiskFile file;
    private final long salt;
    private final long fileSize;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;

    SegmentScanner(Segment segment) {
        file = segment.getFile();
        salt = segment.getHeader().salt();
        fileSize = file.getSize();
    }

    /** Returns the entry at {@code offset}, valid until the next call, or null if there is no valid one. */
    @Nullable
    Entry readEntry(long offset) {
        if (!loadWindow(offset, Entry.HEADER_BYTES)) {
            return null;
        }
        int size = Entry.peekSize(window, (int) (offset - windowOffset));
        if (size < 0 || !loadWindow(offset, size)) {
            return null;
        }
        return Entry.decode(window, (int) (offset - windowOffset), salt, offset);
    }

    /** Returns whether a write began after {@code offset}, which proves that the byte there had been fsynced. */
    boolean hasWriteAfter(long offset) {
        for (long candidate = offset + 1; loadWindow(candidate, Entry.HEADER_BYTES); candidate++) {
            if (Entry.isWriteStart(window, (int) (candidate - windowOffset), salt, candidate)) {
                return true;
            }
        }
        return false;
    }

    /** Makes the window cover {@code size} bytes from {@code offset}, and returns false if the file ends first. */
    private boolean loadWindow(long offset, int size) {
        if (offset + size > fileSize) {
            return false;
        }
        if (offset < windowOffset || offset + size > windowOffset + window.limit()) {
            int windowBytes = (int) Math.min(Math.max(size, WINDOW_BYTES), fileSize - offset);
            if (window.capacity() < windowBytes) {
                window = ByteBuffer.allocate(windowBytes);
            }
            file.read(offset, window.clear().limit(windowBytes));
            windowOffset = offset;
        }
        return true;
    }
}
