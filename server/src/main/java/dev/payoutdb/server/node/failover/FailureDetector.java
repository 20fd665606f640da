package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node starts a candidacy. While the primary's heartbeats complete, it sends nothing. Otherwise it
 * surveys the witnesses, and starts one when two of them report silence and a seal quorum answers.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    private static final long POLL_INTERVAL_MS = 50;

    private static final long RETRY_BACKOFF_MS = 500;
    private static final long REQUEST_LIFETIME_MS = 5_000;
    private static final long DAMPING_WINDOW_MS = 30_000;
    private static final int MAX_DAMPING_FACTOR = 4;
    private static final long WARNING_INTERVAL_MS = 10_000;
    /** A follower of a working primary can be ahead of the survey's last answers. */
    private static final long WARNING_DELAY_MS = 1_000;

    /** After a restart of the witnesses, the time that the last primary gets to come back. */
    private static final long COLD_START_DELAY_MS = 10_000;

    /** In a new cluster, the time that the topology's first node gets to start. */
    private static final long NEW_CLUSTER_DELAY_MS = 30_000;

    /** The node that the detector belongs to. */
    public interface Host {
        /** Returns whether the node is a follower that has not heard of a completed heartbeat lately. */
        boolean suspectsPrimary();

        /** Returns the standby that the last primary announced, or an empty string. */
        String getAnnouncedStandby();

        /** Gives up the present role, and starts {@code candidacy}. */
        void startElection(Candidacy.Inputs candidacy);
    }

    private final ShardContext context;
    private final Host host;
    private final Survey survey;
    private final CatchUp catchUp;
    private final RestoreEpochs restores;
    private final CandidacyPreconditions preconditions;
    private final List<Long> epochChangesAtMs = new ArrayList<>();
    private @Nullable PromotionPlan requestedPlan;
    private long requestedAtMs;
    private long requestedEpoch;
    private long notBeforeMs = ShardContext.NEVER_MS;
    private boolean behindEvidence;
    private long behindSinceMs;
    private long warnedAtMs = ShardContext.NEVER_MS;

    private long observedEpoch;
    private long observedAtMs;

    public FailureDetector(ShardContext context, Scope scope, Host host) {
        this.context = context;
        this.host = host;
        restores = new RestoreEpochs(context);
        survey = new Survey(context, scope);
        preconditions = new CandidacyPreconditions(context);
        catchUp = new CatchUp(context);
        scope.onClose(catchUp::stop);
        scope.schedule(0, () -> scope.repeat(POLL_INTERVAL_MS, this::pollIfSuspected));
    }

    /** Stands as soon as that is possible, without waiting for silence, unless someone else succeeds {@code epoch}. */
    public void requestPromotion(PromotionPlan plan, long epoch) {
        requestedPlan = plan;
        requestedEpoch = epoch;
        requestedAtMs = context.getMonotonicMs();
        pollIfSuspected();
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

    private void pollIfSuspected() {
        if (requestedPlan != null && context.getMonotonicMs() - requestedAtMs > REQUEST_LIFETIME_MS) {
            requestedPlan = null;
        }
        if (requestedPlan != null || host.suspectsPrimary()) {
            survey.poll(this::evaluateSurvey);
        } else {
            behindEvidence = false;
            catchUp.stop();
        }
    }

    private void evaluateSurvey() {
        List<WitnessStatus> statuses = survey.getStatuses();
        if (statuses.stream()
                        .anyMatch(status -> LogSummaries.getEpochAt(
                                        status.getLog(), status.getLog().getEndPosition())
                                > requestedEpoch)
                && requestedPlan != null
                && !requestedPlan.isForced()) {
            requestedPlan = null;
        }
        // A repeated request must not force a second failover. One whose first never committed is still needed.
        if (context.getCommitted().getEpoch() > requestedEpoch) {
            requestedPlan = null;
        }
        PromotionPlan plan = requestedPlan;
        boolean mayStartCandidacy = host.suspectsPrimary() && context.getMonotonicMs() >= notBeforeMs;
        if (plan == null && mayStartCandidacy && restores.isBackupDue(statuses)) {
            plan = PromotionPlan.createAutomatic(PromotionCause.FORCED_FAILOVER);
        }
        if (plan == null || !plan.isForced()) {
            long forcedEpoch = survey.getForcedEpoch();
            if (!SealQuorum.isSufficient(statuses, forcedEpoch)) {
                return;
            }
            LogSummary evidence = SealQuorum.selectEvidence(statuses, forcedEpoch);
            commitTrimmedRecords(evidence.getBase());
            behindSinceMs = behindEvidence ? behindSinceMs : context.getMonotonicMs();
            behindEvidence = !LogSummaries.contains(evidence, context.getCommitted());
            if (behindEvidence) {
                warnBehindEvidence(evidence);
                return;
            }
        }
        if (plan == null && mayStartCandidacy) {
            plan = findAutomaticPlan(statuses);
        }
        if (plan != null && survey.hasCurrentRecord() && preconditions.areMet(plan, statuses)) {
            requestedPlan = null;
            catchUp.stop();
            host.startElection(createInputs(plan, statuses));
        }
    }

    private void warnBehindEvidence(LogSummary evidence) {
        if (context.getMonotonicMs() - warnedAtMs >= WARNING_INTERVAL_MS
                && context.getMonotonicMs() - behindSinceMs >= WARNING_DELAY_MS
                && !context.getState().getHeader().hasRestoredFrom()) {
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
                && LongStream.rangeClosed(log.getCommittedPosition() + 1, witnessBase.getPosition())
                        .noneMatch(log::areBodiesMissing)) {
            context.stateMachine().commitThrough(witnessBase.getPosition());
        }
    }

    private @Nullable PromotionPlan findAutomaticPlan(List<WitnessStatus> statuses) {
        EpochGrant holder = survey.getHighestPromise();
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
        long timeoutMs = context.getSetting(Setting.FAILURE_TIMEOUT_MS) * getDampingFactor(holder.getEpoch())
                + getRank(holder.getNode()) * context.getSetting(Setting.CANDIDATE_BACKOFF_MS);
        long coldDelayMs = isNewCluster ? NEW_CLUSTER_DELAY_MS : COLD_START_DELAY_MS;
        long silentCount = statuses.stream()
                .filter(status -> status.getSilenceMs() >= timeoutMs + (status.getHeartbeatSeen() ? 0 : coldDelayMs))
                .count();
        if (silentCount < 2) {
            catchUpIfLikelyDead(statuses, holder);
            return null;
        }
        return PromotionPlan.createAutomatic(
                isNewCluster ? PromotionCause.NEW_CLUSTER : PromotionCause.AUTOMATIC_FAILOVER);
    }

    private void catchUpIfLikelyDead(List<WitnessStatus> statuses, EpochGrant holder) {
        long suspicionMs = context.getSetting(Setting.FAILURE_TIMEOUT_MS) / 4;
        long silentCount = statuses.stream()
                .filter(status -> status.getSilenceMs() >= suspicionMs)
                .count();
        if (getRank(holder.getNode()) == 0 && silentCount >= 2) {
            catchUp.start(survey.getStatusesByWitness(), survey.getForcedEpoch());
        }
    }

    /**
     * Returns 1, plus one for each recent change of epoch. A new primary has its heaviest work just after its promotion, so
     * on an overloaded machine one wrong suspicion would otherwise cause the next.
     */
    private int getDampingFactor(long promisedEpoch) {
        long nowMs = context.getMonotonicMs();
        if (promisedEpoch > observedEpoch) {
            if (observedEpoch > 0 && nowMs - observedAtMs < DAMPING_WINDOW_MS) {
                epochChangesAtMs.add(nowMs);
            }
            observedEpoch = promisedEpoch;
        }
        observedAtMs = nowMs;
        epochChangesAtMs.removeIf(changedAtMs -> nowMs - changedAtMs > DAMPING_WINDOW_MS);
        return Math.min(1 + epochChangesAtMs.size(), MAX_DAMPING_FACTOR);
    }

    /** Returns 0 for the standby, and higher values for the nodes that stand in for it. */
    private int getRank(String primary) {
        List<String> successors = new ArrayList<>(context.getSuccessors(primary));
        if (successors.remove(host.getAnnouncedStandby())) {
            successors.addFirst(host.getAnnouncedStandby());
        }
        int rank = successors.indexOf(context.getName());
        return rank < 0 ? successors.size() : rank;
    }

    private Candidacy.Inputs createInputs(PromotionPlan plan, List<WitnessStatus> statuses) {
        long epoch = restores.selectEpoch(survey.getHighestEpoch(), plan);
        ShardRecord previous = survey.getRecord();
        ShardRecord record = ShardRecord.newBuilder()
                .setGrant(EpochGrant.newBuilder()
                        .setEpoch(epoch)
                        .setCandidacyId(context.environment().createRandomId())
                        .setNode(context.getName()))
                .setWitnessGroup(plan.witnessGroup().isEmpty() ? previous.getWitnessGroup() : plan.witnessGroup())
                .setForcedEpoch(plan.isForced() ? epoch : survey.getForcedEpoch())
                .build();
        long silenceMs =
                statuses.stream().mapToLong(WitnessStatus::getSilenceMs).min().orElse(0);
        long nowMs = context.getWallClockMs();
        EpochStart start = EpochStart.newBuilder()
                .setPrimary(context.getName())
                .setCause(plan.cause())
                .setTrigger(plan.trigger())
                .setHistory(context.historyGuard().proposeHistory())
                .setOldPrimary(
                        survey.getHighestPromise().getEpoch() > 0
                                ? survey.getHighestPromise().getNode()
                                : previous.getGrant().getNode())
                .setAttribution(plan.attribution())
                .setTimeline(RecoveryTimeline.newBuilder()
                        .setLastHeartbeatAtMs(nowMs - silenceMs)
                        .setDetectedAtMs(nowMs))
                .build();
        return new Candidacy.Inputs(
                record,
                previous.getWitnessGroup(),
                survey.getForcedEpoch(),
                restores.addRestore(start, plan),
                survey.getStatusesByWitness());
    }
}
