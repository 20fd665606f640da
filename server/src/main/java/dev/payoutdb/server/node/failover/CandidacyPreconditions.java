package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether this node may take an epoch, and tells operators why it may not. */
final class CandidacyPreconditions {
    private static final Logger LOG = LoggerFactory.getLogger(CandidacyPreconditions.class);
    private static final long REPORT_LIFETIME_MS = 2_000;
    private static final String DATA_REMEDY = "See 'Damaged and foreign data' in the runbook.";

    private final ShardContext context;
    private String blocker = "";
    private String remedy = "";
    private boolean stopping;
    private long blockedAtMs = ShardContext.NEVER_MS;

    CandidacyPreconditions(ShardContext context) {
        this.context = context;
        context.environment().conditions().addSource(this::reportConditions);
    }

    boolean areMet(PromotionPlan plan, List<WitnessStatus> statuses) {
        if (context.getState().isReloading()) {
            return false;
        }
        recordBlocker(findBlocker(plan, statuses).orElse(""), DATA_REMEDY);
        return blocker.isEmpty();
    }

    /** Reports that there is no seal quorum, and that replaced processes answer under the names {@code witnesses}. */
    void reportReplacedWitnesses(List<String> witnesses) {
        if (!witnesses.isEmpty()) {
            recordBlocker(
                    "it has no seal quorum: the process that it reaches as %s is not the one that the last primary used"
                            .formatted(String.join(" and ", witnesses)),
                    "Give this node a topology file with the name and address that the last primary had for that witness, or start the third witness. Stop no witness, and do not force a failover while those in use can return.");
        }
    }

    void reportOldWitnessDisks(long witnessEndPosition, String node, long committedPosition) {
        recordBlocker(
                "node=%s has committed position=%d, but the witnesses' logs end at position=%d, so they seem to run on old disks"
                        .formatted(node, committedPosition, witnessEndPosition),
                "Keep the nodes running with their data. Stop the witnesses, and start them on their current disks. Only if those are lost, start every node of the shard, because a stopped one may have later payouts, and force a failover if this stays. See 'Damaged and foreign data' in the runbook.");
    }

    void reportFork(LogPoint committed) {
        recordBlocker(
                "its log up to epoch=%d position=%d is an abandoned history, which two witnesses contradict"
                        .formatted(committed.getEpoch(), committed.getPosition()),
                "Start the shard's other nodes, which have the later payouts. Keep this node's data, and do not force a failover to it while one of them can return.");
    }

    void reportUnfinishedForcedEpoch(long forcedEpoch) {
        recordBlocker(
                "the forced failover of epoch=%d has not completed, which rules out an ordinary failover"
                        .formatted(forcedEpoch),
                "If its command has ended, force the failover again. See 'Forced failover' in the runbook.");
    }

    /** Reports the witness {@code groups} that a candidacy waits for. */
    void reportAwaitedGroups(List<String> groups) {
        recordBlocker(
                "a forced failover that the coordinators have forgotten may have moved the shard to witness_group=%s, which does not answer"
                        .formatted(String.join(" or ", groups)),
                "Start two witnesses of each such group. Unless the coordinators were formatted, it is enough to start every node of the shard, or to declare the site of the missing ones lost. Force a failover only as the last resort.");
    }

    /** Reports the {@code witnesses} that keep a restored backup from starting its history. */
    void reportRestoreBlockers(List<String> witnesses) {
        if (!witnesses.isEmpty()) {
            recordBlocker(
                    "it holds a restored backup, which starts only when all three witnesses are empty. These have data or do not answer: "
                            + String.join(", ", witnesses),
                    "If the whole cluster is being restored, move each one's data directory away, run payoutdb restore for it, and start it.");
        }
    }

    private void recordBlocker(String cause, String causeRemedy) {
        String previous = blocker;
        blocker = cause;
        remedy = causeRemedy;
        blockedAtMs = context.getMonotonicMs();
        if (!blocker.isEmpty() && !blocker.equals(previous)) {
            LOG.warn("This node takes no epoch, because {}", blocker);
        }
    }

    void markStopping() {
        stopping = true;
    }

    Optional<String> findBlocker(PromotionPlan plan, List<WitnessStatus> statuses) {
        if (stopping) {
            return Optional.of("it is stopping");
        }
        if (!context.environment().network().isReachableByName()) {
            return Optional.of(
                    "no peer has reached it at the address that the peer's topology file gives for its name");
        }
        if (context.stateMachine().findDamage().isPresent()
                && !plan.isForced()
                && plan.cause() != PromotionCause.OPERATOR_FAILOVER) {
            return Optional.of("its state is damaged and not yet repaired");
        }
        if (context.historyGuard().hasMissedUpgrade()
                && !plan.isForced()
                && plan.cause() != PromotionCause.OPERATOR_FAILOVER) {
            return Optional.of(
                    "its data is still that of release 0.3.0, which may be another cluster's. Start another node, or name this one in payoutdb failover if its directory is this cluster's");
        }
        if (context.historyGuard().isOriginDisputed() && plan.trigger() != PromotionTrigger.OPERATOR_REQUEST) {
            return Optional.of(
                    "its data of release 0.3.0 is another cluster's than that of other nodes. Start the remaining nodes, or name this one in payoutdb failover if its directory is this cluster's");
        }
        boolean startsNewCluster = !plan.isForced()
                && context.getLog().getCommittedPosition() == 0
                && statuses.stream().allMatch(status -> status.getLog().getEndPosition() == 0);
        List<String> nodes = context.historyGuard().findNodesNotKnownEmpty();
        if (startsNewCluster && !nodes.isEmpty()) {
            return Optional.of(
                    "the witnesses are empty, and a new history starts only when every node is empty too. These nodes have data or do not answer: "
                            + String.join(", ", nodes));
        }
        if (startsNewCluster && statuses.stream().anyMatch(WitnessStatus::getFormattedForRestore)) {
            return Optional.of(
                    "the witnesses were formatted by a restore, and no node holds the backup. Stop the shard's nodes, move their data directories away, and run payoutdb restore for each");
        }
        return Optional.empty();
    }

    private void reportConditions(Conditions.Sink sink) {
        if (!blocker.isEmpty() && context.getMonotonicMs() - blockedAtMs <= REPORT_LIFETIME_MS) {
            sink.add(
                    "candidacy_blocked",
                    Severity.WARNING,
                    context.getName(),
                    "It cannot become the primary, because %s.".formatted(blocker),
                    remedy);
        }
    }
}
