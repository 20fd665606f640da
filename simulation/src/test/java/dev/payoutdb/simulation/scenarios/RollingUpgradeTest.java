package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.simulation.faults.RollingUpgrade.NEXT_BUILD;
import static dev.payoutdb.simulation.faults.RollingUpgrade.NEXT_VERSION;
import static dev.payoutdb.simulation.faults.RollingUpgrade.OLD_BUILD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.faults.RollingUpgrade;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;

/** The cluster version changes only by a finalization, and a shard's rules only at a record. */
class RollingUpgradeTest extends ForcedScenario {
    private static final int OLD_VERSION = NEXT_VERSION - 1;

    @SeededTest
    void startsANewClusterAtTheNewestVersion(long seed) {
        start(seed);
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(OBSERVATION_MS);

        assertThat(listRulesVersions()).containsOnly(VersionRange.SUPPORTED.newest());
    }

    @SeededTest
    void keepsTheVersionWhenANewBuildStartsOnAnEmptyDisk(long seed) {
        startBuild(seed, OLD_BUILD);
        standby.installBuild(NEXT_BUILD);
        standby.setInitialVersion(NEXT_VERSION);
        standby.destroy();
        firstPrimary.crash();

        awaitPromotionAfter(standby::start);
        firstPrimary.start();
        awaitReceipts(writePayouts(3));

        assertThat(standby.getClusterVersion().getVersionInEffect()).isEqualTo(OLD_VERSION);
    }

    @SeededTest
    void keepsTheRulesWhenANewBuildIsPromoted(long seed) {
        startBuild(seed, OLD_BUILD);
        standby.setInitialVersion(NEXT_VERSION);
        standby.installBuild(NEXT_BUILD);
        restart(standby);
        writePayout();
        cluster.runFor(OBSERVATION_MS);

        awaitPromotionAfter(firstPrimary::crash);
        firstPrimary.start();
        awaitReceipts(writePayouts(3));

        assertThat(cluster.getPrimary(0)).isEqualTo(standby);
        assertThat(listRulesVersions()).containsOnly(OLD_VERSION);
    }

    @SeededTest
    void changesTheRulesOnlyWhenTheRecordCommits(long seed) {
        startBuild(seed, NEXT_BUILD);
        PacketFilter heldAppends = network.holdPackets(matchNewAppends(LogRecord.KindCase.VERSION_CHANGE));

        finalizeVersion();
        awaitMatch(heldAppends);
        assertThat(listRulesVersions()).containsOnly(OLD_VERSION);
        heldAppends.remove();

        awaitNextRules();
        awaitReceipts(writePayouts(3));
    }

    @SeededTest
    void completesTheFinalizationFromOneDiskAfterAPowerCut(long seed) {
        startBuild(seed, NEXT_BUILD);
        finalizeVersion();
        runUntil(
                "one disk has the version",
                () -> cluster.getMachines().stream()
                        .anyMatch(machine -> machine.copyDisk().finalizedVersion() == NEXT_VERSION));

        cluster.getMachines().forEach(Machine::cutPower);
        cluster.healAll();

        awaitNextRules();
    }

    @SeededTest
    void refusesAnOldBuildOnItsOwnDiskAndOnAnEmptyOne(long seed) {
        startBuild(seed, NEXT_BUILD);
        finalizeVersion();
        awaitNextRules();

        eastReplica.installBuild(OLD_BUILD);
        restart(eastReplica);
        assertThat(eastReplica.isRunning()).isFalse();
        eastReplica.destroy();
        eastReplica.start();
        runUntil("the old build exits", () -> !eastReplica.isRunning());

        assertThat(countPath("upgrade.process-refused")).isEqualTo(1);
        eastReplica.installBuild(NEXT_BUILD);
    }

    @SeededTest
    void takesTheVersionOfARestoredBackup(long seed) {
        startBuild(seed, NEXT_BUILD);
        finalizeVersion();
        awaitNextRules();
        cluster.runFor(OBSERVATION_MS);
        ShardBackup backup = ShardBackup.create(firstPrimary);
        cluster.getMachines().stream()
                .filter(machine -> List.of(ProcessKind.GATEWAY, ProcessKind.ROUTER)
                        .contains(machine.getSpec().kind()))
                .forEach(Machine::destroy);

        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);

        runUntil(
                "every process has the version",
                () -> cluster.getMachines().stream()
                        .allMatch(machine -> machine.getClusterVersion().getVersionInEffect() == NEXT_VERSION));
        confirmAndSignOff();
    }

    private void startBuild(long seed, VersionRange build) {
        createCluster(seed, new ClusterConfig());
        RollingUpgrade.installOldBuild(cluster);
        cluster.getMachines().forEach(machine -> machine.installBuild(build));
        cluster.healAll();
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(OBSERVATION_MS);
    }

    private void finalizeVersion() {
        getMachine("router-east").getClusterVersion().finalizeVersion(NEXT_VERSION);
    }

    private void awaitNextRules() {
        runUntil(
                "every node has the next rules",
                () -> listRulesVersions().stream().allMatch(version -> version == NEXT_VERSION));
    }

    private List<Integer> listRulesVersions() {
        return cluster.getNodes(0).stream()
                .map(node -> node.getNode().getState().getHeader().getRulesVersion())
                .toList();
    }
}
