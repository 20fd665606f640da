package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.Restore;
import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Decides when an epoch follows a restore, and numbers it. See journal/restores.md. */
final class RestoreEpochs {
    /** Outlasts the part of another node's forced candidacy in which it sends no heartbeat. */
    private static final long CONTESTED_DELAY_MS = 5_000;

    private static final long WARNING_DELAY_MS = 5_000;

    private final ShardContext context;
    private final long createdAtMs;

    RestoreEpochs(ShardContext context) {
        this.context = context;
        createdAtMs = context.getMonotonicMs();
    }

    /**
     * Returns whether this node holds a restored backup that should start a new history now. All witnesses must be empty,
     * apart from what interrupted attempts have left.
     */
    boolean isBackupDue(List<WitnessStatus> statuses) {
        StateHeaderOrBuilder header = context.getState().getHeader();
        if (!header.hasRestoredFrom() || statuses.size() < SealQuorum.WITNESS_COUNT) {
            return false;
        }
        long backoffMs = context.getSetting(Setting.CANDIDATE_BACKOFF_MS)
                * context.getTopology().getNodes(context.shard()).stream()
                        .map(ProcessSpec::name)
                        .toList()
                        .indexOf(context.getName());
        return statuses.stream()
                .allMatch(status -> isEmpty(status)
                        && status.getSilenceMs() >= backoffMs + (status.getHeartbeatSeen() ? CONTESTED_DELAY_MS : 0));
    }

    /** An attempt first resets a witness's log to the backup's position, and then appends one epoch start after those of earlier attempts. */
    private boolean isEmpty(WitnessStatus status) {
        LogSummary log = status.getLog();
        LogPoint applied = context.getState().getApplied();
        long attemptCount = log.getEpochStartsList().stream()
                .filter(start -> start.getEpoch() > applied.getEpoch())
                .count();
        return log.getEndPosition() == 0
                || ((status.getForcedEpoch() > applied.getEpoch() || status.getEmptySinceReadmission())
                        && LogSummaries.contains(log, applied)
                        && log.getEndPosition() == applied.getPosition() + attemptCount);
    }

    /** Returns the witnesses for which a restored backup has been waiting. One of another history has no status. */
    List<String> listBlockingWitnesses(Map<String, WitnessStatus> statuses) {
        if (!context.getState().getHeader().hasRestoredFrom()
                || context.getMonotonicMs() - createdAtMs < WARNING_DELAY_MS) {
            return List.of();
        }
        return context.getWitnesses("").stream()
                .filter(witness -> Optional.ofNullable(statuses.get(witness))
                        .filter(this::isEmpty)
                        .isEmpty())
                .toList();
    }

    /** Marks {@code start} if the state is from a backup, or its assumption is disproved. */
    EpochStart addRestore(EpochStart start, PromotionPlan plan) {
        return findRestore(plan)
                .map(restore -> start.toBuilder()
                        .setRestore(restore)
                        .setCause(plan.isForced() && !restore.hasBackup() ? plan.cause() : PromotionCause.RESTORE)
                        .build())
                .orElse(start);
    }

    /**
     * Returns the epoch after {@code highestEpoch}. A restore takes the Unix time in seconds, which is above every epoch
     * of a lost history, also of one that an earlier restore began. So does a forced failover after a rollback, because running gateways
     * and routers may know later epochs than any node.
     *
     * @param areCoordinatorsOld whether a node has committed an epoch that neither the coordinators nor the witnesses know
     */
    long selectEpoch(long highestEpoch, boolean areCoordinatorsOld, PromotionPlan plan) {
        return findRestore(plan).isPresent() || (areCoordinatorsOld && plan.isForced())
                ? Math.max(highestEpoch + 1, TimeUnit.MILLISECONDS.toSeconds(context.getWallClockMs()))
                : highestEpoch + 1;
    }

    private Optional<Restore> findRestore(PromotionPlan plan) {
        StateHeaderOrBuilder header = context.getState().getHeader();
        if (plan.isForced() && header.hasRestoredFrom()) {
            return Optional.of(
                    Restore.newBuilder().setBackup(header.getRestoredFrom()).build());
        }
        return context.getState()
                .getLedgers()
                .findDisproved()
                .map(ledger -> Restore.newBuilder()
                        .setDisprovedEpoch(ledger.getEpoch())
                        .build());
    }
}
