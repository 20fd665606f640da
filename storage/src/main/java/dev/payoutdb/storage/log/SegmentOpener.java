package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens the files of a journal, and assigns their addresses. A missing segment becomes an empty file, and a segment
 * without a readable header gets one in memory, so that their entries count as unreadable like any others.
 */
final class SegmentOpener {
    /** A larger distance between two sequences means that the files are from different journals. */
    private static final int MAX_MISSING_SEGMENTS = 1_000;

    private final Disk disk;
    private final SegmentSet segments;
    private final JournalDamage damage;
    private long baseSalt;
    private boolean discardedBytes;

    SegmentOpener(Disk disk, SegmentSet segments, JournalDamage damage) {
        this.disk = disk;
        this.segments = segments;
        this.damage = damage;
    }

    /** Fills the segment set, and returns the address at which its entries end. {@code newSalt} is for a new journal. */
    long openSegments(long newSalt) {
        NavigableMap<Long, Optional<SegmentHeader>> headers = readHeaders();
        if (headers.isEmpty()) {
            SegmentHeader first = SegmentHeader.create(1, newSalt, 0, List.of());
            SegmentWriter.createFile(disk, first);
            headers.put(first.sequence(), Optional.of(first));
        }
        SaltFile saltFile = new SaltFile(disk);
        baseSalt = headers.descendingMap().values().stream()
                .flatMap(Optional::stream)
                .map(SegmentHeader::getBaseSalt)
                .findFirst()
                .or(saltFile::readBaseSalt)
                .orElse(newSalt);
        Segment segment = null;
        for (long sequence = headers.firstKey(); ; sequence++) {
            Optional<SegmentHeader> header = headers.getOrDefault(sequence, Optional.empty());
            segment = openSegment(sequence, header, segment);
            if (sequence >= headers.lastKey()) {
                SegmentTail tail = SegmentTail.scanSegment(segment);
                if (!tail.hasEndMarker()) {
                    saltFile.writeIfDifferent(segment.getHeader().getBaseSalt());
                    discardedBytes = tail.hasBytesAfterEnd();
                    long endOffset = tail.makeDurable(header.isEmpty());
                    if (endOffset == segment.getHeader().getSize() && segment.getStartAddress() > 0) {
                        // The previous process may have stopped between creating this segment and closing that one.
                        SegmentWriter.writeEndMarker(
                                segments.getSegmentAt(segment.getStartAddress() - 1), segment.getHeader());
                    }
                    return segment.getStartAddress() + endOffset;
                }
            }
        }
    }

    /** Returns whether {@link #openSegments} erased bytes that followed the last complete entry. */
    boolean hasDiscardedBytes() {
        return discardedBytes;
    }

    private NavigableMap<Long, Optional<SegmentHeader>> readHeaders() {
        List<String> fileNames = disk.listFiles();
        fileNames.stream()
                .filter(name -> name.endsWith(SegmentWriter.TEMPORARY_SUFFIX))
                .forEach(disk::deleteFile);
        // A killed process may have left a rename or a deletion that is visible but not durable.
        disk.syncDirectory();
        NavigableMap<Long, Optional<SegmentHeader>> headers = new TreeMap<>();
        for (String fileName : fileNames) {
            Segment.parseSequence(fileName).ifPresent(sequence -> {
                if (!headers.isEmpty() && sequence - headers.lastKey() > MAX_MISSING_SEGMENTS) {
                    throw new CorruptLogException(
                            "file=%s cannot follow sequence=%d".formatted(fileName, headers.lastKey()));
                }
                try (DiskFile file = disk.openFile(fileName)) {
                    headers.put(
                            sequence,
                            SegmentHeader.read(file, fileName).filter(header -> header.sequence() == sequence));
                }
            });
        }
        return headers;
    }

    private Segment openSegment(long sequence, Optional<SegmentHeader> storedHeader, @Nullable Segment previous) {
        DiskFile file = disk.openFile(Segment.formatFileName(sequence));
        SegmentHeader header = storedHeader.orElseGet(() -> reconstructHeader(sequence, file, previous));
        Segment segment =
                new Segment(header, previous == null ? 0 : previous.getStartAddress() + header.previousLength());
        segment.setFile(file);
        segments.addSegment(segment);
        if (storedHeader.isEmpty()) {
            damage.recordFraming(segment);
            disk.syncDirectory();
        }
        return segment;
    }

    private SegmentHeader reconstructHeader(long sequence, DiskFile file, @Nullable Segment previous) {
        long previousLength =
                previous == null ? 0 : SegmentTail.scanSegment(previous).getClosedLength();
        SegmentHeader derived = SegmentHeader.create(sequence, baseSalt, previousLength, List.of());
        // The salt of a segment of format version 1 is not derived from the base salt, but its field may be intact.
        ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES);
        createProbe(derived, file).readBytes(SegmentHeader.SEQUENCE_OFFSET, fields);
        SegmentHeader stored =
                new SegmentHeader(derived.version(), sequence, fields.getLong(Long.BYTES), previousLength, List.of());
        boolean isStoredValid = fields.getLong(0) == sequence
                && new SegmentScanner(createProbe(stored, file), file.getSize()).findEntry(0) < file.getSize();
        return isStoredValid ? stored : derived;
    }

    private static Segment createProbe(SegmentHeader header, DiskFile file) {
        Segment probe = new Segment(header, 0);
        probe.setFile(file);
        return probe;
    }
}
