package dev.payoutdb.server.node;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.admin.AdminResults;
import dev.payoutdb.server.node.commit.CommitTimes;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.failover.Candidacy;
import dev.payoutdb.server.node.failover.FailureDetector;
import dev.payoutdb.server.node.failover.PromotionPlan;
import dev.payoutdb.server.node.failover.SwitchoverTarget;
import dev.payoutdb.server.node.reads.ReadHost;
import dev.payoutdb.server.node.reads.ReadService;
import dev.payoutdb.server.node.reconciliation.GapDigests;
import dev.payoutdb.server.node.replication.LogServer;
import dev.payoutdb.server.node.replication.NodeLogRepair;
import dev.payoutdb.server.node.replication.SalvageServer;
import dev.payoutdb.server.node.replication.SnapshotLoader;
import dev.payoutdb.server.node.replication.SnapshotServer;
import dev.payoutdb.server.node.replication.StateRepair;
import dev.payoutdb.server.node.shard.ForkDetector;
import dev.payoutdb.server.node.shard.HistoryGuard;
import dev.payoutdb.server.node.shard.LoadCounter;
import dev.payoutdb.server.node.shard.ObserverTable;
import dev.payoutdb.server.node.shard.OutageSignClock;
import dev.payoutdb.server.node.shard.ProgressSamples;
import dev.payoutdb.server.node.shard.RefusalTimes;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.apply.StateMachine;
import dev.payoutdb.server.node.writes.WriteHandler;
import dev.payoutdb.server.node.writes.WriteIntake;
import dev.payoutdb.server.protocol.Messenger;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of one shard. It has one {@link NodeRole} at a time. */
public final class Node implements ReadHost, FailureDetector.Host {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long MAINTENANCE_INTERVAL_MS = 250;

    /** How long a primary lets a candidate that has sealed one witness try for a second. */
    private static final long PARTIAL_SEAL_TIMEOUT_MS = 5_000;

    private final ShardContext context;

    private final Scope nodeScope;
    private final LogServer logServer;
    private final SnapshotServer snapshotServer;
    private final SnapshotLoader snapshotLoader;
    private final StateRepair stateRepair;
    private final ReadService reads;
    private final FailureDetector detector;
    private final ObservedEpochs observedEpochs;
    private final SwitchoverTarget switchoverTarget;
    private final GapDigests digests;
    private final StatusPublisher statusPublisher;
    private final WriteIntake writeIntake;
    private Scope roleScope;
    private NodeRole role = new NodeRole.Starting();

    /** The newest epoch that this node has taken since it started. */
    private long ownEpoch;

    private boolean wasPrimary;
    private long lastUnfencedAtMs;

    public Node(Environment processEnvironment, LogStore logStore, KeyValueStore store) {
        int shard = processEnvironment
                .getTopology()
                .getProcess(processEnvironment.processName())
                .shard();
        ShardLog log = logStore.getLog(shard);
        StateMachine stateMachine = new StateMachine(processEnvironment, shard, log, store);
        HistoryGuard historyGuard = new HistoryGuard(processEnvironment, shard, log, stateMachine.getState());
        Environment environment = processEnvironment.withNetwork(new RelayNetwork(historyGuard));

        context = new ShardContext(
                environment,
                shard,
                new Messenger(environment, this::receiveEnvelope),
                logStore,
                stateMachine,
                historyGuard,
                new ForkDetector(() -> log.getPointAt(log.getCommittedPosition()), environment.loop()::monotonicMillis),
                new ObserverTable(environment),
                new LoadCounter(),
                new ProgressSamples(),
                RefusalTimes.observeState(stateMachine.getState(), environment.loop()::monotonicMillis),
                OutageSignClock.observeState(stateMachine.getState(), environment.loop()::monotonicMillis));
        nodeScope = context.createScope();
        roleScope = context.createScope();
        snapshotLoader = new SnapshotLoader(context, nodeScope, store);
        logServer = new LogServer(
                context,
                // Only the primary knows whether a ledger still needs the follower's data.
                (peer, fetch) -> role instanceof Primary primary && primary.isSearched(peer, fetch),
                (peer, fetch) -> role instanceof Primary primary && primary.isSalvaged(peer, fetch),
                this::getTrimPosition,
                () -> role instanceof Primary primary && primary.holdsFetches(),
                () -> role instanceof Primary primary && primary.canConfirmEpoch(),
                snapshotLoader::awaitsBodySearch,
                this::recordAbandonedEpoch,
                () -> role instanceof Primary primary ? primary.getCommitTimes() : CommitTimes.NONE);
        snapshotServer = new SnapshotServer(context, nodeScope, store);
        stateRepair = new StateRepair(context, snapshotLoader);
        reads = new ReadService(environment, shard, context.getState(), this);
        digests = new GapDigests(context, nodeScope);
        detector = new FailureDetector(context, nodeScope, this);
        observedEpochs = new ObservedEpochs(context, detector::recordObservedEpoch);
        switchoverTarget = new SwitchoverTarget(context, detector, this);
        writeIntake =
                new WriteIntake(context, nodeScope, () -> getRole() == NodeStatus.Role.CANDIDATE, this::dispatchWrites);
        statusPublisher = new StatusPublisher(context, this::getStatus);
    }

