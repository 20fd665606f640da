package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.StatusPolls;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Polls one shard's nodes, and tells them whether the primary answers this gateway. */
final class PrimaryPoller {

    /** A busy provider is often unready for a moment. */
    private static final long PROVIDER_TIMEOUT_MS = 1_000;

    private final Environment environment;
    private final int shard;
    private final IntPredicate isProviderReady;

    /** For each node, when the oldest query since its last status was sent. */
    private final Map<String, Long> unansweredSinceMs = new HashMap<>();

    private long epoch;
    private String primary = "";
    private long nextPollAtMs;
    private long providerReadyAtMs = Long.MIN_VALUE / 2;

    PrimaryPoller(Environment environment, int shard, IntPredicate isProviderReady) {
        this.isProviderReady = isProviderReady;
        this.environment = environment;
        this.shard = shard;
        Topology topology = environment.getTopology();
        nextPollAtMs = environment.loop().monotonicMillis()
                + StatusPolls.getIntervalMs(topology) * (shard + 1) / topology.getShardCount();
    }

    void receiveStatus(String node, NodeStatus status) {
        unansweredSinceMs.remove(node);
        if (status.getEpoch() > epoch && !status.getPrimary().isEmpty()) {
            epoch = status.getEpoch();
            primary = status.getPrimary();
        }
    }

    /** Without the bank it reports nothing, so that it does not hide a cut of the gateways that have it. */
    void pollIfDue(long nowMs) {
        if (nowMs - providerReadyAtMs > PROVIDER_TIMEOUT_MS / 4 && isProviderReady.test(shard)) {
            providerReadyAtMs = nowMs;
        }
        if (nowMs < nextPollAtMs) {
            return;
        }
        ReachabilityReport report = ReachabilityReport.newBuilder()
                .setEpoch(epoch)
                .setSilenceMs(getSilenceMs(primary, nowMs))
                .build();
        nextPollAtMs = nowMs + StatusPolls.getDelayMs(environment.getTopology(), report);
        if (primary.isEmpty() || nowMs - providerReadyAtMs > PROVIDER_TIMEOUT_MS) {
            unansweredSinceMs.clear();
            return;
        }

        for (ProcessSpec node : environment.getTopology().getNodes(shard)) {
            StatusQuery query = StatusPolls.createQuery(report, getSilenceMs(node.name(), nowMs));
            environment
                    .network()
                    .send(
                            node.name(),
                            Envelope.newBuilder()
                                    .setShard(shard)
                                    .setStatusQuery(query)
                                    .build());
            unansweredSinceMs.putIfAbsent(node.name(), nowMs);
        }
    }

    private long getSilenceMs(String node, long nowMs) {
        return nowMs - unansweredSinceMs.getOrDefault(node, nowMs);
    }
}
