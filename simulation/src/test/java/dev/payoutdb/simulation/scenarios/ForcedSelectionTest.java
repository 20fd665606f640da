package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.simulation.cluster.ClusterConfig.SPARE_WITNESS_GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.RecoverySource.Defect;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced failover discards no log that it can reach, and deposes no primary that followed its request. */
class ForcedSelectionTest extends ForcedScenario {
    private final List<AdminResult> results = new ArrayList<>();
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
    void namesEveryUnverifiedWitnessAndRecordsTheWaivers(long seed) {
        String survivor = keepPayoutAtOneWitness(seed).getName();
        List<String> destroyed = listOtherEastWitnesses();

        operator.forceFailover(standby, SPARE_WITNESS_GROUP, destroyed.subList(0, 1), results::add);
        assertNoPromotion();

        assertThat(results.getLast().getLostWitnessesList()).isEqualTo(destroyed);
        assertThat(results.getLast().getMessage())
                .contains(destroyed.getLast() + " does not answer")
                .endsWith("--lost-witness %s --lost-witness %s".formatted(destroyed.getFirst(), destroyed.getLast()));
        // A name that needs no waiver is not recorded as one.
        forceFailover();
        assertThat(getNewestLedger().getStart().getSourcesList())
                .extracting(RecoverySource::getName, RecoverySource::getDefect)
                .containsExactly(
                        tuple(survivor, Defect.VERIFIED),
                        tuple(destroyed.getFirst(), Defect.SILENT),
                        tuple(destroyed.getLast(), Defect.SILENT));
        awaitPaymentOfWitnessedPayout();
    }

    @Test
    void verifiesNoWitnessOnAnOldCopyOfItsStore() {
        startWithOneRegion(2, 1);
        Machine survivor = getEastWitness();
        Machine.DiskImage rolledBackDisk = survivor.copyDisk();
        restart(survivor);
        cluster.runFor(5_000);
        keepPayoutAtOneWitness();
        survivor.restoreDisk(rolledBackDisk);
        survivor.start();
        cluster.runFor(5_000);

        assertRefusesForcedFailover(Defect.OTHER_STORE);
    }

    @Test
    void verifiesTheOldGroupAfterAnUnfinishedForcedCandidacy() {
        Machine survivor = keepPayoutAtOneWitness(2);
        leaveUncommittedEpochStart(westReplica, survivor);
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> listOtherEastWitnesses().contains(machine.getName()))
                .forEach(Machine::start);
        survivor.crash();

        assertRefusesForcedFailover(Defect.SILENT);
        // The target has copied the start of the unfinished epoch too.
        operator.confirmFence(0, 2);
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
        forceFailoverWithSurvivor(standby);
        assertNoPromotion();
        delay.remove();

