package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A sealed primary commits nothing, and a wrong suspicion costs only time. */
class FencingTest extends Scenario {
    @SeededTest
    void refusesAnOldWriteThatReachesTheOneUnsealedWitness(long seed) {
        start(seed);
        Machine east = getWitness(Site.EAST);
        network.dropPackets(packet -> packet.involves(east.getName()) && !packet.involves(firstPrimary.getName()));
        hideSuccessorFromEast();
        awaitPromotionAfter(() -> operator.failOver(standby));
        assertOldPrimaryCommitsNothing();
    }

    @SeededTest
    void refusesAnOldEpochBeforeTheNewOneHasAppendedAnything(long seed) {
        start(seed);
        hideSuccessorFromEast();
        PacketFilter newAppends = network.holdPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        operator.failOver(standby);
        awaitMatch(newAppends);
        // The old primary would otherwise take a third epoch, as its successor is silent.
        cluster.getMachines(ProcessKind.COORDINATOR).forEach(Machine::crash);
        assertOldPrimaryCommitsNothing();
    }

    @SeededTest
    void trimsWhatASealedPrimaryCommitsAfterItsSuccessor(long seed) {
        start(seed, createEagerTrimming());
        blockSecondPath();
        Machine east = getWitness(Site.EAST);
        List<Machine> eastMachines = cluster.getMachines(Site.EAST);
        network.dropPackets(SimulatedCluster.matchPartition(List.of(standby), eastMachines));
        cluster.getNodes(0).stream()
                .filter(node -> node.getSite() == Site.EAST && !node.equals(firstPrimary))
                .forEach(Machine::crash);
        PacketFilter replies = network.holdPackets(matchTo(firstPrimary, MessageCase.WITNESS_APPEND_REPLY));
        long committedPosition = cluster.getMonitor().getHistory(0).getCommittedPosition();
        sendWrite(createSession(), createRequest());
        network.dropPackets(SimulatedCluster.matchPartition(List.of(standby), List.of(westReplica)));
        awaitPromotionAfter(() -> {});
        cluster.getMachines(ProcessKind.COORDINATOR).forEach(Machine::crash);
        List<Packet> appends = recordPackets(
                matchTo(east, MessageCase.WITNESS_APPEND).and(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)));

        replies.removeAndTakePackets().stream()
                .filter(reply -> !reply.envelope().getWitnessAppendReply().hasPromise())
                .forEach(network::route);
        network.dropPackets(packet -> packet.envelope().getWitnessAppendReply().hasPromise());
        cluster.runFor(4_000);

