package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks are put back without a restore, beside processes that keep their disks or keep running. */
class RollbackTest extends ForcedScenario {
    private static final long SEED = 1;

    private List<Machine> machines;
    private ClusterImage image;

    @Test
    void acceptsWritesThroughARestartedRouter() {
        rollBackSwitchovers(SEED, 1, List.of());

        assertThat(tryWriteOnce(createSession(), createRequest())).isInstanceOf(Result.Success.class);
        assertThat(listReportedProcesses()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void acceptsWritesThroughARouterThatKeptRunning(int switchoverCount) {
        rollBackSwitchovers(SEED, switchoverCount, List.of(ProcessKind.ROUTER));

        assertThat(tryWriteOnce(createSession(), createRequest())).isInstanceOf(Result.Success.class);
        assertThat(listReportedProcesses()).isNotEmpty().allMatch(name -> name.startsWith("router"));
    }

    @SeededTest
    void acceptsWritesThroughARouterThatKnowsAnotherPrimaryOfTheSameEpoch(long seed) {
        start(seed);
        copyDisks(cluster.findMachines(machine -> machine.getSpec().kind() != ProcessKind.ROUTER));
        awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName()));
        cluster.runFor(3_000);
        image.restoreDisks();
        PacketFilter statuses = network.dropPackets(
                packet -> (packet.hasKind(MessageCase.STATUS_QUERY) || packet.hasKind(MessageCase.NODE_STATUS)));
        startMachines();
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        assertThat(getModel().getEpoch()).isEqualTo(3);
        assertThat(cluster.getPrimary(0)).isNotEqualTo(westReplica);

        statuses.remove();
        cluster.runFor(OBSERVATION_MS);

        assertThat(tryWriteOnce(createSession(), createRequest())).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void salvagesAForkWithAHigherEpoch(long seed) {
        List<String> lostKeys = stopFork(seed, this::switchOverToWestReplica);
        List<String> newKeys = writePayouts(30);

        westReplica.start();

        assertForkIsSalvaged(lostKeys, newKeys);
        assertThat(listReportedProcesses()).contains(westReplica.getName());
    }

    @SeededTest
    void salvagesAForkThatWasAFollowerOfAHigherEpoch(long seed) {
        List<String> lostKeys =
                stopFork(seed, () -> awaitPromotionAfter(() -> operator.switchOver(0, standby.getName())));
        List<String> newKeys = writePayouts(30);

        westReplica.start();

        assertForkIsSalvaged(lostKeys, newKeys);
        assertThat(listReportedProcesses()).contains(westReplica.getName());
    }

    @ParameterizedTest
    @ValueSource(strings = {ClusterConfig.SPARE_WITNESS_GROUP, ClusterConfig.MAIN_WITNESS_GROUP})
    void salvagesAForkWithAForcedEpoch(String witnessGroup) {
        List<String> lostKeys = stopFork(SEED, () -> forceFailoverTo(standby, witnessGroup));
        List<String> newKeys = writePayouts(30);

        westReplica.start();

        assertForkIsSalvaged(lostKeys, newKeys);
        assertThat(listReportedProcesses()).contains(westReplica.getName());
    }

    @SeededTest
    void salvagesAForkBeforeItsDamagedStateIsRepaired(long seed) {
        List<String> lostKeys = stopFork(seed, () -> {});
        List<String> newKeys = writePayouts(30);
        cluster.runFor(2_000);
        PacketFilter pages = network.dropPackets(matchFrom(westReplica, MessageCase.SALVAGE_PAGE));

        westReplica.start();
        westReplica.damageStore(store -> store.damageRow(ShardState.getHeaderKey()));
        westReplica.verifyStore();
        cluster.runFor(OBSERVATION_MS);
        pages.remove();

        assertForkIsSalvaged(lostKeys, newKeys);
    }

    @SeededTest
    void fencesAnOutlivingPrimaryWhoseClockWasStopped(long seed) {
        List<String> lostKeys = writeLostHistory(seed, this::switchOverToWestReplica);
        PacketFilter isolation = isolate(westReplica);
        westReplica.getLoop().setSuspended(true);
        image.restoreDisks();
        startMachines();
        List<String> newKeys = writePayouts(3);

        isolation.remove();
        westReplica.getLoop().setSuspended(false);

        assertForkIsSalvaged(lostKeys, newKeys);
    }

    @SeededTest
    void fencesAnOutlivingPrimaryWithAForcedEpoch(long seed) {
        List<String> lostKeys =
                writeLostHistory(seed, () -> forceFailoverTo(westReplica, ClusterConfig.MAIN_WITNESS_GROUP));
        PacketFilter isolation = isolate(westReplica);
        image.restoreDisks();
        startMachines();
        List<String> newKeys = writePayouts(3);

        isolation.remove();

        assertForkIsSalvaged(lostKeys, newKeys);
    }

    @SeededTest
    void fencesAnOutlivingPrimaryAtAWitnessWithoutALaterRecord(long seed) {
        List<String> lostKeys = writeLostHistory(seed, this::switchOverToWestReplica);
        Machine witness = cluster.getMachines(ProcessKind.WITNESS).getFirst();
        PacketFilter isolation = isolate(westReplica);
        image.restoreDisks();
        PacketFilter appends = network.dropPackets(matchTo(witness, MessageCase.WITNESS_APPEND)
                .and(packet -> !packet.source().equals(westReplica.getName())));
        startMachines();
        List<String> newKeys = writePayouts(3);
        PacketFilter forkedAppends = network.dropPackets(matchFrom(westReplica, MessageCase.WITNESS_APPEND)
                .and(packet -> !packet.destination().equals(witness.getName())));

        isolation.remove();
        cluster.runFor(2_000);
        restart(cluster.getPrimary(0));
        appends.remove();
        cluster.runFor(OBSERVATION_MS);
        forkedAppends.remove();

        assertForkIsSalvaged(lostKeys, newKeys);
    }

    @SeededTest
    void fencesAnOutlivingPrimaryBesideAWitnessOfItsOwnHistory(long seed) {
        List<String> lostKeys = writeLostHistory(seed, this::switchOverToWestReplica);
        Machine witness = cluster.getMachines(ProcessKind.WITNESS).getFirst();
        PacketFilter isolation = isolate(westReplica);
        witness.cutPower();
        Machine.DiskImage abandonedDisk = witness.copyDisk();
        image.restoreDisks();
        startMachines();
        List<String> newKeys = writePayouts(3);

        witness.restoreDisk(abandonedDisk);
        witness.start();
        // This one adopts the abandoned promise from the first.
        restart(cluster.getMachines(ProcessKind.WITNESS).get(1));
        isolation.remove();

        assertForkIsSalvaged(lostKeys, newKeys);
    }

    private void rollBackSwitchovers(long seed, int switchoverCount, List<ProcessKind> runningKinds) {
        start(seed);
        copyDisks(cluster.findMachines(
                machine -> !runningKinds.contains(machine.getSpec().kind())));
        for (int index = 0; index < switchoverCount; index++) {
            Machine target = index % 2 == 0 ? standby : firstPrimary;
            awaitPromotionAfter(() -> operator.switchOver(0, target.getName()));
            cluster.runFor(3_000);
        }
        image.restoreDisks();
        startMachines();
    }

    /** Copies every disk but that of {@code westReplica}, runs {@code lostPromotion}, and returns the keys of later, unsent payouts. */
    private List<String> writeLostHistory(long seed, Runnable lostPromotion) {
        startWithOneRegion(seed, 1);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        copyDisks(cluster.getOtherMachines(List.of(westReplica)));
        lostPromotion.run();
        List<String> lostKeys = writePayouts(3);
        cluster.runFor(3_000);
        assertThat(lostKeys).allMatch(key -> westReplica.getNode().getState().findPayout(key) != null);
        return lostKeys;
    }

    /** Returns the keys that only the stopped {@code westReplica} has after the rollback. */
    private List<String> stopFork(long seed, Runnable lostPromotion) {
        List<String> lostKeys = writeLostHistory(seed, lostPromotion);
        westReplica.crash();
        image.restoreDisks();
        startMachines();
        return lostKeys;
    }

    private void switchOverToWestReplica() {
        awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName()));
    }

    private void forceFailoverTo(Machine node, String witnessGroup) {
        if (witnessGroup.equals(ClusterConfig.SPARE_WITNESS_GROUP)) {
            cluster.getMachines(Site.EAST).forEach(Machine::crash);
        }
        awaitPromotionAfter(() -> operator.forceFailover(node, witnessGroup));
        cluster.runFor(3_000);
        assertThat(getNewestLedger().isForced()).isTrue();
        signOffWithoutResume(0);
    }

    private void copyDisks(List<Machine> copiedMachines) {
        machines = copiedMachines;
        image = new ClusterImage(cluster, machines);
        startMachines();
    }

    private void startMachines() {
        awaitPromotionAfter(() -> machines.forEach(Machine::start));
        awaitSignOff();
        cluster.runFor(OBSERVATION_MS);
    }

    private void assertForkIsSalvaged(List<String> lostKeys, List<String> newKeys) {
        cluster.runFor(TIMEOUT_MS);
        for (Machine node : List.of(cluster.getPrimary(0), westReplica)) {
            ShardState state = node.getNode().getState();
            assertThat(newKeys).as("new keys on %s", node.getName()).allMatch(key -> state.findPayout(key) != null);
            assertThat(lostKeys)
                    .as("salvaged keys on %s", node.getName())
                    .allMatch(key -> !state.getSalvage().listEntries(key).isEmpty());
        }

        writePayout();
    }

    private List<String> listReportedProcesses() {
        return cluster.getPrimary(0).listConditions().stream()
                .filter(condition -> condition.getCode().equals("abandoned_history"))
                .map(Condition::getSubject)
                .toList();
    }

    /** These runs end with a paused outbox, or without acknowledged payouts. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
