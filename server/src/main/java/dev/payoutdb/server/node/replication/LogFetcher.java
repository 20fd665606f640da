package dev.payoutdb.server.node.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.RequestIds;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A follower's side of replication: it pulls committed chunks from the primary, or from a peer while there is none. */
public final class LogFetcher {

    private static final long REPLY_TIMEOUT_MS = 1_500;

    /** On a slow link, replies shrink until they take about this long. */
    private static final long TARGET_REPLY_MS = 750;

    private static final long MAX_UNAPPLIED_POSITIONS = 100_000;

    /** The source builds a reply in one task, during which it commits nothing. */
    static final int MAX_PAGES = 2;

    static final long CAPACITY_POLL_INTERVAL_MS = 10;

    private final ShardContext context;
    private final Scope scope;
    private final Supplier<Optional<String>> sourceSelector;
    private final Predicate<String> isPrimary;
    private final SnapshotLoader snapshotLoader;
    private final CatchUpDelay delay;
    private Cancellable nextFetch = () -> {};
    private boolean awaitingReply;
    private boolean madeProgress;

    /** Whether the last fetch was answered with chunks that another source had delivered first. */
    private boolean isOvertaken;

    private final RequestIds requestIds;

    /** The request ID and the source of the last fetch that was no probe. */
    private long fetchRequestId;

    private String fetchSource = "";
    private long lastFetchAtMs = ShardContext.NEVER_MS;

    private int maxBytes;

    /** The primary's last replies have delivered the range {@code (deliveredAfterPosition, deliveredEndPosition]} without a gap. */
    private long deliveredAfterPosition;

    private long deliveredEndPosition;

    public LogFetcher(
            ShardContext context,
            Scope scope,
            SnapshotLoader snapshotLoader,
            CatchUpDelay delay,
            Supplier<Optional<String>> sourceSelector,
            Predicate<String> isPrimary) {
        this.isPrimary = isPrimary;
        this.context = context;
        this.scope = scope;
        this.snapshotLoader = snapshotLoader;
        this.delay = delay;
        this.sourceSelector = sourceSelector;
        requestIds = new RequestIds(context.environment().createRandomId());
        maxBytes = context.getPageBytes();
    }

    /** Sends a fetch now, in place of any that is outstanding. */
    public void fetch() {
        sendFetch(false);
    }

    /**
     * After a timeout, the reply may still be arriving over a slow link, where a second copy would only delay the next one. So the same
     * source gets a probe, which asks for no chunks. If its reply arrives first, the earlier one is lost.
     */
    private void sendFetch(boolean hasTimedOut) {
        nextFetch.cancel();
        awaitingReply = false;
        isOvertaken = false;
        // A lost state applies nothing, and only a fetch tells it that the primary has searched the log.
        boolean hasCapacity = snapshotLoader.awaitsBodySearch() || hasApplyCapacity();
        Optional<String> source =
                hasCapacity && !snapshotLoader.blocksFetches() ? sourceSelector.get() : Optional.empty();
        if (source.isEmpty()) {
            nextFetch = scope.schedule(
                    hasCapacity ? context.getSetting(Setting.HEARTBEAT_INTERVAL_MS) : CAPACITY_POLL_INTERVAL_MS,
                    this::fetch);
            return;
        }
        awaitingReply = true;
        madeProgress = false;
        long requestId = requestIds.takeId();
        boolean isProbe = hasTimedOut && source.get().equals(fetchSource) && isPrimary.test(fetchSource);
        if (!isProbe) {
            lastFetchAtMs = context.getMonotonicMs();
            fetchSource = source.get();
            fetchRequestId = requestId;
        }
        context.send(
                source.get(),
                context.createMessage()
                        .setRequestId(requestId)
                        .setFetch(describeTail()
                                .setCommitted(context.getCommitted())
                                .setEpochHistory(context.createEpochHistory(
                                        context.forkDetector().isForkProven()))
                                .setIncarnation(context.messenger().getIncarnation())
                                .setMaxBytes(isProbe ? 0 : maxBytes)));
        nextFetch = scope.schedule(REPLY_TIMEOUT_MS, () -> sendFetch(true));
    }

    boolean hasApplyCapacity() {
        return !delay.isActive()
                && context.getLog().getCommittedPosition()
                                - context.getState().getApplied().getPosition()
                        < MAX_UNAPPLIED_POSITIONS;
    }

    /** Fetches again if the last reply was of no use. Until this call or its timeout, an overtaken fetcher spares the primary. */
    void resumeIfOvertaken() {
        if (isOvertaken) {
            fetch();
        }
    }

    private Fetch.Builder describeTail() {
        ShardLog log = context.getLog();
        return log.getEnd().getPosition() > log.getCommittedPosition()
                ? Fetch.newBuilder().setTailEnd(log.getEnd())
                : Fetch.newBuilder();
    }

    /** Returns whether the last fetch brought chunks. */
    public boolean madeProgress() {
        return madeProgress;
    }

    /** Skips the pause between two fetches. */
    public void expedite() {
        if (!awaitingReply) {
            fetch();
        }
    }

