package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.history.ShardHistory;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files during an outage, a failover and a data loss of the home shard. */
class PayFileRecoveryTest extends PayFileScenario {
    @SeededTest
    void failsNoRequestInAFailoverOfTheHomeShard(long seed) {
        startPayroll(seed);
        List<Result<WrittenPayout>> results = new ArrayList<>();
        List<Wage> wages = createWages("w", 60);

        for (Wage wage : wages) {
            createSession().submitFileRows(createRows("january", List.of(wage)), false, results::addAll);
            cluster.runFor(40);
            if (wage.equals(wages.get(10))) {
                cluster.getPrimary(HOME_SHARD).crashSilently();
            }
        }

        runUntil("every write is answered", () -> results.size() == wages.size());
        assertThat(results).allMatch(Result.Success.class::isInstance);
    }

    @SeededTest
    void repeatsASealThatAFailoverInterrupted(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = createRows("january", createWages("w", 3_000));
        PayFileClient client = createClient(declareRun("january"), rows).killAfterRows(0);
        this.<Boolean>awaitResult(onUploaded -> client.uploadFile(() -> onUploaded.accept(true), _ -> {}));
        List<Outcome> outcomes = new ArrayList<>();
        ShardHistory history = cluster.getMonitor().getHistory(HOME_SHARD);
        long uploadedPosition = history.getCommittedPosition();
        client.sealAndSubmit(outcomes::add);
        runUntil("the first claims are committed", () -> history.getCommittedPosition() > uploadedPosition + 1);

        cluster.getPrimary(HOME_SHARD).crash();

        runUntil("the seal is decided", () -> !outcomes.isEmpty());
        assertThat(outcomes.getFirst().isAdmitted()).isTrue();
        assertFindings(tryPay(declareRun("retry"), createWages("w", 1).getFirst()), Kind.REPEATED_WAGE);
    }

    @Test
    void paysWithoutARunWhileTheHomeShardIsDown() {
        startPayroll(1);
        cluster.getNodes(HOME_SHARD).forEach(Machine::crash);
        cluster.runFor(OBSERVATION_MS);

        awaitReceipts(List.of(write(createSession(), clients.createRequest(OTHER_SHARD, OTHER_SHARD))));
        assertRefused(submitRows("january", BOB).getFirst());
    }

    @Test
    void admitsAFileWhileAnotherShardIsDown() {
        startPayroll(1);
        pay(declareRun("january"), ANN, BOB);
        cluster.getNodes(OTHER_SHARD).forEach(Machine::crash);

        admit(declareRun("bonus", 1, 31, RunType.BONUS), ANN.withAmount(1), BOB.withAmount(1));
    }

