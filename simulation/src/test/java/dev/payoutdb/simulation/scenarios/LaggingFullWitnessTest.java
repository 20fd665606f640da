package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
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
    void namesTheWayOutInEvidenceOnlyModeAndFailsOverOnceTheThirdWitnessIsBack() {
        loseEastInEvidenceOnlyMode();
        operator.declareSite(Site.EAST, true);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        assertWayOutIsNamed();
        awaitPromotionAfter(getWitness(Site.EAST)::start);
    }

    @Test
    @ExpectedToFail(
            value = "A candidate applies no evidence without bodies before its epoch start",
            withExceptions = AssertionError.class)
    void failsOverInEvidenceOnlyModeIfTheFullWitnessHasNoBody() {
        runSetUp(() -> {
            startWithOneSmallDisk(1, false);
            List<Packet> appends = recordPackets(matchTo(getWitness(Site.CENTRAL), MessageCase.WITNESS_APPEND));
            overfillCentralWitnessAndCrashEast();
            assertThat(appends.stream()
                            .flatMap(append -> append.envelope().getWitnessAppend().getChunksList().stream()))
                    .isNotEmpty()
                    .allMatch(chunk -> chunk.getBodies().isEmpty());
            operator.declareSite(Site.EAST, true);
        });

        assertThat(getEpochBeforeTheDiskGrows()).isGreaterThan(1);
    }

    @Test
    @ExpectedToFail(value = "A restarted witness forgets its commit position", withExceptions = AssertionError.class)
    void completesAForcedFailoverAfterTheWitnessWithTheLongerLogHasRestarted() {
        runSetUp(() -> forceFailoverAfterRestartOf(2, Site.WEST));

        long epoch = getEpochBeforeTheDiskGrows();
        runSetUp(() -> operator.confirmFence(0, getModel().getEpoch()));

        assertThat(epoch).isGreaterThan(1);
    }

    /** Returns the epoch after {@code TIMEOUT_MS}, and then enlarges the central witness's disk, so that the final audit can pass. */
    private long getEpochBeforeTheDiskGrows() {
        runSetUp(() -> cluster.runFor(TIMEOUT_MS));
        long epoch = getModel().getEpoch();
        runSetUp(() -> {
            getWitness(Site.CENTRAL).getDisk().setCapacityBytes(100_000_000);
            runUntil("the next epoch starts", () -> getModel().getEpoch() > 1);
            cluster.runFor(OBSERVATION_MS);
        });
        return epoch;
    }

    @SeededTest
    void completesAForcedFailoverByTrimmingWhatTheOtherWitnessKnowsAsCommitted(long seed) {
        List<String> keys = forceFailoverAfterRestartOf(seed, Site.CENTRAL);

        runUntil("the forced epoch starts", () -> getModel().getEpoch() > 1);

        assertThat(getNewestLedger().isForced()).isTrue();
        assertThat(getNewestLedger().getKeys()).containsAll(keys);
        cluster.runFor(OBSERVATION_MS);
        operator.confirmFence(0, getModel().getEpoch());
    }

    /** A restarted witness forgets its commit position, and leaves no seal quorum. */
    private List<String> forceFailoverAfterRestartOf(long seed, Site witnessSite) {
        startWithOneSmallDisk(seed);
        PacketFilter stall = stallReplication();
        List<String> keys = overfillCentralWitness();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        restart(getWitness(witnessSite));
        stall.remove();
        operator.declareSite(Site.EAST, true);
        cluster.runFor(OBSERVATION_MS);
        operator.forceFailover(standby, "");
        return keys;
    }

    @Test
    void namesTheWayOutOfAForcedFailoverAndCompletesItOnceTheDiskGrows() {
        List<String> keys = forceFailoverAfterRestartOf(2, Site.WEST);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        assertWayOutIsNamed();
        awaitPromotionAfter(() -> getWitness(Site.CENTRAL).getDisk().setCapacityBytes(100_000_000));
        assertThat(getModel().getPayouts()).hasSameSizeAs(keys);
        cluster.runFor(OBSERVATION_MS);
        operator.confirmFence(0, getModel().getEpoch());
    }

    private void assertWayOutIsNamed() {
        assertThat(standby.listConditions())
                .filteredOn(condition -> condition.getCode().equals("failover_awaits_witness_space"))
                .singleElement()
                .extracting(Condition::getRemedy)
                .asString()
                .contains("Enlarge the disk of witness-central", "start the group's stopped witness");
    }

    @Test
    void reportsWhatARecoveryHasTrimmedSoThatNoLaterOneReliesOnIt() {
        startWithOneSmallDisk(2);
        PacketFilter stall = stallReplication();
        overfillCentralWitness();
        westReplica.crash();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        stall.remove();
        List<Packet> replies = recordPackets(matchFrom(getWitness(Site.CENTRAL), MessageCase.WITNESS_APPEND_REPLY));

        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));

        assertThat(replies.getLast().envelope().getWitnessAppendReply().getRetainedAfterPosition())
                .isGreaterThan(positionBeforePayouts);
        awaitSignOff();
        operator.setOutboxPaused(0, false);
        cluster.runFor(OBSERVATION_MS);
    }

    @Test
    void failsOverWithoutAFollowerAfterTheOtherWitnessHasRestarted() {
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

        assertFailsOverWithoutAFollower();
    }

    @Test
    void failsOverWithoutAFollowerAfterTheFullWitnessWasPausedDuringATrim() {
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

        assertFailsOverWithoutAFollower();
    }

    private void assertFailsOverWithoutAFollower() {
        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));
        awaitSignOff();
        operator.setOutboxPaused(0, false);
        cluster.runFor(OBSERVATION_MS);
    }

    private void loseEastInEvidenceOnlyMode() {
        startWithOneSmallDisk(1, false);
        overfillCentralWitnessAndCrashEast();
    }

    private void overfillCentralWitnessAndCrashEast() {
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
