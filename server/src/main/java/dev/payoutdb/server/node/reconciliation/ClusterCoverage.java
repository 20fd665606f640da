package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptNotice;
import dev.payoutdb.server.node.outbox.OutageGuard;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Has a bank's log read after an outage. A manual payment that names another account than its payout reaches this
 * shard only through the shard of its key, so the other shards must read the log too.
 */
final class ClusterCoverage implements OutageGuard.LogReader {
    private record PeerLog(String provider, int shard) {}

    /** A shard has one request at a time, so that later ones cannot starve it. */
    private static final class PeerRead {
        long confirmedUntilMs = Long.MIN_VALUE;
        long neededAtMs;
        boolean isRequested;
    }

    /** A request that nobody has repeated for this long is given up. */
    private static final long REQUEST_TIMEOUT_MS = 5_000;

    private final ShardContext context;
    private final ReceiptLogFollower follower;
    private final ReceiptNotices notices;
    private final Map<PeerLog, PeerRead> peerReads = new HashMap<>();

    ClusterCoverage(ShardContext context, ReceiptLogFollower follower, ReceiptNotices notices) {
        this.context = context;
        this.follower = follower;
        this.notices = notices;
    }

    @Override
    public boolean requestOwnCoverage(String provider, long untilMs) {
        return follower.requestCoverage(ReceiptNotice.newBuilder()
                .setCoverageProvider(provider)
                .setCoverageAgeMs(context.getMonotonicMs() - untilMs)
                .build());
    }

    @Override
    public Set<Integer> requestPeerCoverage(String provider, long untilMs) {
        Set<Integer> lateShards = new TreeSet<>();
        for (int shard = 0; shard < context.getTopology().getShardCount(); shard++) {
            PeerRead read = peerReads.computeIfAbsent(new PeerLog(provider, shard), _ -> new PeerRead());
            if (shard != context.shard() && read.confirmedUntilMs < untilMs) {
                lateShards.add(shard);
                requestRead(provider, shard, read, untilMs);
            }
        }
        return lateShards;
    }

    private void requestRead(String provider, int shard, PeerRead read, long untilMs) {
        read.neededAtMs = context.getMonotonicMs();
        if (read.isRequested) {
            return;
        }
        read.isRequested = true;
        notices.awaitShardCoverage(
                shard,
                provider,
                untilMs,
                () -> {
                    boolean isObsolete = context.getMonotonicMs() - read.neededAtMs >= REQUEST_TIMEOUT_MS;
                    read.isRequested &= !isObsolete;
                    return isObsolete;
                },
                () -> {
                    read.isRequested = false;
                    read.confirmedUntilMs = Math.max(read.confirmedUntilMs, untilMs);
                });
    }
}
