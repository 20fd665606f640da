package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import java.util.LinkedHashMap;
import java.util.Map;

/** All three witnesses start from old disks, and every node is current. */
class OldWitnessDisksTest extends Scenario {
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

    /** Leaves every machine stopped. */
    private Map<Machine, Machine.DiskImage> copyWitnessDisks() {
        cluster.getMachines().forEach(Machine::cutPower);
        Map<Machine, Machine.DiskImage> disks = new LinkedHashMap<>();
        cluster.getMachines(ProcessKind.WITNESS).forEach(witness -> disks.put(witness, witness.copyDisk()));
        return disks;
    }
}
