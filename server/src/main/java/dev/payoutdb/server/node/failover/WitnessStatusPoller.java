package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.FailureTimeouts;
import dev.payoutdb.server.protocol.Memberships;
import dev.payoutdb.server.protocol.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the coordinators and the witnesses have recently said about the shard. Taking it seals nothing. */
final class WitnessStatusPoller {
    private static final long MAX_AGE_MS = 500;
    private static final long JITTER_MARGIN_MS = 3;
    private static final long COORDINATOR_POLL_INTERVAL_MS = 250;
    private static final long COORDINATOR_MAX_AGE_MS = 2_000;

    private static final long FORCED_EPOCH_TIMEOUT_MS = 10_000;

    private record Observation(WitnessStatus status, long askedAtMs, long receivedAtMs) {}

    private final ShardContext context;
    private final Scope scope;
    private final Runnable onAnswer;
    private final Map<String, Observation> observations = new TreeMap<>();

    private final Map<String, Cancellable> timedQueries = new TreeMap<>();
    private ShardRecord shardRecord = ShardRecord.getDefaultInstance();
    private long coordinatorAskedAtMs = ShardContext.NEVER_MS;
    private long coordinatorAnsweredAtMs = ShardContext.NEVER_MS;

    /** The highest promise that a witness had shown when a read through a quorum write began. */
    private long verifiedPromiseEpoch;

    private long writeProbedAtMs = ShardContext.NEVER_MS;
    private long writeCompletedAtMs = ShardContext.NEVER_MS;
    private final OtherWitnessGroups otherGroups;

    private Set<String> lostSites = Set.of();

    /** Whether {@link #shardRecord} is from a witness, because the coordinators have lost it. */
    private boolean isRecordRecovered;

    private long deposedEpoch;
    private long observedEpoch;
    private Optional<LogPoint> missingRecord = Optional.empty();
    private long recordChangedAtMs = ShardContext.NEVER_MS;

    /** {@code onAnswer} runs after each answer. */
    WitnessStatusPoller(ShardContext context, Scope scope, Runnable onAnswer) {
        this.context = context;
        this.scope = scope;
        this.onAnswer = onAnswer;
        otherGroups = new OtherWitnessGroups(context, scope, this::observeOtherGroup);
    }

    /** Asks everyone once. */
    void poll() {
        context.getWitnesses(shardRecord.getWitnessGroup()).forEach(this::queryWitness);
        if (isRecordStale() || isRecordRecovered) {
            otherGroups.pollWitnesses(shardRecord.getWitnessGroup());
        }
        if (context.getMonotonicMs() - coordinatorAskedAtMs >= COORDINATOR_POLL_INTERVAL_MS) {
            coordinatorAskedAtMs = context.getMonotonicMs();
            // A local read is tried first, because a quorum write crosses the sites twice.
            pollCoordinators(hasRecentCoordinatorAnswer()
                    && getHighestPromise().getEpoch() > shardRecord.getGrant().getEpoch());
        }
    }

    /** Returns whether the coordinators have recently completed a write, and asks for another. A local read needs no disk. */
    boolean probeQuorumWrite() {
        if (context.getMonotonicMs() - writeProbedAtMs >= COORDINATOR_POLL_INTERVAL_MS) {
            writeProbedAtMs = context.getMonotonicMs();
            pollCoordinators(true);
        }
        return context.getMonotonicMs() - writeCompletedAtMs <= COORDINATOR_MAX_AGE_MS;
    }

    /** Times one more query to each witness so that it arrives when the witness's silence reaches {@code silenceMs}. */
    void pollAtSilence(long silenceMs) {
        getRecentObservations().forEach(entry -> {
            String witness = entry.getKey();
            Observation last = entry.getValue();
            long delayMs = last.askedAtMs()
                    + silenceMs
                    + JITTER_MARGIN_MS
                    - last.status().getSilenceMs()
                    - context.getMonotonicMs();
            if (delayMs > 0 && delayMs < MAX_AGE_MS) {
                timedQueries.getOrDefault(witness, () -> {}).cancel();
                timedQueries.put(witness, scope.schedule(delayMs, () -> queryWitness(witness)));
            }
        });
    }

