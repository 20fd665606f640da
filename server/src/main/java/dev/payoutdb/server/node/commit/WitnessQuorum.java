package dev.payoutdb.server.node.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.MembershipVersion;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.proto.WitnessMember;
import dev.payoutdb.core.proto.WitnessMembership;
import dev.payoutdb.core.proto.WitnessSpace;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.health.SlownessWindow;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Memberships;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commit rule and the heartbeat of one epoch. A chunk is committed when the primary and two witnesses have fsynced
 * all of it. For a chunk that is appended in evidence-only mode, one witness suffices for the bodies. Nothing counts as
 * committed before the epoch start does.
 */
public final class WitnessQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessQuorum.class);

    private static final long BODY_RESEND_INTERVAL_MS = 250;
    private static final long BODY_FALLBACK_DURATION_MS = 1_000;

    /** A periodic task may run this late on an idle loop. */
    private static final long MAX_TICK_LATENESS_MS = 25;
    /** An fsync's callback waits for a few turns of the loop, each about as long as the lateness of a periodic task. */
    private static final int LOOP_TURNS_PER_SYNC = 8;

    private final ShardContext context;
    private final Scope scope;
    private final Leadership leadership;
    private final WitnessRetention retention;
    private final WitnessRegistration registration;
    private final GrantConfirmation confirmation;
    private final List<WitnessLink> links = new ArrayList<>();
    private final WitnessClock clock;
    private final Map<WitnessLink, WitnessRefill> refills = new HashMap<>();
    private @Nullable WitnessLink bodyLink;
    private final long epochStartPosition;

    /** The first positions of the uncommitted evidence-only chunks whose bodies no witness has acknowledged. */
    private final TreeSet<Long> chunksAwaitingBodies = new TreeSet<>();

    /**
     * The end of the last chunk that was appended as a whole record. No chunk up to here is sent without its bodies, even
     * after the mode has changed, so a witness that has such a chunk has all of it.
     */
    private long wholeRecordPosition;

    private Runnable onRoundConfirmed = () -> {};
    private long durablePosition;
    private long round;
    private long bodyFallbackUntilMs = ShardContext.NEVER_MS;
    private long lastBodyResendAtMs = ShardContext.NEVER_MS;
    private long bodyLinkCurrentAtMs = ShardContext.NEVER_MS;
    private final CoalescingTimer bodyCheckTimer;
    private long committedAtLastHeartbeat;
    private long heartbeatRound;
    private boolean heartbeatSynced;
    private long completedHeartbeat;
    private long lastHeartbeatAtMs;
    private long heartbeatStartedAtMs;
    private long nextHeartbeatDueAtMs = Long.MAX_VALUE;
    private long heartbeatDueAtMs;
    private int heartbeatDurationMs;
    private int fastestHeartbeatMs = Integer.MAX_VALUE;
    private long lastRoundAtMs;
    private final SlownessWindow diskSlowness = new SlownessWindow();

    public WitnessQuorum(ShardContext context, Scope scope, Leadership leadership, WitnessRetention retention) {
        this.context = context;
        clock = new WitnessClock(context, links);
        this.scope = scope;
        bodyCheckTimer = new CoalescingTimer(scope::schedule);
        this.leadership = leadership;
        this.retention = retention;
        LogSummary ownLog = context.getLog().getSummary();
        epochStartPosition = ownLog.getEndPosition();
        lastHeartbeatAtMs = context.getMonotonicMs();
        registration = new WitnessRegistration(context, scope, leadership.shardRecord(), this::countRegistered);
        confirmation =
                new GrantConfirmation(context, scope, leadership.shardRecord().getGrant());
        List<String> witnesses = context.getWitnesses(leadership.shardRecord().getWitnessGroup());
        Map<String, WitnessMember> members = assignMembers(witnesses, registration.getMembership());
        for (String witness : witnesses) {
            LogSummary sealedLog = leadership.sealedLogs().get(witness);
            long commonPosition = sealedLog == null
                    ? LogSummaries.NO_COMMON_POSITION
                    : LogSummaries.findCommonPosition(ownLog, sealedLog);
            links.add(new WitnessLink(
                    context,
                    registration,
                    witness,
                    members.getOrDefault(witness, WitnessMember.getDefaultInstance()),
                    commonPosition == LogSummaries.NO_COMMON_POSITION ? epochStartPosition - 1 : commonPosition));
        }
        for (WitnessLink link : links) {
            // The first membership must have all sealed stores, because the next seal takes any other store for empty.
            WitnessStatus status = leadership.sealedStatuses().get(link.getName());
            if (status != null) {
                link.recordKnownIncarnation(status.getIncarnation());
            }
            if (status != null && mayRegister(link, mayBeReplaced(status, link.getMember()))) {
                link.observeProcess(status.getStoreId(), status.getIncarnation(), status.getLocationHash());
            }
            addRefill(link);
        }
        selectBodyLink();
    }

    /** A process with another store learns only from its first append whether it was replaced. */
    private static boolean mayBeReplaced(WitnessStatus status, WitnessMember member) {
        return status.getReplaced()
                || status.getReadmitted()
                || !Memberships.hasStore(member, status.getStoreId(), status.getEarlierStoreIdsList());
    }

    /**
     * Returns whether the process that answers on {@code link} may displace that link's member. Otherwise this node's old
     * topology file would evict a witness that the other nodes need for a seal.
     */
    private boolean mayRegister(WitnessLink link, boolean isReplaced) {
        WitnessMember member = link.getMember();
        boolean startsHistory = epochStartPosition == 1 || EpochStarts.skipsSealQuorum(leadership.epochStart());
        if (member.getIncarnation() == 0
                || (startsHistory && context.getLog().getCommittedPosition() < epochStartPosition)) {
            return true;
        }
        if (isReplaced || member.getName().equals(link.getName())) {
            return !isReplaced;
        }
        // Until the epoch start is applied, the committed values may be as old as the file.
        return context.getState().getApplied().getPosition() >= epochStartPosition
                && !AgreedFields.getWitnessNames(
                                context.getState()
                                        .getConfiguration()
                                        .getRecord()
                                        .getFieldsMap(),
                                context.resolveWitnessGroup(
                                        leadership.shardRecord().getWitnessGroup()))
                        .contains(member.getName());
    }

    private void reportConditions(Conditions.Sink sink) {
        links.stream()
                .filter(link -> link.isReachable() && link.isExcluded())
                .forEach(
                        link -> sink.add(
                                "witness_not_in_use",
                                Severity.WARNING,
                                context.getName(),
                                "It commits on two witnesses only. The process that it reaches as %s was replaced, or that name is not in force."
                                        .formatted(link.getName()),
                                "Give this node and the witnesses the same, current topology file. To use a replaced witness again, restart it on an empty directory."));
    }

    private void addRefill(WitnessLink link) {
        refills.put(
                link,
                new WitnessRefill(context, scope, leadership.shardRecord(), retention, link, () -> createAppend(link)));
    }

    private void selectBodyLink() {
        bodyLink = links.stream()
                .filter(link -> context.isInOwnSite(link.getName()))
                .findFirst()
                .orElse(null);
    }

    /** Moves the link of a witness that has left the topology to its successor, which is then refilled like any empty one. */
    private void replaceRenamedLinks() {
        List<String> witnesses = context.getWitnesses(leadership.shardRecord().getWitnessGroup());
        Deque<String> addedNames = new ArrayDeque<>(witnesses);
        links.forEach(link -> addedNames.remove(link.getName()));
        for (int index = 0; index < links.size() && !addedNames.isEmpty(); index++) {
            WitnessLink removed = links.get(index);
            if (!witnesses.contains(removed.getName())) {
                WitnessLink added = new WitnessLink(
                        context,
                        registration,
                        addedNames.remove(),
                        removed.getMember(),
                        context.getLog().getEnd().getPosition());
                LOG.info("Replacing witness={} with witness={}", removed.getName(), added.getName());
                context.environment().network().keepConnected(added.getName());
                links.set(index, added);
                refills.remove(removed);
                addRefill(added);
                selectBodyLink();
            }
        }
    }

    /** A witness under a new name takes over the entry of a name that is gone, which stays registered until it answers. */
    private static Map<String, WitnessMember> assignMembers(List<String> witnesses, WitnessMembership membership) {
        Map<String, WitnessMember> members = new HashMap<>();
        Deque<WitnessMember> unassigned = new ArrayDeque<>();
        for (WitnessMember member : membership.getMembersList()) {
            if (witnesses.contains(member.getName())) {
                members.put(member.getName(), member);
            } else {
                unassigned.add(member);
            }
        }
        witnesses.forEach(witness -> members.computeIfAbsent(witness, _ -> unassigned.poll()));
        return members;
    }

    void start(Runnable onRoundConfirmed) {
        this.onRoundConfirmed = onRoundConfirmed;
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
        scope.repeat(context.getSetting(Setting.HEARTBEAT_INTERVAL_MS), this::sendHeartbeat);
        replicateIfIdle();
    }

    /** The failure timeout runs from the last append, so the time between two appends reduces the pause that it tolerates. */
    private void replicateIfIdle() {
        long maxIdleMs = Math.ceilDiv(context.getSetting(Setting.HEARTBEAT_INTERVAL_MS), 2) + 1;
        if (context.getMonotonicMs() - lastRoundAtMs >= maxIdleMs) {
            replicate();
        }
        scope.schedule(Math.max(1, lastRoundAtMs + maxIdleMs - context.getMonotonicMs()), this::replicateIfIdle);
    }

    public List<WitnessLink> getLinks() {
        return Collections.unmodifiableList(links);
    }

    public long getEpochStartPosition() {
        return epochStartPosition;
    }

    public long getCompletedHeartbeat() {
        return completedHeartbeat;
    }

    WitnessClock getClock() {
        return clock;
    }

    /** Returns the time since a heartbeat last completed. */
    public long getSilenceMs() {
        return context.getMonotonicMs() - lastHeartbeatAtMs;
    }

    /** Returns whether this node's own fsyncs make its commits slow. */
    public boolean isDiskSlow() {
        return diskSlowness.isSlow();
    }

    public long countFencedWitnesses() {
        return links.stream()
                .filter(link -> link.isFenced()
                        || (link.refusesGrant() && link.awaitsConfirmation() && confirmation.isDenied()))
                .count();
    }

    /** Returns whether a commit needs a witness that is full. */
    boolean isFull() {
        return lacksSpace(WitnessSpace.SPACE_FOR_PAYOUTS);
    }

    /** Returns whether the disk of {@code link} has no space for batches, and a commit needs such a witness. */
    public boolean awaitsDiskSpace(WitnessLink link) {
        return !link.hasSpace(WitnessSpace.SPACE_FOR_BATCHES) && lacksSpace(WitnessSpace.SPACE_FOR_BATCHES);
    }

    /** Returns whether this node has fsynced its log through the epoch start. */
    public boolean isEpochStartDurable() {
        return durablePosition >= epochStartPosition;
    }

    /** Returns whether a commit needs a witness with less space than {@code needed}. */
    boolean lacksSpace(WitnessSpace needed) {
        return links.stream().anyMatch(link -> !link.hasSpace(needed))
                && links.stream()
                                .filter(link -> link.isReachable() && !link.isFenced() && link.hasSpace(needed))
                                .count()
                        < 2;
    }

    /** Returns the round that the next {@link #replicate} begins. */
    long getNextRound() {
        return round + 1;
    }

    /** Returns the last round in which two witnesses confirmed this epoch. */
    long getConfirmedRound() {
        return getQuorumValue(WitnessLink::getConfirmedRound);
    }

    void appendChunk(LogChunk chunk) {
        leadership.recovery().checkMayAppend();
        context.getLog().append(chunk);
        if (context.areRemoteBodiesEnabled()) {
            wholeRecordPosition = Protos.getLastPosition(chunk);
        } else if (!chunk.getBodies().isEmpty()) {
            chunksAwaitingBodies.add(chunk.getFirstPosition());
        }
    }

    /** Begins a round: fsyncs the log, and sends it to the witnesses at the same time. */
    void replicate() {
        round++;
        lastRoundAtMs = context.getMonotonicMs();
        links.forEach(this::sendAppend);
        links.forEach(this::sendBacklog);
        long endPosition = context.getLog().getEnd().getPosition();
        if (endPosition > durablePosition) {
            context.logStore().sync(scope.guard(() -> {
                durablePosition = endPosition;
                advanceCommit();
            }));
        }
    }

    private void sendBacklog(WitnessLink link) {
        while (link.canSendChunks(createSpaceFlags())) {
            sendAppend(link);
        }
    }

    private void sendAppend(WitnessLink link) {
        boolean withBodies = context.areRemoteBodiesEnabled()
                || bodyLink == null
                || link.equals(bodyLink)
                || context.getMonotonicMs() < bodyFallbackUntilMs;
        link.send(createAppend(link), withBodies ? Long.MAX_VALUE : wholeRecordPosition);
    }

    private WitnessAppend.Builder createSpaceFlags() {
        return WitnessAppend.newBuilder()
                .setMayOverfill(isFull())
                .setStartsEpoch(context.getLog().getCommittedPosition() < epochStartPosition);
    }

    private WitnessAppend.Builder createAppend(WitnessLink link) {
        return createSpaceFlags()
                .setGrant(leadership.shardRecord().getGrant())
                .setForcedEpoch(leadership.shardRecord().getForcedEpoch())
                .setCommittedPosition(context.getLog().getCommittedPosition())
                .setRound(round)
                .setWitnessGroup(
                        context.resolveWitnessGroup(leadership.shardRecord().getWitnessGroup()))
                .setBacklogCount(context.getState().getHeader().getPendingCount())
                .setCompletedHeartbeat(completedHeartbeat)
                .setHeartbeatDurationMs(heartbeatDurationMs)
                .setOperationCount(context.loadCounter().getOperationCount())
                .setRoundTripMs(fastestHeartbeatMs)
                .setTrimsForRecovery(!leadership.recovery().hasReached(Recovery.Phase.FENCING))
                .setTrimPosition(retention.getTrimPosition(link));
    }

    public void receive(String witness, Envelope envelope) {
        WitnessAppendReply reply = envelope.getWitnessAppendReply();
        for (WitnessLink link : links) {
            if (link.getName().equals(witness) && reply.getEpoch() == leadership.getEpoch()) {
                if (link.receive(envelope.getRequestId(), reply, retention)) {
                    requireNonNull(refills.get(link)).advance(reply.getLog());
                }
                clock.recordReply();
                if (reply.getResult() != WitnessAppendReply.Result.FENCED) {
                    confirmGrant(link, reply.getIncarnation());
                }
                if (reply.getResult() != WitnessAppendReply.Result.FENCED
                        && reply.getResult() != WitnessAppendReply.Result.UNCONFIRMED_GRANT) {
                    if (reply.getIncarnation() == link.getIncarnation()
                            && link.isExcluded()
                            && mayRegister(link, reply.getReplaced())) {
                        link.observeProcess(reply.getStoreId(), reply.getIncarnation(), reply.getLocationHash());
                    }
                    registerMembers(reply.getMembershipVersion());
                }
                if (reply.getResult() == WitnessAppendReply.Result.ACCEPTED && link.isRegistered()) {
                    chunksAwaitingBodies
                            .subSet(reply.getBodiesAfterPosition(), false, reply.getMatchedPosition(), true)
                            .clear();
                }
                if (reply.getResult() != WitnessAppendReply.Result.FULL) {
                    sendBacklog(link);
                }
                countReplies();
            }
        }
    }

    /** Confirms the grant for the witness processes that have started since it was last known to be in effect. */
    private void confirmGrant(WitnessLink source, long incarnation) {
        if (source.requireConfirmation(incarnation, getNextRound())) {
            replicate();
        }
        for (WitnessLink link : links) {
            if (link.awaitsConfirmation()) {
                link.applyConfirmation(
                        Math.max(getQuorumValue(WitnessLink::getAcceptedRound), confirmation.getConfirmedRound()));
            }
            if (link.awaitsConfirmation()) {
                confirmation.askCoordinators(round);
            }
        }
    }

    private void registerMembers(MembershipVersion reportedVersion) {
        registration.registerMembers(
                links.stream()
                        .map(WitnessLink::getMember)
                        .filter(member -> member.getIncarnation() != 0)
                        .sorted(Comparator.comparing(WitnessMember::getName))
                        .toList(),
                reportedVersion);
    }

    private void countRegistered() {
        // This round readmits the new members.
        replicate();
        countReplies();
    }

    private void countReplies() {
        completeHeartbeat();
        advanceCommit();
        onRoundConfirmed.run();
    }

    /** Until two witnesses of a forced epoch are admitted, no seal could find what it commits. */
    private boolean awaitsAdmissions() {
        return context.getLog().getCommittedPosition() < epochStartPosition
                && EpochStarts.skipsSealQuorum(leadership.epochStart())
                && links.stream().filter(link -> !link.isEmpty()).count() < 2;
    }

    private void advanceCommit() {
        if (awaitsAdmissions()) {
            return;
        }
        long evidencePosition = Math.min(durablePosition, getQuorumValue(WitnessLink::getCountedPosition));
        long bodyPosition = chunksAwaitingBodies.isEmpty() ? Long.MAX_VALUE : chunksAwaitingBodies.first() - 1;
        if (bodyPosition < evidencePosition) {
            scheduleBodyCheck(bodyPosition + 1);
        }
        long position = Math.min(evidencePosition, bodyPosition);
        if (position >= epochStartPosition && position > context.getLog().getCommittedPosition()) {
            if (context.getLog().getCommittedPosition() < epochStartPosition) {
                context.getReplayPoint().advanceToLogEnd();
            }
            context.stateMachine().commitThrough(position);
        }
    }

    /** Sends the bodies to all witnesses if the chunk at {@code firstPosition} is still without them soon. */
    private void scheduleBodyCheck(long firstPosition) {
        bodyCheckTimer.schedule(
                Math.max(
                        context.getSetting(Setting.BODY_TIMEOUT_MS),
                        lastBodyResendAtMs + BODY_RESEND_INTERVAL_MS - context.getMonotonicMs()),
                () -> {
                    if (chunksAwaitingBodies.contains(firstPosition)) {
                        lastBodyResendAtMs = context.getMonotonicMs();
                        bodyFallbackUntilMs = lastBodyResendAtMs + BODY_FALLBACK_DURATION_MS;
                        links.forEach(link -> link.resendAfter(firstPosition - 1));
                        links.forEach(this::sendBacklog);
                    }
                    advanceCommit();
                });
    }

    /** A heartbeat passes through the whole commit path, so a stuck disk or a one-way partition counts as silence. */
    private void sendHeartbeat() {
        replaceRenamedLinks();
        long nowMs = context.getMonotonicMs();
        if (bodyLink == null || bodyLink.getMatchedPosition() >= committedAtLastHeartbeat) {
            bodyLinkCurrentAtMs = nowMs;
        } else if (nowMs - bodyLinkCurrentAtMs >= context.getSetting(Setting.BODY_TIMEOUT_MS)) {
            bodyFallbackUntilMs = nowMs + BODY_FALLBACK_DURATION_MS;
        }
        committedAtLastHeartbeat = context.getLog().getCommittedPosition();
        long dueAtMs = Math.min(nowMs, nextHeartbeatDueAtMs);
        nextHeartbeatDueAtMs = nowMs + context.getSetting(Setting.HEARTBEAT_INTERVAL_MS) + MAX_TICK_LATENESS_MS;
        if (heartbeatRound == 0) {
            heartbeatDueAtMs = dueAtMs;
            heartbeatRound = getNextRound();
            heartbeatStartedAtMs = nowMs;
            heartbeatSynced = false;
            context.getLog().markCommitted(committedAtLastHeartbeat);
            context.logStore().sync(scope.guard(() -> {
                heartbeatSynced = true;
                long syncedAtMs = context.getMonotonicMs();
                long loopDelayMs = Math.max(nowMs - dueAtMs, syncedAtMs - nextHeartbeatDueAtMs);
                diskSlowness.addSample(
                        syncedAtMs,
                        syncedAtMs - nowMs - LOOP_TURNS_PER_SYNC * loopDelayMs
                                > context.getSetting(Setting.SLOW_COMMIT_MS));
                completeHeartbeat();
            }));
        }
        replicate();
    }

    private void completeHeartbeat() {
        if (heartbeatRound == 0 || !heartbeatSynced || getConfirmedRound() < heartbeatRound) {
            return;
        }
        boolean isLate = getSilenceMs() > 3 * context.getSetting(Setting.HEARTBEAT_INTERVAL_MS);
        if (getSilenceMs() > context.getSetting(Setting.FAILURE_TIMEOUT_MS) / 2) {
            LOG.warn(
                    "A heartbeat took silence_ms={}, with uncommitted_records={}. Look for a slow disk, network or CPU.",
                    getSilenceMs(),
                    context.getLog().getEnd().getPosition() - context.getLog().getCommittedPosition());
        }
        heartbeatRound = 0;
        completedHeartbeat++;
        lastHeartbeatAtMs = context.getMonotonicMs();
        heartbeatDurationMs = Ints.saturatedCast(lastHeartbeatAtMs - heartbeatDueAtMs);
        fastestHeartbeatMs = (int) Math.min(fastestHeartbeatMs, lastHeartbeatAtMs - heartbeatStartedAtMs);
        if (isLate) {
            // After a pause the witnesses are close to reporting silence, so send completedHeartbeat at once.
            replicate();
        }
    }

    /** Returns the highest value that two of the three witnesses have reached. */
    private long getQuorumValue(ToLongFunction<WitnessLink> property) {
        return getQuorumValue(links, property);
    }

    static long getQuorumValue(List<WitnessLink> links, ToLongFunction<WitnessLink> property) {
        long first = property.applyAsLong(links.get(0));
        long second = property.applyAsLong(links.get(1));
        return Math.clamp(property.applyAsLong(links.get(2)), Math.min(first, second), Math.max(first, second));
    }
}
