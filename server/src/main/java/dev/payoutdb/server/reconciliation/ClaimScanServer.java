package dev.payoutdb.server.reconciliation;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ClaimScan;
import dev.payoutdb.core.proto.ClaimScanReply;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.commit.CommitLog;
import dev.payoutdb.server.shard.ShardContext;
import dev.payoutdb.server.state.IndexEntry;
import dev.payoutdb.server.state.ShardState;
import dev.payoutdb.server.writes.WriteHandler;
import java.util.List;

/** Tells a shard that lost claims in a forced failover which of its keys this shard's payouts use. */
public final class ClaimScanServer {
    private static final int PAGE_ENTRIES = 20_000;

    private final ShardContext context;
    private final CommitLog commitLog;
    private final WriteHandler writeHandler;

    public ClaimScanServer(ShardContext context, CommitLog commitLog, WriteHandler writeHandler) {
        this.context = context;
        this.commitLog = commitLog;
        this.writeHandler = writeHandler;
    }

    /** Fences the lost claims first, so that no payout that relies on one can commit behind the scan. */
    public void receive(String peer, Envelope request) {
        ClaimScan scan = request.getClaimScan();
        writeHandler.fenceClaims(scan.getFence());
        commitLog.confirmEpoch(() -> commitLog.awaitAllApplied(
                () -> context.send(peer, Protos.createReply(request).setClaimScanReply(readPage(scan)))));
    }

    private ClaimScanReply readPage(ClaimScan scan) {
        ShardState state = context.getState();
        ShardMap shardMap = context.getTopology().getShardMap();
        List<IndexEntry> entries = state.scanPositions(scan.getAfterPosition(), Long.MAX_VALUE, PAGE_ENTRIES);
        ClaimScanReply.Builder reply = ClaimScanReply.newBuilder();
        for (IndexEntry entry : entries) {
            if (shardMap.getClaimShard(entry.idempotencyKey())
                    == scan.getFence().getClaimShard()) {
                reply.addClaims(KeyClaim.newBuilder()
                        .setIdempotencyKey(entry.idempotencyKey())
                        .setAccountId(state.getPayout(entry.idempotencyKey())
                                .getEvidence()
                                .getAccountId()));
            }
        }
        return entries.isEmpty()
                ? reply.setLast(true).build()
                : reply.setNextPosition(entries.getLast().position()).build();
    }
}
