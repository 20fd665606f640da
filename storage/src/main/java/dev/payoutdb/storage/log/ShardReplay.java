package dev.payoutdb.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.storage.log.ChunkIndex.Location;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Rebuilds one shard from the oldest segment's checkpoint and the entries after it. The chunks that the checkpoint
 * covers were in deleted segments, so later entries must remove or replace every one of them.
 */
final class ShardReplay {
    private final int shard;
    /** Replacements of chunks between {@link #base} and the base of {@link #index}, by first position. */
    private final NavigableMap<Long, Location> movedChunks = new TreeMap<>();

    private ChunkIndex index;
    private LogPoint base;
    private long committedPosition;
    private ByteString metadata;

    ShardReplay(ShardCheckpoint checkpoint) {
        shard = checkpoint.shard();
        index = new ChunkIndex(checkpoint.end());
        base = checkpoint.base();
        committedPosition = checkpoint.committedPosition();
        metadata = checkpoint.metadata();
    }

    void applyEntry(Entry entry, long address) {
        switch (entry.type()) {
            case APPEND -> index.append(Location.describeChunk(entry.parsePayload(LogChunk.parser()), address));
            case REPLACE -> replaceChunk(Location.describeChunk(entry.parsePayload(LogChunk.parser()), address));
            case TRUNCATE -> truncateAfter(entry.parsePayload(LogPoint.parser()));
            case TRIM -> trimThrough(entry.parsePayload(LogPoint.parser()));
            case RESET -> {
                base = entry.parsePayload(LogPoint.parser());
                index = new ChunkIndex(base);
                movedChunks.clear();
                committedPosition = 0;
            }
            case COMMIT ->
                committedPosition = entry.parsePayload(LogPoint.parser()).getPosition();
            case METADATA -> metadata = entry.parsePayload(BytesValue.parser()).getValue();
            case WRITE_START, SEGMENT_END ->
                throw new IllegalArgumentException("type=%s has no shard".formatted(entry.type()));
        }
    }

    ShardCheckpoint createCheckpoint() {
        return new ShardCheckpoint(shard, base, index.getEnd(), committedPosition, metadata);
    }

    /** Returns the index of all retained chunks, and throws if one of them is in no segment. */
    ChunkIndex buildIndex() {
        if (base.getPosition() == index.getBase().getPosition()) {
            return index;
        }
        ChunkIndex merged = new ChunkIndex(base);
        for (Location chunk : movedChunks.values()) {
            if (chunk.firstPosition() == merged.getEndPosition() + 1) {
                merged.append(chunk);
            }
        }
        if (merged.getEndPosition() != index.getBase().getPosition()) {
            throw new CorruptLogException("A segment is missing: no file holds position=%d of shard=%d"
                    .formatted(merged.getEndPosition() + 1, shard));
        }
        for (int i = 0; i < index.getChunkCount(); i++) {
            merged.append(index.getLocation(i));
        }
        return merged;
    }

    private void replaceChunk(Location chunk) {
        if (chunk.firstPosition() > index.getBase().getPosition()) {
            index.setLocation(index.findMatchingChunk(chunk), chunk);
        } else {
            movedChunks.put(chunk.firstPosition(), chunk);
        }
    }

    private void truncateAfter(LogPoint end) {
        if (end.getPosition() >= index.getBase().getPosition()) {
            index.truncateAfter(end.getPosition());
        } else {
            index = new ChunkIndex(end);
            movedChunks.tailMap(end.getPosition(), false).clear();
        }
    }

    private void trimThrough(LogPoint newBase) {
        base = newBase;
        movedChunks.headMap(newBase.getPosition(), true).clear();
        index.trimThrough(newBase.getPosition());
    }
}
