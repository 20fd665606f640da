package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.storage.log.ChunkIndex.Location;
import java.util.List;

/** One shard's view of the journal. Each change is validated, then appended to the journal, then applied in memory. */
final class JournalShardLog implements ShardLog {
    /** What the shards of one store share. */
    record Context(Disk disk, Journal journal, SegmentSet segments, Runnable afterTrim) {}

    private final int shard;
    private final Context context;
    private final Journal journal;
    private ChunkIndex index;
    private long committedPosition;
    private ByteString metadata;

    JournalShardLog(Context context, ShardCheckpoint checkpoint, ChunkIndex index) {
        this.shard = checkpoint.shard();
        this.context = context;
        this.journal = context.journal();
        this.index = index;
        this.committedPosition = checkpoint.committedPosition();
        this.metadata = checkpoint.metadata();
        for (int i = 0; i < index.getChunkCount(); i++) {
            context.segments().retainEntry(index.getAddress(i), index.getSize(i));
        }
    }

    ShardCheckpoint createCheckpoint() {
        return new ShardCheckpoint(shard, getBase(), getEnd(), committedPosition, metadata);
    }

    @Override
    public LogPoint getBase() {
        return index.getBase();
    }

    @Override
    public LogPoint getEnd() {
        return index.getEnd();
    }

    @Override
    public LogSummary getSummary() {
        return LogSummary.newBuilder()
                .setBase(getBase())
                .setEndPosition(index.getEndPosition())
                .addAllEpochStarts(index.getEpochStarts())
                .build();
    }

    @Override
    public long getEpochAt(long position) {
        return index.getEpochAt(position);
    }

    @Override
    public boolean areBodiesMissing(long position) {
        return index.areBodiesMissing(index.findChunk(position));
    }

    @Override
    public void append(LogChunk chunk) {
        index.checkFollowsEnd(Location.describeChunk(chunk, 0));
        index.append(storeChunk(EntryType.APPEND, chunk));
    }

    @Override
    public void restoreBodies(LogChunk chunk) {
        checkArgument(
                !chunk.getBodiesMissing(), "The chunk at firstPosition=%s has no bodies", chunk.getFirstPosition());
        replaceChunk(index.findMatchingChunk(Location.describeChunk(chunk, 0)), chunk);
    }

    @Override
    public List<LogChunk> read(long afterPosition, long endPosition, int maxBytes) {
        checkArgument(
                afterPosition >= getBase().getPosition(),
                "afterPosition=%s is below basePosition=%s",
                afterPosition,
                getBase().getPosition());
        long lastPosition = Math.min(endPosition, index.getEndPosition());
        if (afterPosition >= lastPosition) {
            return List.of();
        }
        int startIndex = index.countChunksThrough(afterPosition);
        int endIndex = startIndex;
        long totalBytes = 0;
        do {
            totalBytes += index.getSize(endIndex++) - Entry.HEADER_BYTES;
        } while (totalBytes < maxBytes && index.getPositionBefore(endIndex) < lastPosition);
        return ChunkReader.readChunks(journal, index, startIndex, endIndex);
    }

    @Override
    public void truncateAfter(long position) {
        checkArgument(
                position >= committedPosition,
                "position=%s is below committedPosition=%s",
                position,
                committedPosition);
        if (position >= index.getEndPosition()) {
            return;
        }
        int keptCount = countChunksThroughBoundary(position);
        journal.appendEntry(EntryType.TRUNCATE, shard, index.getPointAt(position));
        releaseChunks(keptCount, index.getChunkCount());
        index.truncateAfter(position);
    }

    @Override
    public void archiveAfter(long position) {
        if (position < index.getEndPosition()) {
            long boundary = index.getPositionBefore(countChunksThroughBoundary(position));
            LogArchive.writeArchive(context.disk(), shard, this, boundary);
        }
    }

    @Override
    public void trimThrough(long position) {
        int removedCount = index.countChunksThrough(position);
        if (removedCount == 0) {
            return;
        }
        journal.appendEntry(EntryType.TRIM, shard, index.getPointAt(index.getPositionBefore(removedCount)));
        releaseChunks(0, removedCount);
        index.trimThrough(position);
        context.afterTrim().run();
    }

    @Override
    public void reset(LogPoint base) {
        journal.appendEntry(EntryType.RESET, shard, base);
        releaseChunks(0, index.getChunkCount());
        index = new ChunkIndex(base);
        committedPosition = 0;
    }

    @Override
    public long getCommittedPosition() {
        return committedPosition;
    }

    @Override
    public void markCommitted(long position) {
        checkArgument(
                position >= 0 && position <= index.getEndPosition(),
                "position=%s is outside [0, %s]",
                position,
                index.getEndPosition());
        journal.appendEntry(EntryType.COMMIT, shard, Protos.createPoint(0, position));
        committedPosition = position;
    }

    @Override
    public ByteString getMetadata() {
        return metadata;
    }

    @Override
    public void setMetadata(ByteString metadata) {
        journal.appendEntry(EntryType.METADATA, shard, BytesValue.of(metadata));
        this.metadata = metadata;
    }

    /** Copies about {@code maxBytes} of the chunks below {@code addressLimit} to the end, and returns their size. */
    long moveChunks(long addressLimit, long maxBytes) {
        long movedBytes = 0;
        for (int i = 0; i < index.getChunkCount() && movedBytes < maxBytes; i++) {
            if (index.getAddress(i) < addressLimit) {
                replaceChunk(i, ChunkReader.readChunks(journal, index, i, i + 1).getFirst());
                movedBytes += index.getSize(i);
            }
        }
        return movedBytes;
    }

    private void replaceChunk(int chunkIndex, LogChunk chunk) {
        Location location = storeChunk(EntryType.REPLACE, chunk);
        releaseChunks(chunkIndex, chunkIndex + 1);
        index.setLocation(chunkIndex, location);
    }

    private Location storeChunk(EntryType type, LogChunk chunk) {
        Location location = Location.describeChunk(chunk, journal.appendEntry(type, shard, chunk));
        context.segments().retainEntry(location.address(), location.size());
        return location;
    }

    private void releaseChunks(int startIndex, int endIndex) {
        for (int i = startIndex; i < endIndex; i++) {
            context.segments().releaseEntry(index.getAddress(i), index.getSize(i), journal.getEndAddress());
        }
    }

    private int countChunksThroughBoundary(long position) {
        int chunkCount = index.countChunksThrough(position);
        checkArgument(
                index.getPositionBefore(chunkCount) == position,
                "position=%s is not a chunk boundary at or after basePosition=%s",
                position,
                getBase().getPosition());
        return chunkCount;
    }
}
