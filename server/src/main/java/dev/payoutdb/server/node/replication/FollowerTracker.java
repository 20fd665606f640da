package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.CopyConfirmation;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.HistoryVerdict;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.proto.PrimaryHealth;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A primary's view of its followers: who is the standby, and how far each region has fsynced the log. */
public final class FollowerTracker {
    private static final long REACHABLE_TIMEOUT_MS = 2_000;
    private static final long ANNOUNCE_INTERVAL_MS = 500;
    public static final long SITE_POLL_INTERVAL_MS = 3_000;

    /** A standby that stays this long behind another node of its site gives way, because the witnesses trim by its position. */
    private static final long MAX_TIME_BEHIND_PEER_MS = 30_000;

    /**
     * The part of the standby's lag that such a node must have. When a whole site lags, the standbys then stay on the machines
     * that the topology gives them. See journal/payday-at-full-size.md.
     */
    private static final double MIN_LEAD_FRACTION = 0.1;

    /** The position that the most advanced follower of a site had at {@code observedAtMs}. */
    private record SitePosition(long position, long observedAtMs) {}

    private record Progress(FollowerReport report, long receivedAtMs) {}

    private final ShardContext context;
    private final Scope scope;
    private final Leadership leadership;
    private final LongSupplier completedHeartbeat;
    private final BooleanSupplier isDiskSlow;
    private final Consumer<Runnable> confirmEpoch;

    /** The followers whose announcement awaits a confirmation of the epoch. */
    private final Set<String> heldAnnouncements = new HashSet<>();

    private final QuarantineTimer quarantine;
    private final Map<String, Progress> followers = new HashMap<>();
    /** For each follower, the oldest observation that it may not have reached yet. */
    private final Map<String, SitePosition> targetPositions = new HashMap<>();

    private final long startedAtMs;
    private Set<String> lostSites = Set.of();
    private long replicatedPosition;
    private long slowestPosition;

    public FollowerTracker(
            ShardContext context,
            Scope scope,
            Leadership leadership,
            LongSupplier completedHeartbeat,
            BooleanSupplier isDiskSlow,
            Consumer<Runnable> confirmEpoch) {
        quarantine = new QuarantineTimer(context);
        this.context = context;
        this.scope = scope;
        this.leadership = leadership;
        this.completedHeartbeat = completedHeartbeat;
        this.isDiskSlow = isDiskSlow;
        this.confirmEpoch = confirmEpoch;
        startedAtMs = context.getMonotonicMs();
    }

    public void start() {
        quarantine.start(scope);
        // The commit of the epoch start has just confirmed the epoch.
        listSilentFollowers().forEach(node -> sendAnnouncement(node, createAnnouncement()));
        scope.schedule(
                ANNOUNCE_INTERVAL_MS,
                () -> scope.repeat(
                        ANNOUNCE_INTERVAL_MS,
                        () -> listSilentFollowers()
                                .forEach(node -> sendAfterConfirmation(node, createAnnouncement()))));
        scope.repeat(SITE_POLL_INTERVAL_MS, this::pollLostSites);
    }

    private List<String> listSilentFollowers() {
        return context.getPeerNodes().stream()
                .filter(node -> !isReporting(node))
                .toList();
    }

    /** Counts {@code report}, and answers it. {@code isFork} is the result of comparing its history with this node's. */
    public void receive(String follower, FollowerReport report, boolean isFork) {
        recordReport(follower, report);
        EpochHistory history = report.getEpochHistory();
        HistoryVerdict verdict = HistoryVerdict.newBuilder()
                .setIncarnation(report.getIncarnation())
                .setCommitted(LogSummaries.getEnd(history.getLog()))
                .setForked(isFork)
                .build();
        PrimaryAnnouncement.Builder announcement = createAnnouncement();
        if (history.hasLog()) {
            announcement.setVerdict(verdict);
        }
        if (isFork) {
            sendAfterConfirmation(follower, announcement);
        } else {
            sendAnnouncement(follower, announcement);
        }
    }

    /** Counts {@code report} without announcing this node as the primary. */
    public void recordReport(String follower, FollowerReport report) {
        followers.put(follower, new Progress(report, context.getMonotonicMs()));
        updateTargetPosition(follower);
        updatePositions();
    }

    /** Returns the position of the most advanced follower in the site of {@code follower}. */
    private long findSitePosition(String follower) {
        return context.getPeerNodes().stream()
                .filter(node -> isReachable(node) && context.getSite(node).equals(context.getSite(follower)))
                .mapToLong(this::getDurablePosition)
                .max()
                .orElse(0);
    }

