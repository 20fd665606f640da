package dev.payoutdb.storage.log;

import dev.payoutdb.core.proto.LogPoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Replays the open segments into the state of each log, and records the entries that it cannot read. */
final class JournalRecovery {
    private final SegmentSet segments;
    private final JournalDamage damage;
    private final long denseRunCount;
    private final Map<Integer, ShardReplay> shards = new TreeMap<>();

    /** An upper bound of the number of runs in all indexes. */
    private long runCount;

    private boolean entriesSkipped;

    JournalRecovery(SegmentSet segments, JournalDamage damage, long denseRunCount) {
        this.segments = segments;
        this.damage = damage;
        this.denseRunCount = denseRunCount;
    }

    /** Replays the entries before {@code endAddress} that {@code indexFile} does not cover. */
    Collection<ShardReplay> replaySegments(IndexFile indexFile, long endAddress) {
        Optional<IndexFile.Content> stored = indexFile.readContent(segments);
        Segment first = stored.map(IndexFile.Content::segment).orElse(segments.getOldest());
        List<ShardCheckpoint> checkpoints = first.getHeader().checkpoints();
        for (int i = 0; i < checkpoints.size(); i++) {
            ChunkIndex index = stored.isPresent() ? stored.get().indexes().get(i) : null;
            runCount += index == null ? 0 : index.getRunCount();
            shards.put(checkpoints.get(i).shard(), new ShardReplay(checkpoints.get(i), index));
        }
        for (Segment segment : segments.getAll()) {
            if (segment.getStartAddress() >= first.getStartAddress()) {
                replaySegment(
                        segment, Math.min(endAddress, segments.getAddressLimit(segment)) - segment.getStartAddress());
            }
        }
        return shards.values();
    }

    private void replaySegment(Segment segment, long length) {
        if (entriesSkipped) {
            segment.getHeader()
                    .checkpoints()
                    .forEach(checkpoint -> getReplay(checkpoint.shard()).applyHeader(checkpoint));
        }
        new SegmentScanner(segment, length)
                .scanRange(segment.getHeader().getSize(), length, new SegmentScanner.Visitor() {
                    @Override
                    public void visitEntry(Entry entry, long offset) {
                        if (entry.type() == EntryType.FILLER) {
                            skipEntries();
                        } else if (entry.type() != EntryType.WRITE_START) {
                            applyEntry(segment, offset, entry);
                        }
                    }

                    @Override
                    public void visitInvalidBytes(long startOffset, long endOffset) {
                        damage.recordEntries(segment, startOffset, endOffset);
                        skipEntries();
                    }
                });
    }

    private void skipEntries() {
        entriesSkipped = true;
        shards.values().forEach(ShardReplay::skipEntries);
    }

    private ShardReplay getReplay(int shard) {
        ShardReplay replay = shards.get(shard);
        if (replay == null) {
            replay = new ShardReplay(ShardCheckpoint.createEmpty(shard, LogPoint.getDefaultInstance()), null);
            if (entriesSkipped) {
                replay.skipEntries();
            }
            shards.put(shard, replay);
        }
        return replay;
    }

    private void applyEntry(Segment segment, long offset, Entry entry) {
        long mergeAddress = runCount >= denseRunCount ? segment.getStartAddress() : ChunkIndex.NO_MERGE;
        runCount += entry.type().hasChunk() ? 1 : 0;
        try {
            getReplay(entry.shard()).applyEntry(entry, segment.getStartAddress() + offset, mergeAddress);
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new CorruptLogException(
                    "file=%s has an entry at offset=%d that contradicts the earlier ones"
                            .formatted(segment.getFileName(), offset),
                    e);
        }
    }
}