    public void start() {

        new NodeLogRepair(context, nodeScope, logServer, snapshotLoader.getDiscardGuard(), this::stepDownUnlessFollower)
                .start(this::startAsFollower);
    }

    private void startAsFollower() {
        context.environment().network().setReceiver(this::receiveEnvelope);
        context.listen(nodeScope, logServer);
        context.listen(nodeScope, snapshotServer);
        context.listen(nodeScope, reads);
        context.listen(nodeScope, context.loadCounter());
        context.listen(nodeScope, switchoverTarget);
        context.listen(nodeScope, statusPublisher);
        Stream.of(
                        context.getPeerNodes(),
                        context.getWitnesses(""),
                        context.getProcessNames(ProcessKind.GATEWAY),
                        context.getProcessNames(ProcessKind.COORDINATOR))
                .flatMap(List::stream)
                .forEach(context.environment().network()::keepConnected);
        NodeMetrics.register(context.environment().metrics(), this::getStatus, context, nodeScope);
        becomeFollower();
        reads.start();
        context.stateMachine().applyCommitted();
        nodeScope.repeat(MAINTENANCE_INTERVAL_MS, this::runMaintenance);
    }

    /** Hands over the primary role, if this node has it and a follower can take it, and then runs {@code onReady}. */
    public void prepareStop(Runnable onReady) {
        detector.disableCandidacies();
        new ShutdownSequence(context.createScope(), () -> role, onReady).start();
    }

    /** Ends all activity. The caller then waits for blocking work, and closes the stores. */
    public void stop() {
        nodeScope.close();
        roleScope.close();
        context.stateMachine().stop();
        snapshotServer.closeAllSessions();
    }

    /** As {@link FailureDetector#warmUpWitness}. */
    public void warmUpWitness() {
        detector.warmUpWitness();
    }

    /** Returns the applied state, for inspection on the node's event loop. */
    public ShardState getState() {
        return context.getState();
    }

    private void recordAbandonedEpoch(long epoch) {
        detector.recordAbandonedEpoch(epoch);
    }

    private long getTrimPosition() {
        return role instanceof Primary primary
                ? Math.min(primary.getNodeTrimPosition(), snapshotServer.getRetainedPosition())
                : 0;
    }

    private void runMaintenance() {
        context.stateMachine().writeIfDue();
        logServer.answerFetches();
        snapshotServer.closeIdleSessions();
        if (context.getState().permits(ShardOperation.READ_ROWS)) {
            context.progress()
                    .addSample(context.getWallClockMs(), context.getState().getHeader());
        }
        if (role instanceof Follower) {
            stateRepair.repairIfDamaged();
        } else if (role instanceof Primary primary && primary.isActive()) {
            stateRepair.switchOverIfDamaged(primary.getAutomaticSwitchovers()::leaveDamagedState);
        }
        if (!(role instanceof Primary primary) || primary.countFencedWitnesses() == 0) {
            lastUnfencedAtMs = context.getMonotonicMs();
        } else if (context.getMonotonicMs() - lastUnfencedAtMs > PARTIAL_SEAL_TIMEOUT_MS) {
            // That witness is lost to this epoch permanently. A new one restores the redundancy.
            lastUnfencedAtMs = context.getMonotonicMs();
            detector.requestPromotion(PromotionPlan.createAutomatic(PromotionCause.RESTART), primary.getEpoch());
        }
        if (role instanceof Primary primary
                && primary.isActive()
                && (context.getState().getLedgers().findDisproved().isPresent()
                        || detector.isEpochAbandoned(primary.getEpoch()))) {
            // After a disproof, the next epoch start of this state has the cause RESTORE.
            detector.requestPromotion(PromotionPlan.createAutomatic(PromotionCause.RESTART), primary.getEpoch());
        }
        if (role instanceof Primary primary && primary.isSearched(context.getName())) {
            snapshotLoader
                    .getDiscardGuard()
                    .recordSearch(primary.getEpoch(), context.getLog().getCommittedPosition());
            context.stateMachine().trimLog(getTrimPosition());
        }
    }