    private void updateTargetPosition(String follower) {
        targetPositions.merge(
                follower,
                new SitePosition(findSitePosition(follower), context.getMonotonicMs()),
                (old, latest) -> getDurablePosition(follower) >= old.position() ? latest : old);
    }

    private boolean isBehindPeer(String follower) {
        SitePosition target = targetPositions.get(follower);
        long position = getDurablePosition(follower);
        return target != null
                && position < target.position()
                && context.getMonotonicMs() - target.observedAtMs() > MAX_TIME_BEHIND_PEER_MS
                && findSitePosition(follower) - position
                        >= MIN_LEAD_FRACTION * (context.getLog().getCommittedPosition() - position);
    }

    /** Tells {@code follower} that this node was still the primary after it had received {@code report}. */
    public void confirmCopy(String follower, FollowerReport report) {
        CopyConfirmation.Builder confirmation = CopyConfirmation.newBuilder()
                .setIncarnation(report.getIncarnation())
                .setDurable(report.getDurable())
                .setEpoch(leadership.getEpoch());
        context.send(follower, context.createMessage().setCopyConfirmation(confirmation));
    }

    /** A {@code follower} that is not known to share this history may have the current one, if this primary has outlived a rollback. */
    private void sendAfterConfirmation(String follower, PrimaryAnnouncement.Builder announcement) {
        if (heldAnnouncements.add(follower)) {
            confirmEpoch.accept(() -> {
                heldAnnouncements.remove(follower);
                sendAnnouncement(follower, announcement);
            });
        }
    }

    private void sendAnnouncement(String follower, PrimaryAnnouncement.Builder announcement) {
        context.send(follower, context.createMessage().setPrimaryAnnouncement(announcement));
    }

    private PrimaryAnnouncement.Builder createAnnouncement() {
        return PrimaryAnnouncement.newBuilder()
                .setEpoch(leadership.getEpoch())
                .setStandby(getStandby())
                .setHealth(createHealth())
                .setCompletedHeartbeat(completedHeartbeat.getAsLong())
                .setWitnessGroup(leadership.shardRecord().getWitnessGroup());
    }

    private PrimaryHealth createHealth() {
        List<String> peers = context.getPeerNodes();
        return PrimaryHealth.newBuilder()
                .addAllObservers(context.observers().listConnected())
                .addAllEligibleNodes(peers.stream().filter(this::isEligible).toList())
                .addAllQuarantinedNodes(
                        peers.stream().filter(quarantine::isQuarantined).toList())
                .setDiskSlow(isDiskSlow.getAsBoolean())
                .setPayoutCount(context.getState().getHeader().getPayoutCount())
                .setBackoffMs(quarantine.getBackoffMs())
                .setCommittedPosition(context.getLog().getCommittedPosition())
                .setManualSignOff(context.getTopology().isManualSignOff())
                .setEvidenceOnly(!context.areRemoteBodiesEnabled())
                .build();
    }

    /** Returns whether {@code follower} reports itself healthy, is not quarantined, and is connected as well as any other. */
    public boolean isEligible(String follower) {
        return isReachable(follower)
                && getReport(follower).getEligible()
                && !quarantine.isQuarantined(follower)
                && followers.keySet().stream()
                        .filter(this::isReachable)
                        .allMatch(other -> getReport(other).getConnectivity()
                                <= getReport(follower).getConnectivity());
    }

    public void pollLostSites() {
        List<String> coordinators = context.getProcessNames(ProcessKind.COORDINATOR);
        String coordinator = coordinators.get(context.environment().random().nextInt(coordinators.size()));
        scope.request(
                coordinator,
                context.createMessage()
                        .setCoordinatorRequest(
                                CoordinatorRequest.newBuilder().setReadCluster(ReadCluster.getDefaultInstance())),
                SITE_POLL_INTERVAL_MS,
                reply -> {
                    lostSites = reply.getCoordinatorReply().getLostSitesList().stream()
                            .filter(DeclareSite::getLost)
                            .map(DeclareSite::getSite)
                            .collect(Collectors.toSet());
                    updatePositions();
                },
                () -> {});
    }

    /** Returns whether {@code follower} reports, and has a state with which it could be promoted. */
    public boolean isReachable(String follower) {
        return isReporting(follower) && !getReport(follower).getLacksState();
    }

    public boolean isReporting(String follower) {
        Progress progress = followers.get(follower);
        return progress != null
                && !progress.report().getStopping()
                && context.getMonotonicMs() - progress.receivedAtMs() <= REACHABLE_TIMEOUT_MS;
    }

