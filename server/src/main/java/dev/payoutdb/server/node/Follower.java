package dev.payoutdb.server.node;

import dev.payoutdb.core.proto.CopyConfirmation;
import dev.payoutdb.core.proto.Degradation;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.degradation.DegradationDetector;
import dev.payoutdb.server.node.failover.FailureDetector;
import dev.payoutdb.server.node.replication.CatchUpDelay;
import dev.payoutdb.server.node.replication.LogFetcher;
import dev.payoutdb.server.node.replication.SnapshotLoader;
import dev.payoutdb.server.node.replication.WitnessFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Optional;

/** A node's time as the standby or a replica: it reports to the primary, and copies its log. */
final class Follower implements NodeRole, DegradationDetector.Host {
    private static final long REPORT_INTERVAL_MS = 200;
    /** How long after a heartbeat was due the primary is suspected. It covers a report interval and a round trip. */
    private static final long SUSPICION_MARGIN_MS = 350;

    private final ShardContext context;
    private final Scope scope;
    private final FailureDetector detector;
    private final CatchUpDelay catchUpDelay;
    private final LogFetcher fetcher;
    private final WitnessFetcher witnessFetcher;
    private final DegradationDetector degradation;
    private final SnapshotLoader snapshotLoader;
    private PrimaryAnnouncement announcement = PrimaryAnnouncement.getDefaultInstance();
    private String primary = "";
    private long lastHeartbeatAtMs = ShardContext.NEVER_MS;
    private LogPoint durable = LogPoint.getDefaultInstance();
    private int peerIndex;
    private boolean stopping;

    Follower(ShardContext context, Scope scope, SnapshotLoader snapshotLoader, FailureDetector detector) {
        this.context = context;
        this.scope = scope;
        degradation = new DegradationDetector(context, scope, this, detector);
        this.detector = detector;
        catchUpDelay = new CatchUpDelay(context, this::suspectsPrimary);
        fetcher = new LogFetcher(
                context,
                scope,
                snapshotLoader,
                catchUpDelay,
                () -> snapshotLoader.findSource().or(this::selectSource),
                source -> source.equals(primary));
        witnessFetcher = new WitnessFetcher(context, scope, snapshotLoader, fetcher, this::suspectsPrimary);
        this.snapshotLoader = snapshotLoader;
        scope.onClose(snapshotLoader::cancel);
        scope.onClose(context.stateMachine()::endRepair);
        context.stateMachine().setFollowing(true);
        scope.onClose(() -> context.stateMachine().setFollowing(false));
    }

    void start() {
        degradation.start();
        scope.repeat(REPORT_INTERVAL_MS, this::syncAndReport);
        fetcher.fetch();
        witnessFetcher.start();
    }

    LogFetcher getFetcher() {
        return fetcher;
    }

    boolean isCatchUpDelayed() {
        return catchUpDelay.isActive();
    }

    Degradation getDegradation() {
        return degradation.getStatus();
    }

    @Override
    public Optional<String> findPrimary() {
        return primary.isEmpty() ? Optional.empty() : Optional.of(primary);
    }

    @Override
    public PrimaryAnnouncement getAnnouncement() {
        return announcement;
    }

    boolean suspectsPrimary() {
        return context.getMonotonicMs() - lastHeartbeatAtMs
                > SUSPICION_MARGIN_MS
                        + Math.max(
                                context.getSetting(Setting.HEARTBEAT_INTERVAL_MS),
                                Setting.HEARTBEAT_INTERVAL_MS.getDefaultValue());
    }

    /** Follows {@code sender} unless a newer primary is known, and returns whether it is a new one. */
    boolean receiveAnnouncement(String sender, PrimaryAnnouncement received) {

        boolean isNewEpoch = received.getEpoch() > announcement.getEpoch();
        if (isNewEpoch) {
            catchUpDelay.observeEpoch(primary, sender, received.getHealth().getCommittedPosition());
        }
        if (isNewEpoch
                || (received.getEpoch() == announcement.getEpoch()
                        && received.getCompletedHeartbeat() > announcement.getCompletedHeartbeat())) {
            lastHeartbeatAtMs = context.getMonotonicMs();
            announcement = received;
            primary = sender;
            witnessFetcher.observeAnnouncement(sender, received);
        }
        if (sender.equals(primary)
                && received.getEpoch() == announcement.getEpoch()
                && received.getVerdict().getIncarnation() == context.messenger().getIncarnation()) {
            context.forkDetector().observeVerdict(received.getVerdict());
        }
        if (isNewEpoch) {
            sendReport();
            fetcher.fetch();
        }
        return isNewEpoch;
    }

    /** A late confirmation counts too: it proves that the primary lived after this process had fsynced the copy. */
    void receiveCopyConfirmation(CopyConfirmation confirmation) {
        if (confirmation.getIncarnation() == context.messenger().getIncarnation()
                && LogSummaries.contains(context.getLog().getSummary(), confirmation.getDurable())) {
            context.getReplayPoint().advanceTo(confirmation.getDurable().getPosition());
        }
    }

    /** Fetches from the primary, or in turn from the peers if this node is needed and too far behind for promotion, or is a fork whose primary is gone. */
    private Optional<String> selectSource() {
        List<String> peers = context.getPeerNodes();
        if (suspectsPrimary()
                && (detector.isBehindEvidence() || context.forkDetector().isForked())
                && !peers.isEmpty()) {
            // A source stays selected while it has more to give.
            peerIndex += fetcher.madeProgress() ? 0 : 1;
            return Optional.of(peers.get(peerIndex % peers.size()));
        }
        return findPrimary();
    }

    /** Tells the primary at once that this node is no longer a candidate for its role. */
    void reportStop() {
        stopping = true;
        sendReport();
    }

    private void syncAndReport() {
        LogPoint committed = context.getCommitted();
        if (committed.equals(durable)) {
            sendReport();
        } else {
            context.logStore().sync(scope.guard(() -> {
                durable = committed;
                sendReport();
            }));
        }
    }

    /** A node with a damaged state reports only while its repair waits for a body search. */
    private void sendReport() {
        if (context.stateMachine().isRepairing() && !snapshotLoader.awaitsBodySearch()) {
            return;
        }
        FollowerReport report = FollowerReport.newBuilder()
                .setIncarnation(context.messenger().getIncarnation())
                .setDurable(durable)
                .setEpochHistory(context.createEpochHistory(
                        suspectsPrimary() || !context.forkDetector().isVerified()))
                .setStopping(stopping)
                .setEligible(degradation.isEligible())
                .setConnectivity(context.observers().computeConnectivity())
                .setLacksState(context.stateMachine().isRepairing())
                .setNodeSitesHash(AgreedFields.hashNodeSites(
                        AgreedFields.getNodeSites(context.environment().getTopology(), context.shard())))
                .setReceivedPayoutCount(context.getReplayPoint().countPayouts())
                .setHasUnconfirmedCopy(context.getReplayPoint().getPosition() < durable.getPosition())
                .build();
        for (String node : suspectsPrimary() ? context.getPeerNodes() : List.of(primary)) {
            context.send(node, context.createMessage().setFollowerReport(report));
        }
    }
}
