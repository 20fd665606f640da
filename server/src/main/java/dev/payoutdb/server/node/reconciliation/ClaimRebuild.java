package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.ClaimScan;
import dev.payoutdb.core.proto.ClaimScanReply;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/** Restores the claims that a forced failover lost, from the payouts of all shards. */
final class ClaimRebuild {
    private static final long REQUEST_TIMEOUT_MS = 1_500;

    /** Bounds the connections that open at once. All claim shards use the same order, so that they share each scan. */
    private static final int MAX_PARALLEL_SCANS = 64;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final Runnable onRebuilt;
    private final ClaimFence fence;
    private int nextShard;
    private int runningScanCount;

    ClaimRebuild(ShardContext context, Scope scope, CommitLog commitLog, PayoutAppender appender, Runnable onRebuilt) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.onRebuilt = onRebuilt;
        fence = ClaimFence.newBuilder()
                .setClaimShard(context.shard())
                .setMinimumEpoch(context.getState()
                        .getLedgers()
                        .findOpenForced()
                        .orElseThrow()
                        .getEpoch())
                .build();
    }

    void start() {
        startNextScans();
    }

    private void startNextScans() {
        while (runningScanCount < MAX_PARALLEL_SCANS
                && nextShard < context.getTopology().getShardCount()) {
            runningScanCount++;
            new ShardScan(nextShard++).requestFromAllNodes();
        }
        if (runningScanCount == 0) {
            onRebuilt.run();
        }
    }

    /** The scan of one shard. Only its primary answers, so all nodes are asked until one has, and after a timeout. */
    private final class ShardScan {
        private final int shard;
        private long afterPosition;
        private Cancellable retry = () -> {};
        private boolean awaitingPage;

        ShardScan(int shard) {
            this.shard = shard;
        }

        void requestFromAllNodes() {
            requestPage(context.getTopology().getNodes(shard).stream()
                    .map(ProcessSpec::name)
                    .toList());
        }

        private void requestPage(List<String> nodes) {
            long position = afterPosition;
            awaitingPage = true;
            retry = scope.schedule(REQUEST_TIMEOUT_MS, this::requestFromAllNodes);
            for (String node : nodes) {
                scope.request(
                        node,
                        Envelope.newBuilder()
                                .setShard(shard)
                                .setClaimScan(
                                        ClaimScan.newBuilder().setFence(fence).setAfterPosition(position)),
                        REQUEST_TIMEOUT_MS,
                        reply -> {
                            if (awaitingPage && position == afterPosition) {
                                receivePage(node, reply.getClaimScanReply());
                            }
                        },
                        () -> {});
            }
        }

        private void receivePage(String primary, ClaimScanReply page) {
            awaitingPage = false;
            retry.cancel();
            afterPosition = page.getNextPosition();
            page.getClaimsList().forEach(appender::claimKey);
            commitLog.awaitAllApplied(() -> {
                if (!page.getLast()) {
                    requestPage(List.of(primary));
                } else {
                    runningScanCount--;
                    startNextScans();
                }
            });
        }
    }
}