        assertThat(appends.getLast().envelope().getWitnessAppend().getTrimPosition())
                .isGreaterThan(committedPosition);
    }

    @SeededTest
    void remembersASealAcrossAPowerCutOfEveryWitness(long seed) {
        start(seed);
        hideSuccessorFromEast();
        firstPrimary.getLoop().setPaused(true);
        awaitPromotionAfter(() -> {});
        standby.crash();
        cluster.getMachines(ProcessKind.WITNESS).forEach(Machine::cutPower);
        cluster.getMachines(ProcessKind.WITNESS).forEach(Machine::start);
        firstPrimary.getLoop().setPaused(false);
        assertOldPrimaryCommitsNothing();
    }

    @SeededTest
    void relearnsAForgottenSealFromTheCoordinators(long seed) {
        start(seed);
        Machine central = getWitness(Site.CENTRAL);
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        PacketFilter partition = isolate(cluster.getMachines(Site.EAST));
        awaitPromotionAfter(() -> {});
        central.restoreDisk(rolledBackDisk);
        network.dropPackets(packet -> packet.involves(central.getName())
                && (packet.involves("witness-west") || packet.involves(standby.getName())));
        network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
        partition.remove();
        central.start();
        assertOldPrimaryCommitsNothing();
    }

    @SeededTest
    void doesNotRejoinAnOldEpochWhenASitesWitnessAndCoordinatorBothRollBack(long seed) {
        start(seed);
        Map<Machine, Machine.DiskImage> rolledBackDisks = new LinkedHashMap<>();
        cluster.getMachines(Site.CENTRAL).forEach(machine -> rolledBackDisks.put(machine, machine.copyDisk()));
        PacketFilter partition = isolate(cluster.getMachines(Site.EAST));
        awaitPromotionAfter(() -> {});
        isolate(cluster.getMachines(Site.WEST));
        rolledBackDisks.forEach(Machine::restoreDisk);
        partition.remove();
        rolledBackDisks.keySet().forEach(Machine::start);
        assertOldPrimaryCommitsNothing();
    }

    @SeededTest
    void letsOneCandidateUseAnEpochThatWasIssuedTwice(long seed) {
        start(seed);
        stallReplication();
        String key = writePayout();
        Machine central = getMachine("coordinator-central");
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        PacketFilter eastIsolation = isolate(getMachine("coordinator-east"));
        PacketFilter coordinatorReplies = network.dropPackets(matchTo(eastReplica, MessageCase.COORDINATOR_REPLY));
        PacketFilter firstSeals = network.holdPackets(matchSeals(standby));
        operator.failOver(standby);
        awaitMatch(firstSeals);
        // The requests to the other coordinators end too.
        cluster.runFor(100);
        isolate(getMachine("coordinator-west"));
        central.restoreDisk(rolledBackDisk);
        central.start();
        eastIsolation.remove();
        coordinatorReplies.remove();
        PacketFilter secondSeals = network.holdPackets(matchSeals(eastReplica));
        operator.failOver(eastReplica);
        awaitMatch(secondSeals);
        List<Packet> seals = new ArrayList<>(firstSeals.removeAndTakePackets());
        seals.addAll(secondSeals.removeAndTakePackets());
        assertThat(seals)
                .extracting(seal -> seal.envelope().getSeal().getGrant().getEpoch())
                .containsOnly(2L);
        awaitPromotionAfter(() -> seals.forEach(network::route));
        readPayout(key);
    }

    @SeededTest
    void takesANewEpochWhenAStalePrimaryReturnsAfterItsSuccessorStopped(long seed) {
        start(seed);
        awaitPromotionAfter(firstPrimary::crash);
        String key = writePayout();
        cluster.getNodes(0).forEach(Machine::crash);
        awaitPromotionAfter(firstPrimary::start);
        assertThat(getModel().getLedgers().keySet()).containsExactly(1L, 2L, 3L);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void neitherAcknowledgesNorSendsAfterAPauseAcrossThePromotion(long seed) {
        start(seed);
        hideSuccessorFromEast();
        List<Result<WrittenPayout>> results = sendWrite(clients.createSession(Site.EAST), createRequest());
        firstPrimary.getLoop().setPaused(true);
        awaitPromotionAfter(() -> {});
        List<Packet> handovers =
                recordPackets(matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        firstPrimary.getLoop().setPaused(false);
        runUntil("the write is answered", () -> !results.isEmpty());
        assertRefused(results.getFirst());
        assertThat(handovers).isEmpty();
    }

    @SeededTest
    void reportsAnUnknownOutcomeForARecordThatRecoveryLaterSelects(long seed) {
        start(seed);
        hideSuccessorFromEast();
        long payoutPosition = cluster.getMonitor().getHistory(0).getCommittedPosition() + 2;
        PacketFilter acknowledgements = network.dropPackets(matchTo(firstPrimary, MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getMatchedPosition() >= payoutPosition));
        PayoutRequest request = createRequest();
        List<Result<WrittenPayout>> results = sendWrite(clients.createSession(Site.EAST), request);
        awaitMatch(acknowledgements);
        runUntil("the write is answered", () -> !results.isEmpty());
        assertThat(results.getFirst())
                .isInstanceOfSatisfying(
                        Result.Failure.class,
                        failure -> assertThat(failure.error().outcomeUnknown()).isTrue());
        readPayout(request.getIdempotencyKey());
    }

    @SeededTest
    void neverReportsAnOldPrimaryUnderANewEpoch(long seed) {
        start(seed, createEagerTrimming().set(Setting.NODE_RETENTION_POSITIONS, 1_000));
        PacketFilter isolation = isolate(westReplica);
        writePayouts(3);
        cluster.runFor(3_000);
        awaitPromotionAfter(() -> operator.failOver(standby));
        cluster.runFor(1_000);
        network.dropPackets(matchTo(westReplica, MessageCase.PRIMARY_ANNOUNCEMENT));
        isolation.remove();
        runUntil(
                "the replica has fetched the new epoch from a peer",
                () -> westReplica.getNode().getStatus().getEpoch() == 2);
        assertThat(westReplica.getNode().getStatus().getPrimary()).isIn("", standby.getName());
    }

    @SeededTest
    void startsNoFailoverForAPauseUnderOneSecond(long seed) {
        start(seed);
        for (int pauseCount = 0; pauseCount < 20; pauseCount++) {
            firstPrimary.getLoop().setPaused(true);
            cluster.runFor(999);
            firstPrimary.getLoop().setPaused(false);
            cluster.runFor(500 + 7L * pauseCount);
        }
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void startsNoFailoverForASlowHeartbeatAfterAPauseUnderOneSecond(long seed) {
        start(seed);
        for (int pauseCount = 0; pauseCount < 5; pauseCount++) {
            firstPrimary.getLoop().setDiskStuck(true);
            firstPrimary.getLoop().setPaused(true);
            cluster.runFor(999);
            firstPrimary.getLoop().setPaused(false);
            cluster.runFor(700);
            firstPrimary.getLoop().setDiskStuck(false);
            cluster.runFor(500 + 7L * pauseCount);
        }
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void failsOverFromAPrimaryThatWakesRepeatedlyAndCompletesNoHeartbeat(long seed) {
        start(seed);
        firstPrimary.getLoop().setDiskStuck(true);
        for (int pauseCount = 0; pauseCount < 4; pauseCount++) {
            firstPrimary.getLoop().setPaused(true);
            cluster.runFor(900);
            firstPrimary.getLoop().setPaused(false);
            cluster.runFor(50);
        }
        assertThat(getModel().getEpoch()).isEqualTo(2);
    }

    @SeededTest
    void startsNoFailoverForACutBetweenTheRegions(long seed) {
        start(seed);
        network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
        assertNoPromotion();
        awaitReceipts(List.of(write(clients.createSession(Site.EAST), createRequest())));
    }

    @SeededTest
    void failsOverFromAPrimaryWhoseDiskIsStuck(long seed) {
        start(seed);
        awaitPromotionAfter(() -> firstPrimary.getLoop().setDiskStuck(true));
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void failsOverFromAPrimaryThatCanSendButNotReceive(long seed) {
        start(seed);
        awaitPromotionAfter(
                () -> network.dropPackets(packet -> packet.destination().equals(firstPrimary.getName())));
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void promotesAReplicaWhenTheStandbyIsDeadToo(long seed) {
        start(seed);
        standby.crash();
        awaitPromotionAfter(firstPrimary::crash);
        assertThat(cluster.getPrimary(0)).isSameAs(westReplica);
    }

    @SeededTest
    void keepsPayingWithoutAnyCoordinator(long seed) {
        start(seed);
        cluster.getMachines(ProcessKind.COORDINATOR).forEach(Machine::crash);
        assertNoPromotion();
        awaitReceipts(writePayouts(2));
    }

    /** Leaves the first primary and the east router with no way to learn of a successor except from the witnesses. */
    private void hideSuccessorFromEast() {
        List<Machine> side = List.of(firstPrimary, getMachine("router-east"));
        List<Machine> followers = cluster.getNodes(0).stream()
                .filter(node -> !node.equals(firstPrimary))
                .toList();
        network.dropPackets(SimulatedCluster.matchPartition(side, followers)
                .and(packet -> !packet.hasKind(MessageCase.ADMIN_REQUEST)));
        network.dropPackets(packet -> packet.source().equals("router-east")
                && followers.stream()
                        .anyMatch(node -> node.getName()
                                .equals(packet.envelope().getRelay().getPeer())));
    }

    private void assertOldPrimaryCommitsNothing() {
        assertRefused(tryWrite(clients.createSession(Site.EAST), createRequest()));
    }

    /** Matches the seals of {@code candidate}, also those that a coordinator sends for it. */
    private static Predicate<Packet> matchSeals(Machine candidate) {
        return packet -> packet.envelope().getSeal().getGrant().getNode().equals(candidate.getName());
    }
}
