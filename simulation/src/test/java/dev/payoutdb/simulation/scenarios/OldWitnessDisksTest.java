package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All three witnesses start from old disks, and nodes have later records. */
class OldWitnessDisksTest extends Scenario {
    /** False if the run ends with a violation, so that the final audit would fail too. */
    private boolean isAuditable = true;

    @Override
    @AfterEach
    void auditFinalState() {
        if (isAuditable) {
            super.auditFinalState();
        }
    }

    @SeededTest
    void reportsOldWitnessDisksAndContinuesWithTheCurrentOnes(long seed) {
        start(seed);
        Map<Machine, Machine.DiskImage> oldDisks = copyWitnessDisks();
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        cluster.runFor(OBSERVATION_MS);
        Map<Machine, Machine.DiskImage> currentDisks = copyWitnessDisks();

        oldDisks.forEach(Machine::restoreDisk);
        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);

        assertThat(cluster.getNodes(0))
                .allSatisfy(node -> assertThat(node.listConditions())
                        .filteredOn(condition -> condition.getCode().equals("candidacy_blocked"))
                        .singleElement()
                        .satisfies(
                                condition -> assertThat(condition.getMessage()).contains("old disks")));

        currentDisks.forEach(Machine::restoreDisk);
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
    }

    @SeededTest
    void promotesNoOldNodeThatStartsWithTheOthers(long seed) {
        checkOldNodeIsNotPromoted(seed, SimulatedCluster::healAll);
    }

    @SeededTest
    void promotesNoOldNodeThatStartsLater(long seed) {
        checkOldNodeIsNotPromoted(seed, cluster -> {
            cluster.getOtherMachines(List.of(eastReplica)).forEach(Machine::start);
            cluster.runFor(TIMEOUT_MS);
            eastReplica.start();
        });
    }

    @Test
    @ExpectedToFail(
            value = "A node with an epoch that the coordinators lack may have an abandoned history",
            withExceptions = AssertionError.class)
    void promotesNoOldNodeOverOldWitnessesAndCoordinators() {
        runSetUp(() -> {
            start(2);
            cluster.getMachines().forEach(Machine::cutPower);
            List<Machine> machines = cluster.getOtherMachines(List.of(firstPrimary, standby));
            Map<Machine, Machine.DiskImage> oldDisks = new LinkedHashMap<>();
            machines.forEach(machine -> oldDisks.put(machine, machine.copyDisk()));
            awaitPromotionAfter(cluster::healAll);
            awaitSignOff();
            writePayout();
            cluster.runFor(OBSERVATION_MS);
            cluster.getMachines().forEach(Machine::cutPower);
            oldDisks.forEach(Machine::restoreDisk);
        });
        isAuditable = false;

        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);

        assertThat(eastReplica.listConditions())
                .anySatisfy(condition -> assertThat(condition.getMessage()).contains("old disks"));
    }

    /** The replica stops with the copy of the witnesses' disks, so their old logs continue its own. */
    private void checkOldNodeIsNotPromoted(long seed, Consumer<SimulatedCluster> startMachines) {
        start(seed);
        Map<Machine, Machine.DiskImage> oldDisks = copyWitnessDisks();
        awaitPromotionAfter(() -> cluster.getOtherMachines(List.of(eastReplica)).forEach(Machine::start));
        awaitSignOff();
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);
        long epoch = getModel().getEpoch();
        Map<Machine, Machine.DiskImage> currentDisks = copyWitnessDisks();

        oldDisks.forEach(Machine::restoreDisk);
        startMachines.accept(cluster);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(epoch);
        assertThat(eastReplica.listConditions())
                .anySatisfy(condition -> assertThat(condition.getMessage()).contains("old disks"));
        currentDisks.forEach(Machine::restoreDisk);
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        operator.setOutboxPaused(0, false);
        awaitState(key, PayoutState.PAID);
    }

    /** Leaves every machine stopped. */
    private Map<Machine, Machine.DiskImage> copyWitnessDisks() {
        cluster.getMachines().forEach(Machine::cutPower);
        Map<Machine, Machine.DiskImage> disks = new LinkedHashMap<>();
        cluster.getMachines(ProcessKind.WITNESS).forEach(witness -> disks.put(witness, witness.copyDisk()));
        return disks;
    }
}