    /** Ends all activity of the present role, and enters the one that {@code createRole} builds on a new scope. */
    private <R extends NodeRole> R transitionTo(Function<Scope, R> createRole) {
        wasPrimary |= role instanceof Primary;
        roleScope.close();
        roleScope = context.createScope();
        R next = createRole.apply(roleScope);
        NodeRole.checkTransition(role, next);
        role = next;
        return next;
    }

    private Follower becomeFollower() {
        if (ownEpoch > 0) {
            detector.reportDeposed(ownEpoch);
        }

        Follower follower = transitionTo(scope -> new Follower(context, scope, snapshotLoader, detector));

        digests.discardDigests();
        follower.start();
        publishRole();
        return follower;
    }

    @Override
    public void startElection(Candidacy.Inputs inputs) {
        ownEpoch = inputs.shardRecord().getGrant().getEpoch();
        transitionTo(_ -> new NodeRole.Candidate(ownEpoch));
        digests.requestDigests();
        new Candidacy(context, roleScope, inputs, this::becomePrimary, this::stepDown).start();
        publishRole();
    }

    private void becomePrimary(Leadership leadership) {
        checkState(
                context.getLog().getEnd().getEpoch() == leadership.getEpoch()
                        && leadership.epochStart().getPrimary().equals(context.getName()),
                "The log ends at %s, and not with this node's start of epoch=%s",
                context.getLog().getEnd(),
                leadership.getEpoch());
        context.getWitnesses(leadership.shardRecord().getWitnessGroup())
                .forEach(context.environment().network()::keepConnected);
        context.forkDetector().observePromotion();
        Primary primary = transitionTo(scope -> new Primary(context, scope, leadership, digests));
        primary.start(() -> {
            LOG.info("Active as the primary of epoch={}", leadership.getEpoch());
            observedEpochs.reportRollbacks();
            publishRole();
        });
    }

    private void stepDownUnlessFollower() {
        if (!(role instanceof Follower)) {
            stepDown();
        }
    }

    private void stepDown() {
        detector.backOff();
        becomeFollower();
    }