    @SeededTest
    void refusesARepetitionOfAPartlyPaidFileAfterARestore(long seed) {
        startPayroll(seed);
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                .toList();
        runClient(createClient(declareRun("january"), BOB, ANN).killAfterRows(1));
        awaitState(BOB.deriveKey("january"), PayoutState.PAID);

        restoreCluster(backups);

        assertFindings(tryPay(declareRun("retry", 1, 31, RunType.REGULAR), BOB.withAmount(1), ANN), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("retry"), BOB.withAmount(1), ANN), Kind.REPEATED_WAGE);
        pay(declareRun("january"), BOB, ANN);
        assertPaymentCount(1, ANN, BOB);
    }

    /** The rebuilt wage has lost its file, so the unsent one at its destination may be its repetition. */
    @SeededTest
    void paysTheUnsentWageOfAJointAccountOnceItsFindingIsWaived(long seed) {
        startPayroll(seed);
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                .toList();
        Wage partner = ANN.withAccountNumber(BOB.accountNumber());
        runClient(createClient(declareRun("january"), BOB, partner).killAfterRows(1));
        awaitState(BOB.deriveKey("january"), PayoutState.PAID);
        restoreCluster(backups);

        assertFindings(tryPay(declareRun("january"), BOB, partner), Kind.REPEATED_WAGE);
        pay(declareRun("january").setAllowRepeatedWages(true), BOB, partner);

        awaitState(partner.deriveKey("january"), PayoutState.PAID);
        assertPaymentCount(2, BOB);
    }

    @SeededTest
    void finishesALostFileWithoutAddRows(long seed) {
        startLosingHomeRecords(seed);
        runClient(createClient(declareRun("january"), BOB, ANN).killAfterRows(1));

        recoverHomeShard();

        assertFindings(tryPay(declareRun("january"), ANN), Kind.CHANGED_RUN);
        pay(declareRun("january"), BOB, ANN);
        assertPaymentCount(1, ANN, BOB);
    }

    @SeededTest
    void rebuildsALostCancellationAndItsCorrection(long seed) {
        startLosingHomeRecords(seed);
        cancelPartlyPaidRun("january", CYD, BOB.withSplit("net"));
        pay(declareCorrection("v2", "january"), BOB.withSplit("net").withAmount(2));

        recoverHomeShard();

        assertFindings(tryPay(declareRun("v3").setAllowRepeatedWages(true), CYD.withAmount(3)), Kind.CANCELLED_RUN);
        pay(declareCorrection("v2", "january"), BOB.withSplit("net").withAmount(2));
        assertThat(tryPay(declareCorrection("v3", "january"), BOB.withSplit("net"))
                        .listKinds())
                .contains(Kind.TOO_LATE);
        assertPaymentCount(1, BOB, CYD);
    }

    @SeededTest
    void asksAboutACorrectionOfAClosedRunWhoseFirstCorrectionHasNoLink(long seed) {
        assertFindingAfterUnlinkedCorrection(seed, BOB, Kind.CANCELLED_RUN, Kind.REPEATED_WAGE);
    }

    @SeededTest
    void asksAboutACorrectionOfAClosedRunWhoseUnlinkedCorrectionHasAnotherDestination(long seed) {
        assertFindingAfterUnlinkedCorrection(seed, new Wage(BOB.accountId(), "", 9_000, "5550104"), Kind.CANCELLED_RUN);
    }

    private void assertFindingAfterUnlinkedCorrection(long seed, Wage correctedWage, Kind... expectedKinds) {
        startLosingHomeRecords(seed);
        cancelPartlyPaidRun("january", CYD, BOB);
        write(createSession(), correctedWage.createRow("", "unlinked").request());
        closeRun("january", "v2");

        recoverHomeShard();
        advanceClocks(10 * DAY_MS);

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB), expectedKinds);
        assertFindings(
                runClient(createClient(
                        declareRun("v4"),
                        List.of(BOB.createRow("v4", "again").withReplaces(BOB.deriveKey("january"))))),
                expectedKinds);
    }

    @SeededTest
    void refusesASalvagedRowThatWasPaidSinceAtAnotherAmount(long seed) {
        startLosingHomeRecords(seed);
        admit(declareRun("january", 1, 31, RunType.REGULAR), ANN, BOB);
        recoverHomeShard();
        pay(declareRun("again", 1, 31, RunType.REGULAR), BOB.withAmount(1));

        assertFindings(tryPay(declareRun("january").setSalvaged(true), ANN, BOB), Kind.REPEATED_WAGE);
        pay(declareRun("january").setSalvaged(true), ANN);
    }

    @SeededTest
    void asksAboutACorrectionOfAnOpenRunWhoseFirstCorrectionHasNoLink(long seed) {
        startLosingHomeRecords(seed);
        Wage dan = new Wage(BOB.accountId(), "savings", 9_000, "5550104");
        cancelPartlyPaidRun("january", CYD, BOB, dan);
        write(createSession(), BOB.withAmount(2).createRow("", "unlinked").request());

        recoverHomeShard();
        advanceClocks(10 * DAY_MS);

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB, dan), Kind.CANCELLED_RUN);
        pay(declareCorrection("v3", "january"), dan);
    }

    @SeededTest
    void asksAboutACorrectionOfARunThatWasSubmittedAgainAfterItsCorrectionWasLost(long seed) {
        restoreBeforeUnlinkedCorrection(seed, BOB.withAmount(2));

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB, ANN), Kind.CANCELLED_RUN);
        pay(declareCorrection("v3", "january"), ANN);
        assertPaymentCount(1, ANN, BOB);
    }

    /** The lost correction has other bank numbers, and its claim has expired, so only its account shows it. */
    @SeededTest
    void asksAboutACorrectionWhoseAccountHasAPayoutThatIsKnownOnlyFromItsReceipt(long seed) {
        Wage movedWage = BOB.withAccountNumber("5550104");
        restoreBeforeUnlinkedCorrection(seed, movedWage);
        advanceClocks(40 * DAY_MS);

        Outcome outcome = tryPay(declareCorrection("v3", "january"), BOB, ANN);

        assertFindings(outcome, Kind.CANCELLED_RUN);
        pay(declareCorrection("v3", "january"), ANN);
        assertPaymentCount(1, ANN, movedWage);
        assertPaymentCount(0, BOB);
    }

    @SeededTest
    void replaysALostCorrectionOfARowThatHadNoPayout(long seed) {
        restoreBeforeUnlinkedCorrection(seed, BOB.withAmount(2));

        pay(declareCorrection("v2", "january"), BOB.withAmount(2), ANN);

        assertThat(tryPay(declareCorrection("v3", "january"), BOB).isAdmitted()).isFalse();
        assertPaymentCount(1, ANN, BOB);
    }

    /** Loses a cancelled run without payouts and its paid {@code correction}, and repeats only the run and its cancellation. */
    private void restoreBeforeUnlinkedCorrection(long seed, Wage correction) {
        startPayroll(seed);
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                .toList();
        admit(declareRun("january"), BOB, ANN);
        cancelRun("january");
        pay(declareCorrection("v2", "january"), correction);
        assertPaymentCount(1, correction);

        restoreCluster(backups);
        advanceClocks(10 * DAY_MS);
        setOutboxesPaused(true);
        pay(declareRun("january", 1, 31, RunType.REGULAR), BOB, ANN);
        cancelRun("january");
        setOutboxesPaused(false);
    }

    @SeededTest
    void finishesALostFileOneOfWhoseRowsWasReissued(long seed) {
        startLosingHomeRecords(seed);
        runClient(createClient(declareRun("january"), BOB, ANN).killAfterRows(1));
        awaitState(BOB.deriveKey("january"), PayoutState.PAID);
        bank.returnPayout(BOB.deriveKey("january"), "R06");
        write(createSession(), Reissues.createRequest(awaitState(BOB.deriveKey("january"), PayoutState.DECLINED)));

        recoverHomeShard();

        pay(declareRun("january"), BOB, ANN);
        assertPaymentCount(1, ANN, BOB);
    }

    @SeededTest
    void refusesADelayedWriteWhoseAdmissionIsLost(long seed) {
        startLosingHomeRecords(seed);
        String key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "slip-" + number)
                .filter(candidate -> SHARD_MAP.getClaimShard(candidate) == OTHER_SHARD)
                .findFirst()
                .orElseThrow();
        List<Packet> writes = recordPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));
        PacketFilter delay = network.dropPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));
        runClient(createClient(declareRun("january"), List.of(BOB.createRow("january", key))));
        Packet delayedWrite = writes.getFirst();
        delay.remove();

        recoverHomeShard();
        pay(declareRun("retry"), BOB);
        network.route(delayedWrite);

        assertPaymentCount(1, BOB);
    }

    @SeededTest
    void findsALostFileByTheAccountOfAPayoutWithoutItsBody(long seed) {
        startPayroll(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        cluster.runFor(3_000);
        ShardBackup homeBackup = ShardBackup.create(cluster.getPrimary(HOME_SHARD));
        PacketFilter stall = stallReplication();
        pay(declareRun("january"), BOB);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        stall.remove();
        awaitGapStatus(BOB.deriveKey("january"), GapStatus.UNRESOLVED);
        long position = cluster.getMonitor().getHistory(OTHER_SHARD).getCommittedPosition();
        runUntil("the new primary has written its state", () -> {
            byte[] header = cluster.getPrimary(OTHER_SHARD).getStore().get(ShardState.getHeaderKey());
            return header != null
                    && ShardState.parseApplied(ByteString.copyFrom(header)).getPosition() >= position;
        });
        ShardBackup otherBackup = ShardBackup.create(cluster.getPrimary(OTHER_SHARD));

        restoreCluster(HOME_SHARD == 0 ? List.of(homeBackup, otherBackup) : List.of(otherBackup, homeBackup));

        assertFindings(tryPay(declareRun("retry"), BOB), Kind.REPEATED_WAGE);
        pay(declareRun("january"), BOB);
        assertPaymentCount(1, BOB);
    }
}