    private void queryWitness(String witness) {
        long nowMs = context.getMonotonicMs();
        String group = context.resolveWitnessGroup(shardRecord.getWitnessGroup());
        WitnessQuery.Builder query =
                WitnessQuery.newBuilder().setWitnessGroup(group).setDeposedEpoch(deposedEpoch);
        missingRecord.ifPresent(query::setMissingRecord);
        scope.request(
                witness,
                context.createMessage().setWitnessQuery(query),
                FailureTimeouts.getQueryTimeoutMs(context.getTopology()),
                reply -> {
                    observeStatus(witness, reply.getWitnessStatus(), nowMs);
                    onAnswer.run();
                },
                () -> {});
    }

    void observeStatus(String witness, WitnessStatus status, long askedAtMs) {
        if (context.getWitnesses(shardRecord.getWitnessGroup()).contains(witness)) {
            observations.merge(
                    witness,
                    new Observation(status, askedAtMs, context.getMonotonicMs()),
                    (old, latest) -> old.askedAtMs() > latest.askedAtMs() ? old : latest);
        }
    }

    /** Sets the committed record, if any, that the next queries report as missing on the witnesses. */
    void setMissingRecord(Optional<LogPoint> point) {
        missingRecord = point;
    }

    /** Records an {@code epoch} that a router or a gateway knows. If the coordinators lack it, it may be a forgotten forced one. */
    void recordObservedEpoch(long epoch) {
        observedEpoch = Math.max(observedEpoch, epoch);
    }

    /** Tells the witnesses that this process has outlived its {@code epoch}. */
    void reportDeposed(long epoch) {
        deposedEpoch = epoch;
        poll();
    }

