package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks what the topology assumes about machines: that they are separate, and that their clocks agree. */
final class MachineRules {
    /** Well above the age of a report, which counts toward the difference. */
    private static final long MAX_CLOCK_DIFFERENCE_MS = 30_000;

    private MachineRules() {}

    static void checkClocks(List<ProcessView> processes, Conditions.Sink sink) {
        long[] timesMs = processes.stream()
                .flatMap(view -> view.report().stream())
                .mapToLong(HealthReport::getWallTimeMs)
                .sorted()
                .toArray();
        for (ProcessView view : processes) {
            view.report()
                    .filter(report ->
                            Math.abs(report.getWallTimeMs() - timesMs[timesMs.length / 2]) > MAX_CLOCK_DIFFERENCE_MS)
                    .ifPresent(_ -> sink.add(
                            "clock_differs",
                            Severity.WARNING,
                            view.getName(),
                            "Its clock differs from the others' by over %d s, so recorded times and the grouping of incidents may be wrong."
                                    .formatted(MAX_CLOCK_DIFFERENCE_MS / 1_000),
                            "Synchronize the machine's clock."));
        }
    }

    static void checkPlacement(List<ProcessView> processes, Conditions.Sink sink) {
        Map<String, List<ProcessSpec>> byMachine = new TreeMap<>();
        for (ProcessView view : processes) {
            view.report()
                    .map(HealthReport::getMachineId)
                    .filter(id -> !id.isEmpty())
                    .ifPresent(id -> byMachine
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(view.process()));
        }
        for (List<ProcessSpec> colocated : byMachine.values()) {
            colocated.stream()
                    .filter(process -> colocated.stream().anyMatch(other -> mustBeSeparate(process, other)))
                    .forEach(process -> sink.add(
                            "shared_machine",
                            Severity.WARNING,
                            process.name(),
                            "It shares a machine with a process of another site, or with a witness of its own group. One failure would take both.",
                            "Move it, or correct its site in the topology."));
        }
    }

    private static boolean mustBeSeparate(ProcessSpec first, ProcessSpec second) {
        return !first.site().equals(second.site())
                || (first.kind() == ProcessKind.WITNESS
                        && first.witnessGroup().equals(second.witnessGroup())
                        && !first.equals(second));
    }
}
