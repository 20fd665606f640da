package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogCheckpoint;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.List;
import java.util.Optional;

/** One shard's view of the journal. Each change is validated, then appended to the journal, then applied in memory. */
final class JournalShardLog implements ShardLog, ChunkIndex.Listener {
    /** A checkpoint is repeated at this distance, so that one bad block does not take a change and all its copies. */
    private static final int CHECKPOINT_COPY_DISTANCE_BYTES = 8 << 10;

    /**
     * What the shards of one store share.
     *
     * @param denseRunCount the number of runs in all indexes from which appended chunks share runs
     */
    record Context(
            EventLoop loop,
            Disk disk,
            Journal journal,
            SegmentSet segments,
            JournalDamage damage,
            long denseRunCount,
            Runnable afterTrim) {
        boolean isSparse() {
            return denseRunCount < Long.MAX_VALUE;
        }
    }

    private final int shard;
    private final Context context;
    private final Journal journal;
    private final SegmentSet segments;
    private final ChunkReadAhead readAhead;
    private ChunkIndex index;
    private long committedPosition;
    private ByteString metadata;
    private boolean inexact;
    private long skippedEndAddress;
    private long checkpointedDamageCount;
    private long checkpointAddress = -1;
    private long checkpointCopyAddress = Long.MAX_VALUE;

    JournalShardLog(Context context, ShardCheckpoint checkpoint, ChunkIndex index, boolean inexact) {
        this.shard = checkpoint.shard();
        this.context = context;
        this.journal = context.journal();
        this.segments = context.segments();
        this.readAhead = new ChunkReadAhead(context.loop(), journal, segments, shard);
        this.index = index;
        this.committedPosition = checkpoint.committedPosition();
        this.metadata = checkpoint.metadata();
        this.inexact = inexact;
        index.setListener(this);
    }

    ShardCheckpoint createCheckpoint() {
        return new ShardCheckpoint(shard, getBase(), getEnd(), committedPosition, metadata);
    }

    ChunkIndex getIndex() {
        return index;
    }

    @Override
    public void onAdded(ChunkRun run) {
        segments.retainRun(run);
    }

    @Override
    public void onRemoved(ChunkRun run) {
        segments.releaseRun(run, journal.getEndAddress());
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
        return index.getSummary();
    }

    @Override
    public long getEpochAt(long position) {
        return index.getEpochAt(position).number();
    }

    @Override
    public LogPoint getPointAt(long position) {
        return index.getPointAt(position);
    }

    @Override
    public boolean areBodiesMissing(long position) {
        return index.getRun(index.findRun(position)).bodiesMissing();
    }

    @Override
    public long findEndOfWholeChunks(long afterPosition, long endPosition) {
        for (int i = index.countRunsThrough(afterPosition);
                i < index.getRunCount() && index.getPositionBefore(i) < endPosition;
                i++) {
            if (index.getRun(i).bodiesMissing()) {
                return Math.max(afterPosition, index.getPositionBefore(i));
            }
        }
        return endPosition;
    }

    @Override
    public boolean mayHaveLostChanges() {
        return inexact;
    }

    /** Records that the replay skipped unreadable entries before {@code address}, also if a later checkpoint has made it exact. */
    void setSkippedEndAddress(long address) {
        skippedEndAddress = address;
    }

    @Override
    public void invalidateBodilessChunks(long afterPosition, long endPosition) {

        long position = findEndOfWholeChunks(afterPosition, endPosition);
        while (position < endPosition) {
            ChunkRun run = index.getRun(index.findRun(position + 1));
            long lastPosition = Math.min(run.lastPosition(), endPosition);
            if (!run.isDamaged() && run.address() < skippedEndAddress) {
                index.putRun(ChunkRun.createDamaged(run.epoch(), position + 1, lastPosition));
            }
            position = findEndOfWholeChunks(lastPosition, endPosition);
        }
    }

    @Override
    public Optional<DamagedRange> findDamage(long afterPosition) {
        if (index.hasDamagedRuns()) {
            for (int i = index.countRunsThrough(afterPosition); i < index.getRunCount(); i++) {
                ChunkRun run = index.getRun(i);
                if (run.isDamaged()) {
                    return Optional.of(
                            new DamagedRange(Math.max(afterPosition, run.firstPosition() - 1), findDamageEnd(i)));
                }
            }
        }
        return Optional.empty();
    }

