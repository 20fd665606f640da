package dev.payoutdb.server.router.api.health;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Detects shards that should be paying and settle nothing, so that a cause without a rule of its own still shows. */
final class PaymentProgress {
    static final long CLUSTER_TIMEOUT_MS = 30_000;
    /** Applies while other shards make progress. Under a low bank quota, the shards take turns. */
    static final long SHARD_TIMEOUT_MS = 300_000;

    private record Observation(long settledCount, boolean waiting, long sinceMs) {}

    private final Map<Integer, Observation> observations = new HashMap<>();
    private long lastProgressAtMs = Long.MIN_VALUE;

    /** Records the shards' counts, and returns the stalled shards. */
    Set<Integer> observeShards(List<ShardView> shards, long nowMs) {
        shards.forEach(shard -> shard.confirmedStatus()
                .ifPresentOrElse(
                        status -> observeShard(shard.shard(), status, nowMs),
                        () -> observations.remove(shard.shard())));
        long timeoutMs = lastProgressAtMs > nowMs - CLUSTER_TIMEOUT_MS ? SHARD_TIMEOUT_MS : CLUSTER_TIMEOUT_MS;
        return Set.copyOf(Maps.filterValues(observations, last -> last.waiting() && nowMs - last.sinceMs() >= timeoutMs)
                .keySet());
    }

    private void observeShard(int shard, NodeStatus node, long nowMs) {
        PrimaryStatus status = node.getPrimaryStatus();
        long settledCount = node.getAppliedPayoutCount()
                - status.getPendingCount()
                - status.getHeldCount()
                - status.getUncertainCount();
        boolean waiting = status.getState() == NodeStatus.ShardState.SERVING
                && !status.getOutboxPaused()
                && status.getOwedTotalsList().stream()
                                .filter(total -> total.getState() == PayoutState.PENDING
                                        && total.getGapStatus() != GapStatus.UNRESOLVED)
                                .mapToLong(total -> total.getCount())
                                .sum()
                        > status.getDelayedPayoutCount() + status.getHeldCount();
        Observation last = observations.get(shard);
        boolean progressed = last != null && last.settledCount() != settledCount;
        if (progressed) {
            lastProgressAtMs = nowMs;
        }
        if (last == null || progressed || last.waiting() != waiting) {
            observations.put(shard, new Observation(settledCount, waiting, nowMs));
        }
    }
}
