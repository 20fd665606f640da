package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.ClaimScanReply;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.writes.WriteHandler;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the shards that lost claims in a forced failover which of their keys this shard's payouts use.
 *
 * <p>They share one scan of the position index. A page holds the keys of all claim shards, and the last few are cached.
 * The lowest requested position is served first, so scans that are behind merge with those ahead. Each task on the event
 * loop reads one slice of a page, or answers one request.
 */
public final class ClaimScanServer {
    /** A page has this many entries for each shard, so that it is about the size of a reply. */
    private static final int PAGE_ENTRIES_PER_SHARD = 500;

    private static final int MAX_PAGE_ENTRIES = 50_000;
    private static final int SLICE_ENTRIES = 1_000;
    private static final int CACHED_PAGE_COUNT = 3;
    private static final long CACHE_TIMEOUT_MS = 5_000;

    /** A request. Payouts after {@code endPosition} were committed behind its fence, and do not have to be read. */
    private record WaitingScan(String peer, Envelope request, long endPosition) {
        long getAfterPosition() {
            return request.getClaimScan().getAfterPosition();
        }
    }

    /** The keys of the positions {@code (afterPosition, throughPosition]}. They are committed, so they never change. */
    private static final class Page {
        private final long afterPosition;
        private final ListMultimap<Integer, String> keysByClaimShard = ArrayListMultimap.create();
        private long throughPosition;

        Page(long afterPosition) {
            this.afterPosition = afterPosition;
            throughPosition = afterPosition;
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final WriteHandler writeHandler;
    private final ShardState state;

    /** Each claim shard's newest request, which replaces its older ones. */
    private final Map<Integer, WaitingScan> waitingScans = new TreeMap<>();

    private final Deque<Page> cachedPages = new ArrayDeque<>();
    private Cancellable cacheExpiry = () -> {};
    private boolean running;

    public ClaimScanServer(ShardContext context, Scope scope, CommitLog commitLog, WriteHandler writeHandler) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.writeHandler = writeHandler;
        state = context.getState();
    }

    /** Fences the lost claims first, so that no payout that relies on one can commit behind the scan. */
    public void receive(String peer, Envelope request) {
        ClaimFence fence = request.getClaimScan().getFence();
        writeHandler.fenceClaims(fence);
        commitLog.confirmEpoch(() -> commitLog.awaitAllApplied(() -> {
            waitingScans.put(
                    fence.getClaimShard(),
                    new WaitingScan(peer, request, state.getApplied().getPosition()));
            if (!running) {
                running = true;
                cacheExpiry.cancel();
                scope.schedule(0, this::serveNext);
            }
        }));
    }

    private void serveNext() {
        for (Map.Entry<Integer, WaitingScan> entry : waitingScans.entrySet()) {
            for (Page page : cachedPages) {
                if (page.afterPosition == entry.getValue().getAfterPosition()) {
                    answerScan(entry.getKey(), entry.getValue(), page);
                    scope.schedule(0, this::serveNext);
                    return;
                }
            }
        }
        // An empty page would send the next request back to the same position.
        cachedPages.removeIf(page -> page.throughPosition == page.afterPosition);
        waitingScans.values().stream()
                .mapToLong(WaitingScan::getAfterPosition)
                .min()
                .ifPresentOrElse(position -> readSlice(new Page(position)), this::becomeIdle);
    }

    private void becomeIdle() {
        running = false;
        cacheExpiry = scope.schedule(CACHE_TIMEOUT_MS, cachedPages::clear);
    }

    private void readSlice(Page page) {
        ShardMap shardMap = context.getTopology().getShardMap();
        int pageEntries =
                Math.min(PAGE_ENTRIES_PER_SHARD * context.getTopology().getShardCount(), MAX_PAGE_ENTRIES);
        List<IndexEntry> entries = state.scanPositions(
                page.throughPosition,
                Long.MAX_VALUE,
                Math.min(SLICE_ENTRIES, pageEntries - page.keysByClaimShard.size()));
        for (IndexEntry entry : entries) {
            page.keysByClaimShard.put(shardMap.getClaimShard(entry.idempotencyKey()), entry.idempotencyKey());
        }
        page.throughPosition = entries.isEmpty()
                ? Math.max(page.throughPosition, state.getApplied().getPosition())
                : entries.getLast().position();
        if (!entries.isEmpty() && page.keysByClaimShard.size() < pageEntries) {
            scope.schedule(0, () -> readSlice(page));
            return;
        }
        if (cachedPages.size() == CACHED_PAGE_COUNT) {
            cachedPages.removeFirst();
        }
        cachedPages.addLast(page);
        scope.schedule(0, this::serveNext);
    }

    private void answerScan(int claimShard, WaitingScan scan, Page page) {
        waitingScans.remove(claimShard);
        ClaimScanReply.Builder reply = ClaimScanReply.newBuilder()
                .setNextPosition(page.throughPosition)
                .setLast(page.throughPosition >= scan.endPosition());
        for (String key : page.keysByClaimShard.get(claimShard)) {
            reply.addClaims(KeyClaim.newBuilder()
                    .setIdempotencyKey(key)
                    .setAccountId(state.getPayoutView(key).getEvidence().getAccountId()));
        }
        context.send(scan.peer(), Protos.createReply(scan.request()).setClaimScanReply(reply));
    }
}
