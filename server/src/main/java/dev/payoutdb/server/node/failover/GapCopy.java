package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.server.node.replication.AbandonedTails;
import dev.payoutdb.server.node.replication.ChunkWriter;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the records that replication has not delivered into this node's log, with their bodies, each part from the
 * nearest source that has it. Those that are known to be committed are applied as they arrive, as a follower's are. Reading,
 * writing the log and applying it overlap.
 */
final class GapCopy {
    private static final Logger LOG = LoggerFactory.getLogger(GapCopy.class);

    /** The silence after which the read of a catch-up gives way to the sealed witnesses, which are known to be alive. */
    private static final long CATCH_UP_SILENCE_MS = 250;

    /** With this many pages waiting for their fsync, this node's disk limits the copy. */
    private static final int SLOW_DISK_PAGE_COUNT = 6;

    private final ShardContext context;
    private final Scope scope;
    private final long forcedEpoch;
    private final ShardLog log;
    private final CopyBalancer balancer;
    private final List<CopyPlan.Source> unreadSources = new ArrayList<>();

    /** The ends of the witnesses' logs that came with their replies to the seal, nearest witness first. */
    private final List<List<LogChunk>> sealedTails = new ArrayList<>();

    private CopyPlan plan = CopyPlan.EMPTY;
    private @Nullable SourceRead read;
    private Runnable onProgress = () -> {};
    private Runnable onCopied = () -> {};
    private Consumer<String> onFailed = _ -> {};

    /** The log equals the plan's evidence up to here. */
    private long copiedPosition;

    private int pendingSyncCount;
    private boolean isSealed;

    GapCopy(ShardContext context, Scope scope, long forcedEpoch) {
        this.forcedEpoch = forcedEpoch;
        this.context = context;
        this.scope = scope;
        log = context.getLog();
        balancer = new CopyBalancer(context.getTopology().getInitialWitnessGroups(), context.shard());
        scope.onClose(this::cancelRead);
    }

    void setProgressListener(Runnable listener) {
        onProgress = listener;
    }

    /** Returns whether a read is delivering pages, which a candidacy with {@code candidacyForcedEpoch} can use. */
    boolean isReading(long candidacyForcedEpoch) {
        return read != null && read.getSilenceMs() < CATCH_UP_SILENCE_MS && forcedEpoch == candidacyForcedEpoch;
    }

    /**
     * Before the seal: copies the evidence, and applies its committed part. A wrong suspicion leaves nothing to undo, because
     * replication confirms or replaces an uncommitted tail.
     */
    void catchUp(CopyPlan catchUpPlan) {
        setPlan(catchUpPlan);
        if (continuesCommittedLog()) {
            copiedPosition = findCommonPosition();
            if (read == null) {
                syncReplayPoint();
                readNextSource();
            }
        }
    }

    /** After the seal: makes the log equal to the selected evidence, whose end is applied with the epoch start. */
    void copyTail(CopyPlan sealedPlan, Runnable onCopied, Consumer<String> onFailed) {
        isSealed = true;
        this.onCopied = onCopied;
        this.onFailed = onFailed;
        setPlan(sealedPlan);
        copiedPosition = findCommonPosition();
        removeTail();
        if (read == null) {
            readNextSource();
        } else if (sealedTails.stream().anyMatch(tail -> tail.getFirst().getFirstPosition() <= copiedPosition + 1)) {
            cancelRead();
            readNextSource();
        } else if (!plan.hasSource(read.source)) {
            read.abandonIfSilent();
        }
    }

    /** Returns the position up to which this node has the log, or is reading it in its own site. A farther read may end after the seal. */
    long getRequestedPosition() {
        return read == null || !context.isInOwnSite(read.source)
                ? Math.max(copiedPosition, log.getCommittedPosition())
                : read.endPosition;
    }

    /** Keeps the {@code chunks} of a reply to the seal, until the copy reaches them. */
    void addSealedTail(List<LogChunk> chunks) {
        if (!chunks.isEmpty()) {
            sealedTails.add(chunks);
        }
    }