    /** Takes in a reply. Only one from the primary advances the replay point. */
    public void receive(String source, Envelope envelope) {
        FetchReply reply = envelope.getFetchReply();
        if (isPrimary.test(source)) {
            useReply(source, envelope);
            advanceReplayPoint(reply);
        } else if (reply.getChunksCount() > 0 && reply.getPrevious().equals(context.getCommitted())) {
            // The replay point must be durable before a state that has applied these chunks can be.
            context.getReplayPoint().limitTo(reply.getPrevious().getPosition());
            context.logStore().sync(scope.guard(() -> useReply(source, envelope)));
        } else {
            useReply(source, envelope);
        }
    }

    /**
     * Counts the chunks of {@code reply} as received, unless copied ones precede them. The reply does not prove that its sender
     * was unsealed after that copy, so those wait for a confirmation.
     */
    private void advanceReplayPoint(FetchReply reply) {
        if (reply.getResult() != FetchReply.Result.CHUNKS) {
            return;
        }
        long previousPosition = reply.getPrevious().getPosition();
        if (previousPosition != deliveredEndPosition) {
            deliveredAfterPosition = previousPosition;
        }
        deliveredEndPosition = reply.getChunksCount() == 0
                ? previousPosition
                : Protos.getLastPosition(reply.getChunksList().getLast());
        if (deliveredAfterPosition <= context.getReplayPoint().getPosition()) {
            context.getReplayPoint().advanceTo(deliveredEndPosition);
        }
    }

    /** Uses any reply that continues the log, also a late one. */
    private void useReply(String source, Envelope envelope) {
        FetchReply reply = removeCommittedChunks(envelope.getFetchReply());
        boolean isLatest = envelope.getRequestId() == requestIds.getLastId();
        if (snapshotLoader.blocksFetches() || !reply.getPrevious().equals(context.getCommitted())) {
            isOvertaken |= isLatest;
            return;
        }
        if (reply.getResult() != FetchReply.Result.CHUNKS) {
            if (isLatest && reply.getResult() == FetchReply.Result.DIVERGED) {
                snapshotLoader.archiveDivergedData();
            } else if (isLatest) {
                recordSearch(reply);
                if (!snapshotLoader.awaitsWitnessLog()) {
                    snapshotLoader.load(
                            source, Protos.createPoint(reply.getSearchedEpoch(), reply.getCommittedPosition()));
                }
            }
            return;
        }
        if (reply.getChunksCount() > 0) {
            madeProgress = true;
            snapshotLoader.recordFetchedChunks();
            if (!context.stateMachine().isRepairing()) {
                snapshotLoader.discardStagedRows();
            }
            reply.getChunksList().forEach(chunk -> ChunkWriter.storeChunk(context.getLog(), chunk));
            long endPosition = Protos.getLastPosition(reply.getChunksList().getLast());
            checkState(
                    endPosition <= reply.getCommittedPosition(),
                    "node=%s replicates position=%s, after its committed_position=%s",
                    source,
                    endPosition,
                    reply.getCommittedPosition());
            context.stateMachine().commitThrough(endPosition);
        } else if (envelope.getRequestId() < fetchRequestId || envelope.getRequestId() > requestIds.getLastId()) {
            return;
        }
        recordSearch(reply);
        context.stateMachine().trimLog(reply.getTrimPosition());
        resizeFetches(reply);
        boolean isBehind =
                reply.getChunksCount() > 0 && context.getLog().getCommittedPosition() < reply.getCommittedPosition();
        nextFetch.cancel();
        awaitingReply = false;
        nextFetch = scope.schedule(
                isBehind
                        ? 0
                        : Math.max(
                                0,
                                lastFetchAtMs
                                        + context.getSetting(Setting.FETCH_INTERVAL_MS)
                                        - context.getMonotonicMs()),
                this::fetch);
    }

    private void resizeFetches(FetchReply reply) {
        long elapsedMs = context.getMonotonicMs() - lastFetchAtMs;
        long byteCount = elapsedMs > TARGET_REPLY_MS
                ? reply.getSerializedSize() * TARGET_REPLY_MS / elapsedMs
                : (elapsedMs > TARGET_REPLY_MS / 4 ? 2L : 4L) * maxBytes;
        maxBytes = Math.clamp(byteCount, Math.ceilDiv(context.getPageBytes(), 32), MAX_PAGES * context.getPageBytes());
    }

    /** The search also covers the chunks of {@code reply}, which the primary has itself. */
    private void recordSearch(FetchReply reply) {
        snapshotLoader
                .getDiscardGuard()
                .recordSearch(reply.getSearchedEpoch(), context.getLog().getCommittedPosition());
    }

    /** The reply that a switchover sends unasked overlaps with the regular ones. */
    private FetchReply removeCommittedChunks(FetchReply reply) {
        LogPoint committed = context.getCommitted();
        List<LogChunk> chunks = reply.getChunksList();
        int index =
                Iterables.indexOf(chunks, chunk -> Protos.getLastPoint(chunk).equals(committed));
        return index < 0
                ? reply
                : reply.toBuilder()
                        .setPrevious(committed)
                        .clearChunks()
                        .addAllChunks(chunks.subList(index + 1, chunks.size()))
                        .build();
    }
}
