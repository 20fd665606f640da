package dev.payoutdb.server.router;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the follower that is expected to answer a read soonest. */
final class ReplicaSelector {
    private static final int MAX_FOLLOWER_ATTEMPTS = 3;
    /** A follower that is not lagging keeps within this staleness while it receives reads. */
    private static final long ACTIVE_STALENESS_MS = 500;

    private static final double WAIT_COST_MS = 20;
    private static final double OUTSTANDING_READ_COST_MS = 0.02;
    /**
     * Of the followers whose costs are this close to the lowest, every router chooses the same one. Its messages then carry
     * more queries, and only it asks the primary for proofs. The margin exceeds the delay that batching adds to a round trip.
     */
    private static final double AFFINITY_MS = 6;

    /** A lagging follower may answer, but a current one that is as near gives a more useful answer. */
    private static final double LAG_COST_MS = 2 * AFFINITY_MS;

    private final NodeDirectory directory;

    ReplicaSelector(NodeDirectory directory) {
        this.directory = directory;
    }

    /** Returns null if no follower that {@code read} has not tried is likely to answer it. */
    @Nullable
    NodeState selectFollower(ShardRead read, long nowMs) {
        if (read.triedNodes.size() >= MAX_FOLLOWER_ATTEMPTS) {
            return null;
        }
        NodeState primary = directory.findPrimary(read.shard);
        List<NodeState> nodes = directory.getNodes(read.shard);
        double[] costsMs = new double[nodes.size()];
        double lowestCostMs = Double.POSITIVE_INFINITY;
        for (int index = 0; index < costsMs.length; index++) {
            NodeState node = nodes.get(index);
            costsMs[index] = node.equals(primary) ? Double.POSITIVE_INFINITY : estimateCostMs(read, node, nowMs);
            lowestCostMs = Math.min(lowestCostMs, costsMs[index]);
        }
        NodeState selected = null;
        for (int index = 0; index < costsMs.length; index++) {
            if (costsMs[index] < lowestCostMs + AFFINITY_MS
                    && (selected == null || getRank(nodes.get(index)) < getRank(selected))) {
                selected = nodes.get(index);
            }
        }
        return selected;
    }

    /** A hash, so that the shards' preferred followers are spread over the machines. */
    private static int getRank(NodeState node) {
        return HashCommon.murmurHash3(node.name.hashCode());
    }

    private static double estimateCostMs(ShardRead read, NodeState node, long nowMs) {
        if (node.suspected || node.isSilent(nowMs) || read.triedNodes.contains(node)) {
            return Double.POSITIVE_INFINITY;
        }
        return node.getRoundTripMs()
                + estimateWaitMs(read, node, nowMs)
                + node.outstandingReadCount * OUTSTANDING_READ_COST_MS;
    }

    private static double estimateWaitMs(ShardRead read, NodeState node, long nowMs) {
        // A claim is first sought on any follower, because its existence needs no freshness.
        long maxStalenessMs = read.wasBehind ? read.getStrictestLimitMs() : read.maxStalenessMs;
        boolean reached = read.tokenPoints.isEmpty() || node.hasApplied(read.tokenPoints.getLast());
        boolean fresh = maxStalenessMs == ShardRead.UNLIMITED
                || node.isFreshWithin(maxStalenessMs, nowMs)
                || (!node.isLagging() && maxStalenessMs >= ACTIVE_STALENESS_MS);
        if (reached && fresh) {
            return node.isLagging() ? LAG_COST_MS : 0;
        }
        if (!node.isLagging()) {
            return read.waitTimedOut ? Double.POSITIVE_INFINITY : WAIT_COST_MS;
        }
        // A row that one follower found changed is probably changed for every lagging follower.
        return node.followsChanges() && !read.wasBehind ? WAIT_COST_MS + LAG_COST_MS : Double.POSITIVE_INFINITY;
    }
}