    /** Offers {@code source}, which has answered the seal after the evidence was selected, for the reads that have not begun. */
    void addLateSource(CopyPlan.Source source) {
        unreadSources.add(context.isInOwnSite(source.name()) ? 0 : unreadSources.size(), source);
    }

    /** A tail from before {@code forcedEpoch} may be acknowledged, although the evidence lacks it. */
    private void removeTail() {
        if (log.getEnd().getEpoch() < forcedEpoch) {
            new AbandonedTails(context).saveTail(copiedPosition);
        }
        ChunkWriter.removeTail(log, copiedPosition);
    }

    private void setPlan(CopyPlan next) {
        plan = next;
        unreadSources.clear();
        unreadSources.addAll(next.sources());
    }

    private long findCommonPosition() {
        return LogSummaries.findCommonPosition(log.getSummary(), plan.evidence());
    }

    /** Replication goes on during a catch-up. It may pass the evidence, or bring a snapshot or another history. */
    private boolean continuesCommittedLog() {
        return !context.getState().isReloading() && LogSummaries.contains(plan.evidence(), context.getCommitted());
    }

    private void readNextSource() {
        copiedPosition = Math.max(copiedPosition, log.getCommittedPosition());
        for (List<LogChunk> tail : sealedTails) {
            if (isSealed
                    && copiedPosition < plan.evidence().getEndPosition()
                    && tail.getFirst().getFirstPosition() <= copiedPosition + 1) {
                storePage(tail);
            }
        }
        if (copiedPosition >= plan.evidence().getEndPosition()) {
            onCopied.run();
            return;
        }
        for (CopyPlan.Source source : unreadSources) {
            if (hasNextPosition(source)) {
                long endPosition = findEndPosition(source);
                // Its fsync overlaps the request.
                limitReplayPoint();
                unreadSources.remove(source);
                read = new SourceRead(source.name(), endPosition);
                read.start(source.fence().toBuilder()
                        .setAfterPosition(copiedPosition)
                        .setEndPosition(endPosition));
                return;
            }
        }
        onFailed.accept("no source serves the evidence after position=" + copiedPosition);
    }

    private long findEndPosition(CopyPlan.Source source) {
        return Math.min(
                plan.evidence().getEndPosition(), LogSummaries.findCommonPosition(source.log(), plan.evidence()));
    }

    private boolean hasNextPosition(CopyPlan.Source source) {
        return source.log().getBase().getPosition() <= copiedPosition && findEndPosition(source) > copiedPosition;
    }

    private void cancelRead() {
        if (read != null) {
            read.readScope.close();
            read = null;
        }
    }

    /** Skips chunks that the evidence lacks, which a source may have received since it described its log. */
    private void storePage(List<LogChunk> chunks) {
        if (!continuesCommittedLog()) {
            return;
        }
        copiedPosition = Math.clamp(copiedPosition, log.getCommittedPosition(), findCommonPosition());
        limitReplayPoint();
        for (LogChunk chunk : chunks) {
            if (chunk.getFirstPosition() != copiedPosition + 1) {
                continue;
            }
            LogPoint last = Protos.getLastPoint(chunk);
            // Only a committed record disproves this node's own tail, which a seal could otherwise still select.
            boolean displacesTail = chunk.getFirstPosition() <= log.getEnd().getPosition()
                    && !log.contains(Protos.getFirstPoint(chunk));
            if (LogSummaries.contains(plan.evidence(), last)
                    && (!displacesTail || last.getPosition() <= plan.committedPosition())) {
                if (displacesTail) {
                    removeTail();
                }
                ChunkWriter.storeChunk(log, chunk);
                copiedPosition = last.getPosition();
            }
        }
        commitWholeChunks();
    }

    private void limitReplayPoint() {
        if (context.getReplayPoint().limitTo(copiedPosition)) {
            syncReplayPoint();
        }
    }

    /** If a state that has applied copied chunks reached its disk first, a power cut could lose the replay point. */
    private void syncReplayPoint() {
        pendingSyncCount++;
        context.logStore().sync(scope.guard(() -> {
            pendingSyncCount--;
            commitWholeChunks();
        }));
    }

