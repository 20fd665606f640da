package dev.payoutdb.server.node.failover;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.Seal;
import dev.payoutdb.core.proto.SealTarget;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.TakeEpoch;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.Recovery.Phase;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one recovery path, for a failover, a restart, a switchover and a new cluster: take the next epoch, seal the
 * witnesses, select the evidence, copy its tail, and append the epoch start. The catch-up runs meanwhile.
 */
public final class Candidacy {
    private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);

    /**
     * What the failure detector knew.
     *
     * @param shardRecord the record to store at the coordinator
     * @param oldWitnessGroup the group to seal, which only a forced failover changes
     * @param oldForcedEpoch the newest forced epoch before this candidacy
     * @param offeredEpoch in a switchover, the epoch whose primary offered its role
     * @param epochStart the epoch start, so far without its replay position
     * @param poller the latest statuses of the witnesses, by name
     * @param lostWitnesses see {@link PromotionPlan}
     * @param earlierAnswers the answers to the check of a forced request
     * @param grantTimeout shared by this node's candidacies
     * @param catchUp the copy that began before the candidacy, if any
     */
    public record Inputs(
            ShardRecord shardRecord,
            String oldWitnessGroup,
            long oldForcedEpoch,
            long offeredEpoch,
            EpochStart epochStart,
            Map<String, WitnessStatus> poller,
            List<String> lostWitnesses,
            EarlierAnswers earlierAnswers,
            GrantTimeout grantTimeout,
            CatchUp catchUp) {}

    /** The answers to queries that were sent at least {@code waitedMs} before the candidacy. Late ones are still added. */
    public record EarlierAnswers(Map<String, WitnessStatus> statuses, Map<String, LogSummary> nodeLogs, long waitedMs) {
        static final EarlierAnswers NONE = new EarlierAnswers(Map.of(), Map.of(), 0);
    }

    private final ShardContext context;
    private final Scope scope;
    private final Inputs inputs;
    private final EpochGrant grant;
    private final Recovery recovery;
    private final EpochStart.Builder epochStart;
    private final Consumer<Leadership> onPromoted;
    private final Runnable onFailed;
    private final GapCopy gapCopy;

    /** In order of arrival, and so nearest first. */
    private final Map<String, WitnessStatus> sealed = new LinkedHashMap<>();

    private final Map<String, LogSummary> nodeLogs = new LinkedHashMap<>();
    private final Map<String, WitnessStatus> unsealedStatuses = new LinkedHashMap<>();
    private final List<SealTarget> sealTargets = new ArrayList<>();
    private long progress;
    private long lastProgressAtMs;

    public Candidacy(
            ShardContext context, Scope scope, Inputs inputs, Consumer<Leadership> onPromoted, Runnable onFailed) {
        this.context = context;
        this.scope = scope;
        this.inputs = inputs;
        this.onPromoted = onPromoted;
        this.onFailed = onFailed;
        grant = inputs.shardRecord().getGrant();
        recovery = new Recovery(grant.getEpoch(), context.getLog(), context.getState(), context::getMonotonicMs);
        epochStart = inputs.epochStart().toBuilder();
        gapCopy = inputs.catchUp().transferCopy(scope, inputs.shardRecord().getForcedEpoch());
        gapCopy.setProgressListener(this::recordProgress);
    }

    public void start() {
        LOG.info("Starting a candidacy for epoch={}, cause={}", grant.getEpoch(), epochStart.getCause());
        recordProgress();
        context.getWitnesses(inputs.oldWitnessGroup()).forEach(this::awaitForwardedSeal);
        if (!isForced()) {
            gapCopy.catchUp(CopyPlan.createCatchUp(context, inputs.poller(), inputs.oldForcedEpoch()));
        }
        scope.repeat(Recovery.RESEND_INTERVAL_MS, this::resendRequests);
    }

    private boolean isForced() {
        return EpochStarts.skipsSealQuorum(epochStart);
    }

    private void recordProgress() {
        progress++;
        lastProgressAtMs = context.getMonotonicMs();
    }

    private void resendRequests() {
        boolean hasGrant = recovery.hasReached(Phase.SEALING);
        long timeoutMs =
                hasGrant ? Recovery.STALL_TIMEOUT_MS : inputs.grantTimeout().getTimeoutMs();
        if (context.getMonotonicMs() - lastProgressAtMs > timeoutMs) {
            if (!hasGrant) {
                inputs.grantTimeout().recordExpiry();
            }
            failCandidacy("no progress for " + timeoutMs + " ms");
        } else if (hasGrant) {
            sendSeals();
        } else {
            takeEpoch();
        }
    }

    /** Awaits the reply of {@code witness} to the seal that a coordinator sends once it has stored the epoch. */
    private void awaitForwardedSeal(String witness) {
        Cancellable subscription = context.messenger()
                .subscribe(
                        witness,
                        requestId -> sealTargets.add(SealTarget.newBuilder()
                                .setWitness(witness)
                                .setRequestId(requestId)
                                .build()),
                        reply -> {
                            receiveGrant(grant);
                            receiveSealed(witness, reply.getWitnessStatus());
                        });
        scope.onClose(subscription::cancel);
    }

    private void takeEpoch() {
        CoordinatorRequest request = CoordinatorRequest.newBuilder()
                .setTakeEpoch(TakeEpoch.newBuilder()
                        .setRecord(inputs.shardRecord())
                        .setSeal(createSeal(true))
                        .addAllSealTargets(sealTargets))
                .build();
        for (String coordinator : context.getProcessNames(ProcessKind.COORDINATOR)) {
            scope.request(
                    coordinator,
                    context.createMessage().setCoordinatorRequest(request),
                    inputs.grantTimeout().getTimeoutMs(),
                    reply -> receiveGrant(reply.getCoordinatorReply()
                            .getShardsOrDefault(context.shard(), ShardRecord.getDefaultInstance())
                            .getGrant()),
                    () -> {});
        }
    }

    private void receiveGrant(EpochGrant stored) {
        if (recovery.hasReached(Phase.SEALING)) {
            return;
        }
        if (!stored.equals(grant)) {
            failCandidacy(
                    stored.getEpoch() < grant.getEpoch()
                            ? "the primary of epoch=%d has registered another witness".formatted(stored.getEpoch())
                            : "node=%s has taken epoch=%d".formatted(stored.getNode(), stored.getEpoch()));
            return;
        }
        recovery.transitionTo(Phase.SEALING);
        inputs.grantTimeout().recordGrant();
        epochStart.getTimelineBuilder().setEpochTakenAtMs(context.getWallClockMs());
        recordProgress();
        sendSeals();
        if (isForced()) {

            scope.schedule(Recovery.FORCED_POLL_MS - inputs.earlierAnswers().waitedMs(), this::selectReachableLog);
        }
    }

    private Seal createSeal(boolean asksForTail) {
        Seal.Builder seal = Seal.newBuilder();
        if (asksForTail && !isForced()) {
            seal.setTailAfterPosition(gapCopy.getRequestedPosition());
        }
        return seal.setGrant(grant)
                .setProgress(progress)
                .setWitnessGroup(context.resolveWitnessGroup(inputs.oldWitnessGroup()))
                .build();
    }

    /** Seals the witnesses. Repeated, this is also the heartbeat that suppresses other nodes' candidacies. */
    private void sendSeals() {
        for (String witness : context.getWitnesses(inputs.oldWitnessGroup())) {
            scope.request(
                    witness,
                    context.createMessage()
                            .setSeal(createSeal(
                                    !sealed.containsKey(witness) && !recovery.hasReached(Phase.COPYING_TAIL))),
                    Recovery.STALL_TIMEOUT_MS,
                    reply -> receiveSealed(witness, reply.getWitnessStatus()),
                    () -> {});
        }
        // A new restore has empty witnesses, so a node that is ahead of the backup is from an earlier restore, such as
        // a drill.
        boolean startsRestore =
                epochStart.getRestore().hasBackup() && epochStart.getTrigger() == PromotionTrigger.NO_TRIGGER;
        if (isForced() && !startsRestore && !recovery.hasReached(Phase.COPYING_TAIL)) {
            queryAllWitnesses();
            for (String node : context.getPeerNodes()) {
                scope.request(
                        node,
                        context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance()),
                        Recovery.FORCED_POLL_MS,
                        reply -> nodeLogs.put(node, reply.getLogSummary()),
                        () -> {});
            }
        }
    }

    private void receiveSealed(String witness, WitnessStatus status) {
        if (!status.getPromise().equals(grant)) {
            if (status.getPromise().getEpoch() > grant.getEpoch()) {
                failCandidacy("witness=%s has promised epoch=%d"
                        .formatted(witness, status.getPromise().getEpoch()));
            }
            return;
        }
        boolean isFirstReply =
                sealed.put(witness, status.toBuilder().clearTail().build()) == null;
        if (isFirstReply && !isForced() && SealQuorum.isCurrent(status, inputs.oldForcedEpoch())) {
            gapCopy.addSealedTail(status.getTailList());
            if (recovery.hasReached(Phase.COPYING_TAIL)) {
                gapCopy.addLateSource(CopyPlan.Source.createSealed(witness, status));
            }
        }
        long forcedEpoch = inputs.oldForcedEpoch();
        Collection<WitnessStatus> statuses = getMemberStatuses().getStatuses().values();
        if (status.getForcedEpoch() > forcedEpoch) {
            failCandidacy("witness=%s knows forced_epoch=%d".formatted(witness, status.getForcedEpoch()));
        } else if (!recovery.hasReached(Phase.COPYING_TAIL)
                && !isForced()
                && SealQuorum.isSufficient(statuses, forcedEpoch)) {
            LogSummary selected = SealQuorum.selectEvidence(statuses, forcedEpoch);
            // The third witness may have trimmed less than the first two.
            if (sealed.size() == SealQuorum.WITNESS_COUNT || LogSummaries.contains(selected, context.getCommitted())) {
                if (!EpochStarts.hasUnknownRange(epochStart)) {
                    epochStart.setAssumption(SealQuorum.findAssumption(statuses, forcedEpoch));
                }
                copyGap(selected, getWitnessSources());
            }
        }
    }

    private MemberStatuses getMemberStatuses() {
        return new MemberStatuses(inputs.shardRecord().getMembership(), sealed);
    }

    private List<CopyPlan.Source> getWitnessSources() {
        return sealed.entrySet().stream()
                .filter(entry -> SealQuorum.isCurrent(entry.getValue(), inputs.oldForcedEpoch()))
                .map(entry -> CopyPlan.Source.createSealed(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** A seal's reply waits for an fsync, and an unfinished forced candidacy may have replaced the group that has the records. */
    private void queryAllWitnesses() {
        for (String witness : context.getProcessNames(ProcessKind.WITNESS)) {
            scope.request(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder().setLogOnly(true)),
                    Recovery.FORCED_POLL_MS,
                    reply -> unsealedStatuses.put(witness, reply.getWitnessStatus()),
                    () -> {});
        }
    }

    /** Without a seal quorum, copies the reachable log. */
    private void selectReachableLog() {
        inputs.earlierAnswers().statuses().forEach(unsealedStatuses::putIfAbsent);
        inputs.earlierAnswers().nodeLogs().forEach(nodeLogs::putIfAbsent);
        Map<String, WitnessStatus> statuses = new TreeMap<>(unsealedStatuses);
        statuses.putAll(sealed);
        ForcedSelection selection = new ForcedSelection(context, statuses, nodeLogs);
        Optional<String> refusal = selection.describeOmittedNode().or(() -> recordSources(statuses, selection));
        if (refusal.isPresent()) {
            failCandidacy(refusal.get());
            return;
        }
        List<CopyPlan.Source> sources = new ArrayList<>(getWitnessSources());
        sources.addAll(selection.getSources().stream()
                .filter(source -> sources.stream()
                        .noneMatch(fenced -> fenced.name().equals(source.name())
                                && fenced.log().equals(source.log())))
                .toList());
        copyGap(selection.getLog(), sources);
    }

    /** Names the sources in the epoch start, and returns the refusal if one is neither verified nor waived. */
    private Optional<String> recordSources(Map<String, WitnessStatus> statuses, ForcedSelection selection) {
        epochStart.setWitnessGroup(
                context.resolveWitnessGroup(inputs.shardRecord().getWitnessGroup()));
        if (epochStart.getTrigger() != PromotionTrigger.OPERATOR_REQUEST) {
            // The operator has restored a backup, which starts only on empty witnesses.
            return selection.listOmittedWitnesses().stream()
                    .findFirst()
                    .map("witness=%s has later records than the backup"::formatted);
        }
        ForcedSources sources = new ForcedSources(
                context, inputs.oldWitnessGroup(), inputs.shardRecord().getMembership(), statuses, selection);
        epochStart.addAllSources(sources.toList());
        return sources.describeMissingWaivers(inputs.lostWitnesses());
    }

    private void copyGap(LogSummary selected, List<CopyPlan.Source> sources) {
        recovery.transitionTo(Phase.COPYING_TAIL);
        epochStart.getTimelineBuilder().setSealedAtMs(context.getWallClockMs());
        recordProgress();
        if (!LogSummaries.contains(selected, context.getCommitted())) {
            failCandidacy("the selected evidence does not contain committed position="
                    + context.getCommitted().getPosition());
            return;
        }
        if (LogSummaries.getEpochAt(selected, selected.getEndPosition()) >= grant.getEpoch()) {
            failCandidacy("the selected evidence already has this epoch");
            return;
        }
        long committedPosition = CopyPlan.findCommittedPosition(selected, sealed.values(), inputs.oldForcedEpoch());
        gapCopy.copyTail(
                new CopyPlan(selected, committedPosition, sources),
                () -> appendEpochStart(selected),
                this::failCandidacy);
    }

    /** Names the gap in the epoch start, and the part of it that this node has with its bodies. */
    private void describeGap(LogSummary selected) {
        ShardLog log = context.getLog();
        long endPosition = log.getEnd().getPosition();
        checkState(
                endPosition == selected.getEndPosition() && LogSummaries.contains(selected, log.getEnd()),
                "The log ends at position=%s, and differs from the selected evidence, which ends at position=%s",
                endPosition,
                selected.getEndPosition());

        long wholeThroughPosition = findWholeThroughPosition();
        epochStart
                .setReplayPosition(Math.min(context.getReplayPoint().getPosition(), wholeThroughPosition))
                .setWholeThroughPosition(wholeThroughPosition);
        if (epochStart.getCause() == PromotionCause.SWITCHOVER && log.getEnd().getEpoch() > inputs.offeredEpoch()) {
            // This candidacy has deposed a later primary, which made no offer and did not stop its writes.
            epochStart.setCause(
                    epochStart.getTrigger() == PromotionTrigger.OPERATOR_REQUEST
                            ? PromotionCause.OPERATOR_FAILOVER
                            : PromotionCause.AUTOMATIC_FAILOVER);
        }
    }

    /** An earlier epoch start names the committed chunks that lack their bodies, unless a forced failover has lost it. */
    private long findWholeThroughPosition() {
        ShardLog log = context.getLog();
        long firstBodilessPosition = context.getState().getHeader().getFirstBodilessPosition();
        if (firstBodilessPosition != 0 && inputs.shardRecord().getForcedEpoch() != 0) {
            return firstBodilessPosition - 1;
        }
        long afterPosition = isForced()
                ? Math.max(
                        log.getBase().getPosition(),
                        context.getState().getApplied().getPosition())
                : log.getCommittedPosition();
        return log.findEndOfWholeChunks(afterPosition, log.getEnd().getPosition());
    }

    private void appendEpochStart(LogSummary selected) {
        describeGap(selected);
        ShardLog log = context.getLog();
        epochStart.getTimelineBuilder().setGapCopiedAtMs(context.getWallClockMs());
        LOG.info(
                "Starting epoch={} with the gap ({}, {}]",
                grant.getEpoch(),
                epochStart.getReplayPosition(),
                log.getEnd().getPosition());
        LogChunk chunk = LogChunk.newBuilder()
                .setEpoch(grant.getEpoch())
                .setEpochId(Epoch.of(grant).id())
                .setFirstPosition(log.getEnd().getPosition() + 1)
                .setRecordCount(1)
                .setTimestampMs(context.getWallClockMs())
                .setEvidence(RecordList.newBuilder()
                        .addRecords(LogRecord.newBuilder().setEpochStart(epochStart))
                        .build()
                        .toByteString())
                .build();
        log.append(chunk);

        scope.close();
        recovery.transitionTo(Phase.APPLYING_TAIL);
        ShardRecord shardRecord = inputs.shardRecord().toBuilder()
                .setMembership(getMemberStatuses().getMembership())
                .build();
        onPromoted.accept(new Leadership(shardRecord, epochStart.build(), new TreeMap<>(sealed), recovery));
    }

    private void failCandidacy(String reason) {
        LOG.warn("The candidacy for epoch={} failed: {}", grant.getEpoch(), reason);
        scope.close();
        onFailed.run();
    }
}