    private void publishRole() {
        reads.onRoleChanged();
        statusPublisher.publish();
        writeIntake.onRoleChanged();
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        if (nodeScope.isClosed()) {
            return;
        }
        if (envelope.hasClaimRequest() || envelope.hasWriteRequest()) {
            writeIntake.receiveRequest(peer, envelope);
            return;
        }
        if (role instanceof Primary primary && primary.receiveEnvelope(peer, envelope)) {
            if (role == primary && envelope.hasWitnessAppendReply() && primary.countFencedWitnesses() >= 2) {
                LOG.warn("Fenced: two witnesses have promised an epoch after epoch={}", primary.getEpoch());
                stepDown();
            }
            return;
        }
        switch (envelope.getMessageCase()) {
            case READ_REQUEST -> {
                context.loadCounter().recordReads(envelope.getReadRequest().getQueriesCount());
                reads.receive(peer, envelope);
            }
            case FRESHNESS_PROBE, FRESHNESS_REPLY -> reads.receive(peer, envelope);
            case FETCH -> {
                snapshotServer.observeFetch(peer, envelope.getFetch());
                logServer.receiveFetch(peer, envelope);
            }
            case FETCH_REPLY -> receiveFetchReply(peer, envelope);
            case COPY_CONFIRMATION ->
                findFollower().ifPresent(follower -> follower.receiveCopyConfirmation(envelope.getCopyConfirmation()));
            case CHUNK_READ -> logServer.receiveChunkRead(peer, envelope);
            case SALVAGE_READ -> new SalvageServer(context).receiveRead(peer, envelope);
            case SNAPSHOT_READ -> snapshotServer.receive(peer, envelope);
            case LOG_SUMMARY_QUERY ->
                context.send(
                        peer,
                        Protos.createReply(envelope)
                                .setLogSummary(context.getLog().getSummary().toBuilder()
                                        .setForked(context.forkDetector().isForked())
                                        .setCommittedPosition(
                                                context.getCommitted().getPosition())));
            case PRIMARY_ANNOUNCEMENT -> receiveAnnouncement(peer, envelope.getPrimaryAnnouncement());
            case SWITCHOVER_PROBE -> switchoverTarget.receiveProbe(peer, envelope);
            case SWITCHOVER_OFFER -> switchoverTarget.receiveOffer(envelope.getSwitchoverOffer());
            case STATUS_QUERY, PULL -> receiveStatusQuery(peer, envelope);

            case ADMIN_REQUEST -> receiveAdminRequest(peer, envelope);
            case WITNESS_STATUS -> receiveWitnessStatus(peer, envelope);
            case FOLLOWER_REPORT -> detector.receiveFollowerReport(peer, envelope.getFollowerReport());
            case CHUNK_PAGE,
                    SALVAGE_PAGE,
                    SNAPSHOT_PAGE,
                    LOG_SUMMARY,
                    SWITCHOVER_PROBE_REPLY,
                    CLAIM_REPLY,
                    CLAIM_SCAN_REPLY,
                    WAGE_REPLY,
                    RECEIPT_NOTICE_REPLY,
                    RECEIPT_PAGE,
                    CONFIGURATION_REPORT,
                    COORDINATOR_REPLY -> context.messenger().receiveReply(peer, envelope);
            default -> {}
        }
    }

    private void receiveFetchReply(String peer, Envelope envelope) {
        if (context.getTopology()
                .findProcess(peer)
                .filter(process -> process.kind() == ProcessKind.WITNESS)
                .isPresent()) {
            context.messenger().receiveReply(peer, envelope);
        } else {
            findFollower().ifPresent(follower -> follower.getFetcher().receive(peer, envelope));
        }
    }

    private void receiveStatusQuery(String peer, Envelope envelope) {
        Primary primary = role instanceof Primary own ? own : null;
        statusPublisher.sendStatus(peer, envelope, primary);
        if (primary != null) {
            observedEpochs.compareEpoch(peer, envelope.getStatusQuery().getReachability(), primary);
        }
    }

    private void dispatchWrites(String peer, Envelope request) {
        if (!(role instanceof Primary primary && primary.receiveEnvelope(peer, request))) {
            WriteHandler.refuse(context, peer, request, WriteStatus.NOT_PRIMARY);
        }
    }

    private void receiveWitnessStatus(String witness, Envelope envelope) {
        if (envelope.getRequestId() == 0 && envelope.getWitnessStatus().hasPromise()) {
            detector.receiveNotice(witness, envelope.getWitnessStatus());
        } else {
            context.messenger().receiveReply(witness, envelope);
        }
    }

    private void receiveAnnouncement(String sender, PrimaryAnnouncement announcement) {
        if (announcement.getEpoch()
                < context.getLog().getEpochAt(context.getLog().getCommittedPosition())) {
            return;
        }
        if (!(role instanceof Follower)) {
            if (announcement.getEpoch() < ownEpoch) {
                return;
            }
            LOG.warn(
                    "Giving up epoch={}: node={} is the primary of epoch={}",
                    ownEpoch,
                    sender,
                    announcement.getEpoch());
        }
        if (findFollower().orElseGet(this::becomeFollower).receiveAnnouncement(sender, announcement)) {
            wasPrimary = false;
            context.getWitnesses(announcement.getWitnessGroup())
                    .forEach(context.environment().network()::keepConnected);
            publishRole();
        }
    }

