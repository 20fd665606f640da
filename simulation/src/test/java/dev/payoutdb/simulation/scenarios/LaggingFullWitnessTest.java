package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The third site's witness fills and falls behind while the other two commit. A failover then needs it. */
class LaggingFullWitnessTest extends Scenario {
    private long positionBeforePayouts;

    @SeededTest
    void failsOverOnceTheLostRegionIsDeclared(long seed) {
        startWithOneSmallDisk(seed);
        PacketFilter stall = stallReplication();
        List<String> keys = overfillCentralWitness();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        stall.remove();
        List<Packet> appends = recordAppends(Site.CENTRAL);
        cluster.runFor(TIMEOUT_MS);
        assertNoPayoutTrimmed(appends);
        assertThat(standby.listConditionCodes()).contains("witness_disks_full");

        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
        assertPaysAll(keys);
    }

    @SeededTest
    void keepsTheSecondCopyOnTheOtherWitnessWhileNoFollowerRuns(long seed) {
        startWithOneSmallDisk(seed);
        PacketFilter stall = stallReplication();
        List<String> keys = overfillCentralWitness();
        westReplica.crash();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        stall.remove();
        List<Packet> appends = recordAppends(Site.WEST);
        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));
        assertNoPayoutTrimmed(appends);

        awaitPromotionAfter(() -> {
            standby.destroy();
            westReplica.start();
        });

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
        assertPaysAll(keys);
    }

    @SeededTest
    void failsOverWithoutADeclarationIfEachRegionHasANode(long seed) {
        startWithOneSmallDisk(seed);
        PacketFilter stall = network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);

        assertSurvivesLossOfPrimaryAndItsWitness(stall);
    }

    @SeededTest
    void failsOverWithoutADeclarationIfTheOtherRegionLagsToo(long seed) {
        startWithOneSmallDisk(seed);

        assertSurvivesLossOfPrimaryAndItsWitness(stallReplication());
    }

    @Test
    void keepsUnsearchedBodiesInEvidenceOnlyModeUntilTheDiskGrows() {
        loseEastInEvidenceOnlyMode();
        List<Packet> appends = recordAppends(Site.CENTRAL);
        operator.declareSite(Site.EAST, true);
        cluster.runFor(TIMEOUT_MS);
        assertNoPayoutTrimmed(appends);

        awaitPromotionAfter(() -> getWitness(Site.CENTRAL).getDisk().setCapacityBytes(100_000_000));
    }

    @Test
    @ExpectedToFail(
            value = "Only an active primary searches a witness for the bodies that its log lacks",
            withExceptions = AssertionError.class)
    void failsOverInEvidenceOnlyModeOnceTheLostRegionIsDeclared() {
        loseEastInEvidenceOnlyMode();

        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));
    }

    @Test
    @ExpectedToFail(
            value = "A witness is the second copy only with the incarnation that it had at the seal",
            withExceptions = AssertionError.class)
    void failsOverWithoutAFollowerAfterTheOtherWitnessHasRestarted() {
        runSetUp(() -> {
            startWithOneSmallDisk(2);
            PacketFilter stall = stallReplication();
            overfillCentralWitness();
            westReplica.crash();
            cluster.getMachines(Site.EAST).forEach(Machine::destroy);
            stall.remove();
            cluster.runFor(OBSERVATION_MS);
            assertThat(standby.listConditionCodes()).contains("witness_disks_full");
            restart(getWitness(Site.WEST));
            runUntil("the restarted witness serves", getWitness(Site.WEST)::isServingWitness);
        });

        assertFailsOverWithoutAFollower();
    }

    @Test
    @ExpectedToFail(
            value = "A witness is the second copy only if its sealed log covers all that the full one has",
            withExceptions = AssertionError.class)
    void failsOverWithoutAFollowerAfterTheFullWitnessWasPausedDuringATrim() {
        runSetUp(() -> {
            startWithOneSmallDisk(2);
            Machine central = getWitness(Site.CENTRAL);
            PacketFilter earlierStall = stallReplication();
            overfillCentralWitness();
            central.getLoop().setPaused(true);
            earlierStall.remove();
            cluster.runFor(OBSERVATION_MS);
            PacketFilter stall = stallReplication();
            overfillCentralWitness();
            westReplica.crash();
            cluster.getMachines(Site.EAST).forEach(Machine::destroy);
            stall.remove();
            central.getLoop().setPaused(false);
            cluster.runFor(OBSERVATION_MS);
            assertThat(standby.listConditionCodes()).contains("witness_disks_full");
        });

        assertFailsOverWithoutAFollower();
    }

    /** Declares east lost. If the shard still has no primary, starting the stopped replica must give it one. */
    private void assertFailsOverWithoutAFollower() {
        operator.declareSite(Site.EAST, true);
        cluster.runFor(TIMEOUT_MS);
        long epoch = getModel().getEpoch();
        if (epoch == 1) {
            runSetUp(() -> awaitPromotionAfter(westReplica::start));
        }
        runSetUp(this::awaitSignOff);
        operator.setOutboxPaused(0, false);
        cluster.runFor(OBSERVATION_MS);
        assertThat(epoch).as("epoch while the replica was stopped").isGreaterThan(1);
    }

    private void loseEastInEvidenceOnlyMode() {
        startWithOneSmallDisk(1, false);
        operator.setOutboxPaused(0, false);
        PacketFilter stall = stallReplication();
        overfillCentralWitness();
        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        stall.remove();
    }

    private void assertSurvivesLossOfPrimaryAndItsWitness(PacketFilter stall) {
        List<String> keys = overfillCentralWitness();

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            getWitness(Site.EAST).destroy();
            stall.remove();
        });

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
        assertPaysAll(keys);
    }

    private void startWithOneSmallDisk(long seed) {
        startWithOneSmallDisk(seed, true);
    }

    private void startWithOneSmallDisk(long seed, boolean areRemoteBodiesEnabled) {
        start(
                seed,
                createEagerTrimming()
                        .set(Setting.LOG_SEGMENT_BYTES, 8_192)
                        .set(Setting.PAGE_BYTES, 32_768)
                        .set(Setting.REMOTE_BODIES_ENABLED, areRemoteBodiesEnabled ? 1 : 0));
        getWitness(Site.CENTRAL).getDisk().setCapacityBytes(450_000);
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
    }

    /** Returns the keys of acknowledged payouts that exceed the whole disk of the central witness. */
    private List<String> overfillCentralWitness() {
        positionBeforePayouts = firstPrimary.getNode().getState().getApplied().getPosition();
        List<String> keys = new ArrayList<>();
        while (keys.size() < 4_000) {
            List<PayoutRequest> requests =
                    Stream.generate(this::createRequest).limit(50).toList();
            this.<List<Result<WrittenPayout>>>awaitResult(
                    onResults -> createSession().writePayouts(requests, onResults));
            requests.forEach(request -> keys.add(request.getIdempotencyKey()));
        }
        assertThat(keys).allMatch(clients.getWrites()::isAcknowledged);
        return keys;
    }

    private List<Packet> recordAppends(Site site) {
        return recordPackets(matchTo(getWitness(site), MessageCase.WITNESS_APPEND)
                .and(packet -> packet.involves(standby.getName())));
    }

    private void assertNoPayoutTrimmed(List<Packet> appends) {
        assertThat(appends)
                .isNotEmpty()
                .allMatch(append -> append.envelope().getWitnessAppend().getTrimPosition() <= positionBeforePayouts);
    }

    private void assertPaysAll(List<String> keys) {
        awaitSignOff();
        operator.setOutboxPaused(0, false);
        awaitReceipts(keys);
        cluster.runFor(OBSERVATION_MS);
        awaitReceipts(List.of(writePayout()));
    }
}