        awaitPromotionAfter(() -> forceFailoverWithSurvivor(standby));

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void discardsASilentSurvivingWitnessOnlyOnRequest(long seed) {
        Machine survivor = keepPayoutAtOneWitness(seed);
        cluster.runFor(5_000);
        survivor.destroy();

        forceFailoverWithSurvivor(standby);
        cluster.runFor(30_000);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP));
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

        forceFailoverWithSurvivor(standby);
        cluster.runFor(TIMEOUT_MS);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        survivor.start();
        forceFailover();
        awaitPaymentOfWitnessedPayout();
    }

    @Test
    void discardsAWitnessThatTheTargetNeverSawSurviveOnlyOnRequest() {
        keepPayoutAtOneWitness(2).crash();
        cluster.runFor(5_000);

        assertRefusesForcedFailover(Defect.SILENT);
    }

    @Test
    void discardsAWitnessThatRestartedWithoutItsDiskOnlyOnRequest() {
        Machine survivor = keepPayoutAtOneWitness(2);
        survivor.destroy();
        survivor.start();
        cluster.runFor(8_000);

        assertRefusesForcedFailover(Defect.OTHER_STORE);
    }

    @SeededTest
    void waitsForTheNodeThatContinuesIntoATrimmedWitness(long seed) {
        trimWitnessPastStandby(seed);

        forceFailoverWithSurvivor(standby);
        assertNoPromotion();

        westReplica.start();
        cluster.runFor(2_000);
        awaitPromotionAfter(() -> forceFailoverWithSurvivor(westReplica));
        awaitPaymentOfWitnessedPayout();
    }

    @SeededTest
    void discardsATrimmedWitnessOnRequest(long seed) {
        trimWitnessPastStandby(seed);

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP));

        setBankConnected(true);
        confirmAndSignOff();
        awaitReceipts(List.of(writePayout()));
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

        operator.forceFailover(
                eastReplica,
                SPARE_WITNESS_GROUP,
                Stream.concat(Stream.of(getEastWitness().getName()), listOtherEastWitnesses().stream())
                        .toList(),
                results::add);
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
        forceFailoverWithSurvivor(westReplica);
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

        awaitPromotionAfter(() -> operator.forceFailoverAsAdvised(standby, SPARE_WITNESS_GROUP));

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

        forceFailoverWithSurvivor(standby);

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
    void takesNoEpochWhenASurvivorReturnsAfterTheRefusal(long seed) {
        writePayoutInEastOnly(seed);
        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        forceFailoverWithSurvivor(standby);
        cluster.runFor(4_000);

        getEastWitness().start();

        assertOrdinaryRecovery();
    }

    private List<Machine> getSpareWitnesses() {
        return cluster.findMachines(machine -> machine.getSpec().witnessGroup().equals(SPARE_WITNESS_GROUP));
    }

    @SeededTest
    void reportsAForcedEpochWithoutAPrimary(long seed) {
        keepPayoutAtOneWitness(seed);
        cluster.runFor(3_000);
        forceFailoverWithSurvivor(westReplica);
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

        forceFailoverWithSurvivor(standby);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP));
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

        forceFailoverWithSurvivor(standby);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(standby, SPARE_WITNESS_GROUP));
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

        assertRefusesForcedFailover(Defect.SILENT);
    }

    @Test
    void discardsAWitnessThatRunsWithoutItsDiskOnlyOnRequest() {
        Machine survivor = keepPayoutAtOneWitness(2);
        cluster.runFor(8_000);
        survivor.destroy();
        survivor.start();
        cluster.runFor(8_000);

        assertRefusesForcedFailover(Defect.OTHER_STORE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void discardsTheDamagedLastWriteOfACrashedWitnessOnlyOnRequest(int startCount) {
        startWithOneRegion(2, 1);
        setBankConnected(false);
        stallReplication();
        cluster.runFor(1_000);
        witnessedKey = writePayout();
        Machine survivor = getEastWitness();
        survivor.crash();
        destroyEastExcept(survivor);
        flipBit(survivor, witnessedKey);
        for (int i = 0; i < startCount; i++) {
            restart(survivor);
            cluster.runFor(5_000);
        }

        assertRefusesForcedFailover(Defect.LAST_WRITE_DISCARDED);
    }

    @Test
    void copiesFromAWitnessThatFirstAnswersDuringTheCandidacy() {
        Machine survivor = keepPayoutAtOneWitness(2);

        awaitPromotionAfter(() ->
                forceFailoverBeforeFirstAnswerOf(survivor, () -> operator.forceFailover(standby, SPARE_WITNESS_GROUP)));

        assertThat(getNewestLedger().getKeys()).contains(witnessedKey);
        awaitPaymentOfWitnessedPayout();
    }

    @Test
    void discardsADamagedWitnessThatFirstAnswersDuringTheCandidacyOnlyOnRequest() {
        Machine survivor = keepPayoutAtOneWitness(2);
        assertThat(getLastChunk()).isNotEqualTo(getChunk(witnessedKey));
        flipBit(survivor, witnessedKey);

        forceFailoverBeforeFirstAnswerOf(survivor, () -> forceFailoverWithSurvivor(standby));

        assertStartsNoEpochWithoutWaiver(Defect.DAMAGED);
    }

    @Test
    void discardsAWitnessWithADamagedLogEndThatFirstAnswersDuringTheCandidacyOnlyOnRequest() {
        Machine survivor = keepPayoutAtOneWitness(2);
        survivor.damageJournal(disk -> disk.flipBitIn(getLastChunk().getEvidence()));

        forceFailoverBeforeFirstAnswerOf(survivor, () -> forceFailoverWithSurvivor(standby));

        assertStartsNoEpochWithoutWaiver(Defect.NOT_READMITTED);
    }

    private LogChunk getLastChunk() {
        return Iterables.getLast(cluster.getMonitor().getHistory(0).getRecords())
                .chunk()
                .getChunk();
    }

    /** Restarts {@code survivor}, and holds its packets until {@code request} has had its first check. */
    private void forceFailoverBeforeFirstAnswerOf(Machine survivor, Runnable request) {
        PacketFilter delay = network.holdPackets(packet -> packet.involves(survivor.getName()));
        restart(survivor);
        cluster.runFor(5_000);
        request.run();
        cluster.runFor(900);
        delay.remove();
    }

    /** Waives the witnesses of east, except the one that the tests keep. */
    private void forceFailoverWithSurvivor(Machine target) {
        operator.forceFailover(target, SPARE_WITNESS_GROUP, listOtherEastWitnesses(), results::add);
    }

    private List<String> listOtherEastWitnesses() {
        return cluster.getMachines(ProcessKind.WITNESS).stream()
                .filter(witness -> witness.getSite() == Site.EAST && !witness.equals(getEastWitness()))
                .map(Machine::getName)
                .toList();
    }

    private void assertRefusesForcedFailover(Defect expected) {
        forceFailoverWithSurvivor(standby);
        assertStartsNoEpochWithoutWaiver(expected);
    }

    /** Expects that the last request starts no epoch, and that one with the waivers of its refusal does. */
    private void assertStartsNoEpochWithoutWaiver(Defect expected) {
        cluster.runFor(TIMEOUT_MS);
        assertThat(getModel().getEpoch()).as("epoch after the first request").isEqualTo(1);

        awaitPromotionAfter(() -> operator.forceFailover(
                standby, SPARE_WITNESS_GROUP, results.getLast().getLostWitnessesList(), results::add));
        assertThat(getNewestLedger().getStart().getSourcesList())
                .extracting(RecoverySource::getName, RecoverySource::getDefect)
                .contains(tuple(getEastWitness().getName(), expected));
        setBankConnected(true);
        confirmAndSignOff();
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
