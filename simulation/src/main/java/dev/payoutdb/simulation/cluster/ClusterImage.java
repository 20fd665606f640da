package dev.payoutdb.simulation.cluster;

import dev.payoutdb.simulation.history.ShardHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cold copies of data directories, which someone later puts back without telling the cluster. */
public final class ClusterImage {
    /** Outlasts every message of the lost history. */
    static final long DOWNTIME_MS = 10_000;

    private final SimulatedCluster cluster;
    private final Map<Machine, Machine.DiskImage> disks = new LinkedHashMap<>();
    private final List<Long> committedPositions;
    private final long createdAtNanos;

    /** Cuts the power of {@code machines}, which must include the primaries, witnesses and coordinators, and copies their disks. */
    public ClusterImage(SimulatedCluster cluster, List<Machine> machines) {
        this.cluster = cluster;
        machines.forEach(Machine::cutPower);
        machines.forEach(machine -> disks.put(machine, machine.copyDisk()));
        committedPositions = cluster.getShards().stream()
                .map(cluster.getMonitor()::getHistory)
                .map(ShardHistory::getCommittedPosition)
                .toList();
        createdAtNanos = cluster.getWorld().scheduler().getNowNanos();
    }

    /** Puts the copies back, and leaves their machines stopped. */
    public void restoreDisks() {
        cluster.getWorld().trace().recordEvent("fault.undeclared-restore");
        disks.keySet().forEach(Machine::crash);
        cluster.runFor(DOWNTIME_MS);
        disks.forEach(Machine::restoreDisk);
        for (int shard : cluster.getShards()) {
            cluster.getMonitor().rollBack(shard, committedPositions.get(shard), createdAtNanos);
        }
    }
}
