package dev.payoutdb.server.router.api.health;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Checks the followers, witnesses and gateways that each shard would need after a further failure. */
final class RedundancyRules {
    private static final long MAX_LAG_MS = 10_000;
    private static final int WITNESS_WARNING_PERCENT = 50;
    private static final int WITNESS_CRITICAL_PERCENT = 80;
    private static final String CATCH_UP_REMEDY =
            "Watch it catch up: payoutdb status --nodes. If it does not, check its log and its link to the primary.";

    private final Map<String, ProcessView> processes;
    private final Conditions.Sink sink;

    RedundancyRules(List<ProcessView> processes, Conditions.Sink sink) {
        this.processes = Maps.uniqueIndex(processes, ProcessView::getName);
        this.sink = sink;
    }

    /** A shard without a primary has a critical condition already, and nothing to compare its followers with. */
    void checkShards(List<ShardView> shards) {
        List<ShardView> withPrimary =
                shards.stream().filter(shard -> shard.findPrimary().isPresent()).toList();
        List<ShardView> confirmed = withPrimary.stream()
                .filter(shard -> shard.confirmedStatus().isPresent())
                .toList();
        checkStandbys(
                confirmed,
                "no_standby",
                shard -> findRemoteStandby(shard).isEmpty(),
                "No standby answers outside the primary's site.",
                "Restore a node in the other region, or the link to it.");
        checkStandbys(
                confirmed,
                "standby_lag_unknown",
                shard -> findRemoteStandby(shard)
                        .filter(RedundancyRules::isLagUnknown)
                        .isPresent(),
                "The standby has not caught up since it started, so its lag is unknown.",
                CATCH_UP_REMEDY);
        checkStandbys(
                confirmed,
                "standby_lagging",
                shard -> findRemoteStandby(shard)
                        .filter(RedundancyRules::isLagging)
                        .isPresent(),
                "The standby is more than %d s behind.".formatted(MAX_LAG_MS / 1_000),
                CATCH_UP_REMEDY);
        confirmed.forEach(this::checkReplicas);
        withPrimary.forEach(shard -> shard.getPrimaryStatus().getWitnessesList().forEach(this::checkWitness));
        confirmed.forEach(this::checkGateways);
    }

    private void checkStandbys(
            List<ShardView> shards, String code, Predicate<ShardView> filter, String message, String remedy) {
        List<ShardView> affected = shards.stream().filter(filter).toList();
        long atRiskCount = affected.stream()
                .filter(shard -> !shard.getPrimaryStatus().getLacksStandbyReport())
                .mapToLong(shard -> shard.getPrimaryStatus().getPayoutsAtRisk())
                .sum();
        String text =
                atRiskCount == 0 ? message : message + " Not replicated: " + OwedPayouts.formatCount(atRiskCount) + ".";
        affected.forEach(
                shard -> sink.add(code, Severity.WARNING, ShardRules.SUBJECT_PREFIX + shard.shard(), text, remedy));
    }

    private Optional<NodeReport> findRemoteStandby(ShardView shard) {
        String primarySite = shard.findPrimary().orElseThrow().process().site();
        return shard.nodes().stream()
                .filter(node ->
                        node.process().name().equals(shard.getPrimaryStatus().getStandby()))
                .filter(node -> node.reachable() && !node.process().site().equals(primarySite))
                .filter(node -> findReachable(node.process().name())
                        .filter(view -> view.hasCondition(ConditionCodes.DISK_STALLED))
                        .isEmpty())
                .findFirst();
    }

    private void checkReplicas(ShardView shard) {
        List<NodeReport> replicas = new ArrayList<>(shard.nodes());
        shard.findPrimary().ifPresent(replicas::remove);
        findRemoteStandby(shard).ifPresent(replicas::remove);
        replicas.stream()
                .filter(node -> node.reachable() && (isLagUnknown(node) || isLagging(node)))
                .forEach(node -> sink.add(
                        "replica_lagging",
                        Severity.WARNING,
                        node.process().name(),
                        "The replica is more than %d s behind, or has not caught up since it started."
                                .formatted(MAX_LAG_MS / 1_000),
                        CATCH_UP_REMEDY));
    }

    private static boolean isLagUnknown(NodeReport node) {
        return node.status() == null || !node.status().hasStalenessMs();
    }

    private static boolean isLagging(NodeReport node) {
        return node.status() != null && node.status().getStalenessMs() > MAX_LAG_MS;
    }

    private void checkWitness(PeerHealth witness) {
        String name = witness.getName();
        if (!witness.getReachable() && findReachable(name).isPresent()) {
            sink.add(
                    "witness_not_serving",
                    Severity.WARNING,
                    name,
                    "The witness runs, but does not answer a primary.",
                    "A starting witness needs the coordinators and the other witnesses. Otherwise check its link to the primaries.");
        } else if (witness.getReachable() && !witness.getReadmitted()) {
            sink.add(
                    "witness_not_readmitted",
                    Severity.WARNING,
                    name,
                    "The witness is not readmitted, so a failover needs both others.",
                    "Wait until the primaries have refilled it. Restart no other witness until then.");
        }
        int percent = witness.getUsedCapacityPercent();
        if (percent >= WITNESS_WARNING_PERCENT) {
            boolean critical = percent >= WITNESS_CRITICAL_PERCENT;
            sink.add(
                    "witness_filling",
                    critical ? Severity.CRITICAL : Severity.WARNING,
                    name,
                    "The witness is at least %d%% full. Writes stop when two are full."
                            .formatted(critical ? WITNESS_CRITICAL_PERCENT : WITNESS_WARNING_PERCENT),
                    "Start the stopped nodes. If the shard has only one node left, add a second in the surviving region. Restore the lagging region, or declare it lost: payoutdb site declare-lost");
        }
    }

    /** A gateway that is unreachable, or that reports a fault itself, already has a condition with the cause. */
    private void checkGateways(ShardView shard) {
        shard.getPrimaryStatus().getGatewaysList().stream()
                .filter(gateway -> !gateway.getReachable())
                .flatMap(gateway -> findReachable(gateway.getName()).stream())
                .filter(gateway -> gateway.getConditions().stream()
                        .allMatch(condition -> condition.getSeverity() == Severity.INFO))
                .forEach(gateway -> sink.add(
                        "gateway_not_pulling",
                        Severity.WARNING,
                        gateway.getName(),
                        "The gateway runs, but does not pull from every shard.",
                        "Check its connection to the bank and its links to the primaries."));
    }

    private Optional<ProcessView> findReachable(String name) {
        return Optional.ofNullable(processes.get(name)).filter(ProcessView::isReachable);
    }
}
