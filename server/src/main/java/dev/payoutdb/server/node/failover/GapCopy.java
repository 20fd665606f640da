package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Makes a candidate's log equal to the selected evidence, reading each part from the nearest source that has it. */
final class GapCopy {

    /** A log to read from. {@code incarnation} is 0 for a node. */
    record Source(String name, LogSummary log, long incarnation) {}

    private final ShardContext context;
    private final Scope scope;
    private final EpochGrant grant;
    private final LogSummary selected;
    private final List<Source> sources;
    private final Runnable onProgress;
    private final ShardLog log;

    /** Creates a copy from {@code sources}, which are ordered nearest first. */
    GapCopy(
            ShardContext context,
            Scope scope,
            EpochGrant grant,
            LogSummary selected,
            List<Source> sources,
            Runnable onProgress) {
        this.context = context;
        this.scope = scope;
        this.grant = grant;
        this.selected = selected;
        this.sources = new ArrayList<>(sources);
        this.onProgress = onProgress;
        log = context.getLog();
    }

    /**
     * Returns the replay point: the committed position, extended while this node's records match the selected evidence
     * and have their bodies. Everything after it is archived and removed, unless only this node has it.
     */
    long cutToReplayPoint() {
        long commonPosition = LogSummaries.findCommonPosition(log.getSummary(), selected);
        long replayPosition = log.getCommittedPosition();
        while (replayPosition < commonPosition && !log.areBodiesMissing(replayPosition + 1)) {
            replayPosition++;
        }
        // Matching evidence after the replay point is the start of the gap, and need not be read again.
        long keptPosition = Math.max(replayPosition, commonPosition);
        if (keptPosition < log.getEnd().getPosition()) {
            log.archiveAfter(keptPosition);
            log.truncateAfter(keptPosition);
        }
        return replayPosition;
    }

    void start(Runnable onCopied, Consumer<String> onFailed) {
        long afterPosition = log.getEnd().getPosition();
        if (afterPosition == selected.getEndPosition()) {
            onCopied.run();
            return;
        }
        Source source = sources.stream()
                .filter(candidate -> candidate.log().getBase().getPosition() <= afterPosition
                        && LogSummaries.findCommonPosition(candidate.log(), selected) > afterPosition)
                .findFirst()
                .orElse(null);
        if (source == null) {
            onFailed.accept("no source serves the evidence after position=" + afterPosition);
            return;
        }
        sources.remove(source);
        ChunkRead.Builder read = ChunkRead.newBuilder()
                .setAfterPosition(afterPosition)
                .setEndPosition(LogSummaries.findCommonPosition(source.log(), selected))
                .setGrant(grant)
                .setWitnessIncarnation(source.incarnation());
        ChunkFetcher.fetch(context, scope, source.name(), read, new ChunkFetcher.Sink() {
            @Override
            public void accept(List<LogChunk> chunks) {
                chunks.forEach(GapCopy.this::appendIfSelected);
                // The fsync overlaps the rest of the transfer.
                context.logStore().sync(() -> {});
                onProgress.run();
            }

            @Override
            public void finish(boolean isComplete) {
                start(onCopied, onFailed);
            }
        });
    }

    /** Skips chunks that are not the selected ones, which a node or a witness that was not sealed yet may have served. */
    void appendIfSelected(LogChunk chunk) {
        if (chunk.getFirstPosition() == log.getEnd().getPosition() + 1
                && LogSummaries.contains(
                        selected, Protos.createPoint(chunk.getEpoch(), Protos.getLastPosition(chunk)))) {
            log.append(chunk);
            context.stateMachine().speculate(chunk);
        }
    }
}
