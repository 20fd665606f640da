package dev.payoutdb.server.node.replication;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.node.commit.CommitTimes;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.ChunkPages;
import dev.payoutdb.server.protocol.ChunkReadQueue;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.log.ShardLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a node's committed log to followers, and its bodies to a reconciling primary. Every node runs one. */
public final class LogServer implements StateListener {
    private static final Logger LOG = LoggerFactory.getLogger(LogServer.class);
    private static final long FETCH_HOLD_MS = 500;
    private static final int STATE_BODY_PAGE_ENTRIES = 2_000;

    private record HeldFetch(Envelope request, long receivedAtMs) {}

    private final ShardContext context;
    private final ChunkReadQueue chunkReads;
    private final CatchUpPacer pacer;
    private final BiPredicate<String, Fetch> isSearched;
    private final BiPredicate<String, Fetch> isSalvaged;
    private final LongSupplier trimPosition;
    private final BooleanSupplier holdsFetches;
    private final BooleanSupplier isConfirmedPrimary;
    private final BooleanSupplier awaitsBodySearch;
    private final LongConsumer onAbandonedEpoch;

    /** Each follower's newest fetch, which replaces its older ones. */
    private final Map<String, HeldFetch> heldFetches = new TreeMap<>();

    /** The followers whose abandoned history has been logged. */
    private final Set<String> reportedFollowers = new HashSet<>();

    /**
     * Creates the server.
     *
     * @param isSearched whether the follower that sent a fetch may discard its data, because no ledger still needs it
     * @param isSalvaged whether it may discard records that this history lacks, because their payouts are salvaged
     * @param isConfirmedPrimary whether this node is an active primary whose appends the witnesses accept
     * @param awaitsBodySearch whether a snapshot will replace the log once the primary has read its bodies
     * @param onAbandonedEpoch gets the last epoch of a follower's abandoned history
     */
    public LogServer(
            ShardContext context,
            BiPredicate<String, Fetch> isSearched,
            BiPredicate<String, Fetch> isSalvaged,
            LongSupplier trimPosition,
            BooleanSupplier holdsFetches,
            BooleanSupplier isConfirmedPrimary,
            BooleanSupplier awaitsBodySearch,
            LongConsumer onAbandonedEpoch,
            Supplier<CommitTimes> commitTimes) {
        this.awaitsBodySearch = awaitsBodySearch;
        this.onAbandonedEpoch = onAbandonedEpoch;
        this.holdsFetches = holdsFetches;
        this.isConfirmedPrimary = isConfirmedPrimary;
        this.context = context;
        pacer = new CatchUpPacer(context, commitTimes);
        chunkReads = new ChunkReadQueue(context.environment().loop(), context.messenger());
        this.isSearched = isSearched;
        this.isSalvaged = isSalvaged;
        this.trimPosition = trimPosition;
    }

    public void receiveFetch(String follower, Envelope request) {
        heldFetches.put(follower, new HeldFetch(request, context.getMonotonicMs()));
        answerFetches();
    }

    @Override
    public void onApplied() {
        answerFetches();
    }

    /** Answers the fetches for which there are chunks, and those that have waited long enough. */
    public void answerFetches() {
        if (!context.getState().isReloading() && !holdsFetches.getAsBoolean()) {
            pacer.sampleLog();
            heldFetches.entrySet().removeIf(entry -> answerFetch(entry.getKey(), entry.getValue()));
        }
    }

    private boolean answerFetch(String follower, HeldFetch held) {
        Fetch fetch = held.request().getFetch();
        LogPoint previous = fetch.getCommitted();
        ShardLog log = context.getLog();
        long committedPosition = log.getCommittedPosition();
        boolean isExpired = context.getMonotonicMs() - held.receivedAtMs() >= FETCH_HOLD_MS;
        boolean isFork = context.getState().compareHistory(previous, fetch.getEpochHistory()) == Ancestry.FORK;
        boolean isDiverged = isFork && context.getState().getLedgers().hasForcedLedgerAfter(previous.getEpoch());
        if (isFork && !isDiverged && isForkAbandoned(fetch)) {
            reportAbandonedHistory(follower, previous);
            onAbandonedEpoch.accept(previous.getEpoch());
            isDiverged = true;
        }
        if ((isDiverged || mayHaveAcknowledgedTail(fetch)) && !isSalvaged.test(follower, fetch)) {
            return isExpired;
        }
        FetchReply.Builder reply =
                FetchReply.newBuilder().setPrevious(previous).setCommittedPosition(committedPosition);
        boolean mayDiscard = isSearched.test(follower, fetch);
        if (mayDiscard) {
            reply.setSearchedEpoch(context.getState().getApplied().getEpoch());
        }
        // A repair may replace the state that has the bodies of a trimmed log.
        reply.setTrimPosition(mayDiscard ? trimPosition.getAsLong() : 0);
        boolean isTrimmed = !isFork
                && previous.getPosition() < log.getBase().getPosition()
                && previous.getEpoch() <= log.getBase().getEpoch();
        if (isDiverged || isTrimmed) {
            if (!mayDiscard) {
                return isExpired;
            }
            reply.setResult(isDiverged ? FetchReply.Result.DIVERGED : FetchReply.Result.SNAPSHOT_REQUIRED);
        } else if (fetch.getMaxBytes() == 0) {
            reply.setResult(FetchReply.Result.CHUNKS);
        } else if (!isFork
                && !context.forkDetector().isForked()
                && previous.getPosition() < committedPosition
                && log.contains(previous)) {
            reply.setResult(FetchReply.Result.CHUNKS);
            long endPosition = pacer.grantRecords(follower, previous.getPosition());
            if (endPosition == previous.getPosition()) {
                return false;
            }
            reply.addAllChunks(log.read(
                    previous.getPosition(),
                    endPosition,
                    Math.clamp(fetch.getMaxBytes(), 1, Network.MAX_MESSAGE_BYTES / 2)));
        } else if (isExpired) {
            reply.setResult(FetchReply.Result.CHUNKS);
        } else {
            return false;
        }
        context.send(follower, Protos.createReply(held.request()).setFetchReply(reply));
        return true;
    }

