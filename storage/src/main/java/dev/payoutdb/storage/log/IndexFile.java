package dev.payoutdb.storage.log;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of all logs as they were at the start of one segment. With it, an open replays only that segment and the
 * later ones. It is derived data: without it, the open replays everything.
 */
final class IndexFile {
    static final String NAME = "journal.index";

    /** The indexes are in the order of the checkpoints in the header of {@code segment}. */
    record Content(Segment segment, List<ChunkIndex> indexes) {}

    private final ChecksummedFile file;

    IndexFile(Disk disk) {
        file = new ChecksummedFile(disk, NAME);
    }

    /** Encodes {@code indexes}, which must not have changed since the last of {@code segments} started. */
    static ByteBuffer encodeContent(Collection<Segment> segments, List<ChunkIndex> indexes) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES
                + 2 * Long.BYTES * segments.size()
                + indexes.stream().mapToInt(ChunkIndex::getEncodedSize).sum());
        bytes.putInt(segments.size());
        segments.forEach(segment -> bytes.putLong(segment.getStartAddress())
                .putLong(segment.getHeader().salt()));
        indexes.forEach(index -> index.encode(bytes));
        return bytes.flip();
    }

    void writeContent(ByteBuffer content) {
        file.writeContent(content);
    }

    /** Deletes the file if it is damaged, and returns whether it was. */
    boolean deleteIfDamaged() {
        boolean isDamaged = file.isPresent() && file.readContent().isEmpty();
        if (isDamaged) {
            file.deleteIfPresent();
        }
        return isDamaged;
    }

    /** Returns the content with the addresses of {@code segments}. A file that does not match them is deleted. */
    Optional<Content> readContent(SegmentSet segments) {
        Optional<Content> content = file.readContent().flatMap(bytes -> decodeContent(bytes, segments));
        if (content.isEmpty()) {
            file.deleteIfPresent();
        }
        return content;
    }

    private static Optional<Content> decodeContent(ByteBuffer bytes, SegmentSet segments) {
        Map<Long, Segment> segmentsBySalt = new HashMap<>();
        segments.getAll()
                .forEach(segment -> segmentsBySalt.put(segment.getHeader().salt(), segment));
        NavigableMap<Long, Long> saltsByStoredAddress = new TreeMap<>();
        for (int remainingCount = bytes.getInt(); remainingCount > 0; remainingCount--) {
            saltsByStoredAddress.put(bytes.getLong(), bytes.getLong());
        }
        Segment start = segmentsBySalt.get(saltsByStoredAddress.lastEntry().getValue());
        // A header that was damaged has lost its checkpoints. An earlier version has another layout of the runs.
        if (start == null
                || !start.getHeader().isCurrentVersion()
                || start.getHeader().checkpoints().isEmpty()) {
            return Optional.empty();
        }
        List<ChunkIndex> indexes = new ArrayList<>();
        for (ShardCheckpoint checkpoint : start.getHeader().checkpoints()) {
            ChunkIndex index = ChunkIndex.decode(checkpoint.base(), bytes);
            for (int i = 0; i < index.getRunCount(); i++) {
                ChunkRun run = index.getRun(i);
                if (!run.isDamaged()) {
                    Map.Entry<Long, Long> stored = requireNonNull(saltsByStoredAddress.floorEntry(run.address()));
                    Segment segment = segmentsBySalt.get(stored.getValue());
                    index.replaceRuns(
                            i, i + 1, List.of(relocateRun(run, run.address() - stored.getKey(), segment, segments)));
                }
            }
            indexes.add(index);
        }
        return Optional.of(new Content(start, indexes));
    }

    /** A run is damaged if its segment is gone or too short. Later entries trim or replace those of an obsolete segment. */
    private static ChunkRun relocateRun(ChunkRun run, long offset, @Nullable Segment segment, SegmentSet segments) {
        return segment == null || segment.getStartAddress() + offset + run.span() > segments.getAddressLimit(segment)
                ? ChunkRun.createDamaged(run.epoch(), run.firstPosition(), run.lastPosition())
                : run.withAddress(segment.getStartAddress() + offset);
    }
}
