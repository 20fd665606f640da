package dev.payoutdb.simulation.faults;

import com.google.common.base.Suppliers;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedKeyValueStore;
import java.util.List;
import java.util.function.Supplier;

/** Foreign disks, and damaged or lost key-value stores. Each counts as a loss of that machine's data. */
final class StoreFaults {
    private final SimulatedCluster cluster;
    private final FaultClock clock;
    private final SeededRandom random;
    private final DataLossBudget budget;
    private final Supplier<Rehearsal> rehearsal;

    StoreFaults(SimulatedCluster cluster, FaultClock clock, SeededRandom random, DataLossBudget budget) {
        this.cluster = cluster;
        this.clock = clock;
        this.random = random;
        this.budget = budget;
        rehearsal = Suppliers.memoize(() -> new Rehearsal(random.nextLong(), cluster));
    }

    void installForeignDisk() {
        Machine machine = random.drawElement(cluster.findMachines(candidate -> hasKeyValueStore(candidate)
                || candidate.getSpec().witnessGroup().equals(ClusterConfig.MAIN_WITNESS_GROUP)));
        // Until a shard has a history, no other can be foreign to it.
        boolean hasHistories = cluster.getShards().stream()
                .allMatch(shard -> cluster.getModel(shard).getPromotedEpoch() > 0);
        if (hasHistories && budget.tryAcquire(List.of(machine))) {
            machine.installForeignDisk(rehearsal.get().copyDisk(machine.getName()));
            machine.start();
            clock.undoLater(machine::replaceIfForeign);
        }
    }

    void damageStore() {
        Machine machine = random.drawElement(cluster.findMachines(StoreFaults::hasKeyValueStore));
        if (machine.isForeign() || !budget.tryAcquire(List.of(machine))) {
            return;
        }
        if (random.drawChance(0.3)) {
            machine.loseStore();
            clock.undoLater(machine::start);
        } else {
            machine.damageStore(SimulatedKeyValueStore::damageRandomRow);
            clock.undoLater(machine::verifyStore);
        }
    }

    private static boolean hasKeyValueStore(Machine machine) {
        return machine.getSpec().kind() == ProcessKind.NODE || machine.getSpec().kind() == ProcessKind.GATEWAY;
    }
}
