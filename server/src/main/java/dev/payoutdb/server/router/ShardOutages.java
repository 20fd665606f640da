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

    /** The part of each outage since a candidate last applied a record. */
    private final long[] stallMsByShard;

    /** The applied position of each shard's candidate at the last tick, or {@link #NO_CANDIDATE}. */
    private final long[] candidatePositionByShard;

    ShardOutages(Environment environment, NodeDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        outageMsByShard = new long[environment.getTopology().getShardCount()];
        stallMsByShard = new long[outageMsByShard.length];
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
            boolean hasProgressed = pollRecoveryProgress(shard);
            if (directory.isWritable(shard)) {
                outageMsByShard[shard] = 0;
                stallMsByShard[shard] = 0;
                continue;
            }
            NodeState primary = directory.findPrimary(shard);
            boolean beginsWithSilence = outageMsByShard[shard] == 0 && primary != null && !primary.isAnswering(nowMs);
            long elapsedMs = beginsWithSilence ? NodeState.OVERDUE_AFTER_MS : TICK_MS;
            outageMsByShard[shard] += elapsedMs;
            stallMsByShard[shard] = hasProgressed ? 0 : stallMsByShard[shard] + elapsedMs;
            directory.refreshShard(shard);
        }
    }

    /** Returns whether the candidate of {@code shard} has applied records since the last call. A new candidacy alone is no progress. */
    private boolean pollRecoveryProgress(int shard) {
        NodeState candidate = directory.findCandidate(shard);
        long previousPosition = candidatePositionByShard[shard];
        candidatePositionByShard[shard] =
                candidate == null ? NO_CANDIDATE : candidate.getStatus().getApplied().getPosition();
        return previousPosition != NO_CANDIDATE && candidatePositionByShard[shard] > previousPosition;
    }

    /** Returns whether the writes that need {@code shard} are refused at once. */
    boolean isDown(int shard) {
        return stallMsByShard[shard] >= getHoldLimitMs() && !directory.isWritable(shard);
    }

    /** Returns how long a read may be held while a recovery progresses, which is as long as a write. */
    long getReadDeadlineMs() {
        return Math.max(getHoldLimitMs(), environment.getSetting(Setting.WRITE_TIMEOUT_MS));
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
