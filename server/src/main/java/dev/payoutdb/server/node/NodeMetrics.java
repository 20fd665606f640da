package dev.payoutdb.server.node;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Exposes a node's status as gauges. They read a copy, because scrapes run on another thread. */
final class NodeMetrics {
    private static final long REFRESH_INTERVAL_MS = 1_000;

    private final MeterRegistry registry;
    private final String shard;
    private final AtomicReference<NodeStatus> latest = new AtomicReference<>(NodeStatus.getDefaultInstance());

    private NodeMetrics(MeterRegistry registry, int shard) {
        this.registry = registry;
        this.shard = Integer.toString(shard);
    }

    static void register(MeterRegistry registry, Supplier<NodeStatus> statusSource, ShardContext context, Scope scope) {
        NodeMetrics metrics = new NodeMetrics(registry, context.shard());
        metrics.addGauge("primary", status -> status.hasPrimaryStatus() ? 1 : 0);
        metrics.addGauge("epoch", NodeStatus::getEpoch);
        metrics.addGauge("applied.position", status -> status.getApplied().getPosition());
        metrics.addGauge(
                "staleness.seconds", status -> status.hasStalenessMs() ? status.getStalenessMs() / 1e3 : Double.NaN);
        metrics.addPrimaryGauge("serving", status -> status.getState() == NodeStatus.ShardState.SERVING ? 1 : 0);
        metrics.addPrimaryGauge(
                "awaiting.sign.off", status -> status.getState() == NodeStatus.ShardState.AWAITING_SIGN_OFF ? 1 : 0);
        metrics.addPrimaryGauge("outbox.paused", status -> status.getOutboxPaused() ? 1 : 0);
        metrics.addPrimaryGauge("payouts.at.risk", PrimaryStatus::getPayoutsAtRisk);
        metrics.addPrimaryGauge("payouts.pending", PrimaryStatus::getPendingCount);
        metrics.addPrimaryGauge("oldest.due.age.seconds", status -> status.getOldestDueAgeMs() / 1e3);
        metrics.addPrimaryGauge("payouts.held", PrimaryStatus::getHeldCount);
        metrics.addPrimaryGauge("payouts.uncertain", PrimaryStatus::getUncertainCount);
        metrics.addPrimaryGauge("payouts.unresolved", PrimaryStatus::getUnresolvedCount);
        metrics.addPrimaryGauge("late.receipts", PrimaryStatus::getLateReceiptCount);
        metrics.addPrimaryGauge(
                "witnesses.healthy",
                status -> status.getWitnessesList().stream()
                        .filter(witness -> witness.getReachable() && witness.getReadmitted())
                        .count());
        metrics.addPrimaryGauge(
                "gateways.pulling",
                status -> status.getGatewaysList().stream()
                        .filter(PeerHealth::getReachable)
                        .count());
        scope.repeat(REFRESH_INTERVAL_MS, () -> metrics.latest.set(statusSource.get()));
    }

    private void addPrimaryGauge(String name, ToDoubleFunction<PrimaryStatus> value) {
        addGauge(
                name,
                status -> status.hasPrimaryStatus() ? value.applyAsDouble(status.getPrimaryStatus()) : Double.NaN);
    }

    private void addGauge(String name, ToDoubleFunction<NodeStatus> value) {
        Gauge.builder("payoutdb.node." + name, () -> value.applyAsDouble(latest.get()))
                .tag("shard", shard)
                .register(registry);
    }
}
