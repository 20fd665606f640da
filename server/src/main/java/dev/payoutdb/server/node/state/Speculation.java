package dev.payoutdb.server.node.state;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of the state, to which a standby applies the probable gap while it waits out the failure timeout. The
 * chunks are not known to be committed, so nothing reads the copy and nothing writes it to the store. It replaces the
 * node's state only once the same chunks are committed in the node's log.
 */
final class Speculation {
    private final Environment environment;
    private final ShardLog log;
    private final long maxDirtyBytes;
    private final Deque<LogChunk> unreadChunks = new ArrayDeque<>();
    private final List<Long> bodilessPositions = new ArrayList<>();
    private LogPoint end;
    private long acceptedBytes;
    private @Nullable ShardState copy;
    private @Nullable ApplyPipeline pipeline;
    private boolean applyScheduled;

    /** Creates a speculation that continues from {@code applied}, and holds at most about {@code maxDirtyBytes}. */
    Speculation(Environment environment, ShardLog log, LogPoint applied, long maxDirtyBytes) {
        this.environment = environment;
        this.log = log;
        this.maxDirtyBytes = maxDirtyBytes;
        end = applied;
    }

    /** Begins to apply the chunks to {@code initialCopy}, which equals the node's state. */
    void start(ShardState initialCopy) {
        copy = initialCopy;
        pipeline = new ApplyPipeline(
                environment, initialCopy, (_, maxBytes) -> removeChunks(maxBytes), this::scheduleApply);
        scheduleApply();
    }

    /** Accepts {@code chunk} if it is proven to follow the last one in some log: by its epoch, or by this node's log. */
    void offer(LogChunk chunk) {
        LogPoint last = Protos.createPoint(chunk.getEpoch(), Protos.getLastPosition(chunk));
        boolean follows = chunk.getFirstPosition() == end.getPosition() + 1
                && (chunk.getEpoch() == end.getEpoch() || (isInLog(end) && isInLog(last)));
        // The rows take several times the bytes of their evidence.
        if (follows && acceptedBytes < maxDirtyBytes / 4) {
            unreadChunks.add(chunk);
            acceptedBytes += chunk.getSerializedSize();
            end = last;
            if (chunk.getBodiesMissing()) {
                bodilessPositions.add(chunk.getFirstPosition());
            }
            scheduleApply();
        }
    }

    private boolean isInLog(LogPoint point) {
        return point.getPosition() <= log.getEnd().getPosition()
                && log.getEpochAt(point.getPosition()) == point.getEpoch();
    }

    private List<LogChunk> removeChunks(int maxBytes) {
        List<LogChunk> chunks = new ArrayList<>();
        for (int byteCount = 0; byteCount < maxBytes && !unreadChunks.isEmpty(); ) {
            chunks.add(unreadChunks.removeFirst());
            byteCount += chunks.getLast().getSerializedSize();
        }
        return chunks;
    }

    private void scheduleApply() {
        if (!applyScheduled) {
            applyScheduled = true;
            environment.loop().schedule(0, this::applySlice);
        }
    }

    private void applySlice() {
        applyScheduled = false;
        if (copy != null
                && pipeline != null
                && !pipeline.isWaiting()
                && copy.getApplied().getPosition() < end.getPosition()
                && copy.tables.getDirtyBytes() < maxDirtyBytes) {
            pipeline.applySlice();
            scheduleApply();
        }
    }

    /** Returns the copy if every accepted chunk is now committed in the log, and has no more bodies there. */
    Optional<ShardState> findConfirmedCopy() {
        boolean isConfirmed = end.getPosition() <= log.getCommittedPosition()
                && isInLog(end)
                && bodilessPositions.stream().allMatch(log::areBodiesMissing);
        return isConfirmed ? Optional.ofNullable(copy) : Optional.empty();
    }

    void close() {
        if (pipeline != null) {
            pipeline.close();
        }
        pipeline = null;
        copy = null;
    }
}
