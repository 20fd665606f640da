package dev.payoutdb.storage.log;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the journal. An <em>address</em> is an offset into the concatenation of the segments. Addresses exist in
 * memory only, and are assigned again at each open.
 */
final class Segment {
    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("journal-[0-9]{12}\\.log");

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

    static boolean isSegmentName(String fileName) {
        return FILE_NAME_PATTERN.matcher(fileName).matches();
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

    /** Decodes the entry at {@code address}, which is at {@code start} in {@code source}, and which must be valid. */
    Entry decodeEntry(ByteBuffer source, int start, long address) {
        Entry entry = Entry.decode(source, start, header.salt(), address - startAddress);
        if (entry == null) {
            throw createCorruptionError(address - startAddress);
        }
        return entry;
    }

    CorruptLogException createCorruptionError(long offset) {
        return new CorruptLogException(
                "file=%s has an invalid entry at offset=%d, which was fsynced".formatted(getFileName(), offset));
    }
}
