package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The second replication path. While the primary's stream lags or the primary is not heard, a follower fetches the committed log
 * from the nearest witness that hears the primary. Those chunks lie after the replay point until the primary confirms them. See
 * journal/second-replication-path.md.
 */
public final class WitnessFetcher {
    private static final long POLL_INTERVAL_MS = 100;

    /** The stream lags if it has not delivered a position this long after the primary has announced it. */
    private static final long MAX_LAG_MS = 300;

    private static final long REPLY_TIMEOUT_MS = 1_000;
    private static final long BACKOFF_MS = 300;

    /** After this long without a fetch, the nearest witness is asked first again. */
    private static final long SOURCE_LIFETIME_MS = 10_000;

    /** A paced follower carries over the credit or the debt of at most this period. */
    private static final long MAX_CREDIT_MS = 300;

    private static final int MIN_FETCHES_PER_PAGE = 16;

    /** Only a primary lets a follower trim its log, whose index takes 40 MiB of heap at this size. */
    private static final long MAX_INDEX_ENTRY_COUNT = 1 << 20;

    private final ShardContext context;
    private final Scope scope;
    private final SnapshotLoader snapshotLoader;
    private final LogFetcher primaryFetcher;
    private final BooleanSupplier suspectsPrimary;
    private final LogGrowth growth = new LogGrowth();
    private PrimaryAnnouncement announcement = PrimaryAnnouncement.getDefaultInstance();

    private String primarySite = "";
    private List<String> sources = List.of();

    private int sourceIndex;
    private int refusalCount;
    private long targetPosition;
    private long targetAnnouncedAtMs;
    private long notBeforeMs = ShardContext.NEVER_MS;
    private boolean isFetching;
    private int maxBytes;

    /** Whether the selected witness has answered the last request. Otherwise it gets a probe, which asks for no chunks. */
    private boolean isSourceResponsive;

    /** The position that a catch-up at the minimum rate would have reached. Chunks from the primary count towards it. */
    private double pacedPosition;

    public WitnessFetcher(
            ShardContext context,
            Scope scope,
            SnapshotLoader snapshotLoader,
            LogFetcher primaryFetcher,
            BooleanSupplier suspectsPrimary) {
        this.context = context;
        this.scope = scope;
        this.snapshotLoader = snapshotLoader;
        this.primaryFetcher = primaryFetcher;
        this.suspectsPrimary = suspectsPrimary;
    }

    public void start() {
        scope.repeat(POLL_INTERVAL_MS, this::fetchIfLagging);
    }

    /** Takes in the newest announcement, which {@code primary} has sent. */
    public void observeAnnouncement(String primary, PrimaryAnnouncement received) {
        if (received.getEpoch() != announcement.getEpoch()) {
            sourceIndex = 0;
            isSourceResponsive = false;
        }
        announcement = received;
        primarySite = context.getSite(primary);
        growth.recordSample(
                context.getMonotonicMs(),
                received.getHealth().getCommittedPosition(),
                received.getHealth().getPayoutCount());
        if (!isBehindTarget()) {
            targetPosition = received.getHealth().getCommittedPosition();
            targetAnnouncedAtMs = context.getMonotonicMs();
        }
    }

    /** Lists the witnesses, nearest first. The link to the primary's site is the one that is likely to be slow. */
    private List<String> listSources() {
        return context.getWitnesses(announcement.getWitnessGroup()).stream()
                .sorted(Comparator.comparing((String witness) -> !context.isInOwnSite(witness))
                        .thenComparing(witness -> context.getSite(witness).equals(primarySite)))
                .toList();
    }

    private boolean isBehindTarget() {
        return context.getLog().getCommittedPosition() < targetPosition;
    }

    private void advancePacedPosition() {
        double recordsPerMs =
                growth.computeCatchUpRate((double) context.getSetting(Setting.CATCH_UP_RECORDS_PER_SECOND));
        long position = context.getLog().getCommittedPosition();
        double maxCredit = 1 + recordsPerMs * MAX_CREDIT_MS;
        pacedPosition =
                Math.clamp(pacedPosition + recordsPerMs * POLL_INTERVAL_MS, position - maxCredit, position + maxCredit);
    }

    /** A follower that does not hear the primary is not paced, because what it lacks may become a failover's gap. */
    private long computeEndPosition() {
        boolean isPaced = context.getSetting(Setting.CATCH_UP_RECORDS_PER_SECOND) > 0
                && !suspectsPrimary.getAsBoolean()
                && growth.requiresPacing(context.getLog().getCommittedPosition());
        return isPaced ? (long) pacedPosition : Long.MAX_VALUE;
    }