    private long findDamageEnd(int startIndex) {
        int endIndex = startIndex;
        while (endIndex < index.getRunCount() && index.getRun(endIndex).isDamaged()) {
            endIndex++;
        }
        return index.getPositionBefore(endIndex);
    }

    @Override
    public boolean hasDamage() {
        return index.hasDamagedRuns();
    }

    @Override
    public boolean isDamagedAt(long position) {
        return index.hasDamagedRuns() && index.getRun(index.findRun(position)).isDamaged();
    }

    @Override
    public void append(LogChunk chunk) {
        index.checkFollowsEnd(ChunkRun.describeChunk(chunk, 0));
        boolean startsEpoch = chunk.getEpoch() != getEpochAt(index.getEndPosition());
        storeChunk(EntryType.APPEND, chunk, segments.getLiveRunCount() >= context.denseRunCount());
        finishChange(startsEpoch);
    }

    @Override
    public void replaceChunk(LogChunk chunk) {
        long firstPosition = chunk.getFirstPosition();
        long lastPosition = Protos.getLastPosition(chunk);
        checkArgument(
                areBodiesMissing(firstPosition) || !chunk.getBodiesMissing(),
                "The chunk at firstPosition=%s lacks the bodies of the retained one",
                firstPosition);
        checkArgument(
                lastPosition >= firstPosition
                        && index.containsRecord(Epoch.of(chunk), firstPosition)
                        && index.containsRecord(Epoch.of(chunk), lastPosition),
                "No chunk with epoch=%s and positions [%s, %s] is retained",
                chunk.getEpoch(),
                firstPosition,
                lastPosition);
        checkBoundary(firstPosition - 1);
        checkBoundary(lastPosition);
        storeChunk(EntryType.REPLACE, chunk, context.isSparse());
        finishChange(false);
    }

    @Override
    public List<LogChunk> read(long afterPosition, long endPosition, int maxBytes) {
        checkArgument(
                afterPosition >= getBase().getPosition(),
                "afterPosition=%s is below basePosition=%s",
                afterPosition,
                getBase().getPosition());
        long lastPosition = Math.min(endPosition, index.getEndPosition());
        ChunkReader reader = new ChunkReader(journal, readAhead, index, shard, afterPosition, lastPosition, maxBytes);
        for (ChunkRun invalid = reader.readUntilInvalidRun(); invalid != null; invalid = reader.readUntilInvalidRun()) {
            salvageRun(index.findRun(invalid.firstPosition()));
        }
        List<LogChunk> chunks = reader.getChunks();
        if (!chunks.isEmpty()) {
            readAhead.recordRead(
                    index, afterPosition, Protos.getLastPosition(chunks.getLast()), lastPosition, maxBytes);
        }
        return chunks;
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
        checkBoundary(position);
        appendChange(EntryType.TRUNCATE, index.getPointAt(position));
        index.truncateAfter(position);
        finishChange(true);
    }

    @Override
    public void archiveAfter(long position) {
        if (position < index.getEndPosition()) {
            checkBoundary(position);
            LogArchive.writeArchives(context.disk(), shard, this, position);
        }
    }

    @Override
    public void trimThrough(long position) {
        int removedCount = index.countRunsThrough(position);
        if (removedCount == 0) {
            return;
        }
        LogPoint base = index.getPointAt(index.getPositionBefore(removedCount));
        appendChange(EntryType.TRIM, base);
        index.trimThrough(base);
        finishChange(false);
        context.afterTrim().run();
    }

    @Override
    public void reset(LogPoint base) {
        appendChange(EntryType.RESET, base);
        index.truncateAfter(index.getBase().getPosition());
        index = new ChunkIndex(base);
        index.setListener(this);
        committedPosition = 0;
        finishChange(true);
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
        appendChange(
                EntryType.COMMIT,
                position < getBase().getPosition() ? Protos.createPoint(0, position) : index.getPointAt(position));
        committedPosition = position;
        finishChange(false);
    }

