package dev.payoutdb.simulation.faults;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedDisk;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.StorageFaults;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The faults of one machine. Each ends by itself after a random time. */
final class MachineFaults {
    private static final int MAX_CHANGES_BEFORE_POWER_CUT = 12;

    private final SimulatedCluster cluster;
    private final FaultClock clock;
    private final SeededRandom random;
    private final DataLossBudget budget;
    private final Map<String, Machine.DiskImage> rolledBackDisks = new HashMap<>();

    /** The disks from before the restore of a backup. They are foreign to the restored history. */
    private final Map<String, Machine.DiskImage> preRestoreDisks = new HashMap<>();

    enum Kind {
        CRASH,
        REJECTED_CONNECTIONS,
        POWER_CUT,
        POWER_CUT_INSIDE_TASK,
        ORDERLY_STOP,
        PAUSE,
        SUSPENSION,
        STUCK_DISK,
        ISOLATION,
        INBOUND_ISOLATION,
        OUTBOUND_ISOLATION,
        CLOCK_STEP,
        FULL_DISK,
        FAILED_SYNC,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPTION,
        CORRUPTION_WHILE_RUNNING
    }

    MachineFaults(SimulatedCluster cluster, FaultClock clock, SeededRandom random, DataLossBudget budget) {
        this.cluster = cluster;
        this.clock = clock;
        this.random = random;
        this.budget = budget;
    }

    /** Copies the disk of {@code machine}, for a later {@link Kind#OLD_DISK}. */
    void saveDisk(Machine machine) {
        if (!machine.isForeign()) {
            rolledBackDisks.put(machine.getName(), machine.copyDisk());
        }
    }

    void savePreRestoreDisks() {
        // The simulated ensemble has no ID, by which a real one excludes an earlier ensemble's disk.
        cluster.findMachines(machine -> machine.getSpec().kind() != ProcessKind.COORDINATOR)
                .forEach(machine -> preRestoreDisks.put(machine.getName(), machine.copyDisk()));
    }

    /** Replaces every saved disk with the machine's present one. */
    void resetSavedDisks() {
        cluster.getMachines().forEach(machine -> rolledBackDisks.put(machine.getName(), machine.copyDisk()));
    }

    void inject(Kind kind, Machine machine) {
        SimulatedEventLoop loop = machine.getLoop();
        StorageFaults storage = machine.getStorageFaults();
        List<Machine> side = List.of(machine);
        List<Machine> others = cluster.getOtherMachines(side);
        String name = machine.getName();
        switch (kind) {
            case CRASH -> restartAfter(machine, machine::crash);
            case REJECTED_CONNECTIONS -> {
                // A firewall makes the running process seem to have exited.
                cluster.getWorld().trace().recordEvent("fault.rejected-connections", name);
                cluster.getNetwork().closeConnections(name);
            }
            case POWER_CUT -> restartAfter(machine, machine::cutPower);
            case POWER_CUT_INSIDE_TASK -> storage.armPowerCut(random.nextInt(MAX_CHANGES_BEFORE_POWER_CUT));
            case ORDERLY_STOP -> machine.stopInOrder(() -> clock.undoLater(machine::start));
            case PAUSE -> clock.switchOn("pause", name, loop::setPaused);
            case SUSPENSION -> clock.switchOn("suspension", name, loop::setSuspended);
            case STUCK_DISK -> clock.switchOn("stuck-disk", name, loop::setDiskStuck);
            case ISOLATION -> clock.blockPackets("isolation", name, SimulatedCluster.matchPartition(side, others));
            case INBOUND_ISOLATION ->
                clock.blockPackets("inbound-isolation", name, SimulatedCluster.matchDirection(others, side));
            case OUTBOUND_ISOLATION ->
                clock.blockPackets("outbound-isolation", name, SimulatedCluster.matchDirection(side, others));
            case CLOCK_STEP -> {
                cluster.getWorld().trace().recordEvent("fault.clock-step", name);
                loop.stepWallClock(random.nextLong(loop.wasSuspended() ? 0 : -3_600_000, 3_600_000));
            }
            case FULL_DISK -> clock.switchOn("full-disk", name, storage::setFull);
            case FAILED_SYNC -> storage.armSyncFailure();
            case EMPTY_DISK -> loseData(machine, machine::destroy);
            case OLD_DISK -> loseData(machine, () -> machine.restoreDisk(requireNonNull(rolledBackDisks.get(name))));
            case CORRUPTION -> loseData(machine, machine::corruptDisk);
            case CORRUPTION_WHILE_RUNNING -> {
                if (budget.tryAcquire(side)) {
                    cluster.getWorld().trace().recordEvent("fault.corruption-while-running", name);
                    machine.damageJournal(SimulatedDisk::corruptRandomFile);
                    machine.verifyJournal();
                }
            }
        }
    }

    /** Starts a machine on its disk from before the restore, until an operator replaces it. */
    void returnPreRestoreDisk() {
        Machine machine =
                random.drawElement(cluster.findMachines(candidate -> preRestoreDisks.containsKey(candidate.getName())));
        if (budget.tryAcquire(List.of(machine))) {
            cluster.getWorld().trace().recordEvent("fault.disk-from-before-restore", machine.getName());
            machine.installForeignDisk(requireNonNull(preRestoreDisks.get(machine.getName())));
            machine.start();
        }
    }

    private void loseData(Machine machine, Runnable fault) {
        restartAfter(machine, budget.tryAcquire(List.of(machine)) ? fault : machine::cutPower);
    }

    private void restartAfter(Machine machine, Runnable fault) {
        fault.run();
        clock.undoLater(machine::start);
    }
}
