package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** An exit needs no timeout, a silence needs exactly one, and a short fault promotes nobody. */
class FailureDetectionTest extends Scenario {
    /** From the decision to the committed epoch start, with the report to the standby: four crossings of the regions. */
    private static final long ELECTION_MS = 230;
    /** Witnesses add two round trips of 60 ms to a west primary's timeout, where its exit costs them one. */
    private static final long SILENT_ELECTION_MS = ELECTION_MS + 60;

    private static final long FAILURE_TIMEOUT_MS = Setting.FAILURE_TIMEOUT_MS.getDefaultValue();

    @SeededTest
    void failsOverAtOnceAfterEachOfTwoCrashes(long seed) {
        start(seed);

        assertThat(timePromotion(firstPrimary::crash)).isLessThan(ELECTION_MS);
        cluster.runFor(10_000);
        assertThat(timePromotion(standby::crash)).isLessThan(ELECTION_MS);
    }

    @SeededTest
    void failsOverThroughAWitnessThatIsSlowButWithinTheTimeout(long seed) {
        // A commit then takes 1.3 s, and the send deadline must cover that of a batch.
        start(seed, new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, 5_000).set(Setting.SEND_DEADLINE_MS, 5_000));
        network.slowPackets(packet -> packet.involves(getWitness(Site.CENTRAL).getName()), 600, 0);
        String key = writePayout();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::cutPower));

        awaitReceipts(List.of(writePayout()));
        readPayout(key);
    }

    @SeededTest
    void waitsOneTimeoutAfterEachOfTwoSilentDeaths(long seed) {
        start(seed);

        assertThat(timePromotion(firstPrimary::cutPower))
                .isBetween(FAILURE_TIMEOUT_MS, FAILURE_TIMEOUT_MS + SILENT_ELECTION_MS);
        firstPrimary.start();
        cluster.runFor(10_000);
        assertThat(timePromotion(standby::cutPower))
                .isBetween(FAILURE_TIMEOUT_MS, FAILURE_TIMEOUT_MS + SILENT_ELECTION_MS);
    }

    @SeededTest
    void keepsToAShortTimeout(long seed) {
        start(seed, new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, 400));
        assertNoPromotion();

        assertThat(timePromotion(firstPrimary::cutPower)).isBetween(400L, 400 + SILENT_ELECTION_MS);
        assertNoPromotion();
    }

    @SeededTest
    void doublesTheTimeoutAfterAFailoverFromALivePrimary(long seed) {
        start(seed);
        awaitPromotionAfter(() -> firstPrimary.getLoop().setPaused(true));
        firstPrimary.getLoop().setPaused(false);
        cluster.runFor(3_000);

        assertThat(timePromotion(standby::cutPower))
                .isBetween(2 * FAILURE_TIMEOUT_MS, 2 * FAILURE_TIMEOUT_MS + SILENT_ELECTION_MS);
    }

    @SeededTest
    void ignoresAnExitThatOnlyOneWitnessReports(long seed) {
        start(seed);
        List<Packet> notices = recordExitNotices();
        PacketFilter partition = isolate(cluster.getMachines(Site.EAST));
        network.closeConnections(firstPrimary.getName());
        partition.remove();

        assertNoPromotion();
        assertThat(notices).extracting(Packet::source).containsOnly("witness-east");
    }

    @SeededTest
    void withdrawsAnExitVerdictAtTheNextAppend(long seed) {
        start(seed);
        List<Packet> notices = recordExitNotices();
        PacketFilter isolation = isolate(standby);
        network.closeConnections(firstPrimary.getName());
        cluster.runFor(1_000);
        network.dropPackets(matchTo(standby, MessageCase.PRIMARY_ANNOUNCEMENT));
        isolation.remove();

        assertNoPromotion();
        assertThat(notices).isNotEmpty();
    }

    @SeededTest
    void ignoresADelayedExitVerdictOfAnEarlierEpoch(long seed) {
        start(seed);
        List<Packet> notices = recordExitNotices();
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(3_000);

        List.copyOf(notices).forEach(network::route);
        assertNoPromotion();
    }

    @SeededTest
    void doesNotPreemptACandidateForItsPredecessorsSilence(long seed) {
        start(seed);
        PacketFilter seals = network.holdPackets(
                packet -> packet.envelope().hasSeal() && !packet.destination().equals("witness-east"));
        firstPrimary.cutPower();
        awaitMatch(seals);
        cluster.runFor(600);

        awaitPromotionAfter(seals::remove);
        assertNoPromotion();
        assertThat(getModel().getEpoch()).isEqualTo(2);
    }

    @SeededTest
    void sealsOnlyForTheCandidateThatTookTheEpoch(long seed) {
        start(seed);
        List<Packet> seals =
                recordPackets(packet -> packet.envelope().getSeal().getGrant().getEpoch() == 2);
        PacketFilter requests = network.holdPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasTakeEpoch());
        operator.failOver(standby);
        operator.failOver(eastReplica);
        cluster.runFor(500);

        awaitPromotionAfter(requests::remove);
        assertThat(seals.stream()
                        .map(seal -> seal.envelope().getSeal().getGrant())
                        .distinct())
                .hasSize(1);
    }

    @SeededTest
    void startsNoFailoverForAPacketLossUnderOneSecond(long seed) {
        start(seed);
        for (Machine primary : List.of(firstPrimary, standby)) {
            long epoch = getModel().getEpoch();
            for (int index = 0; index < 12; index++) {
                boolean dropsOutbound = index % 3 != 0;
                boolean dropsInbound = index % 3 != 1;
                PacketFilter loss = network.dropPackets(
                        packet -> (dropsOutbound && packet.source().equals(primary.getName()))
                                || (dropsInbound && packet.destination().equals(primary.getName())));
                cluster.runFor(999);
                loss.remove();
                cluster.runFor(2_000 + 9L * index);
            }
            assertThat(getModel().getEpoch()).isEqualTo(epoch);
            awaitPromotionAfter(() -> operator.switchOver(0, ""));
            cluster.runFor(1_000);
        }
    }

    @SeededTest
    void keepsThePrimaryThroughAStallOfEveryDisk(long seed) {
        start(seed);
        long epoch = getModel().getEpoch();
        for (long stallMs : List.of(1_500L, 2_500L, 4_000L)) {
            cluster.getMachines().forEach(machine -> machine.getLoop().setDiskDelayMs(stallMs));
            for (long remainingMs = stallMs - 100; remainingMs >= 0; remainingMs -= 100) {
                cluster.runFor(100);
                long delayMs = remainingMs;
                cluster.getMachines().forEach(machine -> machine.getLoop().setDiskDelayMs(delayMs));
            }
            cluster.runFor(10_000);

            assertThat(getModel().getEpoch()).as("after stallMs=%s", stallMs).isEqualTo(epoch);
        }
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void failsOverFromADeadPrimaryAlthoughEveryFollowerHasASlowDisk(long seed) {
        start(seed);
        cluster.getNodes(0).forEach(node -> node.getLoop().setDiskDelayMs(400));

        awaitPromotionAfter(firstPrimary::cutPower);

        awaitReceipts(List.of(writePayout()));
    }

    private List<Packet> recordExitNotices() {
        return recordPackets(packet -> packet.envelope().getRequestId() == 0
                && packet.envelope().getWitnessStatus().hasExitedMs());
    }
}
