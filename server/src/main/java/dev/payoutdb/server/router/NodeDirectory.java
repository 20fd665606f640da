package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.protocol.RequestIds;
import dev.payoutdb.server.protocol.StatusPolls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Tracks every node's status and each shard's primary, from status polls and from what nodes push. */
final class NodeDirectory {
    private static final long TICK_MS = 50;
    /** The least time between two polls of a shard whose primary is in doubt. */
    private static final long REFRESH_INTERVAL_MS = 200;

    /** How long writes go to a candidate although the primary still answers, as it does in a switchover. */
    private static final long CANDIDATE_PREFERENCE_MS = 1_000;

    private static final class ShardEntry {
        List<NodeState> nodes = List.of();
        long epoch;
        final KnownHistory history = new KnownHistory();
        String primaryName = "";

        @Nullable
        NodeState primary;

        /** The node that is starting the newest epoch after {@link #epoch}. */
        @Nullable
        NodeState candidate;

        long candidateEpoch;
        long candidateSinceMs;
        /** When {@link #epoch} replaced an earlier one that this router knew. */
        OptionalLong failedOverAtMs = OptionalLong.empty();

        long polledAtMs;
        long nextPollAtMs;
        /** The callbacks that wait for the primary's status, by the request ID of their query. */
        final Map<Long, Consumer<Optional<NodeStatus>>> statusWaiters = new LinkedHashMap<>();
    }

    private final Environment environment;
    private final EventLoop loop;
    private final IntConsumer onPrimaryChanged;
    private final List<ShardEntry> shards = new ArrayList<>();
    private Map<String, NodeState> nodesByName = new HashMap<>();
    private Topology topology;
    private String ownSite = "";
    private final RequestIds requestIds;

    /** {@code onPrimaryChanged} receives a shard that has a new primary, or whose primary may now accept writes. */
    NodeDirectory(Environment environment, IntConsumer onPrimaryChanged) {
        this.environment = environment;
        this.loop = environment.loop();
        this.onPrimaryChanged = onPrimaryChanged;
        this.topology = environment.getTopology();
        this.requestIds = new RequestIds(environment.createRandomId());
        for (int shard = 0; shard < topology.getShardCount(); shard++) {
            shards.add(new ShardEntry());
        }
        loadNodes();
    }

