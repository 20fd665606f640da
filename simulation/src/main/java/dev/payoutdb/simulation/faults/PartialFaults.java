package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import java.util.List;

/** Faults that leave a process alive, but slow or partly unreachable. Half of them hit a primary. */
record PartialFaults(SimulatedCluster cluster, FaultClock clock, SeededRandom random) {
    void slowDisk() {
        Machine machine = drawMachine();
        SimulatedEventLoop loop = machine.getLoop();
        long delayMs = random.drawLogUniform(20, 800);
        clock.switchOn("slow-disk", List.of(machine.getName(), delayMs), on -> loop.setDiskDelayMs(on ? delayMs : 0));
    }

    void slowProcess() {
        Machine machine = drawMachine();
        SimulatedEventLoop loop = machine.getLoop();
        long pauseMs = random.drawLogUniform(50, 950);
        long runMs = random.drawLogUniform(5, 200);
        clock.switchOn(
                "slow-process",
                List.of(machine.getName(), pauseMs, runMs),
                on -> loop.pausePeriodically(on ? pauseMs : 0, runMs));
    }

    /** Slows one machine's packets to one peer, or to all. */
    void slowLink() {
        List<Machine> source = List.of(drawMachine());
        List<Machine> others = cluster.getOtherMachines(source);
        List<Machine> destinations = random.nextBoolean() ? others : List.of(random.drawElement(others));
        long delayMs = random.drawLogUniform(30, 900);
        double lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
        Cancellable fault = cluster.getNetwork()
                .slowPackets(SimulatedCluster.matchDirection(source, destinations), delayMs, lossProbability);
        clock.switchOn(
                "slow-link",
                List.of(
                        source.getFirst().getName(),
                        destinations.size() == 1 ? destinations.getFirst().getName() : "all",
                        delayMs,
                        lossProbability),
                on -> {
                    if (!on) {
                        fault.cancel();
                    }
                });
    }

    /** Cuts a primary from all routers, all gateways or one router, in one direction or both. */
    void cutPrimary() {
        List<Machine> primary = List.of(drawPrimary());
        List<Machine> routers = cluster.getMachines(ProcessKind.ROUTER);
        List<Machine> peers = random.drawElement(
                List.of(routers, cluster.getMachines(ProcessKind.GATEWAY), List.of(random.drawElement(routers))));
        clock.blockPackets(
                "primary-cut",
                primary.getFirst().getName() + " | "
                        + peers.stream().map(Machine::getName).toList(),
                random.drawElement(List.of(
                        SimulatedCluster.matchPartition(primary, peers),
                        SimulatedCluster.matchDirection(primary, peers),
                        SimulatedCluster.matchDirection(peers, primary))));
    }

    /** Cuts a primary from the other shards, so that the claims that routers delegate fail. */
    void cutFromOtherShards() {
        Machine primary = drawPrimary();
        List<Machine> others = cluster.getMachines(ProcessKind.NODE).stream()
                .filter(node -> node.getSpec().shard() != primary.getSpec().shard())
                .toList();
        clock.blockPackets(
                "shard-cut",
                primary.getName(),
                random.nextBoolean()
                        ? SimulatedCluster.matchDirection(List.of(primary), others)
                        : SimulatedCluster.matchDirection(others, List.of(primary)));
    }

    private Machine drawMachine() {
        return random.nextBoolean() ? drawPrimary() : random.drawElement(cluster.getMachines());
    }

    private Machine drawPrimary() {
        return cluster.getPrimary(random.drawElement(cluster.getShards()));
    }
}
