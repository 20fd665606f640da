package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Makes the machines' topology files differ: by one machine's mistakes, which stay until the run ends, or by a rollout. */
public final class DifferingFiles {
    private static final long MAX_EDIT_DELAY_MS = 5_000;

    private DifferingFiles() {}

    public static void scheduleEdits(SimulatedCluster cluster, SeededRandom random) {
        if (random.drawChance(0.5)) {
            Machine machine = random.drawElement(cluster.getMachines(
                    random.drawElement(List.of(ProcessKind.NODE, ProcessKind.WITNESS, ProcessKind.GATEWAY))));
            Machine target = random.drawChance(0.3) ? cluster.getNodes(0).get(random.nextInt(2)) : machine;
            scheduleEdit(
                    cluster,
                    target,
                    "fault.wrong-file",
                    random.nextBoolean() ? 0 : random.nextLong(MAX_EDIT_DELAY_MS),
                    drawMistakes(cluster, random));
        } else if (random.drawChance(0.4)) {
            Topology base = cluster.getTopology();
            Topology changed = TopologyEdits.setProvider(
                    base,
                    new ProviderSpec(
                            "second-bank", List.of(), List.of(base.getProvider().id())));
            cluster.getMachines()
                    .forEach(machine -> scheduleEdit(
                            cluster, machine, "request.change-provider", random.nextLong(MAX_EDIT_DELAY_MS), changed));
        }
    }

    private static void scheduleEdit(
            SimulatedCluster cluster, Machine machine, String eventName, long delayMs, Topology topology) {
        cluster.getWorld().scheduler().schedule(delayMs, () -> {
            cluster.getWorld().trace().recordEvent(eventName, machine.getName());
            machine.setTopology(topology);
        });
    }

    private static Topology drawMistakes(SimulatedCluster cluster, SeededRandom random) {
        List<UnaryOperator<Topology>> mistakes = new ArrayList<>(List.of(
                TopologyEdits::invertSignOff,
                base -> TopologyEdits.setProvider(base, new ProviderSpec(TopologyEdits.SANDBOX)),
                base -> TopologyEdits.setSetting(base, Setting.PROVIDER_REQUEST_BOUND_MS, 1),
                base -> TopologyEdits.setSetting(
                        base, Setting.REMOTE_BODIES_ENABLED, 1 - base.getSetting(Setting.REMOTE_BODIES_ENABLED))));
        for (Machine machine : cluster.getMachines()) {
            if (machine.getSpec().kind() == ProcessKind.NODE) {
                mistakes.add(base ->
                        TopologyEdits.setSite(base, machine.getName(), random.drawElement(List.of(Site.values()))));
            }
        }
        Topology topology = cluster.getTopology();
        for (UnaryOperator<Topology> mistake : mistakes) {
            topology = random.nextBoolean() ? mistake.apply(topology) : topology;
        }
        return topology;
    }
}