    private void pollCoordinators(boolean throughQuorumWrite) {
        long promiseEpoch = getHighestPromise().getEpoch();
        CoordinatorRequest read = CoordinatorRequest.newBuilder()
                .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(throughQuorumWrite))
                .build();
        for (String coordinator : context.getProcessNames(ProcessKind.COORDINATOR)) {
            scope.request(
                    coordinator,
                    context.createMessage().setCoordinatorRequest(read),
                    COORDINATOR_MAX_AGE_MS,
                    reply -> {
                        observeRecord(reply.getCoordinatorReply()
                                .getShardsOrDefault(context.shard(), ShardRecord.getDefaultInstance()));
                        lostSites = reply.getCoordinatorReply().getLostSitesList().stream()
                                .map(DeclareSite::getSite)
                                .collect(Collectors.toUnmodifiableSet());
                        coordinatorAnsweredAtMs = context.getMonotonicMs();
                        if (throughQuorumWrite) {
                            verifiedPromiseEpoch = Math.max(verifiedPromiseEpoch, promiseEpoch);
                            writeCompletedAtMs = coordinatorAnsweredAtMs;
                        }
                        onAnswer.run();
                    },
                    () -> {});
        }
    }

    void observeRecord(ShardRecord record) {
        if (record.getGrant().getEpoch() > shardRecord.getGrant().getEpoch()) {
            if (!record.getWitnessGroup().equals(shardRecord.getWitnessGroup())) {
                observations.clear();
            }
            shardRecord = record;
            isRecordRecovered = false;
            recordChangedAtMs = context.getMonotonicMs();
        } else if (record.getGrant().getEpoch() == shardRecord.getGrant().getEpoch()
                && Memberships.isNewer(record.getMembership(), shardRecord.getMembership())) {
            shardRecord = record;
        }
    }

    /** Returns whether the coordinators lack an epoch that was taken. A restored backup's epochs are of another history. */
    private boolean isRecordStale() {
        return hasRecentCoordinatorAnswer()
                && Math.max(getHighestEpoch(), observedEpoch)
                        > shardRecord.getGrant().getEpoch()
                && !context.getState().getHeader().hasRestoredFrom();
    }

    /** Follows a forced failover to {@code group} that the coordinators have forgotten. */
    private void observeOtherGroup(String group, WitnessStatus status) {
        if (status.getForcedEpoch() > getReportedForcedEpoch()
                && status.getForcedEpoch() >= context.getState().getLedgers().getForcedEpoch()) {
            observations.clear();
            shardRecord = ShardRecord.newBuilder()
                    .setGrant(status.getPromise())
                    .setWitnessGroup(group)
                    .setForcedEpoch(status.getForcedEpoch())
                    .setMembership(status.getMembership())
                    .build();
            isRecordRecovered = true;
        }
    }

    /**
     * Returns the witness groups whose answer an unforced candidacy awaits, and asks them. A group that a forced failover
     * abandoned looks like one after a power cut, and the record from before it can survive in one coordinator.
     */
    List<String> listAwaitedGroups() {
        if (!isGroupInDoubt()) {
            return List.of();
        }
        otherGroups.pollWitnesses(shardRecord.getWitnessGroup());
        // The primary of a forgotten forced failover would be one of the other nodes.
        boolean areNodesAccountedFor = (isRecordRecovered || !isRecordStale())
                && otherGroups.haveHadTime()
                && otherGroups.listUnverifiedNodes(getHighestEpoch()).stream()
                        .allMatch(node -> lostSites.contains(context.getSite(node)));
        return areNodesAccountedFor ? List.of() : otherGroups.listSilentGroups(shardRecord.getWitnessGroup());
    }

    private boolean isGroupInDoubt() {
        SealAssumption assumption = SealQuorum.findAssumption(getStatuses(), getForcedEpoch());
        return assumption != SealAssumption.NEW_HISTORY
                && (assumption != SealAssumption.NO_ASSUMPTION || isRecordStale() || isRecordRecovered);
    }

    /** Returns the silent witnesses without which an unforced candidacy starts only because a site is declared lost. */
    List<RecoverySource> listWaivedWitnesses() {
        if (!isGroupInDoubt()
                || otherGroups.listUnverifiedNodes(getHighestEpoch()).isEmpty()) {
            return List.of();
        }
        return otherGroups.listSilentGroups(shardRecord.getWitnessGroup()).stream()
                .flatMap(group -> context.getWitnesses(group).stream())
                .filter(otherGroups::isSilent)
                .map(witness -> RecoverySource.newBuilder()
                        .setName(witness)
                        .setDefect(RecoverySource.Defect.SITE_DECLARED_LOST)
                        .build())
                .toList();
    }

    /** Returns whether the other witness groups have been asked for long enough that a running witness has answered. */
    boolean haveOtherGroupsHadTime() {
        return otherGroups.haveHadTime();
    }

    /** Returns whether a coordinator answers, with a record that is not known to be stale. */
    boolean hasCurrentRecord() {
        return hasRecentCoordinatorAnswer()
                && getHighestPromise().getEpoch()
                        <= Math.max(shardRecord.getGrant().getEpoch(), verifiedPromiseEpoch);
    }

    private boolean hasRecentCoordinatorAnswer() {
        return context.getMonotonicMs() - coordinatorAnsweredAtMs <= COORDINATOR_MAX_AGE_MS;
    }

    /** Returns whether another node has an epoch after {@code epoch}, and has taken it or reached a witness within the failure timeout. */
    boolean hasLiveCandidate(long epoch) {
        return isLiveCandidate(shardRecord.getGrant(), context.getMonotonicMs() - recordChangedAtMs, epoch)
                || getStatuses().stream()
                        .anyMatch(status -> isLiveCandidate(status.getPromise(), status.getSilenceMs(), epoch));
    }

    /**
     * Returns whether a request to force a failover from {@code epoch} to {@code witnessGroup} may have been overtaken. If a later
     * forced failover has installed that group, two of its witnesses must answer, which the candidate would need in any case.
     */
    boolean mayHaveLivePrimaryAfter(long epoch, String witnessGroup) {
        boolean isInstalled = shardRecord.getForcedEpoch() > epoch
                && (witnessGroup.isEmpty()
                        || witnessGroup.equals(context.resolveWitnessGroup(shardRecord.getWitnessGroup())));
        return hasLiveCandidate(epoch)
                || (isInstalled && getRecentObservations().count() < 2);
    }

    /** Returns whether a forced epoch after {@code epoch} is overdue at two witnesses of its group. A restore retries by itself. */
    boolean hasUnfinishedForcedEpoch(long epoch) {
        return shardRecord.getForcedEpoch() > epoch
                && !context.getState().getHeader().hasRestoredFrom()
                && context.getMonotonicMs() - recordChangedAtMs >= FORCED_EPOCH_TIMEOUT_MS
                && getStatuses().stream()
                                .filter(status -> !SealQuorum.isCurrent(status, shardRecord.getForcedEpoch()))
                                .count()
                        >= 2;
    }

    private boolean isLiveCandidate(EpochGrant grant, long silenceMs, long afterEpoch) {
        return grant.getEpoch() > afterEpoch
                && !grant.getNode().equals(context.getName())
                && silenceMs < context.getSetting(Setting.FAILURE_TIMEOUT_MS);
    }

    ShardRecord getRecord() {
        return shardRecord;
    }

    List<WitnessStatus> getStatuses() {
        return List.copyOf(getStatusesByWitness().values());
    }

    Map<String, WitnessStatus> getStatusesByWitness() {
        return getMemberStatuses().getStatuses();
    }

    MemberStatuses getMemberStatuses() {
        Map<String, WitnessStatus> statuses = new TreeMap<>();
        getRecentObservations()
                .forEach(entry -> statuses.put(entry.getKey(), entry.getValue().status()));
        return new MemberStatuses(shardRecord.getMembership(), statuses);
    }

    private Stream<Map.Entry<String, Observation>> getRecentObservations() {
        long nowMs = context.getMonotonicMs();
        return observations.entrySet().stream()
                .filter(entry -> nowMs - entry.getValue().receivedAtMs() <= MAX_AGE_MS);
    }

    EpochGrant getHighestPromise() {
        return getStatuses().stream()
                .map(WitnessStatus::getPromise)
                .max(Comparator.comparingLong(EpochGrant::getEpoch))
                .orElse(EpochGrant.getDefaultInstance());
    }

    /** Returns the highest epoch that anyone is known to have taken, which also covers a rebuilt coordinator quorum. */
    long getHighestEpoch() {
        return Math.max(
                Math.max(shardRecord.getGrant().getEpoch(), getHighestPromise().getEpoch()),
                context.getLog().getEnd().getEpoch());
    }

    long getForcedEpoch() {
        return Math.max(
                getReportedForcedEpoch(), context.getState().getLedgers().getForcedEpoch());
    }

    private long getReportedForcedEpoch() {
        return getStatuses().stream()
                .mapToLong(WitnessStatus::getForcedEpoch)
                .reduce(shardRecord.getForcedEpoch(), Math::max);
    }

    /**
     * Returns the witnesses' logs that no forced failover has abandoned. A committed forced epoch is on two witnesses of some
     * group. So if the coordinators and two witnesses of every group lack that of this node, a rollback has lost it.
     */
    List<LogSummary> listCurrentLogs() {
        boolean areAllGroupsKnown = hasRecentCoordinatorAnswer()
                && otherGroups.listSilentGroups(shardRecord.getWitnessGroup()).isEmpty();
        long forcedEpoch = areAllGroupsKnown ? getReportedForcedEpoch() : getForcedEpoch();
        return getStatuses().stream()
                .filter(status -> SealQuorum.isCurrent(status, forcedEpoch))
                .map(WitnessStatus::getLog)
                .toList();
    }
}
