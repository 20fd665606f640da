package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Degradation;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reports each primary that its followers find slow or partly unreachable, and why it still has its role. */
final class DegradationRules {
    private DegradationRules() {}

    static void checkShard(ShardView shard, Conditions.Sink sink) {
        Map<String, Degradation> reports = new TreeMap<>();
        String primary = "";
        for (NodeReport node : shard.nodes()) {
            NodeStatus status = node.status();
            if (node.reachable()
                    && status != null
                    && status.getEpoch() == shard.getEpoch()
                    && !status.getDegradation().getFinding().isEmpty()) {
                reports.put(node.process().name(), status.getDegradation());
                primary = status.getPrimary();
            }
        }
        if (primary.isEmpty()) {
            return;
        }
        Degradation worst = Collections.max(reports.values(), Comparator.comparing(Degradation::getOutage));
        sink.add(
                "primary_degraded",
                worst.getOutage() ? Severity.CRITICAL : Severity.WARNING,
                primary,
                worst.getFinding() + " " + explainRole(reports),
                "Check its disk, CPU, network and load. To move the role yourself: payoutdb switchover");
    }

    private static String explainRole(Map<String, Degradation> reports) {
        if (reports.values().stream()
                .anyMatch(report -> report.getShardBlocker().isEmpty()
                        && report.getFollowerBlocker().isEmpty())) {
            return "A follower is about to take the role.";
        }
        String reason = reports.values().stream()
                .map(Degradation::getShardBlocker)
                .filter(blocker -> !blocker.isEmpty())
                .findFirst()
                .orElseGet(() -> listFollowerBlockers(reports));
        return "It keeps the role, because %s.".formatted(reason);
    }

    private static String listFollowerBlockers(Map<String, Degradation> reports) {
        Map<String, String> followersByBlocker = new LinkedHashMap<>();
        reports.forEach((follower, report) -> followersByBlocker.merge(
                report.getFollowerBlocker(), follower, (first, second) -> first + ", " + second));
        return followersByBlocker.entrySet().stream()
                .map(entry -> entry.getValue() + ": " + entry.getKey())
                .collect(Collectors.joining("; ", "no follower can take it (", ")"));
    }
}