    private void fetchIfLagging() {
        advancePacedPosition();
        boolean isLagging = suspectsPrimary.getAsBoolean()
                || (isBehindTarget() && context.getMonotonicMs() - targetAnnouncedAtMs >= MAX_LAG_MS);
        if (isLagging && !isFetching && announcement.getEpoch() > 0 && context.getMonotonicMs() >= notBeforeMs) {
            sources = listSources();
            if (context.getMonotonicMs() - notBeforeMs > SOURCE_LIFETIME_MS) {
                sourceIndex = 0;
                isSourceResponsive = false;
            }
            refusalCount = 0;
            fetch();
        }
    }

    /** A witness compares histories only by the last record. Without an epoch ID, that record may be another cluster's. */
    private boolean acceptsChunks() {
        return context.getCommitted().getEpochId() != Epoch.NO_ID
                && !snapshotLoader.blocksFetches()
                && !context.getState().isReloading()
                && !context.stateMachine().isRepairing()
                && !context.forkDetector().isForked();
    }

    private boolean hasSpace() {
        return context.logStore().getIndexEntryCount() < MAX_INDEX_ENTRY_COUNT
                && context.logStore().getSizeBytes() < context.logStore().getUsableBytes();
    }

    private void fetch() {
        isFetching = !sources.isEmpty() && acceptsChunks() && hasSpace();
        if (!isFetching) {
            return;
        }
        long endPosition = computeEndPosition();
        if (endPosition <= context.getLog().getCommittedPosition()) {
            finishFetching();
            return;
        }
        if (!primaryFetcher.hasApplyCapacity()) {
            scope.schedule(LogFetcher.CAPACITY_POLL_INTERVAL_MS, this::fetch);
            return;
        }
        int pageBytes = context.getPageBytes();
        maxBytes =
                Math.clamp(maxBytes, Math.ceilDiv(pageBytes, MIN_FETCHES_PER_PAGE), LogFetcher.MAX_PAGES * pageBytes);
        boolean isProbe = !isSourceResponsive;
        Fetch.Builder fetch = Fetch.newBuilder()
                .setCommitted(context.getCommitted())
                .setPrimaryEpoch(announcement.getEpoch())
                .setEndPosition(endPosition)
                .setMaxBytes(isProbe ? 0 : maxBytes);
        long sentAtMs = context.getMonotonicMs();
        scope.request(
                sources.get(sourceIndex % sources.size()),
                context.createMessage().setFetch(fetch),
                REPLY_TIMEOUT_MS,
                reply -> {
                    if (isProbe && reply.getFetchReply().getResult() == FetchReply.Result.CHUNKS) {
                        isSourceResponsive = true;
                        fetch();
                    } else {
                        receiveReply(reply, context.getMonotonicMs() - sentAtMs);
                    }
                },
                () -> {
                    maxBytes = 0;
                    selectNextSource();
                });
    }

    private void receiveReply(Envelope envelope, long elapsedMs) {
        FetchReply reply = envelope.getFetchReply();
        boolean isSourceBehind = reply.getChunksCount() == 0 && isBehindTarget();
        if (reply.getResult() != FetchReply.Result.CHUNKS || isSourceBehind) {
            selectNextSource();
            return;
        }
        refusalCount = 0;
        if (reply.getChunksCount() == 0 || !continuesLog(reply)) {
            finishFetching();
            return;
        }
        maxBytes *= elapsedMs < REPLY_TIMEOUT_MS / 4 ? 2 : 1;
        context.getReplayPoint().limitTo(reply.getPrevious().getPosition());
        reply.getChunksList().forEach(chunk -> ChunkWriter.storeChunk(context.getLog(), chunk));
        // The replay point must be durable before a state that has applied these chunks can be.
        context.logStore().sync(scope.guard(() -> commitChunks(reply)));
    }

    /** Only a primary or a seal may displace this node's own tail, which a forced failover may have to salvage. */
    private boolean continuesLog(FetchReply reply) {
        ShardLog log = context.getLog();
        return acceptsChunks()
                && reply.getPrevious().equals(context.getCommitted())
                && reply.getChunksList().stream()
                        .map(Protos::getFirstPoint)
                        .allMatch(first -> first.getPosition() > log.getEnd().getPosition() || log.contains(first));
    }

    private void commitChunks(FetchReply reply) {
        LogChunk lastChunk = reply.getChunksList().getLast();
        LogPoint last = Protos.getLastPoint(lastChunk);
        if (acceptsChunks() && context.getLog().contains(last)) {
            context.stateMachine().commitThrough(last.getPosition());
        }
        if (last.getPosition() < reply.getCommittedPosition()) {
            fetch();
        } else {
            finishFetching();
        }
    }

    private void selectNextSource() {
        isSourceResponsive = false;
        sourceIndex = (sourceIndex + 1) % sources.size();
        if (++refusalCount == sources.size()) {
            finishFetching();
            notBeforeMs += BACKOFF_MS;
        } else {
            fetch();
        }
    }

    /** Gives the primary's stream the next chunks, so that the follower returns to it as soon as it keeps up. */
    private void finishFetching() {
        isFetching = false;
        notBeforeMs = context.getMonotonicMs();
        primaryFetcher.resumeIfOvertaken();
    }
}
