package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;

/**
 * Times how long each shard has been unable to take writes. Writes are held for as long as a failover may take, and refused
 * after that. It counts ticks instead of elapsed time, so that a pause of this router is no outage.
 */
final class ShardOutages {
    private static final long TICK_MS = 100;
    private static final long MIN_HOLD_MS = 5_000;

    private final Environment environment;
    private final NodeDirectory directory;
    private final long[] outageMsByShard;

    ShardOutages(Environment environment, NodeDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        outageMsByShard = new long[environment.getTopology().getShardCount()];
    }

    void start() {
        environment.loop().schedule(TICK_MS, () -> {
            countOutages();
            start();
        });
    }

    private void countOutages() {
        long nowMs = environment.loop().monotonicMillis();
        for (int shard = 0; shard < outageMsByShard.length; shard++) {
            if (directory.isWritable(shard)) {
                outageMsByShard[shard] = 0;
                continue;
            }
            NodeState primary = directory.findPrimary(shard);
            boolean beginsWithSilence = outageMsByShard[shard] == 0 && primary != null && !primary.isAnswering(nowMs);
            outageMsByShard[shard] += beginsWithSilence ? NodeState.OVERDUE_AFTER_MS : TICK_MS;
            directory.refreshShard(shard);
        }
    }

    /** Returns whether the writes that need {@code shard} are refused at once. */
    boolean isDown(int shard) {
        return outageMsByShard[shard] >= getHoldLimitMs() && !directory.isWritable(shard);
    }

    /** Returns how long a failover may take. */
    long getHoldLimitMs() {
        return Math.max(MIN_HOLD_MS, 2 * environment.getSetting(Setting.FAILURE_TIMEOUT_MS));
    }

    /** Returns whether {@code shard} is down and has no primary that could list it. */
    boolean lacksPrimary(int shard) {
        NodeState primary = directory.findPrimary(shard);
        return isDown(shard)
                && (primary == null
                        || !primary.hasRole(NodeStatus.Role.PRIMARY)
                        || directory.findPrimaryPath(shard) == null);
    }

    String describeOutage(int shard) {
        return "Shard %d has taken no writes for %d s. %s Send the same request again later."
                .formatted(
                        shard,
                        outageMsByShard[shard] / 1_000,
                        directory.findWriteRefusal(shard).orElse(""));
    }
}
