package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The health of the cluster as one router sees it. {@code status}, the console and the alerts all show this, and have no
 * rules of their own.
 *
 * @param conditions the most severe first
 */
record Assessment(
        ProcessSpec router,
        List<MergedCondition> conditions,
        OwedPayouts owed,
        List<ShardView> shards,
        List<ProcessView> processes) {
    private static final Comparator<Severity> BY_SEVERITY = Comparator.comparingInt(Severity::getNumber);

    /** A condition without its subject, and all subjects for which it holds. */
    record MergedCondition(Condition condition, List<String> subjects) {
        /** Returns the subjects as one phrase, such as {@code Shards 0,1,2}. */
        String formatSubjects() {
            if (!subjects.stream().allMatch(subject -> subject.startsWith(ShardRules.SUBJECT_PREFIX))) {
                return String.join(", ", subjects);
            }
            return subjects.stream()
                    .map(subject -> subject.substring(ShardRules.SUBJECT_PREFIX.length()))
                    .collect(Collectors.joining(",", subjects.size() == 1 ? "Shard " : "Shards ", ""));
        }
    }

    static Assessment create(
            ProcessSpec router, List<ShardView> shards, List<ProcessView> processes, Set<Integer> stalledShards) {
        Map<Condition, Set<String>> subjects = new LinkedHashMap<>();
        Conditions.Sink sink = (code, severity, subject, message, remedy) -> subjects.computeIfAbsent(
                        Condition.newBuilder()
                                .setCode(code)
                                .setSeverity(severity)
                                .setMessage(message)
                                .setRemedy(remedy)
                                .build(),
                        _ -> new LinkedHashSet<>())
                .add(subject);
        ProcessRules processRules = new ProcessRules(router, processes, sink);
        boolean isolated = processRules.checkIsolation();
        ShardRules shardRules = new ShardRules(shards, sink);
        shardRules.checkAvailability(isolated);
        shards.forEach(shard -> DegradationRules.checkShard(shard, sink));
        processRules.addReportedConditions();
        shardRules.checkPayments(stalledShards);
        shardRules.checkOwedPayouts();
        if (!isolated) {
            processRules.checkReachability();
        }
        LinkRules.checkLinks(processes, sink);
        new RedundancyRules(processes, sink).checkShards(shards);
        PropertyRules.checkAgreement(processes, sink);
        new UpgradeStatus(processes, shards).reportConditions(sink);
        MachineRules.checkClocks(processes, sink);
        MachineRules.checkPlacement(processes, sink);
        List<MergedCondition> conditions = subjects.entrySet().stream()
                .map(entry -> new MergedCondition(entry.getKey(), List.copyOf(entry.getValue())))
                .sorted(Comparator.comparing(merged -> merged.condition().getSeverity(), BY_SEVERITY.reversed()))
                .toList();
        return new Assessment(router, conditions, OwedPayouts.sum(shards, _ -> true), shards, processes);
    }

    /** Returns the highest severity. INFO means healthy. */
    Severity getSeverity() {
        return conditions.isEmpty()
                ? Severity.INFO
                : conditions.getFirst().condition().getSeverity();
    }
}
