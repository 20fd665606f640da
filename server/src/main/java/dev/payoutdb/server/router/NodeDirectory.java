package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Tracks every node's status and each shard's primary, from status polls and from what nodes push. */
final class NodeDirectory {
    private static final long TICK_MS = 50;
    private static final long MIN_POLL_INTERVAL_MS = 500;
    /** Larger clusters are polled less often, to stay below this rate. */
    private static final long MAX_QUERIES_PER_SECOND = 1_000;
    /** The least time between two polls of a shard whose primary is in doubt. */
    private static final long REFRESH_INTERVAL_MS = 200;

    private static final class ShardEntry {
        List<NodeState> nodes = List.of();
        long epoch;
        String primaryName = "";

        @Nullable
        NodeState primary;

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
    private long nextRequestId;

    /** {@code onPrimaryChanged} receives a shard that has a new primary, or whose primary may now accept writes. */
    NodeDirectory(Environment environment, IntConsumer onPrimaryChanged) {
        this.environment = environment;
        this.loop = environment.loop();
        this.onPrimaryChanged = onPrimaryChanged;
        this.topology = environment.getTopology();
        this.nextRequestId = environment.createRandomId();
        for (int shard = 0; shard < topology.getShardCount(); shard++) {
            shards.add(new ShardEntry());
        }
        loadNodes();
    }

    private void loadNodes() {
        String site = getOwnSite();
        Map<String, NodeState> previous = nodesByName;
        nodesByName = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardEntry entry = shards.get(shard);
            entry.nodes = new ArrayList<>();
            for (ProcessSpec process : topology.getNodes(shard)) {
                NodeState node = previous.get(process.name());
                if (node == null || node.shard != shard) {
                    node = new NodeState(process, process.site().equals(site));
                }
                node.setProcess(process);
                entry.nodes.add(node);
                nodesByName.put(node.name, node);
            }
            entry.primary = nodesByName.get(entry.primaryName);
        }
    }

    /** Returns this router's site, or empty if the topology does not list the router. */
    String getOwnSite() {
        String name = environment.processName();
        int loopSuffixIndex = name.indexOf('#');
        return topology.findProcess(loopSuffixIndex < 0 ? name : name.substring(0, loopSuffixIndex))
                .map(ProcessSpec::site)
                .orElse("");
    }

    void start() {
        connectToNodes();
        for (ShardEntry entry : shards) {
            pollShard(entry);
            // Spreads the later polls over the interval.
            entry.nextPollAtMs -= environment.random().nextLong(getPollIntervalMs());
        }
        loop.schedule(TICK_MS, this::pollDueShards);
    }

    private void connectToNodes() {
        shards.forEach(
                entry -> entry.nodes.forEach(node -> environment.network().keepConnected(node.name)));
    }

    private long getPollIntervalMs() {
        return Math.max(MIN_POLL_INTERVAL_MS, nodesByName.size() * 1_000L / MAX_QUERIES_PER_SECOND);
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
        }
        loop.schedule(TICK_MS, this::pollDueShards);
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
        entry.nextPollAtMs = entry.polledAtMs + getPollIntervalMs();
        for (NodeState node : entry.nodes) {
            long requestId = sendStatusQuery(node, StatusQuery.getDefaultInstance());
            node.recordQuery(requestId, loop.nanoTime(), loop.monotonicMillis());
        }
    }

    private long sendStatusQuery(NodeState node, StatusQuery query) {
        long requestId = nextRequestId++;
        Envelope.Builder envelope = Envelope.newBuilder().setShard(node.shard).setRequestId(requestId);
        environment.network().send(node.name, envelope.setStatusQuery(query).build());
        return requestId;
    }

    /** See {@link Router#awaitPrimaryStatus}. */
    void awaitPrimaryStatus(int shard, Consumer<Optional<NodeStatus>> callback) {
        NodeState primary = findResponsivePrimary(shard);
        if (primary == null) {
            callback.accept(Optional.empty());
            return;
        }
        ShardEntry entry = shards.get(shard);
        long requestId = sendStatusQuery(
                primary, StatusQuery.newBuilder().setConfirmEpoch(true).build());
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
        boolean newEpoch =
                status.getEpoch() > entry.epoch && !status.getPrimary().isEmpty();
        if (newEpoch) {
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
        if (newEpoch || becamePrimary) {
            onPrimaryChanged.accept(node.shard);
        }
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

    @Nullable
    NodeState findPrimary(int shard) {
        return shards.get(shard).primary;
    }

    /** Returns a sentence on why {@code shard} takes no writes, if the last statuses show a cause. */
    Optional<String> findWriteRefusal(int shard) {
        NodeState primary = findPrimary(shard);
        NodeReport report = primary == null ? null : primary.createReport(loop.monotonicMillis());
        NodeStatus status = report == null || !report.reachable() ? null : report.status();
        if (status == null || !status.hasPrimaryStatus()) {
            return Optional.of("This router reaches no primary of the shard.");
        }
        return Optional.of(status.getPrimaryStatus())
                .filter(PrimaryStatus::hasWriteRefusal)
                .map(refusing -> refusing.getWriteRefusal().getMessage());
    }

    /** Returns the primary of {@code shard} unless it is silent. Otherwise polls the shard, and returns null. */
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
