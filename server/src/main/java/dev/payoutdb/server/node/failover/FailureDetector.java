package dev.payoutdb.server.node.failover;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.FailureTimeouts;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node starts a candidacy. While the primary's heartbeats complete, it sends nothing. Otherwise it
 * polls the witnesses, and starts one when a seal quorum answers and two of them report that the primary has exited, or has been silent for the failure timeout.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    private static final long POLL_INTERVAL_MS = 50;

    private static final long RETRY_BACKOFF_MS = 500;
    private static final long REQUEST_LIFETIME_MS = 5_000;
    private static final long PREPARATION_LIFETIME_MS = 500;
    /** How long a witness's notice keeps the poll running. By then the follower suspects a dead primary by itself. */
    private static final long NOTICE_LIFETIME_MS = 500;

    private static final int MAX_DAMPING_FACTOR = 4;
    private static final long MAX_RECOVERY_ESTIMATE_MS = 10_000;
    private static final long WARNING_INTERVAL_MS = 10_000;
    /** A follower of a working primary can be ahead of the poll's last answers. */
    private static final long WARNING_DELAY_MS = 1_000;

    /** After a restart of the witnesses, the time that the last primary gets to come back. */
    private static final long COLD_START_DELAY_MS = 10_000;

    /** In a new cluster, the time that the topology's first node gets to start. */
    private static final long NEW_CLUSTER_DELAY_MS = 30_000;

    /** The node that the detector belongs to. */
    public interface Host {
        boolean isFollower();

        /** Returns the newest epoch that the node knows to have had an active primary. */
        long getKnownEpoch();

        /** Returns whether the node is a follower that has not heard of a completed heartbeat recently. */
        boolean suspectsPrimary();

        /** Returns the standby that the last primary announced, or an empty string. */
        String getAnnouncedStandby();

        /** Gives up the present role, and starts {@code candidacy}. */
        void startElection(Candidacy.Inputs candidacy);
    }

    private final ShardContext context;
    private final Scope scope;
    private final Host host;
    private final WitnessStatusPoller poller;
    private final CatchUp catchUp;
    private final DiskStallProbe diskProbe;
    private final RestoreEpochs restores;
    private final CandidacyPreconditions preconditions;
    private final PeerHistories peerHistories;
    private final GrantTimeout grantTimeout = new GrantTimeout();

    private @Nullable PromotionPlan requestedPlan;

    private Candidacy.EarlierAnswers precheckAnswers = Candidacy.EarlierAnswers.NONE;
    private long requestDeadlineMs;
    private long preparedAtMs = ShardContext.NEVER_MS;

    private long requestedEpoch;
    private long notBeforeMs = ShardContext.NEVER_MS;
    private boolean behindEvidence;
    private long behindSinceMs;
    private long warnedAtMs = ShardContext.NEVER_MS;

    private long notifiedAtMs = ShardContext.NEVER_MS;
    private long unsuspectedAtMs;
    /** The newest epoch whose holder this node has tried to succeed. That holder's exit starts no second candidacy. */
    private long challengedEpoch;

    /** The highest epoch of an abandoned history that a follower has shown to this node. */
    private long abandonedEpoch;

    public FailureDetector(ShardContext context, Scope scope, Host host) {
        this.context = context;
        this.scope = scope;
        this.host = host;
        restores = new RestoreEpochs(context);
        unsuspectedAtMs = context.getMonotonicMs();
        poller = new WitnessStatusPoller(context, scope, this::evaluatePoll);
        preconditions = new CandidacyPreconditions(context);
        peerHistories = new PeerHistories(context);
        catchUp = new CatchUp(context);
        diskProbe = new DiskStallProbe(context, scope);
        scope.onClose(catchUp::stop);
        scope.schedule(0, () -> scope.repeat(POLL_INTERVAL_MS, this::pollIfSuspected));
    }

    /** Starts a candidacy as soon as that is possible, without waiting for silence, unless someone else succeeds {@code epoch}. */
    public void requestPromotion(PromotionPlan plan, long epoch) {
        requestPromotion(plan, epoch, context.getMonotonicMs() + REQUEST_LIFETIME_MS);
    }

    /** No candidacy starts after {@code deadlineMs} on the monotonic clock. */
    void requestPromotion(PromotionPlan plan, long epoch, long deadlineMs) {
        requestedPlan = plan;
        requestedEpoch = epoch;
        requestDeadlineMs = deadlineMs;
        pollIfSuspected();
    }

    /** Handles an operator's request for a failover from {@code epoch}. */
    public void requestFailover(PromotionPlan plan, long epoch, Consumer<AdminResult> onReply) {
        if (plan.isForced()) {
            new ForcedPrecheck(context, scope, poller, plan, onReply, answers -> {
                        precheckAnswers = answers;
                        requestPromotion(plan, epoch);
                    })
                    .queryLogs();
        } else {
            requestPromotion(plan, epoch);
            onReply.accept(AdminResult.getDefaultInstance());
        }
    }

    /** Returns whether this node must catch up from a peer before it can start a candidacy. */
    public boolean isBehindEvidence() {
        return behindEvidence;
    }

    /** Delays the next candidacy, after one that failed. */
    public void backOff() {
        notBeforeMs = context.getMonotonicMs()
                + RETRY_BACKOFF_MS
                + context.environment().random().nextLong(RETRY_BACKOFF_MS);
    }

    /** Takes in a status that {@code witness} sent unasked. A silence is asked for again, because it may have ended since. */
    public void receiveNotice(String witness, WitnessStatus status) {
        if (!host.isFollower() || status.getPromise().getEpoch() < host.getKnownEpoch()) {
            return;
        }
        boolean wasSuspected = isPrimarySuspected();
        notifiedAtMs = context.getMonotonicMs();
        if (!wasSuspected) {
            poller.poll();
        }
        if (status.hasExitedMs()) {
            poller.observeStatus(witness, status, notifiedAtMs);
            evaluatePoll();
        }
    }

    /** Takes in the report that another follower sends to all nodes while it suspects the primary. */
    public void receiveFollowerReport(String node, FollowerReport report) {

        peerHistories.recordReport(node, report);
    }

    /** Reports that this process was running when it lost {@code epoch}, which lengthens the next failure timeout. */
    public void reportDeposed(long epoch) {
        poller.reportDeposed(epoch);
    }

    public void recordAbandonedEpoch(long epoch) {
        abandonedEpoch = Math.max(abandonedEpoch, epoch);
    }

    /** Records an {@code epoch} that a router or a gateway knew before the witnesses confirmed this node's, which is no later. */
    public void recordObservedEpoch(long epoch) {
        recordAbandonedEpoch(epoch);
        poller.recordObservedEpoch(epoch);
    }

    /**
     * Returns whether an abandoned history has reached the number {@code epoch}. Its node may have shown that number to routers and gateways,
     * which then ignore the primary of {@code epoch} until it takes a higher one.
     */
    public boolean isEpochAbandoned(long epoch) {
        return epoch <= abandonedEpoch;
    }

    private boolean isPrimarySuspected() {
        return host.suspectsPrimary()
                || (host.isFollower() && context.getMonotonicMs() - notifiedAtMs <= NOTICE_LIFETIME_MS);
    }

    /** Keeps the poll current for a switchover, and returns why this node could not start a candidacy now. */
    Optional<String> prepareCandidacy(PromotionTrigger trigger) {
        boolean wasPrepared = isPreparing();
        preparedAtMs = context.getMonotonicMs();
        if (!wasPrepared) {
            poller.poll();
        }
        // A primary that is stopping, damaged or degraded gains nothing from a refusal.
        boolean isOptional = trigger == PromotionTrigger.OPERATOR_REQUEST || trigger == PromotionTrigger.PREFERRED_SITE;
        boolean areCoordinatorsTooSlow = isOptional && !poller.probeQuorumWrite();
        List<WitnessStatus> statuses = poller.getStatuses();
        if (!SealQuorum.isSufficient(statuses, poller.getForcedEpoch())) {
            return Optional.of("it reaches no seal quorum of witnesses");
        }
        if (poller.hasCurrentRecord() && !poller.listAwaitedGroups().isEmpty()) {

            return Optional.of("it cannot tell yet which witness group is in use");
        }
        if (poller.hasLiveCandidate(host.getKnownEpoch())) {
            return Optional.of("another node's candidacy is in progress");
        }
        if (poller.hasCurrentRecord() && areCoordinatorsTooSlow) {
            return Optional.of("the coordinators do not complete a write in time");
        }
        return poller.hasCurrentRecord()
                ? preconditions.findBlocker(PromotionPlan.createAutomatic(PromotionCause.SWITCHOVER), statuses)
                : Optional.of("it reaches no coordinator that has a quorum");
    }

    private boolean isPreparing() {
        return context.getMonotonicMs() - preparedAtMs <= PREPARATION_LIFETIME_MS;
    }

    /** Has the nearest witness run the code of a gap's copy, unless a real copy may be running. */
    public void warmUpWitness() {
        if (host.isFollower() && !isPrimarySuspected() && requestedPlan == null) {
            catchUp.stop();
            catchUp.readSamplePages(scope, poller.getRecord().getWitnessGroup());
        }
    }

    /** Starts no further candidacy, because the process is about to stop. */
    public void disableCandidacies() {
        preconditions.markStopping();
    }

    private void dropExpiredRequest() {
        if (context.getMonotonicMs() > requestDeadlineMs) {
            requestedPlan = null;
        }
    }

    private void pollIfSuspected() {
        dropExpiredRequest();
        if (!isPrimarySuspected()) {
            unsuspectedAtMs = context.getMonotonicMs();
            peerHistories.clearHistories();
        }
        if (requestedPlan != null || isPreparing() || isPrimarySuspected()) {
            poller.poll();
        } else {
            behindEvidence = false;
            catchUp.stop();
        }
    }

    private void evaluatePoll() {
        dropExpiredRequest();
        List<WitnessStatus> statuses = poller.getStatuses();
        poller.setMissingRecord(Optional.empty());
        if (host.suspectsPrimary()) {
            context.forkDetector().observeWitnesses(context.describeHistory(), poller.listCurrentLogs());
        }
        if (requestedPlan != null
                && !requestedPlan.isForced()
                && statuses.stream().anyMatch(this::showsSuccessor)) {
            requestedPlan = null;
        }
        // A repeated request must not force a second failover. One whose first never committed is still needed.
        if (Math.max(context.getCommitted().getEpoch(), host.getKnownEpoch()) > requestedEpoch) {
            requestedPlan = null;
        }
        PromotionPlan plan = requestedPlan;
        if (plan != null && plan.cause() == PromotionCause.SWITCHOVER && poller.hasLiveCandidate(requestedEpoch)) {
            plan = null;
        }
        if (plan != null && plan.isForced() && poller.mayHaveLivePrimaryAfter(requestedEpoch, plan.witnessGroup())) {
            plan = null;
        }
        boolean mayStartCandidacy = isPrimarySuspected() && context.getMonotonicMs() >= notBeforeMs;
        if (plan == null && mayStartCandidacy && restores.isBackupDue(statuses)) {
            plan = PromotionPlan.createAutomatic(PromotionCause.FORCED_FAILOVER);
        }
        if (plan == null && mayStartCandidacy) {
            preconditions.reportRestoreBlockers(restores.listBlockingWitnesses(poller.getStatusesByWitness()));
        }
        if (plan == null || !plan.isForced()) {
            long forcedEpoch = poller.getForcedEpoch();
            if (!SealQuorum.isSufficient(statuses, forcedEpoch)) {
                if (poller.hasUnfinishedForcedEpoch(host.getKnownEpoch())) {
                    preconditions.reportUnfinishedForcedEpoch(forcedEpoch);
                } else {
                    preconditions.reportReplacedWitnesses(
                            poller.getMemberStatuses().listReplaced());
                }
                return;
            }
            LogSummary evidence = SealQuorum.selectEvidence(statuses, forcedEpoch);
            commitTrimmedRecords(evidence.getBase());
            behindSinceMs = behindEvidence ? behindSinceMs : context.getMonotonicMs();
            behindEvidence = !LogSummaries.contains(evidence, context.getCommitted());
            if (behindEvidence) {
                if (evidence.getEndPosition() > 0
                        && Ancestry.compare(context.describeHistory(), evidence) == Ancestry.DESCENDANT
                        && !context.getState().getHeader().hasRestoredFrom()) {
                    poller.setMissingRecord(Optional.of(context.getCommitted()));
                }
                warnBehindEvidence(evidence);
                return;
            }
        }
        if (plan == null && mayStartCandidacy) {
            plan = findAutomaticPlan(statuses);
        }
        if (plan != null
                && poller.hasCurrentRecord()
                && (plan.isForced() || isWitnessGroupKnown())
                && (plan.isForced() || !mayWitnessesLackCommits(statuses))
                && preconditions.areMet(plan, statuses)) {
            requestedPlan = null;
            challengedEpoch = poller.getHighestPromise().getEpoch();
            host.startElection(createInputs(plan, statuses));
        }
    }

    /** A witness that has returned with an abandoned history may have a higher epoch number, but no successor of the requested epoch. */
    private boolean showsSuccessor(WitnessStatus status) {
        return LogSummaries.getEnd(status.getLog()).getEpoch() > requestedEpoch
                && (status.getReadmitted()
                        || Ancestry.compare(context.getCommitted(), status.getLog()) == Ancestry.ANCESTOR);
    }

    private boolean isWitnessGroupKnown() {
        List<String> groups = poller.listAwaitedGroups();
        if (!groups.isEmpty() && poller.haveOtherGroupsHadTime()) {
            preconditions.reportAwaitedGroups(groups);
        }
        return groups.isEmpty();
    }

    /** Restarted witnesses cannot prove that their disks are current. A candidacy would discard what another node has beyond them. */
    private boolean mayWitnessesLackCommits(List<WitnessStatus> statuses) {
        SealAssumption assumption = SealQuorum.findAssumption(statuses, poller.getForcedEpoch());
        if (!isPrimarySuspected()
                || assumption == SealAssumption.NO_ASSUMPTION
                || assumption == SealAssumption.NEW_HISTORY) {
            return false;
        }
        LogSummary evidence = SealQuorum.selectEvidence(statuses, poller.getForcedEpoch());
        Optional<Map.Entry<String, LogSummary>> nodeAhead =
                peerHistories.findNodeAheadOf(evidence, poller.listCurrentLogs());
        nodeAhead.ifPresent(entry -> preconditions.reportOldWitnessDisks(
                evidence.getEndPosition(), entry.getKey(), entry.getValue().getEndPosition()));
        return nodeAhead.isPresent() || peerHistories.awaitsReports(context.getMonotonicMs() - unsuspectedAtMs);
    }

    private void warnBehindEvidence(LogSummary evidence) {
        if (context.getMonotonicMs() - behindSinceMs < WARNING_DELAY_MS
                || context.getState().getHeader().hasRestoredFrom()) {
            return;
        }
        if (host.suspectsPrimary() && context.forkDetector().isForked()) {
            preconditions.reportFork(context.getCommitted());
        } else if (host.suspectsPrimary()
                && PeerHistories.isAheadOf(context.describeHistory(), evidence, poller.listCurrentLogs())) {
            preconditions.reportOldWitnessDisks(
                    evidence.getEndPosition(),
                    context.getName(),
                    context.getCommitted().getPosition());
        } else if (context.getMonotonicMs() - warnedAtMs >= WARNING_INTERVAL_MS) {
            warnedAtMs = context.getMonotonicMs();
            LOG.warn(
                    "Cannot start a candidacy: the witnesses' evidence after position={} does not continue this node's position={}. Start a node that is further ahead. A forced failover would lose the records in between.",
                    evidence.getBase().getPosition(),
                    context.getCommitted().getPosition());
        }
    }

    /**
     * Commits this node's records up to {@code witnessBase}, because witnesses trim only committed ones. A primary that
     * crashed may have fsynced such records, but not their commit. Records without bodies may lack their epoch start.
     */
    private void commitTrimmedRecords(LogPoint witnessBase) {
        ShardLog log = context.getLog();
        if (witnessBase.getPosition() > log.getCommittedPosition()
                && LogSummaries.contains(log.getSummary(), witnessBase)
                && log.findEndOfWholeChunks(log.getCommittedPosition(), witnessBase.getPosition())
                        == witnessBase.getPosition()) {
            context.stateMachine().commitThrough(witnessBase.getPosition());
        }
    }

    private @Nullable PromotionPlan findAutomaticPlan(List<WitnessStatus> statuses) {
        EpochGrant holder = poller.getHighestPromise();
        boolean isNewCluster =
                statuses.stream().allMatch(status -> status.getLog().getEndPosition() == 0);
        if (isNewCluster
                && context.getTopology()
                        .getNodes(context.shard())
                        .getFirst()
                        .name()
                        .equals(context.getName())) {
            boolean isUncontested = holder.getEpoch() == 0 || holder.getNode().equals(context.getName());
            if (isUncontested) {
                return PromotionPlan.createAutomatic(PromotionCause.NEW_CLUSTER);
            }
        }
        if (holder.getNode().equals(context.getName())
                && context.getLog().getEnd().getEpoch() == holder.getEpoch()) {
            return PromotionPlan.createAutomatic(PromotionCause.RESTART);
        }
        long rankDelayMs = getRank(holder.getNode()) * context.getSetting(Setting.CANDIDATE_BACKOFF_MS);
        long silenceMs = getWitnessedSilenceMs(statuses);
        long timeoutMs = context.getSetting(Setting.FAILURE_TIMEOUT_MS) * getDampingFactor(statuses)
                + rankDelayMs
                + diskProbe.measureStallMs(silenceMs);
        long coldDelayMs = isNewCluster ? NEW_CLUSTER_DELAY_MS : COLD_START_DELAY_MS;
        long recoveryMs = estimateRecoveryMs(statuses);
        Predicate<WitnessStatus> reportsDeath = status -> reportsExit(status, holder, rankDelayMs)
                || status.getSilenceMs()
                        >= timeoutMs
                                + (status.getHeartbeatSeen() ? 0 : coldDelayMs)
                                + (status.getHolderSending() ? recoveryMs : 0);
        // A witness that a new candidate has yet to seal still reports the silence of that candidate's predecessor.
        boolean isHolderHeard = statuses.stream()
                .anyMatch(status ->
                        status.getPromise().equals(holder) && status.getHeartbeatSeen() && !reportsDeath.test(status));
        long deadCount = statuses.stream()
                .filter(status -> !isHolderHeard || status.getPromise().getEpoch() == holder.getEpoch())
                .filter(reportsDeath)
                .count();
        if (deadCount < 2) {
            poller.pollAtSilence(timeoutMs);
            catchUpIfLikelyDead(silenceMs, holder, statuses);
            return null;
        }
        return PromotionPlan.createAutomatic(
                isNewCluster ? PromotionCause.NEW_CLUSTER : PromotionCause.AUTOMATIC_FAILOVER);
    }

    /** A primary that still sends may be back before this node has applied its gap, and the standby's catch-up uses the wait. */
    private long estimateRecoveryMs(List<WitnessStatus> statuses) {
        long positionCount =
                SealQuorum.selectEvidence(statuses, poller.getForcedEpoch()).getEndPosition()
                        - context.getState().getApplied().getPosition();
        return Math.clamp(
                positionCount * 1_000 / context.getSetting(Setting.RECOVERY_POSITIONS_PER_SECOND),
                0,
                MAX_RECOVERY_ESTIMATE_MS);
    }

    /** Returns the silence that two witnesses report at least. */
    private static long getWitnessedSilenceMs(List<WitnessStatus> statuses) {
        return statuses.stream()
                .map(WitnessStatus::getSilenceMs)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }

    private void catchUpIfLikelyDead(long silenceMs, EpochGrant holder, List<WitnessStatus> statuses) {
        boolean isLikelyDead = silenceMs >= FailureTimeouts.getSuspicionMs(context.getTopology())
                || statuses.stream().anyMatch(status -> reportsExit(status, holder, 0));
        if (getRank(holder.getNode()) == 0 && isLikelyDead) {
            catchUp.start(poller.getStatusesByWitness(), poller.getForcedEpoch());
        }
    }

    private boolean reportsExit(WitnessStatus status, EpochGrant holder, long rankDelayMs) {
        return status.hasExitedMs()
                && status.getExitedMs() >= rankDelayMs
                && status.getPromise().equals(holder)
                && holder.getEpoch() > challengedEpoch;
    }

    /**
     * Returns 1, plus one for each recent failover whose old primary proved to be alive. A new primary has its heaviest work
     * just after its promotion, so on an overloaded machine one wrong suspicion would otherwise cause the next.
     */
    private static int getDampingFactor(List<WitnessStatus> statuses) {
        int falseFailoverCount = statuses.stream()
                .mapToInt(WitnessStatus::getFalseFailoverCount)
                .max()
                .orElse(0);
        return Math.min(1 + falseFailoverCount, MAX_DAMPING_FACTOR);
    }

    /** Returns 0 for the standby, and higher values for the later successors. */
    private int getRank(String primary) {
        List<String> successors = new ArrayList<>(context.getSuccessors(primary));
        if (successors.remove(host.getAnnouncedStandby())) {
            successors.addFirst(host.getAnnouncedStandby());
        }
        int rank = successors.indexOf(context.getName());
        return rank < 0 ? successors.size() : rank;
    }

    private Candidacy.Inputs createInputs(PromotionPlan plan, List<WitnessStatus> statuses) {
        long committedEpoch = Math.max(context.getCommitted().getEpoch(), peerHistories.getHighestEpoch());
        long issuedEpoch = Math.max(
                poller.getRecord().getGrant().getEpoch(),
                poller.getHighestPromise().getEpoch());
        long epoch = restores.selectEpoch(
                Math.max(poller.getHighestEpoch(), plan.isForced() ? committedEpoch : abandonedEpoch),
                committedEpoch > issuedEpoch,
                plan);
        ShardRecord previous = poller.getRecord();
        checkState(
                epoch > context.getState().getApplied().getEpoch(),
                "The candidacy's epoch=%s does not exceed the applied epoch=%s",
                epoch,
                context.getState().getApplied().getEpoch());
        ShardRecord record = ShardRecord.newBuilder()
                .setGrant(EpochGrant.newBuilder()
                        .setEpoch(epoch)
                        .setCandidacyId(context.environment().createRandomId())
                        .setNode(context.getName()))
                .setWitnessGroup(plan.selectWitnessGroup(previous))
                .setMembership(poller.getMemberStatuses().getMembership())
                .setForcedEpoch(plan.isForced() ? epoch : poller.getForcedEpoch())
                .build();
        long silenceMs =
                statuses.stream().mapToLong(WitnessStatus::getSilenceMs).min().orElse(0);
        long nowMs = context.getWallClockMs();
        if (committedEpoch == 0 && issuedEpoch == 0 && !plan.isForced()) {
            // No node, witness or coordinator knows an epoch of this shard, so the cluster is new.
            context.environment().clusterVersion().finalizeInitialVersion();
        }
        EpochStart.Builder start = EpochStart.newBuilder()
                .setPrimary(context.getName())
                .setCause(plan.cause())
                .setTrigger(plan.trigger())
                .setRulesVersion(context.environment().clusterVersion().getVersionInEffect())
                .setHistory(context.historyGuard().proposeHistory())
                .setOldPrimary(
                        poller.getHighestPromise().getEpoch() > 0
                                ? poller.getHighestPromise().getNode()
                                : previous.getGrant().getNode())
                .setAttribution(plan.attribution())
                .setTimeline(RecoveryTimeline.newBuilder()
                        .setLastHeartbeatAtMs(nowMs - silenceMs)
                        .setDetectedAtMs(nowMs));
        if (!plan.isForced()) {
            start.addAllSources(poller.listWaivedWitnesses());
        }
        if (plan.trigger() == PromotionTrigger.OPERATOR_REQUEST) {
            start.setSetPinned(!context.isInPreferredSite(context.getName()));
        }
        return new Candidacy.Inputs(
                record,
                previous.getWitnessGroup(),
                poller.getForcedEpoch(),
                plan.cause() == PromotionCause.SWITCHOVER ? requestedEpoch : 0,
                restores.addRestore(start.build(), plan),
                poller.getStatusesByWitness(),
                plan.lostWitnesses(),
                plan.isForced() && plan.trigger() == PromotionTrigger.OPERATOR_REQUEST
                        ? precheckAnswers
                        : Candidacy.EarlierAnswers.NONE,
                grantTimeout,
                catchUp);
    }
}
