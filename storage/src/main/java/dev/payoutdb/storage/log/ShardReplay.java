package dev.payoutdb.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogCheckpoint;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one log from a segment's checkpoint and the entries after it.
 *
 * <p>An unreadable entry may have been any change of any log. After one, the replay is <em>inexact</em> until the log's
 * next checkpoint, and accepts only what an (epoch, position) proves. So the result always has a shape that the log, or
 * a prefix of it, once had. Positions without a readable chunk become damaged runs.
 */
final class ShardReplay {
    private static final Epoch UNKNOWN_EPOCH = new Epoch(-1, Epoch.NO_ID);

    private final int shard;
    /** The replacements of an inexact replay whose records the index did not have. */
    private final List<ChunkRun> unmatchedChunks = new ArrayList<>();

    private ChunkIndex index;
    private long committedPosition;
    private ByteString metadata;
    private boolean inexact;

    /** The address of the first entry after the last skipped one, or 0 if none was skipped. */
    private long skippedEndAddress;

    private boolean hasUnknownEpochs;

    /** The records after this position are not known to continue those up to it, because a truncation may be lost. */
    private long provenPosition = Long.MAX_VALUE;

    /**
     * Starts at {@code checkpoint}. Without {@code storedIndex}, the chunks that it covers were in deleted segments, and
     * count as damaged until later entries remove or replace them.
     */
    ShardReplay(ShardCheckpoint checkpoint, @Nullable ChunkIndex storedIndex) {
        shard = checkpoint.shard();
        committedPosition = checkpoint.committedPosition();
        metadata = checkpoint.metadata();
        index = storedIndex == null ? new ChunkIndex(checkpoint.base()) : storedIndex;
        if (index.getEndPosition() < checkpoint.end().getPosition()) {
            hasUnknownEpochs = true;
            extendWithDamage(index, UNKNOWN_EPOCH, checkpoint.end().getPosition());
            recordEpoch(checkpoint.end());
        }
    }

    /** Notes that entries are missing at this point. */
    void skipEntries() {
        skippedEndAddress = Long.MAX_VALUE;
        inexact = true;
    }

    /** Ends an inexact replay if a later segment's {@code checkpoint} determines the epoch of every position. */
    void applyHeader(ShardCheckpoint checkpoint) {
        LogPoint base = checkpoint.base();
        LogPoint end = checkpoint.end();
        if (inexact && isProven(base) && isProven(end)) {
            index.truncateAfter(end.getPosition());
            index.trimThrough(base);
            resumeExactly(checkpoint.committedPosition(), checkpoint.metadata());
        } else if (inexact && Epoch.of(base).equals(Epoch.of(end))) {
            ChunkIndex shape = new ChunkIndex(base);
            extendWithDamage(shape, Epoch.of(end), end.getPosition());
            conformTo(shape.getSummary());
            resumeExactly(checkpoint.committedPosition(), checkpoint.metadata());
        }
    }

    void applyEntry(Entry entry, long address, long mergeAddress) {
        skippedEndAddress = Math.min(skippedEndAddress, address);
        switch (entry.type()) {
            case APPEND ->
                appendChunk(ChunkRun.describeChunk(entry.parsePayload(LogChunk.parser()), address), mergeAddress);
            case REPLACE -> {
                ChunkRun chunk = ChunkRun.describeChunk(entry.parsePayload(LogChunk.parser()), address);
                if (!inexact || index.containsRecord(chunk.epoch(), chunk.lastPosition())) {
                    index.putChunk(chunk, mergeAddress);
                } else {
                    unmatchedChunks.add(chunk);
                }
            }
            case TRUNCATE, TRIM, COMMIT -> applyPoint(entry.type(), entry.parsePayload(LogPoint.parser()));
            case RESET -> resetTo(entry.parsePayload(LogPoint.parser()));
            case METADATA -> metadata = entry.parsePayload(BytesValue.parser()).getValue();
            case CHECKPOINT -> {
                LogCheckpoint checkpoint = entry.parsePayload(LogCheckpoint.parser());
                // An earlier open may have been inexact, and have continued from another state than this replay has.
                if (inexact || hasUnknownEpochs || !index.getSummary().equals(checkpoint.getLog())) {
                    conformTo(checkpoint.getLog());
                }
                resumeExactly(checkpoint.getCommittedPosition(), checkpoint.getMetadata());
            }
            case WRITE_START, SEGMENT_END, FILLER ->
                throw new IllegalArgumentException("type=%s has no shard".formatted(entry.type()));
        }
    }

    /** Ends the replay, and returns the log up to the first position whose epoch or predecessor is unknown. */
    JournalShardLog createLog(JournalShardLog.Context context) {
        long endPosition = index.getEndPosition();
        index.truncateAfter(Math.min(provenPosition, endPosition));
        if (hasUnknownEpochs) {
            conformTo(inferSummary());
        }
        ShardCheckpoint checkpoint = new ShardCheckpoint(
                shard, index.getBase(), index.getEnd(), Math.min(committedPosition, index.getEndPosition()), metadata);
        JournalShardLog log =
                new JournalShardLog(context, checkpoint, index, inexact || index.getEndPosition() < endPosition);
        log.setSkippedEndAddress(skippedEndAddress);
        return log;
    }

