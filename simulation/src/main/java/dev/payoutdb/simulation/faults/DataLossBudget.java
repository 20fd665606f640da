package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.ShardHistory;
import dev.payoutdb.simulation.runtime.Packet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps lost disks within what the design tolerates: one witness of a group, one coordinator, and the nodes of one
 * region of a shard. A machine counts until it has caught up again.
 */
public final class DataLossBudget {
    private static final long NOT_RESTARTED = -1;

    private final SimulatedCluster cluster;
    private final Map<String, Recovery> recoveries = new LinkedHashMap<>();

    private static final class Recovery {
        private final Set<Integer> readmittedShards = new HashSet<>();
        /** The commit position when the node first spoke after its loss. */
        private long targetPosition = NOT_RESTARTED;
    }

    public DataLossBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getNetwork().addSendObserver(this::observePacket);
    }

    /** Returns whether all of {@code machines} may lose data now, and if so counts them as having lost it. */
    public boolean tryAcquire(List<Machine> machines) {
        recoveries
                .keySet()
                .removeIf(name -> getSpec(name).kind() == ProcessKind.COORDINATOR
                        && cluster.getEnsemble().isContinuous(name));
        List<ProcessSpec> affected = Stream.concat(
                        recoveries.keySet().stream().map(this::getSpec),
                        machines.stream().map(Machine::getSpec))
                .toList();
        if (machines.stream()
                .anyMatch(machine -> affected.stream().anyMatch(other -> areInConflict(machine.getSpec(), other)))) {
            return false;
        }
        recordLoss(machines);
        return true;
    }

    /** Counts {@code machines} as having lost their data, whether or not the design tolerates that. */
    public void recordLoss(List<Machine> machines) {
        machines.forEach(machine -> recoveries.put(machine.getName(), new Recovery()));
    }

    private static boolean areInConflict(ProcessSpec first, ProcessSpec second) {
        if (first.kind() != second.kind() || first.equals(second)) {
            return false;
        }
        return switch (first.kind()) {
            case NODE -> first.shard() == second.shard() && !first.site().equals(second.site());
            case WITNESS -> first.witnessGroup().equals(second.witnessGroup());
            case COORDINATOR -> true;
            case GATEWAY, ROUTER -> false;
        };
    }

    private void observePacket(Packet packet) {
        Recovery recovery = recoveries.get(packet.source());
        if (recovery != null && hasIntactStores(cluster.getMachine(packet.source())) && hasCaughtUp(recovery, packet)) {
            recoveries.remove(packet.source());
        }
    }

    private static boolean hasIntactStores(Machine machine) {
        return machine.isJournalIntact()
                && !machine.isForeign()
                && !machine.getStore().hasDamage();
    }

    private boolean hasCaughtUp(Recovery recovery, Packet packet) {
        Envelope envelope = packet.envelope();
        if (packet.hasKind(MessageCase.WITNESS_APPEND_REPLY)
                && envelope.getWitnessAppendReply().getReadmitted()) {
            recovery.readmittedShards.add(envelope.getShard());
            return recovery.readmittedShards.size() == cluster.getTopology().getShardCount();
        }
        if (packet.hasKind(MessageCase.FOLLOWER_REPORT)) {
            ShardHistory history = cluster.getMonitor().getHistory(envelope.getShard());
            if (recovery.targetPosition == NOT_RESTARTED) {
                recovery.targetPosition = history.getCommittedPosition();
            }
            // A node whose records a forced failover or a rollback discarded has no copy of the shard, whatever its
            // position.
            LogPoint durable = envelope.getFollowerReport().getDurable();
            return durable.getPosition() >= recovery.targetPosition
                    && !history.isDiscarded(durable)
                    && !history.isRolledBack(durable);
        }
        return false;
    }

    private ProcessSpec getSpec(String name) {
        return cluster.getTopology().getProcess(name);
    }
}
