package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replaced witness keeps running, and some nodes still reach it through an old topology file. */
class WitnessReplacementTest extends Scenario {
    enum Replacement {
        NEW_NAME,
        NEW_ADDRESS,
        NEW_ADDRESS_WITH_COPIED_DISK,
        /** Only the resolution of its host name tells the replacement from the original. */
        CLONED_MACHINE
    }

    private final List<Machine> replacedWitnesses = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void sealsNoReplacedWitnessAfterARegionsLoss(Replacement replacement) {
        start(2);
        replaceAndReadmit(Site.CENTRAL, replacement, getWestNodes());
        cutRegions();
        String key = writeInEast();

        cluster.getMachines(Site.EAST).forEach(Machine::crash);

        assertWestWaitsForCurrentFile(key);
    }

    @ParameterizedTest
    @EnumSource
    void promotesNoSecondPrimaryWhileTheFirstCommitsOnTheReplacement(Replacement replacement) {
        start(2);
        replaceAndReadmit(Site.CENTRAL, replacement, getWestNodes());

        cutRegions();

        assertNoPromotion();
        awaitReceipts(List.of(writeInEast()));
        updateFiles();
    }

    @SeededTest
    void sealsNoReplacedWitnessAlthoughNoReachableWitnessKnowsOfTheReplacement(long seed) {
        start(seed);
        network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND)
                .and(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)));
        stallReplication();
        cluster.runFor(100);
        replaceWitness(Site.CENTRAL, Replacement.NEW_ADDRESS, getWestNodes()).start();
        cluster.runFor(3_000);
        String key = writeInEast();

        cluster.getMachines(Site.EAST).forEach(Machine::crash);

        assertWestWaitsForCurrentFile(key);
    }

    @SeededTest
    void sealsNoReplacedWitnessAfterTheCoordinatorsHaveLostTheMembership(long seed) {
        start(seed);
        List<Machine> coordinators = cluster.getMachines(ProcessKind.COORDINATOR);
        List<Machine.DiskImage> disks =
                coordinators.stream().map(Machine::copyDisk).toList();
        replaceAndReadmit(Site.CENTRAL, Replacement.NEW_ADDRESS, getWestNodes());
        for (int index = 0; index < coordinators.size(); index++) {
            coordinators.get(index).restoreDisk(disks.get(index));
        }
        coordinators.forEach(Machine::start);
        cutRegions();
        String key = writeInEast();

        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        // They forget the membership too, so only the witness in west has it.
        getWestNodes().forEach(Scenario::restart);

        assertWestWaitsForCurrentFile(key);
    }

    @SeededTest
    void sealsNoTwoReplacedWitnessesThatHaveRestarted(long seed) {
        start(seed);
        replaceAndReadmit(Site.CENTRAL, Replacement.NEW_NAME, getWestNodes());
        replaceAndReadmit(Site.EAST, Replacement.NEW_NAME, getWestNodes());
        replacedWitnesses.forEach(Scenario::restart);
        runUntil("both serve", () -> replacedWitnesses.stream().allMatch(Machine::isServingWitness));
        stallReplication();
        network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
        String key = writeInEast();

        cluster.findMachines(machine ->
                        machine.getSite() == Site.EAST && machine.getSpec().kind() == ProcessKind.NODE)
                .forEach(Machine::crash);

        assertWestWaitsForCurrentFile(key);
    }

    @ParameterizedTest
    @EnumSource
    void keepsTheReplacementInUseWhileAPrimaryHasTheOldFile(Replacement replacement) {
        start(2);
        replaceAndReadmit(Site.CENTRAL, replacement, List.of(firstPrimary));
        assertWestSucceedsStalePrimary();
    }

    @SeededTest
    void keepsTheNameInEffectAlthoughTheReplacedWitnessHasRestarted(long seed) {
        start(seed);
        replaceAndReadmit(Site.CENTRAL, Replacement.NEW_NAME, List.of(firstPrimary));
        restart(getWitness(Site.CENTRAL));
        runUntil("the replaced witness serves", getWitness(Site.CENTRAL)::isServingWitness);
        assertWestSucceedsStalePrimary();
    }

    @ParameterizedTest
    @EnumSource(names = {"NEW_ADDRESS", "NEW_ADDRESS_WITH_COPIED_DISK"})
    void keepsTheReplacementInUseAlthoughTheReplacedWitnessHasRestarted(Replacement replacement) {
        start(2);
        replaceAndReadmit(Site.CENTRAL, replacement, List.of(firstPrimary));
        restartReplacedWitness();
        assertWestSucceedsStalePrimary();
    }

    /** Its peers answer it, as they do on a connection that it opens before its successor has one. */
    private void restartReplacedWitness() {
        Machine replaced = getWitness(Site.CENTRAL);
        List<Machine> peers = Stream.concat(
                        cluster.getMachines(ProcessKind.COORDINATOR).stream(), Stream.of(getWitness(Site.WEST)))
                .toList();
        peers.forEach(peer -> network.setAddress(peer.getName(), replaced.getName()));
        restart(replaced);
        runUntil("the replaced witness serves", replaced::isServingWitness);
        peers.forEach(cluster::updateTopologyFile);
    }

    private void assertWestSucceedsStalePrimary() {
        awaitPromotionAfter(() -> operator.switchOver(0, firstPrimary.getName()));
        cluster.runFor(3_000);
        assertThat(firstPrimary.listConditionCodes()).contains("witness_not_in_use");
        stallReplication();
        String key = writeInEast();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::crash));

        assertThat(getNewestLedger().getKeys()).contains(key);
        updateFiles();
    }

    @SeededTest
    void sealsNoReplacementAfterAPrimaryHasReturnedToTheReplacedWitness(long seed) {
        start(seed);
        replaceAndReadmit(Site.CENTRAL, Replacement.NEW_ADDRESS, List.of(standby));
        // On an empty directory it cannot be told from a further replacement.
        Machine replaced = getWitness(Site.CENTRAL);
        replaced.destroy();
        restartReplacedWitness();
        awaitPromotionAfter(() -> operator.switchOver(0, standby.getName()));
        awaitReadmission();
        long epoch = getModel().getEpoch();
        cutRegions();
        stallReplication();
        String key = write(clients.createSession(Site.WEST), createRequest());

        cluster.getMachines(Site.WEST).forEach(Machine::crash);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(epoch);
        cluster.getMachines().forEach(cluster::updateTopologyFile);
        getMachine(replaced.getName() + "-2").destroy();
        cluster.healAll();
        readPayout(key);
    }

    @Test
    void takesNoEpochOnTheRestartedOriginalsOfTwoCopiedWitnesses() {
        assertNoCandidacyOnRestartedOriginals(Replacement.NEW_ADDRESS_WITH_COPIED_DISK);
    }

    @SeededTest
    void sealsWitnessesThatWereAllMovedWhileTheClusterWasDown(long seed) {
        start(seed);
        String key = writePayout();
        cluster.getNodes(0).forEach(Machine::crash);
        for (Site site : Site.values()) {
            getWitness(site).crash();
            replaceWitness(site, Replacement.NEW_ADDRESS_WITH_COPIED_DISK, List.of())
                    .start();
        }

        awaitPromotionAfter(() -> cluster.getNodes(0).forEach(Machine::start));

        awaitSignOff();
        readPayout(key);
    }

    @Test
    void takesNoEpochOnTheRestartedOriginalsOfTwoClonedMachines() {
        assertNoCandidacyOnRestartedOriginals(Replacement.CLONED_MACHINE);
    }

    private void assertNoCandidacyOnRestartedOriginals(Replacement replacement) {
        start(2);
        replaceAndReadmit(Site.CENTRAL, replacement, getWestNodes());
        replaceAndReadmit(Site.EAST, replacement, getWestNodes());
        for (Machine original : replacedWitnesses) {
            Stream.concat(cluster.getMachines(ProcessKind.COORDINATOR).stream(), replacedWitnesses.stream())
                    .forEach(peer -> network.setAddress(peer.getName(), original.getName()));
        }
        replacedWitnesses.forEach(Scenario::restart);
        runUntil("both serve", () -> replacedWitnesses.stream().allMatch(Machine::isServingWitness));
        // The candidacy is only observed, so that the final audit finds the shard intact.
        PacketFilter candidacies = network.dropPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasTakeEpoch());
        cluster.getNodes(0).stream().filter(node -> node.getSite() == Site.EAST).forEach(Machine::crash);

        cluster.runFor(TIMEOUT_MS);

        cluster.getMachines().forEach(cluster::updateTopologyFile);
        getWestNodes().forEach(Machine::crash);
        assertThat(candidacies.getMatchCount()).isZero();
    }

    @SeededTest
    void commitsOnNoWitnessBeforeTheCoordinatorsHaveRegisteredIt(long seed) {
        start(seed);
        PacketFilter registrations = network.dropPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasRegisterWitnesses());
        replaceWitness(Site.CENTRAL, Replacement.NEW_ADDRESS, List.of()).start();
        awaitMatch(registrations);
        isolate(getWitness(Site.WEST));

        assertThat(tryWriteOnce(clients.createSession(Site.EAST), createRequest()))
                .isInstanceOf(Result.Failure.class);

        registrations.remove();
        cluster.runFor(1_000);
        writeInEast();
        updateFiles();
    }

    @SeededTest
    void failsOverOnTheReplacement(long seed) {
        start(seed);
        replaceAndReadmit(Site.CENTRAL, Replacement.NEW_NAME, List.of());
        cutRegions();
        String key = writeInEast();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::crash));

        assertThat(getNewestLedger().getKeys()).contains(key);
        updateFiles();
    }

    @SeededTest
    void usesARenamedWitnessWithoutASwitchover(long seed) {
        start(seed);
        getWitness(Site.CENTRAL).destroy();
        replaceWitness(Site.CENTRAL, Replacement.NEW_NAME, List.of()).start();
        awaitReadmission();
        assertThat(getModel().getEpoch()).isEqualTo(1);
        cutRegions();
        String key = writeInEast();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::crash));

        assertThat(getNewestLedger().getKeys()).contains(key);
    }

    private List<Machine> getWestNodes() {
        return List.of(standby, westReplica);
    }

    private Machine replaceWitness(Site site, Replacement replacement, List<Machine> staleMachines) {
        Machine replaced = getWitness(site);
        Machine machine = cluster.replaceWitness(
                replaced,
                replacement == Replacement.NEW_NAME,
                Stream.concat(staleMachines.stream(), replacedWitnesses.stream())
                        .toList());
        replacedWitnesses.add(replaced);
        if (replacement == Replacement.NEW_ADDRESS_WITH_COPIED_DISK) {
            machine.restoreDisk(replaced.copyDisk());
        } else if (replacement == Replacement.CLONED_MACHINE) {
            machine.cloneMachine(replaced);
        }
        return machine;
    }

    private void replaceAndReadmit(Site site, Replacement replacement, List<Machine> staleMachines) {
        Machine machine = replaceWitness(site, replacement, staleMachines);
        machine.start();
        runUntil("the replacement serves", machine::isServingWitness);
        cluster.runFor(3_000);
        Machine target = cluster.getPrimary(0).equals(eastReplica) ? firstPrimary : eastReplica;
        awaitPromotionAfter(() -> operator.switchOver(0, target.getName()));
        awaitReadmission();
    }

    private void awaitReadmission() {
        cluster.runFor(2_000);
        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getWitnessesList())
                .hasSize(3)
                .allMatch(PeerHealth::getReachable)
                .allMatch(PeerHealth::getReadmitted);
    }

    private void cutRegions() {
        network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
    }

    private String writeInEast() {
        return write(clients.createSession(Site.EAST), createRequest());
    }

    private void assertWestWaitsForCurrentFile(String key) {
        long epoch = getModel().getEpoch();
        cluster.runFor(TIMEOUT_MS);
        assertThat(getModel().getEpoch()).isEqualTo(epoch);
        assertThat(standby.listConditionCodes()).contains("candidacy_blocked");

        network.removeAllFilters();
        awaitPromotionAfter(this::updateFiles);

        assertThat(getNewestLedger().getKeys()).contains(key);
    }

    private void updateFiles() {
        cluster.getNodes(0).forEach(cluster::updateTopologyFile);
    }
}
