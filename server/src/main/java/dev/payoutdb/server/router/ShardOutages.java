package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import java.util.Arrays;

/**
 * Times how long each shard has been unable to take writes. Requests are held while a candidate applies its gap, and refused
 * after a limit without such progress. It counts ticks instead of elapsed time, so that a pause of this router is no outage.
 */
final class ShardOutages {
    private static final long TICK_MS = 100;
    private static final long MIN_HOLD_MS = 5_000;
    private static final long NO_CANDIDATE = -1;

    private final Environment environment;
    private final NodeDirectory directory;
    private final long[] outageMsByShard;

    /** The time since a candidate of each shard last applied a record. */
    private final long[] stallMsByShard;

    /** The applied position of each shard's candidate at the last tick, or {@link #NO_CANDIDATE}. */
    private final long[] candidatePositionByShard;

    ShardOutages(Environment environment, NodeDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        outageMsByShard = new long[environment.getTopology().getShardCount()];
        stallMsByShard = new long[outageMsByShard.length];
        Arrays.fill(stallMsByShard, Integer.MAX_VALUE);
        candidatePositionByShard = new long[outageMsByShard.length];
        Arrays.fill(candidatePositionByShard, NO_CANDIDATE);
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
            stallMsByShard[shard] = pollRecoveryProgress(shard) ? 0 : stallMsByShard[shard] + TICK_MS;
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

    /** Returns whether the candidate of {@code shard} has applied records since the last call. A new candidacy alone is no progress. */
    private boolean pollRecoveryProgress(int shard) {
        NodeState candidate = directory.findCandidate(shard);
        long previousPosition = candidatePositionByShard[shard];
        candidatePositionByShard[shard] = candidate == null
                ? NO_CANDIDATE
                : candidate.getStatus().getApplied().getPosition();
        return previousPosition != NO_CANDIDATE && candidatePositionByShard[shard] > previousPosition;
    }

    /** Returns whether the writes that need {@code shard} are refused at once. */
    boolean isDown(int shard) {
        return outageMsByShard[shard] >= getHoldLimitMs() && !hasRecentProgress(shard) && !directory.isWritable(shard);
    }

    private boolean hasRecentProgress(int shard) {
        return stallMsByShard[shard] < getHoldLimitMs();
    }

    /** Returns how long a read of {@code shard} may be held. While a recovery progresses, that is as long as a write. */
    long getReadDeadlineMs(int shard) {
        return Math.max(
                getHoldLimitMs(), hasRecentProgress(shard) ? environment.getSetting(Setting.WRITE_TIMEOUT_MS) : 0);
    }

    /** Returns how long a failover may take without progress. */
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
