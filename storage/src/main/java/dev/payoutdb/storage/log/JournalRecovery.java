package dev.payoutdb.storage.log;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and verifies the segments, replays them, and cuts a torn tail. */
final class JournalRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(JournalRecovery.class);

    private final Disk disk;
    private final SegmentSet segments;
    private final Map<Integer, ShardReplay> shards = new TreeMap<>();

    JournalRecovery(Disk disk, SegmentSet segments) {
        this.disk = disk;
        this.segments = segments;
    }

    /** Fills the segment set, and returns the state of each shard. {@code salt} is for a new journal's first segment. */
    Collection<ShardReplay> replaySegments(long salt) {
        List<String> fileNames = disk.listFiles();
        fileNames.stream()
                .filter(name -> name.endsWith(".log" + SegmentWriter.TEMPORARY_SUFFIX))
                .forEach(disk::deleteFile);
        // A killed process may have left a rename or a deletion that is visible but not durable.
        disk.syncDirectory();

        List<Segment> opened = new ArrayList<>();
        for (String fileName : fileNames) {
            if (Segment.isSegmentName(fileName)) {
                opened.add(openSegment(fileName, opened.isEmpty() ? null : opened.getLast()));
            }
        }
        if (opened.isEmpty()) {
            Segment first = new Segment(new SegmentHeader(1, salt, 0, List.of()), 0);
            SegmentWriter.createFile(disk, first);
            segments.addSegment(first);
            return List.of();
        }
        for (ShardCheckpoint checkpoint : opened.getFirst().getHeader().checkpoints()) {
            shards.put(checkpoint.shard(), new ShardReplay(checkpoint));
        }
        opened.subList(0, opened.size() - 1).forEach(this::replayClosedSegment);
        replayNewestSegment(opened.getLast());
        return shards.values();
    }

    private Segment openSegment(String fileName, @Nullable Segment previous) {
        DiskFile file = disk.openFile(fileName);
        try {
            SegmentHeader header = SegmentHeader.read(file, fileName);
            if (!Segment.formatFileName(header.sequence()).equals(fileName)) {
                throw new CorruptLogException("file=%s has sequence=%d".formatted(fileName, header.sequence()));
            }
            if (previous != null && header.sequence() != previous.getHeader().sequence() + 1) {
                throw createMissingSuccessorError(previous);
            }
            Segment segment =
                    new Segment(header, previous == null ? 0 : previous.getStartAddress() + header.previousLength());
            segment.setFile(file);
            segments.addSegment(segment);
            return segment;
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private void replayClosedSegment(Segment segment) {
        long endOffset = replayEntries(segment, new SegmentScanner(segment));
        if (segment.getStartAddress() + endOffset != segments.getAddressLimit(segment)) {
            throw segment.createCorruptionError(endOffset);
        }
    }

    private void replayNewestSegment(Segment segment) {
        SegmentScanner scanner = new SegmentScanner(segment);
        long endOffset = replayEntries(segment, scanner);
        if (scanner.readEntry(endOffset) != null) {
            throw createMissingSuccessorError(segment);
        }
        if (scanner.hasWriteAfter(endOffset)) {
            throw segment.createCorruptionError(endOffset);
        }
        // The cut is durable before any new write, so intact entries behind a torn one can never join the journal.
        // The fsync also covers entries that a killed process wrote but did not sync.
        DiskFile file = segment.getFile();
        LOG.debug("Journal file={} ends at offset={} of {}", segment.getFileName(), endOffset, file.getSize());
        file.truncate(endOffset);
        file.sync();
    }

    /** Applies the segment's entries, and returns the offset of its end marker or of its first invalid entry. */
    private long replayEntries(Segment segment, SegmentScanner scanner) {
        long offset = segment.getHeader().getSize();
        while (true) {
            Entry entry = scanner.readEntry(offset);
            if (entry == null || entry.type() == EntryType.SEGMENT_END) {
                return offset;
            }
            if (entry.type() != EntryType.WRITE_START) {
                applyEntry(segment, offset, entry);
            }
            offset += entry.getSize();
        }
    }

    private void applyEntry(Segment segment, long offset, Entry entry) {
        ShardReplay replay = shards.computeIfAbsent(
                entry.shard(),
                shard -> new ShardReplay(ShardCheckpoint.createEmpty(shard, LogPoint.getDefaultInstance())));
        try {
            replay.applyEntry(entry, segment.getStartAddress() + offset);
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new CorruptLogException(
                    "file=%s has an entry at offset=%d that contradicts the earlier ones"
                            .formatted(segment.getFileName(), offset),
                    e);
        }
    }

    private static CorruptLogException createMissingSuccessorError(Segment segment) {
        return new CorruptLogException("A segment is missing: file=%s"
                .formatted(Segment.formatFileName(segment.getHeader().sequence() + 1)));
    }
}