    /**
     * Returns whether the fork of the sender of {@code fetch} is the one that an undetected rollback has lost, and not this node's.
     * While a seal's assumption is open, the sender keeps its records, because they start a restore epoch.
     */
    private boolean isForkAbandoned(Fetch fetch) {
        // A later epoch may be a forced one that has replaced this primary, unless the witnesses in use have
        // contradicted it.
        return (fetch.getCommitted().getEpoch()
                                <= context.getState().getApplied().getEpoch()
                        || fetch.getEpochHistory().hasLog())
                && context.getState().getLedgers().findPossibleRestore().isEmpty()
                && isConfirmedPrimary.getAsBoolean();
    }

    /** The condition outlasts the follower's reload, because only an operator can judge the archived payouts. */
    private void reportAbandonedHistory(String follower, LogPoint committed) {
        String message =
                ("It had committed records up to epoch=%d position=%d that shard %d lacks, so the other processes were"
                                + " probably started on old disks. Its payouts are salvaged, and it then reloads.")
                        .formatted(committed.getEpoch(), committed.getPosition(), context.shard());
        if (reportedFollowers.add(follower)) {
            LOG.error("node={} has an abandoned history: {}", follower, message);
        }
        context.environment()
                .conditions()
                .raise(
                        "abandoned_history",
                        Severity.CRITICAL,
                        follower,
                        message,
                        ("Pause the outbox, and repeat the payrolls, cancellations and pauses that followed"
                                        + " the copy of the disks. Then resume, and restart %s to clear this condition.")
                                .formatted(context.getName()));
    }

    /**
     * Returns whether a forced failover may have discarded the tail of the sender of {@code fetch}. A node stores its commit position
     * only after the acknowledgement, so that tail may have the last copy of a payout.
     */
    private boolean mayHaveAcknowledgedTail(Fetch fetch) {
        return fetch.hasTailEnd()
                // An epoch start that is not applied yet may be a forced one.
                && (context.getState().getApplied().getEpoch()
                                < context.getCommitted().getEpoch()
                        || context.getState()
                                .getLedgers()
                                .hasForcedLedgerAfter(fetch.getTailEnd().getEpoch()))
                && Ancestry.compare(fetch.getTailEnd(), context.describeHistory()) == Ancestry.FORK;
    }

    public void receiveChunkRead(String peer, Envelope request) {
        chunkReads.add(peer, request, this::readPage);
    }

    private ChunkPage readPage(ChunkRead read) {
        if (context.getState().isReloading()) {
            return awaitsBodySearch.getAsBoolean()
                    ? ChunkPages.readPage(context.getLog(), read, context.getPageBytes())
                    : ChunkPages.createRefusal(read);
        }
        boolean isTrimmed =
                read.getAfterPosition() < Math.min(context.getLog().getBase().getPosition(), read.getEndPosition());
        return isTrimmed && read.getContent() == ChunkRead.Content.BODIES
                ? readBodiesFromState(read)
                : ChunkPages.readPage(context.getLog(), read, context.getPageBytes());
    }

    /** Returns {@code fallback} for damage that is being repaired, because that repair waits for the search to end. */
    private <T> T readState(Supplier<T> read, T fallback) {
        try {
            return read.get();
        } catch (DamagedStoreException e) {
            if (!context.stateMachine().isRepairing()) {
                throw e;
            }
            return fallback;
        }
    }

    /** Reads bodies that lie before the log's base, after a trim or a snapshot. */
    private ChunkPage readBodiesFromState(ChunkRead read) {
        long endPosition = Math.min(context.getLog().getBase().getPosition(), read.getEndPosition());
        List<IndexEntry> entries = readState(
                () -> context.getState().scanPositions(read.getAfterPosition(), endPosition, STATE_BODY_PAGE_ENTRIES),
                List.of());
        BodyList.Builder bodies = BodyList.newBuilder();
        long throughPosition = endPosition;
        long byteCount = 0;
        for (int index = 0; index < entries.size() && byteCount < context.getPageBytes(); index++) {
            IndexEntry entry = entries.get(index);
            throughPosition = entry.position();
            StoredPayout payout = readState(
                    () -> context.getState().getPayout(entry.idempotencyKey()), StoredPayout.getDefaultInstance());
            ByteString body = payout.getBody().isEmpty() ? payout.getWithheldBody() : payout.getBody();
            if (!body.isEmpty()) {
                bodies.addBodies(body);
                byteCount += body.size();
            }
        }
        return ChunkPage.newBuilder()
                .setAfterPosition(read.getAfterPosition())
                .setThroughPosition(throughPosition)
                .addChunks(LogChunk.newBuilder().setBodies(bodies.build().toByteString()))
                .setLast(true)
                .build();
    }
}
