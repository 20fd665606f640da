package dev.payoutdb.storage.log;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of the journal. An <em>address</em> is an offset into the concatenation of the segments. Addresses exist in
 * memory only, and are assigned again at each open.
 */
final class Segment {
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("journal-([0-9]{12})\\.log");
    private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
    private static final int BLOCK_BYTES = 4 << 10;
    private static final int FILLER_BYTES = 1 << 20;

    /** Stands for a byte that is lost. Zeros would complete an entry that ends with zeros. */
    static final byte UNREADABLE_BYTE = -1;

    private final SegmentHeader header;
    private final long startAddress;
    /** Null until the writer has created the file, and after it is closed. */
    private volatile @Nullable DiskFile file;

    private long liveBytes;
    private long lastReleaseAddress;

    Segment(SegmentHeader header, long startAddress) {
        this.header = header;
        this.startAddress = startAddress;
    }

    /** Returns the sequence in {@code fileName}, or nothing if that is not the name of a segment. */
    static OptionalLong parseSequence(String fileName) {
        Matcher matcher = FILE_NAME_PATTERN.matcher(fileName);
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    static String formatFileName(long sequence) {
        return String.format(Locale.ROOT, "journal-%012d.log", sequence);
    }

    String getFileName() {
        return formatFileName(header.sequence());
    }

    SegmentHeader getHeader() {
        return header;
    }

    long getStartAddress() {
        return startAddress;
    }

    DiskFile getFile() {
        return requireNonNull(file, "The segment's file is not open");
    }

    boolean isOpen() {
        return file != null;
    }

    void setFile(DiskFile file) {
        this.file = file;
    }

    void closeFile() {
        DiskFile openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
        }
    }

    /** Returns the size of the entries that an index points to. */
    long getLiveBytes() {
        return liveBytes;
    }

    void retainBytes(int size) {
        liveBytes += size;
    }

    /** Records that the change that ends at {@code changeEndAddress} made {@code size} bytes unnecessary. */
    void releaseBytes(int size, long changeEndAddress) {
        liveBytes -= size;
        lastReleaseAddress = changeEndAddress;
    }

    /** Returns whether no state that a crash can leave needs a chunk of this segment. */
    boolean isObsolete(long durableAddress) {
        return liveBytes == 0 && lastReleaseAddress <= durableAddress;
    }

    /**
     * Fills the remainder of {@code target} from {@code offset}. Blocks that the disk cannot read become
     * {@link #UNREADABLE_BYTE}s, and bytes beyond the end of the file zeros. Returns the end of the last unreadable block, or 0.
     */
    long readBytes(long offset, ByteBuffer target) {
        int start = target.position();
        try {
            getFile().read(offset, target);
            return 0;
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read file={} from offset={}: {}", getFileName(), offset, String.valueOf(e.getCause()));
            return readBlocks(offset, target.position(start));
        }
    }

    private long readBlocks(long startOffset, ByteBuffer target) {
        long fileSize = getFile().getSize();
        long failedEndOffset = 0;
        for (long offset = startOffset; target.hasRemaining(); ) {
            byte[] block = new byte[(int) Math.min(target.remaining(), BLOCK_BYTES - offset % BLOCK_BYTES)];
            try {
                if (offset < fileSize) {
                    getFile().read(offset, ByteBuffer.wrap(block, 0, (int) Math.min(block.length, fileSize - offset)));
                }
            } catch (UncheckedIOException _) {
                Arrays.fill(block, UNREADABLE_BYTE);
                failedEndOffset = offset + block.length;
            }
            target.put(block);
            offset += block.length;
        }
        return failedEndOffset;
    }

    ByteBuffer encodeMarker(long offset, EntryType type) {
        ByteBuffer marker = ByteBuffer.allocate(Entry.HEADER_BYTES);
        Entry.encodeMarker(marker, header.salt(), offset, type);
        return marker.flip();
    }

    void writeMarker(long offset, EntryType type) {
        getFile().write(offset, encodeMarker(offset, type));
    }

    /** Overwrites {@code [startOffset, endOffset)}, which held whole entries, with fillers. */
    void writeFillers(long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; ) {
            int size = endOffset - offset < 2L * FILLER_BYTES ? (int) (endOffset - offset) : FILLER_BYTES;
            getFile().write(offset, Entry.encodeFiller(header.salt(), offset, size));
            offset += size;
        }
    }
}
