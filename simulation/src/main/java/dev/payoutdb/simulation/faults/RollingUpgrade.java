package dev.payoutdb.simulation.faults;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.World;
import java.util.List;

/**
 * Installs a build with one more cluster version, rolls it back and finalizes it, beside the other faults. It also finalizes
 * while old builds run, and starts them afterwards, as when a rollback overlaps the finalization.
 */
public final class RollingUpgrade {
    /** The build before the upgrade is this code with its gates closed. */
    public static final VersionRange OLD_BUILD =
            new VersionRange(VersionRange.SUPPORTED.oldest(), VersionRange.SUPPORTED.oldest());

    public static final int NEXT_VERSION = OLD_BUILD.newest() + 1;
    public static final VersionRange NEXT_BUILD = new VersionRange(NEXT_VERSION - 1, NEXT_VERSION);

    private static final long MAX_STEP_INTERVAL_MS = 1_500;
    private static final long MAX_POWER_CUT_DELAY_MS = 1_200;
    private static final long COMPLETION_TIMEOUT_MS = 60_000;

    private final SimulatedCluster cluster;
    private final World world;
    private final SeededRandom random;
    private boolean isActive = true;
    private boolean isFinalized;

    /** The machines must not have started. Most begin with the next build, so that many runs reach the finalization. */
    public RollingUpgrade(SimulatedCluster cluster) {
        this.cluster = cluster;
        world = cluster.getWorld();
        random = world.random().split();
        installOldBuild(cluster);
        double installedShare = random.nextDouble(0.6, 1);
        cluster.findMachines(_ -> random.drawChance(installedShare))
                .forEach(machine -> machine.installBuild(NEXT_BUILD));
        for (int shard : cluster.getShards()) {
            cluster.getMonitor().getHistory(shard).addCommitObserver(record -> verifyRecord(record.content()));
        }
    }

    /** Makes {@code cluster}, whose machines must not have started, a cluster of the old build. */
    public static void installOldBuild(SimulatedCluster cluster) {
        for (Machine machine : cluster.getMachines()) {
            machine.installBuild(OLD_BUILD);
            machine.setInitialVersion(OLD_BUILD.newest());
        }
    }

    private void verifyRecord(LogRecord record) {
        int version = Math.max(
                record.getEpochStart().getRulesVersion(),
                record.getVersionChange().getRulesVersion());
        if (version == NEXT_VERSION) {
            world.trace().countPath(record.hasEpochStart() ? "upgrade.epoch-start" : "upgrade.version-change");
            verify(
                    isFinalized,
                    "rules-before-finalization",
                    "A record of kind=%s has rules_version=%s",
                    record.getKindCase(),
                    version);
        }
    }

    /** Runs steps for {@code durationMs}. */
    public void start(long durationMs) {
        scheduleStep();
        world.scheduler().schedule(durationMs - 1, this::finishInstallation);
    }

    private void scheduleStep() {
        scheduleWhileActive(random.nextLong(MAX_STEP_INTERVAL_MS), () -> {
            scheduleStep();
            List<Machine> oldMachines = cluster.findMachines(machine -> !hasNextBuild(machine));
            if (random.drawChance(0.2)) {
                restartWithBuild("request.roll-back", random.drawElement(cluster.getMachines()), OLD_BUILD);
            } else if (oldMachines.isEmpty() || random.drawChance(0.1)) {
                finalizeVersion();
            } else {
                restartWithBuild("request.upgrade", random.drawElement(oldMachines), NEXT_BUILD);
            }
        });
    }

    private void scheduleWhileActive(long delayMs, Runnable task) {
        world.scheduler().schedule(delayMs, () -> {
            if (isActive) {
                task.run();
            }
        });
    }

    private static boolean hasNextBuild(Machine machine) {
        return machine.isRunning() && machine.getClusterVersion().getSupported().equals(NEXT_BUILD);
    }

    private void restartWithBuild(String eventName, Machine machine, VersionRange build) {
        world.trace().recordEvent(eventName, machine.getName());
        machine.installBuild(build);
        machine.start();
        if (!machine.getClusterVersion().getSupported().equals(build)) {
            machine.stopInOrder(machine::start);
        }
    }

    private void finalizeVersion() {
        Machine router = random.drawElement(cluster.getMachines(ProcessKind.ROUTER));
        if (!hasNextBuild(router) || router.getClusterVersion().getVersionInEffect() == NEXT_VERSION) {
            return;
        }
        world.trace().recordEvent("request.finalize-upgrade", router.getName());
        isFinalized = true;
        router.getClusterVersion().finalizeVersion(NEXT_VERSION);
        if (random.nextBoolean()) {
            List<Machine> machines =
                    random.nextBoolean() ? cluster.getMachines() : cluster.getMachines(router.getSite());
            scheduleWhileActive(random.drawLogUniform(1, MAX_POWER_CUT_DELAY_MS), () -> {
                world.trace().countPath("upgrade.power-cut");
                machines.forEach(Machine::cutPower);
                scheduleWhileActive(random.nextLong(MAX_STEP_INTERVAL_MS), () -> machines.forEach(Machine::start));
            });
        }
    }

    /** A cluster that was not finalized keeps its mixed builds for the rest of the run. */
    private void finishInstallation() {
        isActive = false;
        if (isFinalized) {
            cluster.getMachines().forEach(machine -> machine.installBuild(NEXT_BUILD));
            cluster.findMachines(machine -> !hasNextBuild(machine)).forEach(Machine::crash);
        }
    }

    /** A finalization that any running process knows must reach every running node's state. */
    public void verifyCompletion() {
        cluster.runUntil(
                "every node has the rules of the finalized version",
                COMPLETION_TIMEOUT_MS,
                () -> cluster.findMachines(machine -> machine.isRunning()
                                        && machine.getClusterVersion().getVersionInEffect() == NEXT_VERSION)
                                .isEmpty()
                        || cluster.getMachines(ProcessKind.NODE).stream()
                                .filter(Machine::isRunning)
                                .allMatch(node ->
                                        node.getNode().getState().getHeader().getRulesVersion() == NEXT_VERSION));
    }
}