    private void loadNodes() {
        ownSite = getOwnSite();
        Map<String, NodeState> previous = nodesByName;
        nodesByName = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardEntry entry = shards.get(shard);
            entry.nodes = new ArrayList<>();
            for (ProcessSpec process : topology.getNodes(shard)) {
                NodeState node = previous.get(process.name());
                if (node == null || node.shard != shard) {
                    node = new NodeState(process, process.site().equals(ownSite));
                }
                node.setProcess(process);
                entry.nodes.add(node);
                nodesByName.put(node.name, node);
            }
            entry.primary = nodesByName.get(entry.primaryName);
            entry.candidate = entry.candidate == null ? null : nodesByName.get(entry.candidate.name);
        }
    }

    /** Returns this router's site, or empty if the topology does not list the router. */
    String getOwnSite() {
        return topology.findProcess(Network.getProcessName(environment.processName()))
                .map(ProcessSpec::site)
                .orElse("");
    }

    void start() {
        environment.conditions().addSource(this::reportRelays);
        connectToNodes();
        shards.forEach(this::pollShard);
        loop.scheduleTick(TICK_MS, this::pollDueShards);
    }

    private void connectToNodes() {
        shards.forEach(
                entry -> entry.nodes.forEach(node -> environment.network().keepConnected(node.name)));
    }

    private long getPollIntervalMs() {
        return StatusPolls.getIntervalMs(topology);
    }

    private void pollDueShards() {
        Topology current = environment.getTopology();
        if (!current.equals(topology)) {
            topology = current;
            loadNodes();
            connectToNodes();
        }
        long nowMs = loop.monotonicMillis();
        for (ShardEntry entry : shards) {
            if (nowMs >= entry.nextPollAtMs) {
                pollShard(entry);
            }
            probeRelays(entry, nowMs);
        }
        loop.scheduleTick(TICK_MS, this::pollDueShards);
    }

    /** Seeks an overdue primary through every gateway. While no primary is found, it seeks the shard's other nodes too. */
    private void probeRelays(ShardEntry entry, long nowMs) {
        NodeState primary = entry.primary;
        boolean lacksPrimary =
                primary == null || primary.findPath(nowMs) == null || !primary.hasRole(NodeStatus.Role.PRIMARY);
        for (NodeState node : entry.nodes) {
            boolean isPrimary = node.equals(primary);
            if ((isPrimary || lacksPrimary)
                    && node.isOverdue(nowMs)
                    && node.relay.tryStartProbe(nowMs, (isPrimary ? 1 : 2) * RelayRoute.PROBE_INTERVAL_MS)) {
                for (ProcessSpec gateway : topology.getProcesses(ProcessKind.GATEWAY)) {
                    sendStatusQuery(
                            node.shard,
                            RelayNetwork.createPath(gateway.name(), node.name),
                            StatusQuery.getDefaultInstance());
                }
            }
        }
    }

    private void reportRelays(Conditions.Sink sink) {
        long nowMs = loop.monotonicMillis();
        for (ShardEntry entry : shards) {
            String path =
                    entry.primary == null || !entry.primary.isSilent(nowMs) ? null : entry.primary.findRelayPath(nowMs);
            if (path != null) {
                sink.add(
                        "primary_relayed",
                        Severity.WARNING,
                        entry.primaryName,
                        "%s reaches this primary only through %s. Its payouts are accepted, but its reads of the shard need a current follower."
                                .formatted(environment.processName(), RelayNetwork.getGateway(path)),
                        "Repair the network between the router and the primary.");
            }
        }
    }

    /** Polls {@code shard} now, unless it was polled a moment ago. */
    void refreshShard(int shard) {
        ShardEntry entry = shards.get(shard);
        if (loop.monotonicMillis() - entry.polledAtMs >= REFRESH_INTERVAL_MS) {
            pollShard(entry);
        }
    }

    private void pollShard(ShardEntry entry) {
        entry.polledAtMs = loop.monotonicMillis();
        ReachabilityReport report = createReachabilityReport(entry);
        // The shards' polls are spread over the interval. All loops poll a shard at the same time, and so share
        // packets.
        long intervalMs = getPollIntervalMs();
        long alignedDelayMs =
                intervalMs - Math.floorMod(entry.polledAtMs + entry.nodes.getFirst().shard * TICK_MS, intervalMs);
        entry.nextPollAtMs = entry.polledAtMs + Math.min(alignedDelayMs, StatusPolls.getDelayMs(topology, report));
        for (NodeState node : entry.nodes) {
            long requestId = sendStatusQuery(
                    node.shard, node.name, StatusPolls.createQuery(report, node.getSilenceMs(entry.polledAtMs)));
            node.recordQuery(requestId, loop.nanoTime(), loop.monotonicMillis());
        }
    }

    private static ReachabilityReport createReachabilityReport(ShardEntry entry) {
        ReachabilityReport.Builder report =
                ReachabilityReport.newBuilder().setEpoch(entry.epoch).setPrimary(entry.primaryName);
        if (entry.primary != null) {
            report.setSilenceMs(entry.primary.getUnexplainedSilenceMs(entry.polledAtMs))
                    .setRelayed(entry.primary.findRelayPath(entry.polledAtMs) != null);
        }
        return report.build();
    }

    private long sendStatusQuery(int shard, String path, StatusQuery query) {
        long requestId = requestIds.takeId();
        Envelope.Builder envelope = Envelope.newBuilder().setShard(shard).setRequestId(requestId);
        environment
                .network()
                .send(
                        path,
                        envelope.setStatusQuery(query.toBuilder()
                                        .setIncludeHistory(getHistory(shard).isMissing()))
                                .build());
        return requestId;
    }

    /** See {@link Router#awaitPrimaryStatus}. */
    void awaitPrimaryStatus(int shard, Consumer<Optional<NodeStatus>> callback) {
        NodeState primary = findPrimary(shard);
        String path = findPrimaryPath(shard);
        if (primary == null || path == null) {
            callback.accept(Optional.empty());
            return;
        }
        ShardEntry entry = shards.get(shard);
        long requestId = sendStatusQuery(
                shard, path, StatusQuery.newBuilder().setConfirmEpoch(true).build());
        entry.statusWaiters.put(requestId, callback);
        long sentAtMs = loop.monotonicMillis();
        loop.schedule(NodeState.UNREACHABLE_AFTER_MS + 1, () -> {
            if (entry.statusWaiters.remove(requestId) != null) {
                primary.recordUnansweredQuery(sentAtMs);
                callback.accept(Optional.empty());
            }
        });
    }

    void receiveStatus(NodeState node, long requestId, NodeStatus status) {
        boolean becamePrimary = status.getRole() == NodeStatus.Role.PRIMARY && !node.hasRole(NodeStatus.Role.PRIMARY);
        node.recordStatus(status, requestId, loop.nanoTime(), loop.monotonicMillis());
        ShardEntry entry = shards.get(node.shard);
        if (status.getRole() == NodeStatus.Role.PRIMARY && status.getEpoch() >= entry.epoch) {
            entry.history.observePrimary(status);
        }
        boolean newEpoch =
                status.getEpoch() > entry.epoch && !status.getPrimary().isEmpty();
        if (newEpoch) {
            if (entry.epoch != 0) {
                entry.failedOverAtMs = OptionalLong.of(loop.monotonicMillis());
            }
            entry.epoch = status.getEpoch();
            entry.primaryName = status.getPrimary();
            entry.primary = nodesByName.get(entry.primaryName);
            List<Consumer<Optional<NodeStatus>>> waiters = List.copyOf(entry.statusWaiters.values());
            entry.statusWaiters.clear();
            waiters.forEach(waiter -> awaitPrimaryStatus(node.shard, waiter));
        }
        Consumer<Optional<NodeStatus>> waiter = entry.statusWaiters.remove(requestId);
        if (waiter != null) {
            boolean isConfirmed =
                    status.hasPrimaryStatus() && !status.getPrimaryStatus().getUnconfirmed();
            waiter.accept(isConfirmed ? Optional.of(status) : Optional.empty());
        }
        if (updateCandidate(entry, node) || newEpoch || becamePrimary) {
            onPrimaryChanged.accept(node.shard);
        }
    }

    /** Returns whether the new status of {@code node} changes the shard's candidate. */
    private boolean updateCandidate(ShardEntry entry, NodeState node) {
        long epoch = node.getStatus().getCandidateEpoch();
        if (epoch > Math.max(entry.epoch, entry.candidateEpoch)) {
            entry.candidate = node;
            entry.candidateEpoch = epoch;
            entry.candidateSinceMs = loop.monotonicMillis();
            return true;
        }
        boolean hasEnded = entry.candidate != null
                && (entry.candidateEpoch <= entry.epoch
                        || entry.candidate.getStatus().getCandidateEpoch() != entry.candidateEpoch);
        if (hasEnded) {
            entry.candidate = null;
            entry.candidateEpoch = 0;
        }
        return hasEnded;
    }

    /** Returns the candidate or the primary of {@code shard}. If both are silent, it polls the shard and returns null. */
    @Nullable
    WriteTarget findWriteTarget(int shard) {
        ShardEntry entry = shards.get(shard);
        long nowMs = loop.monotonicMillis();
        boolean usesCandidate = entry.candidate != null
                && entry.candidate.isAnswering(nowMs)
                && (nowMs - entry.candidateSinceMs < CANDIDATE_PREFERENCE_MS || findServingPrimary(shard) == null);
        NodeState node = usesCandidate ? entry.candidate : entry.primary;
        String path = node == null ? null : node.findPath(nowMs);
        if (node == null || path == null) {
            refreshShard(shard);
            return null;
        }
        return new WriteTarget(
                node,
                path,
                usesCandidate ? entry.candidateEpoch : entry.epoch,
                !node.getSite().equals(ownSite));
    }

    /** Returns the path to the primary of {@code shard}. If there is none, it polls the shard and returns null. */
    @Nullable
    String findPrimaryPath(int shard) {
        NodeState primary = findPrimary(shard);
        String path = primary == null ? null : primary.findPath(loop.monotonicMillis());
        if (path == null) {
            refreshShard(shard);
        }
        return path;
    }

    /** Returns the primary of {@code shard} if it has that role, and answers directly or through a gateway. */
    @Nullable
    NodeState findServingPrimary(int shard) {
        NodeState primary = findPrimary(shard);
        return primary != null
                        && primary.hasRole(NodeStatus.Role.PRIMARY)
                        && primary.isAnswering(loop.monotonicMillis())
                ? primary
                : null;
    }

    /** Returns whether {@code shard} has a primary that answers and commits writes. An overloaded one does. */
    boolean isWritable(int shard) {
        NodeState primary = findServingPrimary(shard);
        if (primary == null) {
            return false;
        }
        PrimaryStatus status = primary.getStatus().getPrimaryStatus();
        return !status.hasWriteRefusal() || status.getWriteRefusal().getCode().equals("primary_overloaded");
    }

    @Nullable
    NodeState findNode(String name) {
        return nodesByName.get(name);
    }

    List<NodeState> getNodes(int shard) {
        return shards.get(shard).nodes;
    }

    /** Returns the newest epoch of {@code shard} whose primary is known, or 0. */
    long getEpoch(int shard) {
        return shards.get(shard).epoch;
    }

    boolean hasFailedOverWithin(int shard, long durationMs) {
        OptionalLong failedOverAtMs = shards.get(shard).failedOverAtMs;
        return failedOverAtMs.isPresent() && loop.monotonicMillis() - failedOverAtMs.getAsLong() < durationMs;
    }

    KnownHistory getHistory(int shard) {
        return shards.get(shard).history;
    }

    @Nullable
    NodeState findPrimary(int shard) {
        return shards.get(shard).primary;
    }

    @Nullable
    NodeState findCandidate(int shard) {
        return shards.get(shard).candidate;
    }

    /** Returns why the state of {@code shard} permits no new key, by its primary's last status. */
    Blocker getWriteBlocker(int shard) {
        NodeState primary = findServingPrimary(shard);
        return primary == null
                ? Blocker.NO_BLOCKER
                : primary.getStatus().getPrimaryStatus().getWriteBlocker();
    }

    /** Returns a sentence on why {@code shard} takes no writes, if the last statuses show a cause. */
    Optional<String> findWriteRefusal(int shard) {
        NodeState primary = findServingPrimary(shard);
        if (primary == null) {
            return Optional.of("This router reaches no primary of the shard.");
        }
        return Optional.of(primary.getStatus().getPrimaryStatus())
                .filter(PrimaryStatus::hasWriteRefusal)
                .map(refusing -> refusing.getWriteRefusal().getMessage());
    }

    /** Returns the primary of {@code shard} unless it is silent on the direct path. Otherwise polls the shard, and returns null. */
    @Nullable
    NodeState findResponsivePrimary(int shard) {
        NodeState primary = findPrimary(shard);
        if (primary != null && !primary.isSilent(loop.monotonicMillis())) {
            return primary;
        }
        refreshShard(shard);
        return null;
    }
}
