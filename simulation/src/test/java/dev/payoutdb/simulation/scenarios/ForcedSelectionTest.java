package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.simulation.cluster.ClusterConfig.SPARE_WITNESS_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced failover discards no log that it can reach, and deposes no primary that followed its request. */
class ForcedSelectionTest extends ForcedScenario {
    private String witnessedKey;

    @SeededTest
    void ignoresARequestThatArrivesAfterAnotherNodeWasPromoted(long seed) {
        startWithOneRegion(seed, 1);
        loseEast();
        cluster.runFor(2_000);
        PacketFilter request = network.holdPackets(matchTo(standby, MessageCase.ADMIN_REQUEST));
        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        awaitMatch(request);
        PacketFilter partition =
                network.dropPackets(SimulatedCluster.matchPartition(List.of(standby), List.of(westReplica)));
        awaitPromotionAfter(() -> operator.forceFailover(westReplica, SPARE_WITNESS_GROUP));
        confirmAndSignOff();
        String key = writePayout();

        request.remove();

        assertNoPromotion();
        partition.remove();
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void copiesFromASurvivingWitnessWithASlowDisk(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        survivor.getLoop().setDiskDelayMs(2_000);
        cluster.runFor(3_000);

        forceFailover();

        survivor.getLoop().setDiskDelayMs(0);
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void copiesFromASurvivingWitnessThatHasRestarted(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        restart(survivor);
        cluster.runFor(5_000);
        assertThat(survivor.isServingWitness()).isFalse();

        forceFailover();

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void copiesFromASurvivingWitnessThatAnswersLate(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        cluster.runFor(5_000);
        PacketFilter delay = network.holdPackets(packet -> packet.involves(survivor.getName()));

        awaitPromotionAfter(() -> {
            operator.forceFailover(standby, SPARE_WITNESS_GROUP);
            cluster.runFor(6_000);
            delay.remove();
        });

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void discardsASilentSurvivingWitnessOnlyOnRequest(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        cluster.runFor(5_000);
        survivor.destroy();

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        cluster.runFor(30_000);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));
        setBankConnected(true);
        confirmAndSignOff();
    }

    @SeededTest
    void waitsForASilentSurvivingWitnessThatHadRestarted(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        restart(survivor);
        cluster.runFor(8_000);
        assertThat(survivor.isServingWitness()).isFalse();
        survivor.crash();

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        survivor.start();
        forceFailover();
        awaitPaymentOfWitnessedPayout();
    }

    @Test
    @ExpectedToFail(
            value = "A witness that has been silent since the loss cannot be told from a destroyed one",
            withExceptions = AssertionError.class)
    void discardsAWitnessThatTheTargetNeverSawSurviveOnlyOnRequest() {
        runSetUp(() -> {
            keepPayoutAtOneWitness(2).crash();
            cluster.runFor(5_000);
        });

        assertRefusesForcedFailover();
    }

    @Test
    @ExpectedToFail(
            value = "A witness that has run without its volume since the loss cannot be told from a replaced one",
            withExceptions = AssertionError.class)
    void discardsAWitnessThatRestartedWithoutItsDiskOnlyOnRequest() {
        runSetUp(() -> {
            Machine survivor = keepPayoutAtOneWitness(2);
            survivor.destroy();
            survivor.start();
            cluster.runFor(8_000);
        });

        assertRefusesForcedFailover();
    }

    @SeededTest
    void waitsForTheNodeThatContinuesIntoATrimmedWitness(long seed) {
        trimWitnessPastStandby(seed);

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        westReplica.start();
        cluster.runFor(2_000);
        awaitPromotionAfter(() -> operator.forceFailover(westReplica, SPARE_WITNESS_GROUP));
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void discardsATrimmedWitnessOnRequest(long seed) {
        trimWitnessPastStandby(seed);

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));

        setBankConnected(true);
        confirmAndSignOff();
        awaitReceipts(List.of(writePayout()));
    }

    @Test
    @ExpectedToFail(
            value = "Records that follow a lost part of the log cannot be applied",
            withExceptions = AssertionError.class)
    void recoversThePayoutsOfATrimmedWitnessWithoutTheRecordsBeforeThem() {
        trimWitnessPastStandby(2);

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));
        setBankConnected(true);
        confirmAndSignOff();

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
    }

    @SeededTest
    void promotesNoDivergedTargetOverTheLaterHistoryOfAWitness(long seed) {
        startWithOneRegion(seed, 1);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        awaitReceipts(writePayouts(20));
        cluster.runFor(1_000);
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        network.removeAllFilters();
        forceFailover();
        confirmAndSignOff();
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        standby.crash();
        westReplica.crash();
        cluster.runFor(3_000);
        eastReplica.start();
        cluster.runFor(3_000);

        operator.forceFailover(eastReplica, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        setBankConnected(true);
        awaitPromotionAfter(cluster::healAll);
        assertThat(getNewestLedger().isForced()).isFalse();
        awaitReceipts(List.of(key));
    }

    /** Leaves the standby, and one witness that has {@link #witnessedKey}. The stopped west replica has the records between them. */
    private void trimWitnessPastStandby(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        standby.crash();
        writePayouts(3);
        cluster.runFor(10_000);
        westReplica.crash();
        keepPayoutAtOneWitness();
        standby.start();
        cluster.runFor(3_000);
    }

    @SeededTest
    void copiesFromTheOldGroupAfterAnUnfinishedForcedCandidacy(long seed) {
        keepPayoutAtOneWitness(seed);
        cluster.runFor(3_000);
        operator.forceFailover(westReplica, SPARE_WITNESS_GROUP);
        cluster.runFor(1_000);
        westReplica.crash();
        cluster.runFor(3_000);

        forceFailover();

        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void promotesANodeThatMissedAnEpoch(long seed) {
        startWithOneRegion(seed, 1);
        cluster.runFor(1_000);
        standby.crash();
        westReplica.crash();
        awaitPromotionAfter(() -> restart(firstPrimary));
        loseEast();
        // An announcement in flight would tell it the epoch.
        cluster.runFor(3_000);
        standby.start();
        cluster.runFor(3_000);

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP));

        confirmAndSignOff();
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void ranksAWitnessAboveTheTargetsUncommittedEpochStart(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        leaveUncommittedEpochStart(standby, survivor);

        forceFailover();

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void ranksAWitnessAboveAnotherNodesUncommittedEpochStart(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        leaveUncommittedEpochStart(westReplica, survivor);

        forceFailover();

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    /** Forces a failover to {@code target} while {@code survivor} is stopped. Its epoch start reaches no witness. */
    private void leaveUncommittedEpochStart(Machine target, Machine survivor) {
        survivor.crash();
        cluster.runFor(3_000);
        operator.forceFailover(target, SPARE_WITNESS_GROUP);
        cluster.runFor(1_400);
        PacketFilter partition = network.dropPackets(
                packet -> getMachine(packet.destination()).getSpec().kind() == ProcessKind.WITNESS);
        cluster.runFor(3_000);
        target.crash();
        cluster.runFor(1_000);
        partition.remove();
        target.start();
        survivor.start();
        cluster.runFor(5_000);
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void takesNoEpochWhileTheGroupToInstallIsStopped(long seed) {
        writePayoutInEastOnly(seed);
        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        cluster.runFor(3_000);

        operator.forceFailover(standby, "");

        assertOrdinaryRecovery();
    }

    @SeededTest
    void takesNoEpochWhileASurvivingWitnessIsSilent(long seed) {
        writePayoutInEastOnly(seed);
        Machine survivor = getEastWitness();
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> !machine.equals(survivor))
                .forEach(Machine::crash);
        cluster.runFor(5_000);
        survivor.crash();

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);

        assertOrdinaryRecovery();
    }

    @SeededTest
    void takesNoEpochWhileTheGroupToInstallDoesNotServe(long seed) {
        writePayoutInEastOnly(seed);
        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        List<Machine> spares = getSpareWitnesses();
        spares.forEach(Machine::crash);
        network.dropPackets(packet -> packet.hasKind(MessageCase.PROMISE_QUERY));
        spares.forEach(Machine::start);
        cluster.runFor(3_000);
        assertThat(spares).noneMatch(Machine::isServingWitness);

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);

        assertOrdinaryRecovery();
    }

    @SeededTest
    void takesNoEpochIfTheGroupToInstallStopsDuringTheWaitForASurvivor(long seed) {
        Machine survivor = forceFailoverWhileASurvivorIsStopped(seed);

        getSpareWitnesses().forEach(Machine::crash);
        cluster.runFor(3_000);
        survivor.start();

        assertOrdinaryRecovery();
    }

    @SeededTest
    void dropsAWaitingForcedRequestForALaterRequest(long seed) {
        Machine survivor = forceFailoverWhileASurvivorIsStopped(seed);

        operator.failOver(standby);
        cluster.runFor(1_000);
        survivor.start();

        assertOrdinaryRecovery();
    }

    /** Returns the stopped witness, for which the accepted request waits. */
    private Machine forceFailoverWhileASurvivorIsStopped(long seed) {
        writePayoutInEastOnly(seed);
        Machine survivor = getEastWitness();
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> !machine.equals(survivor))
                .forEach(Machine::crash);
        cluster.runFor(5_000);
        survivor.crash();
        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        cluster.runFor(4_000);
        return survivor;
    }

    private List<Machine> getSpareWitnesses() {
        return cluster.findMachines(machine -> machine.getSpec().witnessGroup().equals(SPARE_WITNESS_GROUP));
    }

    @SeededTest
    void reportsAForcedEpochWithoutAPrimary(long seed) {
        keepPayoutAtOneWitness(seed);
        cluster.runFor(3_000);
        operator.forceFailover(westReplica, SPARE_WITNESS_GROUP);
        cluster.runFor(1_400);
        westReplica.crash();

        cluster.runFor(15_000);

        assertThat(standby.listConditionCodes()).contains("candidacy_blocked");
        forceFailover();
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void discardsTheRecordsOfADamagedWitnessOnlyOnRequest(long seed) {
        writePayoutInEastOnly(seed);
        String damagedKey = witnessedKey;
        Machine survivor = keepPayoutAtOneWitness();
        flipBit(survivor, damagedKey);
        restart(survivor);
        cluster.runFor(5_000);

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));
        setBankConnected(true);
        confirmAndSignOff();
    }

    @SeededTest
    void copiesTheRecordsAfterADamagedChunkThatTheTargetHas(long seed) {
        startWithOneRegion(seed, 1);
        setBankConnected(false);
        cluster.runFor(1_000);
        String replicatedKey = writePayout();
        cluster.runFor(200);
        Machine survivor = keepPayoutAtOneWitness();
        flipBit(survivor, replicatedKey);
        restart(survivor);
        cluster.runFor(5_000);

        forceFailover();

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void discardsTheDamagedLastChunkOfAWitnessOnlyOnRequest(int restartCount) {
        Machine survivor = keepPayoutAtOneWitness(2);
        flipBit(survivor, witnessedKey);
        for (int i = 0; i < restartCount; i++) {
            restart(survivor);
            cluster.runFor(5_000);
        }

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));
        setBankConnected(true);
        confirmAndSignOff();
    }

    /** The witness restarts with a shortened log, and stops. With {@code isSeenIntact}, the target has seen its whole log before. */
    @ParameterizedTest
    @CsvSource({"true,true", "false,true", "true,false"})
    void discardsAStoppedWitnessThatLostRecordsOnlyOnRequest(boolean isSeenIntact, boolean keepsDisk) {
        Machine survivor = keepPayoutAtOneWitness(2);
        cluster.runFor(isSeenIntact ? 8_000 : 0);
        if (keepsDisk) {
            flipBit(survivor, witnessedKey);
            restart(survivor);
        } else {
            survivor.destroy();
            survivor.start();
        }
        cluster.runFor(8_000);
        survivor.crash();

        assertRefusesForcedFailover();
    }

    @Test
    void discardsAWitnessThatRunsWithoutItsDiskOnlyOnRequest() {
        Machine survivor = keepPayoutAtOneWitness(2);
        cluster.runFor(8_000);
        survivor.destroy();
        survivor.start();
        cluster.runFor(8_000);

        assertRefusesForcedFailover();
    }

    @Test
    @ExpectedToFail(
            value = "Damage in a journal's last write cannot be told from a torn write",
            withExceptions = AssertionError.class)
    void discardsTheDamagedLastWriteOfACrashedWitnessOnlyOnRequest() {
        runSetUp(() -> {
            startWithOneRegion(2, 1);
            setBankConnected(false);
            stallReplication();
            cluster.runFor(1_000);
            witnessedKey = writePayout();
            Machine survivor = getEastWitness();
            survivor.crash();
            destroyEastExcept(survivor);
            flipBit(survivor, witnessedKey);
            survivor.start();
            cluster.runFor(5_000);
        });

        assertRefusesForcedFailover();
    }

    @Test
    void copiesFromAWitnessThatFirstAnswersDuringTheCandidacy() {
        Machine survivor = keepPayoutAtOneWitness(2);

        awaitPromotionAfter(() -> forceFailoverBeforeFirstAnswerOf(survivor));

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @Test
    @ExpectedToFail(
            value = "Only the check before the candidacy looks for a damaged last chunk",
            withExceptions = AssertionError.class)
    void discardsADamagedWitnessThatFirstAnswersDuringTheCandidacyOnlyOnRequest() {
        runSetUp(() -> {
            Machine survivor = keepPayoutAtOneWitness(2);
            flipBit(survivor, witnessedKey);
            forceFailoverBeforeFirstAnswerOf(survivor);
        });

        assertStartsNoEpoch();
    }

    /** Restarts {@code survivor}, and holds its packets until the request has passed the check before the candidacy. */
    private void forceFailoverBeforeFirstAnswerOf(Machine survivor) {
        PacketFilter delay = network.holdPackets(packet -> packet.involves(survivor.getName()));
        restart(survivor);
        cluster.runFor(5_000);
        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        cluster.runFor(900);
        delay.remove();
    }

    /** Expects that a request without {@code discard_witness_records} starts no epoch. Afterward one has started in any case. */
    private void assertRefusesForcedFailover() {
        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertStartsNoEpoch();
    }

    private void assertStartsNoEpoch() {
        cluster.runFor(TIMEOUT_MS);
        long epoch = getModel().getEpoch();
        runSetUp(() -> {
            if (epoch == 1) {
                awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP, true));
            }
            setBankConnected(true);
            confirmAndSignOff();
        });
        assertThat(epoch).as("epoch after the first request").isEqualTo(1);
    }

    private void writePayoutInEastOnly(long seed) {
        startWithOneRegion(seed, 1);
        writePayoutInEastOnly();
    }

    private void writePayoutInEastOnly() {
        setBankConnected(false);
        stallReplication();
        cluster.runFor(1_000);
        witnessedKey = writePayout();
        cluster.runFor(1_000);
    }

    private Machine getEastWitness() {
        return cluster.getMachines(Site.EAST).stream()
                .filter(machine -> machine.getSpec().kind() == ProcessKind.WITNESS)
                .findFirst()
                .orElseThrow();
    }

    /** Starts every process after the forced request has expired, and expects an unforced promotion without a loss. */
    private void assertOrdinaryRecovery() {
        cluster.runFor(30_000);
        setBankConnected(true);
        awaitPromotionAfter(cluster::healAll);
        assertThat(getNewestLedger().isForced()).isFalse();
        awaitReceipts(List.of(witnessedKey));
    }

    /** Returns the only machine that still has the unsent payout {@link #witnessedKey}. */
    private Machine keepPayoutAtOneWitness(long seed) {
        startWithOneRegion(seed, 1);
        return keepPayoutAtOneWitness();
    }

    private Machine keepPayoutAtOneWitness() {
        writePayoutInEastOnly();
        Machine survivor = getEastWitness();
        destroyEastExcept(survivor);
        return survivor;
    }

    private void destroyEastExcept(Machine survivor) {
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> !machine.equals(survivor))
                .forEach(Machine::destroy);
        network.removeAllFilters();
    }

    private void awaitPaymentOfWitnessedPayout() {
        setBankConnected(true);
        confirmAndSignOff();
        awaitReceipts(List.of(witnessedKey));
    }

    @SeededTest
    void promotesNoTargetThatCannotCopyTheLogOfAReachableNode(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        standby.crash();
        List<String> keys = writePayouts(3);
        cluster.runFor(10_000);
        loseEast();
        standby.start();
        cluster.runFor(2_000);

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(westReplica, SPARE_WITNESS_GROUP));
        confirmAndSignOff();
        assertThat(keys).allMatch(key -> !readPayout(key).getReceiptId().isEmpty());
    }
}
