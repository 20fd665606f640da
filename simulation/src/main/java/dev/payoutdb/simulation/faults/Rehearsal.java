package dev.payoutdb.simulation.faults;

import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.LogCapture;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.RandomWorkload;

/** An earlier cluster with the same topology, whose epochs, positions and keys repeat in the cluster under test. */
public final class Rehearsal {
    private final SimulatedCluster cluster;

    public Rehearsal(long seed, SimulatedCluster successor) {
        World world = World.create(~seed, Trace.Level.OFF, _ -> {});
        cluster = new SimulatedCluster(world, successor.getConfig());
        // An earlier cluster did not run a later release than the one that created its successor.
        int initialVersion = successor.getMachines().getFirst().getInitialVersion();
        cluster.getMachines().forEach(machine -> machine.setInitialVersion(initialVersion));
        cluster.healAll();
        new RandomWorkload(new Clients(cluster)).start();
        cluster.runFor(world.random().nextLong(2_500, 5_000));
        LogCapture.setThreadTrace(successor.getWorld().trace());
    }

    public Machine.DiskImage copyDisk(String process) {
        return cluster.getMachine(process).copyDisk();
    }
}