    private void receiveAdminRequest(String router, Envelope envelope) {
        PromotionRequest request = envelope.getAdminRequest().getFailover();
        // The only survivor may have missed the epoch that the router has verified.
        long epoch = Math.max(getKnownEpoch(), request.getForce() ? request.getExpectedEpoch() : 0);
        if (!envelope.getAdminRequest().hasFailover()) {
            AdminResults.reply(
                    context,
                    router,
                    envelope,
                    Code.NOT_PRIMARY,
                    "node=%s is not a serving primary.".formatted(context.getName()));
        } else if (!(role instanceof Follower) && !request.getForce()) {
            AdminResults.reply(
                    context,
                    router,
                    envelope,
                    Code.PRECONDITION_FAILED,
                    "node=%s is already the primary or a candidate.".formatted(context.getName()));
        } else if (context.getWitnesses(request.getWitnessGroup()).isEmpty()) {
            AdminResults.reply(
                    context,
                    router,
                    envelope,
                    Code.NOT_FOUND,
                    "The topology has no witness_group=%s.".formatted(request.getWitnessGroup()));
        } else if (!AdminResults.refuseOtherEpoch(context, router, envelope, request, epoch)) {
            detector.requestFailover(
                    PromotionPlan.createFailover(request),
                    epoch,
                    result -> context.send(
                            router,
                            Protos.createReply(envelope)
                                    .setAdminReply(AdminReply.newBuilder().setResult(result))));
        }
    }

    private Optional<Follower> findFollower() {
        return role instanceof Follower follower ? Optional.of(follower) : Optional.empty();
    }

    @Override
    public boolean isFollower() {
        return role instanceof Follower;
    }

    @Override
    public long getKnownEpoch() {
        return Math.max(
                context.getState().getApplied().getEpoch(),
                role instanceof Follower follower ? follower.getAnnouncement().getEpoch() : 0);
    }

    public NodeStatus getStatus() {
        // A follower can receive an epoch's records from a peer before that epoch's primary announces itself.
        boolean knowsPrimary = !(role instanceof Follower follower)
                || follower.getAnnouncement().getEpoch() == getKnownEpoch();
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setRole(getRole())
                .setEpoch(getKnownEpoch())
                .setPrimary(knowsPrimary ? findPrimary().orElse("") : "")
                .setApplied(context.getState().getApplied())
                .setForked(context.forkDetector().isForked())
                .setOriginFingerprint(context.getState().getOriginFingerprint())
                .setRulesVersion(context.getState().getHeader().getRulesVersion())
                .setAppliedPayoutCount(context.getState().getHeader().getPayoutCount());
        if (status.getRole() == NodeStatus.Role.CANDIDATE) {
            status.setCandidateEpoch(ownEpoch);
        }
        reads.getStalenessMs().ifPresent(status::setStalenessMs);
        findFollower().map(Follower::getDegradation).ifPresent(status::setDegradation);
        if (role instanceof Primary primary && primary.isActive()) {
            status.setPrimaryStatus(primary.getStatus());
        }
        return status.build();
    }

    /** Returns whether this is the standby, neither a failover nor a reload has begun, and no other recovery may need its machine. */
    public boolean isIdleStandby() {
        return getRole() == NodeStatus.Role.STANDBY
                && !context.stateMachine().isInFailover()
                && !(role instanceof Follower follower && follower.isCatchUpDelayed());
    }

    private NodeStatus.Role getRole() {
        if (!(role instanceof Follower)) {
            return isPrimary() ? NodeStatus.Role.PRIMARY : NodeStatus.Role.CANDIDATE;
        }
        if (wasPrimary) {
            return NodeStatus.Role.FENCED;
        }
        return getAnnouncedStandby().equals(context.getName()) ? NodeStatus.Role.STANDBY : NodeStatus.Role.REPLICA;
    }

    @Override
    public boolean suspectsPrimary() {
        return role instanceof Follower follower && follower.suspectsPrimary();
    }

    @Override
    public String getAnnouncedStandby() {
        return role instanceof Follower follower ? follower.getAnnouncement().getStandby() : "";
    }

    @Override
    public boolean isPrimary() {
        return role instanceof Primary primary && primary.isActive();
    }

    @Override
    public Optional<String> findPrimary() {
        return isPrimary() ? Optional.of(context.getName()) : findFollower().flatMap(Follower::findPrimary);
    }

    @Override
    public void confirmEpoch(Runnable onConfirmed) {
        if (role instanceof Primary primary && primary.isActive()) {
            primary.confirmEpoch(onConfirmed);
        }
    }

    @Override
    public boolean isHistoryVerified() {
        return context.forkDetector().isVerified();
    }

    @Override
    public void expediteReplication() {
        findFollower().ifPresent(follower -> follower.getFetcher().expedite());
    }
}
