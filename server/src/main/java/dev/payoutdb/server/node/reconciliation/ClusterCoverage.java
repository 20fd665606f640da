package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptNotice;
import dev.payoutdb.server.node.outbox.OutageGuard;
import dev.payoutdb.server.node.shard.ShardContext;

/**
 * Has the log of the bank in effect read after an outage. A manual payment that names another account than its payout reaches this
 * shard only through the shard of its key, so the other shards must read the log too.
 */
final class ClusterCoverage implements OutageGuard.LogReader {
    /** A shard that is down must not stop the payments of all others. This counts from the end of the shard's own read. */
    private static final long PEER_TIMEOUT_MS = 15_000;

    private final ShardContext context;
    private final ReceiptLogFollower follower;
    private final ReceiptNotices notices;

    private long requestedUntilMs = Long.MIN_VALUE;
    private long confirmedUntilMs = Long.MIN_VALUE;
    private long peerDeadlineMs = Long.MAX_VALUE;

    ClusterCoverage(ShardContext context, ReceiptLogFollower follower, ReceiptNotices notices) {
        this.context = context;
        this.follower = follower;
        this.notices = notices;
    }

    @Override
    public boolean requestOwnCoverage(long untilMs) {
        return follower.requestCoverage(ReceiptNotice.newBuilder()
                .setCoverageProvider(getProvider())
                .setCoverageAgeMs(context.getMonotonicMs() - untilMs)
                .build());
    }

    @Override
    public boolean requestClusterCoverage(long untilMs) {
        if (untilMs != requestedUntilMs) {
            requestedUntilMs = untilMs;
            peerDeadlineMs = Long.MAX_VALUE;
            notices.awaitCoverage(
                    getProvider(),
                    untilMs,
                    () -> requestedUntilMs != untilMs || hasPeerDeadlinePassed(),
                    _ -> confirmedUntilMs = Math.max(confirmedUntilMs, untilMs));
        }
        if (!requestOwnCoverage(untilMs)) {
            return false;
        }
        peerDeadlineMs = Math.min(peerDeadlineMs, context.getMonotonicMs() + PEER_TIMEOUT_MS);
        return confirmedUntilMs >= untilMs || hasPeerDeadlinePassed();
    }

    private boolean hasPeerDeadlinePassed() {
        return context.getMonotonicMs() >= peerDeadlineMs;
    }

    private String getProvider() {
        return context.getState().getConfiguration().getProvider();
    }
}