    /** Returns the first reachable successor. Until they have had time to report, all count as reachable. */
    public String getStandby() {
        List<String> successors = context.getSuccessors(context.getName());

        return successors.stream()
                .filter(node -> isNew() || isReachable(node))
                // A quarantined node ranks last in its region, and last of all while it is still unhealthy.
                .min(Comparator.comparing((String node) -> quarantine.isQuarantined(node)
                                && !getReport(node).getEligible())
                        .thenComparing(node -> isDeclaredLost(context.getSite(node)))
                        .thenComparing(context::isInOwnSite)
                        .thenComparing(this::isBehindPeer)
                        .thenComparing(quarantine::isQuarantined))
                .orElse(successors.isEmpty() ? "" : successors.getFirst());
    }

    public boolean isDeclaredLost(String site) {
        return lostSites.contains(site);
    }

    public FollowerReport getReport(String follower) {
        Progress progress = followers.get(follower);
        return progress == null ? FollowerReport.getDefaultInstance() : progress.report();
    }

    /** Returns the position that a node in each region, a follower, and the standby while it answers, has fsynced. Lost sites do not count. */
    public long getReplicatedPosition() {
        return replicatedPosition;
    }

    /** Returns the position that every follower that answers has fsynced too. */
    public long getSlowestPosition() {
        return slowestPosition;
    }

    private void updatePositions() {
        replicatedPosition = Math.max(replicatedPosition, computeReplicatedPosition());
        slowestPosition = context.getPeerNodes().stream()
                .filter(node -> (isNew() || isReachable(node)) && !isDeclaredLost(context.getSite(node)))
                .mapToLong(this::getDurablePosition)
                .reduce(replicatedPosition, Math::min);
    }

    /** Returns whether a follower that has not reported may still be on its way to do so. */
    private boolean isNew() {
        return context.getMonotonicMs() - startedAtMs <= REACHABLE_TIMEOUT_MS;
    }

    /** Returns the position that a node in each region has fsynced. Lost sites do not count, except this node's if all are lost. */
    public long computeRegionPosition() {
        Map<String, Long> positionBySite = new TreeMap<>();
        Configuration configuration = context.getState().getConfiguration();
        boolean areAllSitesLost =
                lostSites.containsAll(configuration.getNodeSites().values());
        configuration.getNodeSites().forEach((node, site) -> {
            // A follower that disputes the sites may not be where the committed values have it.
            boolean agrees = node.equals(context.getName())
                    || getReport(node).getNodeSitesHash() == configuration.getNodeSitesHash();
            if (areAllSitesLost ? node.equals(context.getName()) : !lostSites.contains(site)) {
                positionBySite.merge(site, agrees ? getDurablePosition(node) : 0, Math::max);
            }
        });
        return positionBySite.values().stream().mapToLong(Long::longValue).min().orElse(0);
    }

    private long computeReplicatedPosition() {
        long position = computeRegionPosition();
        // With one region left, the primary's disk must not become the only copy.
        position = Math.min(
                position,
                findFollowerPosition(site -> !isDeclaredLost(site))
                        .orElse(findFollowerPosition(_ -> true).orElse(position)));
        String standby = getStandby();
        return isReachable(standby) && !isDeclaredLost(context.getSite(standby))
                ? Math.min(position, getDurablePosition(standby))
                : position;
    }

    /** Returns the position of the most advanced follower in the sites that match {@code siteFilter}, if they have one. */
    private OptionalLong findFollowerPosition(Predicate<String> siteFilter) {
        return context.getState().getConfiguration().getNodeSites().entrySet().stream()
                .filter(node -> !node.getKey().equals(context.getName()) && siteFilter.test(node.getValue()))
                .mapToLong(node -> getDurablePosition(node.getKey()))
                .max();
    }

    private long getDurablePosition(String node) {
        if (node.equals(context.getName())) {
            return context.getLog().getCommittedPosition();
        }
        if (getReport(node).getLacksState()) {
            // A log without its state is no copy of the shard.
            return 0;
        }
        LogPoint durable = getReport(node).getDurable();
        // Until it has a record of the last forced epoch, a follower may have diverged and discard its log.
        boolean hasReachedForcedEpoch =
                durable.getEpoch() >= leadership.shardRecord().getForcedEpoch();
        return hasReachedForcedEpoch && context.getState().checkToken(durable) instanceof TokenCheck.Reached
                ? durable.getPosition()
                : 0;
    }
}
