package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A follower's side of replication: it pulls committed chunks from the primary, or from a peer while there is none. */
public final class LogFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(LogFetcher.class);
    private static final long REPLY_TIMEOUT_MS = 1_500;
    private static final long MAX_UNAPPLIED_POSITIONS = 100_000;

    /** The source builds a reply in one task, during which it commits nothing. */
    private static final int MAX_PAGES = 2;

    private final ShardContext context;
    private final Scope scope;
    private final Supplier<Optional<String>> sourceSelector;
    private final SnapshotLoader snapshotLoader;
    private Cancellable nextFetch = () -> {};
    private boolean awaitingReply;
    private boolean madeProgress;
    private long requestId;
    private long lastFetchAtMs = ShardContext.NEVER_MS;

    /** Shrinks after a timeout, so that repeated requests do not flood a slow link. */
    private int maxBytes;

    public LogFetcher(
            ShardContext context,
            Scope scope,
            SnapshotLoader snapshotLoader,
            Supplier<Optional<String>> sourceSelector) {
        this.context = context;
        this.scope = scope;
        this.snapshotLoader = snapshotLoader;
        this.sourceSelector = sourceSelector;
        requestId = context.environment().createRandomId();
        maxBytes = context.getPageBytes();
    }

    /** Sends a fetch now, in place of any that is outstanding. */
    public void fetch() {
        nextFetch.cancel();
        awaitingReply = false;
        // A lost state applies nothing, and only a fetch tells it that the primary has searched the log.
        boolean hasCapacity = snapshotLoader.awaitsBodySearch()
                || context.getLog().getCommittedPosition()
                                - context.getState().getApplied().getPosition()
                        < MAX_UNAPPLIED_POSITIONS;
        Optional<String> source =
                hasCapacity && !snapshotLoader.blocksFetches() ? sourceSelector.get() : Optional.empty();
        if (source.isEmpty()) {
            nextFetch =
                    scope.schedule(hasCapacity ? context.getSetting(Setting.HEARTBEAT_INTERVAL_MS) : 10, this::fetch);
            return;
        }
        awaitingReply = true;
        madeProgress = false;
        lastFetchAtMs = context.getMonotonicMs();
        context.send(
                source.get(),
                context.createMessage()
                        .setRequestId(++requestId)
                        .setFetch(Fetch.newBuilder()
                                .setCommitted(context.getCommitted())
                                .setIncarnation(context.messenger().getIncarnation())
                                .setMaxBytes(maxBytes)));
        nextFetch = scope.schedule(REPLY_TIMEOUT_MS, () -> {
            maxBytes = Math.max(maxBytes / 2, context.getPageBytes() / 16);
            fetch();
        });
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

    /** Uses any reply that continues the log, also a late one. */
    public void receive(String source, Envelope envelope) {
        FetchReply reply = envelope.getFetchReply();
        if (snapshotLoader.blocksFetches() || !reply.getPrevious().equals(context.getCommitted())) {
            return;
        }
        boolean isLatest = envelope.getRequestId() == requestId;
        if (reply.getResult() != FetchReply.Result.CHUNKS) {
            if (isLatest && reply.getResult() == FetchReply.Result.DIVERGED) {
                snapshotLoader.archiveDivergedData();
            } else if (isLatest) {
                recordSearch(reply);
                snapshotLoader.load(source);
            }
            return;
        }
        if (reply.getChunksCount() > 0) {
            madeProgress = true;
            if (!context.stateMachine().isRepairing()) {
                snapshotLoader.discardStagedRows();
            }
            reply.getChunksList().forEach(this::storeChunk);
            context.stateMachine()
                    .commitThrough(Protos.getLastPosition(reply.getChunksList().getLast()));
        } else if (!isLatest) {
            return;
        }
        recordSearch(reply);
        context.stateMachine().trimLog(reply.getTrimPosition());
        maxBytes = Math.min(Math.max(maxBytes, 1) * 4, MAX_PAGES * context.getPageBytes());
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

    /** The search also covers the chunks of {@code reply}, which the primary has itself. */
    private void recordSearch(FetchReply reply) {
        snapshotLoader
                .getDiscardGuard()
                .recordSearch(reply.getSearchedEpoch(), context.getLog().getCommittedPosition());
    }

    /** Keeps an own copy that has its bodies, which may be the last ones, and removes only a tail of another epoch. */
    private void storeChunk(LogChunk chunk) {
        ShardLog log = context.getLog();
        long position = chunk.getFirstPosition();
        if (position <= log.getEnd().getPosition()) {
            if (log.getEpochAt(position) == chunk.getEpoch()) {
                if (log.areBodiesMissing(position)) {
                    log.replaceChunk(chunk);
                }
                return;
            }
            LOG.info("Archiving the uncommitted log tail after position={}", position - 1);
            log.archiveAfter(position - 1);
            log.truncateAfter(position - 1);
        }
        log.append(chunk);
    }
}