    @Override
    public ByteString getMetadata() {
        return metadata;
    }

    @Override
    public void setMetadata(ByteString metadata) {
        // No checkpoint precedes this entry, so no crash ends mayHaveLostChanges without keeping the new metadata.
        journal.appendEntry(EntryType.METADATA, shard, BytesValue.of(metadata));
        this.metadata = metadata;
        finishChange(true);
    }

    /** Copies about {@code maxBytes} of the chunks below {@code addressLimit} to the end, and returns their size. */
    long moveChunks(long addressLimit, long maxBytes) {
        long movedBytes = 0;
        int runIndex = 0;
        while (runIndex < index.getRunCount() && movedBytes < maxBytes) {
            ChunkRun run = index.getRun(runIndex++);
            if (!run.isDamaged() && run.address() < addressLimit) {
                for (LogChunk chunk : read(run.firstPosition() - 1, run.lastPosition(), Integer.MAX_VALUE)) {
                    storeChunk(EntryType.REPLACE, chunk, context.isSparse());
                    finishChange(false);
                }
                movedBytes += run.size();
                runIndex = index.countRunsThrough(run.lastPosition());
            }
        }
        return movedBytes;
    }

    /** Makes later replays exact from here on, if damage was found since the last checkpoint. */
    void appendCheckpointAfterDamage() {
        if (checkpointedDamageCount < context.damage().getCount()) {
            finishChange(true);
        }
    }

    /** Marks as damaged the unreadable chunks of the runs that overlap {@code [startAddress, endAddress)}. */
    void isolateDamage(long startAddress, long endAddress) {
        for (int i = index.getRunCount() - 1; i >= 0; i--) {
            ChunkRun run = index.getRun(i);
            if (!run.isDamaged() && run.address() < endAddress && run.getEndAddress() > startAddress) {
                salvageRun(i);
            }
        }
    }

    private void salvageRun(int runIndex) {
        ChunkRun run = index.getRun(runIndex);
        if (run.getEndAddress() > journal.getDurableAddress()) {
            journal.flushBlocking();
        }
        index.replaceRuns(
                runIndex,
                runIndex + 1,
                RunSalvage.splitRun(segments.getSegmentAt(run.address()), context.damage(), shard, run));
    }

    private void storeChunk(EntryType type, LogChunk chunk, boolean mayShareRun) {
        ChunkRun run = ChunkRun.describeChunk(chunk, appendChange(type, chunk));
        index.putChunk(run, mayShareRun ? segments.getNewest().getStartAddress() : ChunkIndex.NO_MERGE);
    }

    private long appendChange(EntryType type, MessageLite payload) {
        appendCheckpointAfterDamage();
        return journal.appendEntry(type, shard, payload);
    }

    /**
     * Appends a checkpoint once in each segment, and twice after a change that {@code needsCheckpoint} because no later
     * entry implies it.
     */
    private void finishChange(boolean needsCheckpoint) {
        if (needsCheckpoint
                || journal.getEndAddress() >= checkpointCopyAddress
                || checkpointAddress < segments.getNewest().getStartAddress()) {
            LogCheckpoint checkpoint = LogCheckpoint.newBuilder()
                    .setLog(getSummary())
                    .setCommittedPosition(committedPosition)
                    .setMetadata(metadata)
                    .build();
            boolean isCopy = !needsCheckpoint && journal.getEndAddress() >= checkpointCopyAddress;
            checkpointAddress = journal.appendEntry(EntryType.CHECKPOINT, shard, checkpoint);
            checkpointCopyAddress = isCopy ? Long.MAX_VALUE : checkpointAddress + CHECKPOINT_COPY_DISTANCE_BYTES;
            checkpointedDamageCount = context.damage().getCount();
            inexact = false;
        }
    }

    /** The boundaries inside a damaged run are unknown, so any position there passes. */
    private void checkBoundary(long position) {
        checkArgument(
                index.getPositionBefore(index.countRunsThrough(position)) == position
                        || read(position, position + 1, 1).stream()
                                .allMatch(chunk -> chunk.getFirstPosition() == position + 1),
                "position=%s is not a chunk boundary",
                position);
    }
}
