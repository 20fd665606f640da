package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.util.List;
import java.util.stream.Collectors;

/** Derives conditions from which processes answer, and from what they report. */
final class ProcessRules {
    private final ProcessSpec router;
    private final List<ProcessView> processes;
    private final Conditions.Sink sink;

    ProcessRules(ProcessSpec router, List<ProcessView> processes, Conditions.Sink sink) {
        this.router = router;
        this.processes = processes;
        this.sink = sink;
    }

    /** Returns whether the router reaches no other site. That it is cut off is likelier than the loss of two sites. */
    boolean checkIsolation() {
        List<ProcessView> remote = processes.stream()
                .filter(view -> !view.process().site().equals(router.site()))
                .toList();
        if (remote.isEmpty() || remote.stream().anyMatch(ProcessView::isReachable)) {
            return false;
        }
        String otherRouters = listProcesses(ProcessKind.ROUTER).stream()
                .map(ProcessView::process)
                .filter(other -> !other.equals(router))
                .map(other -> other.name() + " in " + other.site())
                .collect(Collectors.joining(", "));
        sink.add(
                "router_isolated",
                Severity.CRITICAL,
                router.name(),
                "This router reaches no process outside site %s. It is probably cut off, and the cluster may be working."
                        .formatted(router.site()),
                otherRouters.isEmpty()
                        ? "Check its network."
                        : "Before you act, ask another router: " + otherRouters + ".");
        return true;
    }

    void addReportedConditions() {
        for (ProcessView view : processes) {
            for (Condition condition : view.getConditions()) {
                if (!condition.getCode().equals(ConditionCodes.SITE_DECLARED_LOST)) {
                    addCondition(condition);
                } else if (!view.hasCondition(ConditionCodes.COORDINATOR_WITHOUT_QUORUM)) {
                    addLostSite(condition);
                }
            }
        }
    }

    private void addLostSite(Condition declaration) {
        List<ProcessView> nodes = listProcesses(ProcessKind.NODE).stream()
                .filter(node ->
                        declaration.getSubject().equals("site " + node.process().site()))
                .toList();
        if (nodes.isEmpty() || !nodes.stream().allMatch(ProcessView::isReachable)) {
            addCondition(declaration);
            return;
        }
        sink.add(
                declaration.getCode(),
                Severity.CRITICAL,
                declaration.getSubject(),
                "The site runs, but is declared lost, so the witnesses keep nothing for it.",
                "Withdraw the declaration: payoutdb site restore");
    }

    private void addCondition(Condition condition) {
        Severity severity = switch (condition.getSeverity()) {
            case INFO, WARNING -> condition.getSeverity();
            case CRITICAL, SEVERITY_UNSPECIFIED, UNRECOGNIZED -> Severity.CRITICAL;
        };
        sink.add(condition.getCode(), severity, condition.getSubject(), condition.getMessage(), condition.getRemedy());
    }

    void checkReachability() {
        List<ProcessView> coordinators = listProcesses(ProcessKind.COORDINATOR);
        long votingCount = coordinators.stream()
                .filter(view -> view.isReachable()
                        && !view.hasCondition(ConditionCodes.COORDINATOR_WITHOUT_QUORUM)
                        && !view.hasCondition(ConditionCodes.DISK_STALLED))
                .count();
        if (votingCount <= coordinators.size() / 2) {
            sink.add(
                    "no_coordinator_quorum",
                    Severity.CRITICAL,
                    "coordinators",
                    "Only %d of %d are known to be in a quorum. Without one, no shard can fail over, and no primary or witness can restart."
                            .formatted(votingCount, coordinators.size()),
                    "Restore the coordinators, and restart nothing else until then.");
        }
        processes.stream()
                .filter(view -> !view.isReachable())
                .forEach(view -> sink.add(
                        "process_unreachable",
                        Severity.WARNING,
                        view.getName(),
                        describeUnreachable(view.process()),
                        "Check its machine, its network and its log, and restart or replace it."));
    }

    private String describeUnreachable(ProcessSpec process) {
        return processes.stream()
                        .anyMatch(view ->
                                view.isReachable() && view.process().site().equals(process.site()))
                ? "Unreachable %s.".formatted(JsonValues.getLabel(process.kind()))
                : "Unreachable: all of site %s.".formatted(process.site());
    }

    private List<ProcessView> listProcesses(ProcessKind kind) {
        return processes.stream().filter(view -> view.process().kind() == kind).toList();
    }
}
