package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.workload.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** All three witnesses start from rolled-back disks, and nodes have later records. */
class OldWitnessDisksTest extends ForcedScenario {
    @SeededTest
    void reportsOldWitnessDisksAndContinuesWithTheCurrentOnes(long seed) {
        start(seed);
        Map<Machine, Machine.DiskImage> rolledBackDisks = copyWitnessDisks();
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        cluster.runFor(OBSERVATION_MS);
        Map<Machine, Machine.DiskImage> currentDisks = copyWitnessDisks();

        rolledBackDisks.forEach(Machine::restoreDisk);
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

    @SeededTest
    void promotesNoOldNodeOverOldWitnessesAndCoordinators(long seed) {
        start(seed);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(standby)));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        Session session = createSession();
        String key = write(session, createRequest());
        cluster.runFor(OBSERVATION_MS);
        standby.cutPower();
        image.restoreDisks();

        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        assertThat(eastReplica.listConditions())
                .anySatisfy(condition -> assertThat(condition.getMessage()).contains("old disks", standby.getName()));

        operator.forceFailoverAsAdvised(standby, ClusterConfig.MAIN_WITNESS_GROUP);
        runUntil("the forced epoch starts", () -> getNewestLedger().isForced());
        // Running gateways and routers may know any epoch of the lost history.
        assertThat(getModel().getEpoch()).isGreaterThan(1_000_000_000);
        confirmAndSignOff();
        assertThat(tryRead(session, key, NO_BUDGET)).isInstanceOf(Result.Success.class);
        awaitState(key, PayoutState.PAID);
    }

    /** The second shard has no node with its later records, and would give a lost claim's key to another account. */
    @SeededTest
    void startsARestoreOnAShardThatSharesTheOldWitnesses(long seed) {
        start(seed, new ClusterConfig().setShardCount(2));
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, true));
        cluster.runFor(1_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(standby)));
        cluster.healAll();
        cluster.runFor(2 * OBSERVATION_MS);
        PayoutRequest request = clients.createRequest(0, 0);
        while (cluster.getTopology().getShardMap().getClaimShard(request.getIdempotencyKey()) == 0) {
            request = clients.createRequest(request.getAccountId());
        }
        String key = write(createSession(), request);
        cluster.runFor(2_000);
        standby.cutPower();
        image.restoreDisks();

        cluster.healAll();

        runUntil(
                "shard 1 starts a restore",
                () -> cluster.getModel(1)
                        .getLedgers()
                        .lastEntry()
                        .getValue()
                        .getStart()
                        .hasRestore());
        operator.forceFailoverAsAdvised(standby, ClusterConfig.MAIN_WITNESS_GROUP);
        runUntil("the forced epoch starts", () -> getNewestLedger().isForced());
        cluster.runFor(3_000);
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

    /** The replica stops with the copy of the witnesses' disks, so their old logs continue its own. */
    private void checkOldNodeIsNotPromoted(long seed, Consumer<SimulatedCluster> startMachines) {
        start(seed);
        Map<Machine, Machine.DiskImage> rolledBackDisks = copyWitnessDisks();
        awaitPromotionAfter(() -> cluster.getOtherMachines(List.of(eastReplica)).forEach(Machine::start));
        awaitSignOff();
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);
        long epoch = getModel().getEpoch();
        Map<Machine, Machine.DiskImage> currentDisks = copyWitnessDisks();

        rolledBackDisks.forEach(Machine::restoreDisk);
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