    private void appendChunk(ChunkRun chunk, long mergeAddress) {
        if (inexact) {
            alignEndWith(chunk);
        } else {
            index.checkFollowsEnd(chunk);
        }
        index.putChunk(chunk, mergeAddress);
    }

    /** Two records of one epoch prove that all between them has that epoch, and that they share all before them. */
    private void alignEndWith(ChunkRun chunk) {
        long previousPosition = chunk.firstPosition() - 1;
        if (previousPosition < index.getBase().getPosition()) {
            resetTo(LogPoint.getDefaultInstance());
        }
        long keptPosition = Math.min(previousPosition, index.getEndPosition());
        boolean continuesEpoch = index.getEpochAt(keptPosition).equals(chunk.epoch());
        if (!continuesEpoch) {
            keptPosition = index.getPositionBefore(index.countRunsThrough(keptPosition));
            provenPosition = Math.min(provenPosition, keptPosition);
            hasUnknownEpochs = true;
        }
        index.truncateAfter(keptPosition);
        committedPosition = Math.min(committedPosition, keptPosition);
        extendWithDamage(index, continuesEpoch ? chunk.epoch() : UNKNOWN_EPOCH, previousPosition);
    }

    private void applyPoint(EntryType type, LogPoint point) {
        if (inexact && !isProven(point)) {
            return;
        }
        switch (type) {
            case TRUNCATE -> {
                index.truncateAfter(point.getPosition());
                recordEpoch(point);
            }
            case TRIM -> index.trimThrough(point);
            default -> committedPosition = point.getPosition();
        }
    }

    private boolean isProven(LogPoint point) {
        return point.getPosition() <= provenPosition && index.containsRecord(Epoch.of(point), point.getPosition());
    }

    private void resetTo(LogPoint base) {
        index = new ChunkIndex(base);
        committedPosition = 0;
        provenPosition = Long.MAX_VALUE;
    }

    private void resumeExactly(long committedPosition, ByteString metadata) {
        this.committedPosition = committedPosition;
        this.metadata = metadata;
        provenPosition = Long.MAX_VALUE;
        inexact = false;
    }

    private void recordEpoch(LogPoint point) {
        if (index.containsRecord(UNKNOWN_EPOCH, point.getPosition())) {
            index.putRun(ChunkRun.createDamaged(Epoch.of(point), point.getPosition(), point.getPosition()));
        }
    }

    /** Summarizes the longest prefix in which every run of unknown epoch lies between two records of one epoch. */
    private LogSummary inferSummary() {
        LogSummary.Builder summary = LogSummary.newBuilder()
                .setBase(index.getBase())
                .setEndPosition(index.getBase().getPosition());
        Epoch epoch = Epoch.of(index.getBase());
        for (int i = 0; i < index.getRunCount(); i++) {
            ChunkRun run = index.getRun(i);
            if (run.epoch().equals(UNKNOWN_EPOCH)) {
                continue;
            }
            long nextPosition = summary.getEndPosition() + 1;
            if (run.firstPosition() > nextPosition && !run.epoch().equals(epoch)) {
                break;
            }
            if (!run.epoch().equals(epoch) || summary.getEpochStartsCount() == 0) {
                summary.addEpochStarts(run.epoch().createPoint(nextPosition));
            }
            epoch = run.epoch();
            summary.setEndPosition(run.lastPosition());
        }
        return summary.build();
    }

    /** Gives the index the shape of {@code summary}, and keeps the readable chunks that belong to it. */
    private void conformTo(LogSummary summary) {
        ChunkIndex conformed = new ChunkIndex(summary.getBase());
        List<LogPoint> starts = summary.getEpochStartsList();
        for (int startIndex = 0; startIndex < starts.size(); startIndex++) {
            Epoch epoch = Epoch.of(starts.get(startIndex));
            long firstPosition = starts.get(startIndex).getPosition();
            long lastPosition = startIndex + 1 < starts.size()
                    ? starts.get(startIndex + 1).getPosition() - 1
                    : summary.getEndPosition();
            for (int i = index.countRunsThrough(firstPosition - 1);
                    i < index.getRunCount() && index.getPositionBefore(i) < lastPosition;
                    i++) {
                ChunkRun run = index.getRun(i);
                if (run.epoch().equals(epoch) && !run.isDamaged()) {
                    ChunkRun kept = run.slicePositions(
                            Math.max(run.firstPosition(), firstPosition), Math.min(run.lastPosition(), lastPosition));
                    extendWithDamage(conformed, epoch, kept.firstPosition() - 1);
                    conformed.putRun(kept);
                }
            }
            extendWithDamage(conformed, epoch, lastPosition);
        }
        for (ChunkRun chunk : unmatchedChunks) {
            if (chunk.firstPosition() > summary.getBase().getPosition()
                    && conformed.containsRecord(chunk.epoch(), chunk.lastPosition())) {
                conformed.putRun(chunk);
            }
        }
        unmatchedChunks.clear();
        index = conformed;
        hasUnknownEpochs = false;
    }

    private static void extendWithDamage(ChunkIndex target, Epoch epoch, long lastPosition) {
        if (target.getEndPosition() < lastPosition) {
            target.putRun(ChunkRun.createDamaged(epoch, target.getEndPosition() + 1, lastPosition));
        }
    }
}