    /** Stops at a chunk without bodies. Its payouts would look sendable, and only an epoch start can mark them. */
    private void commitWholeChunks() {
        long position = Math.min(copiedPosition, plan.committedPosition());
        if (pendingSyncCount == 0 && position > log.getCommittedPosition() && continuesCommittedLog()) {
            long matchingPosition = Math.min(position, findCommonPosition());
            context.stateMachine().expectPromotion();
            context.stateMachine()
                    .commitThrough(log.findEndOfWholeChunks(log.getCommittedPosition(), matchingPosition));
        }
    }

    private final class SourceRead implements ChunkFetcher.Sink {
        private final String source;
        private final long startPosition = copiedPosition;
        private final long endPosition;
        private final long startedAtMs = context.getMonotonicMs();
        private long lastActivityAtMs = startedAtMs;
        private int awaitedSyncCount;
        private final Scope readScope = context.createScope();

        SourceRead(String source, long endPosition) {
            this.source = source;
            this.endPosition = endPosition;
        }

        void start(ChunkRead.Builder range) {
            ChunkFetcher.stream(context, readScope, source, range.setContent(ChunkRead.Content.RECORDS), this);
            // In evidence-only mode the sources differ in their bodies.
            if (context.areRemoteBodiesEnabled()) {
                readScope.schedule(balancer.getWarmUpMs(), this::scheduleRateCheck);
            }
        }

        private void scheduleRateCheck() {
            long position = copiedPosition;
            long timeMs = context.getMonotonicMs();
            readScope.schedule(CopyBalancer.INTERVAL_MS, () -> checkRate(position, timeMs));
        }

        /** Changes the source if the application waits for it, and another may be faster. */
        private void checkRate(long earlierPosition, long earlierTimeMs) {
            boolean isLimitedBySource = awaitedSyncCount < SLOW_DISK_PAGE_COUNT
                    && context.getState().getApplied().getPosition() >= earlierPosition;
            double rate =
                    (double) (copiedPosition - earlierPosition) / Math.max(1, context.getMonotonicMs() - earlierTimeMs);
            Optional<CopyPlan.Source> other = unreadSources.stream()
                    .filter(candidate -> !candidate.name().equals(source) && hasNextPosition(candidate))
                    .findFirst();
            if (isLimitedBySource
                    && other.isPresent()
                    && balancer.shouldChangeSource(source, other.get().name(), rate, endPosition - copiedPosition)) {
                unreadSources.remove(other.get());
                unreadSources.removeIf(candidate -> candidate.name().equals(source));
                unreadSources.addAll(
                        0,
                        plan.sources().stream()
                                .filter(candidate -> candidate.name().equals(source))
                                .toList());
                unreadSources.addFirst(other.get());
                finish(false);
            } else {
                scheduleRateCheck();
            }
        }

        long getSilenceMs() {
            return awaitedSyncCount > 0 ? 0 : context.getMonotonicMs() - lastActivityAtMs;
        }

        /** The nearest witness may be the last to answer the seal, because it is busy with this read. */
        void abandonIfSilent() {
            long silenceMs = getSilenceMs();
            if (silenceMs >= CATCH_UP_SILENCE_MS) {
                finish(false);
            } else {
                readScope.schedule(CATCH_UP_SILENCE_MS - silenceMs, this::abandonIfSilent);
            }
        }

        @Override
        public void accept(List<LogChunk> chunks) {
            lastActivityAtMs = context.getMonotonicMs();
            storePage(chunks);
            onProgress.run();
        }

        /** Bounds the pages that wait in memory for a slow disk. */
        @Override
        public void awaitCapacity(Runnable requestMore) {
            awaitedSyncCount++;
            context.logStore().sync(readScope.guard(() -> {
                awaitedSyncCount--;
                lastActivityAtMs = context.getMonotonicMs();
                requestMore.run();
            }));
        }

        @Override
        public void finish(boolean isComplete) {
            LOG.info(
                    "Copied the positions ({}, {}] from source={} in duration_ms={}",
                    startPosition,
                    copiedPosition,
                    source,
                    context.getMonotonicMs() - startedAtMs);
            cancelRead();
            readNextSource();
        }
    }
}
