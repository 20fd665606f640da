package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.computeSetUp;
import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several employers, of which one has the home of the employer default, and one has the other shard. */
class EmployerTest extends PayFileScenario {
    private static final String NEAR = findEmployer(HOME_SHARD);
    private static final String FAR = findEmployer(OTHER_SHARD);

    private static String findEmployer(int homeShard) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> "employer-" + number)
                .filter(employer -> SHARD_MAP.getHomeShard(employer) == homeShard)
                .findFirst()
                .orElseThrow();
    }

    private static PayFile createFile(String employer, PayFileDeclaration.Builder declaration, Wage... wages) {
        return new PayFile(declaration.build(), createRows(declaration.getPayRunId(), List.of(wages)))
                .moveToEmployer(employer);
    }

    private Outcome payAs(String employer, PayFileDeclaration.Builder declaration, Wage... wages) {
        return runClient(new PayFileClient(clients, operator, createFile(employer, declaration, wages)));
    }

    /** The file is refused whole if its seal reads the payment claims. Its rows conflict in any case, also without a file. */
    private void assertConflicts(String employer, PayFileDeclaration.Builder declaration, Wage... wages) {
        Outcome outcome = payAs(employer, declaration, wages);
        List<Result<WrittenPayout>> results = outcome.results();
        if (!outcome.isAdmitted()) {
            assertThat(outcome.reply().getError().getMessage()).contains("under another employer");
            results = awaitResult(onResults -> createSession()
                    .submitFileRows(createFile(employer, declaration, wages).rows(), false, onResults));
        }
        assertThat(results).isNotEmpty().allSatisfy(result -> assertError(result, ErrorCode.IDEMPOTENCY_CONFLICT));
    }

    @Test
    void comparesAFileOnlyWithItsEmployersFiles() {
        startPayroll(1);
        pay(declareRun("january"), ANN, BOB);
        cancelRun("january");

        for (String employer : List.of(NEAR, FAR)) {
            assertThat(payAs(employer, declareRun("pay-" + employer), ANN, BOB).countCommittedRows())
                    .isEqualTo(2);
            assertFindings(payAs(employer, declareRun("retry"), ANN), Kind.REPEATED_WAGE);
        }
    }

    @Test
    void correctsACancelledRunOfAnEmployer() {
        startPayroll(1);
        setOutboxesPaused(true);
        payAs(FAR, declareRun("january"), ANN, BOB);
        cancelRun(Employers.toStoredId(FAR, "january"));
        setOutboxesPaused(false);

        assertFindings(payAs(FAR, declareRun("undeclared"), ANN.withAmount(1)), Kind.REPEATED_WAGE, Kind.CANCELLED_RUN);
        assertThat(payAs(FAR, declareCorrection("fix", "january"), ANN.withAmount(1), BOB)
                        .countCommittedRows())
                .isEqualTo(2);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesARerunUnderAnotherEmployer() {
        startPayroll(1);
        payAs(NEAR, declareRun("january"), ANN, BOB);
        pay(declareRun("other"), CYD);
        cluster.getShards().forEach(shard -> cluster.getPrimary(shard).crash());
        cluster.runFor(OBSERVATION_MS);

        assertConflicts(FAR, declareRun("january"), ANN, BOB);
        assertConflicts(Employers.DEFAULT, declareRun("january"), ANN, BOB);
        assertConflicts(FAR, declareRun("other"), CYD);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void refusesARerunOfTheUnsubmittedRowsOfAKilledClient() {
        startPayroll(1);
        // The seal claims these rows in two batches.
        Wage[] wages = createWages("w", 4_300).toArray(Wage[]::new);
        Wage[] samples = IntStream.of(0, 1, 2, 249, 250, 3_999, 4_000, 4_001, 4_299)
                .mapToObj(index -> wages[index])
                .toArray(Wage[]::new);
        PayFileClient client = new PayFileClient(clients, operator, createFile(FAR, declareRun("january"), wages));
        assertThat(runClient(client.killAfterRows(0)).isAdmitted()).isTrue();

        assertConflicts(Employers.DEFAULT, declareRun("january"), samples);
        assertConflicts(NEAR, declareRun("january"), samples);
        assertPaymentCount(0, samples);
    }

    @Test
    void refusesToCorrectUnsubmittedRowsThatAnotherEmployerHasPaid() {
        startPayroll(1);
        admit(declareRun("january"), ANN, BOB, CYD);
        payAs(FAR, declareRun("january"), ANN, BOB);
        cancelRun("january");

        Outcome outcome = tryPay(declareCorrection("fix", "january"), ANN.withAmount(1), BOB, CYD);

        assertFindings(outcome, Kind.CANCELLED_RUN, Kind.CANCELLED_RUN);
        pay(declareCorrection("rest", "january"), CYD);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void refusesToCorrectAnUnsubmittedCorrectionThatWasPaidOutsideItsRun() {
        startPayroll(1);
        setOutboxesPaused(true);
        pay(declareRun("january"), ANN, BOB, CYD);
        cancelRun("january");
        setOutboxesPaused(false);
        admit(declareCorrection("fix", "january"), ANN, BOB, CYD);
        payAs(FAR, declareRun("fix"), ANN);
        write(createSession(), createRows("fix", List.of(BOB)).getFirst().request());
        cancelRun("fix");

        assertFindings(
                tryPay(declareCorrection("again", "fix"), ANN, BOB, CYD), Kind.CANCELLED_RUN, Kind.CANCELLED_RUN);

        pay(declareCorrection("rest", "fix"), CYD);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void refusesARerunOfUnsubmittedRowsThatWereCorrected() {
        startPayroll(1);
        admit(declareRun("january"), ANN, BOB);
        cancelRun("january");
        pay(declareCorrection("fix", "january"), ANN.withAmount(1), BOB);

        assertConflicts(FAR, declareRun("january"), ANN, BOB);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesToCorrectARowThatAnotherEmployerPaidAfterTheLossOfItsClaim() {
        startLosingHomeRecords(1);
        PayFileClient client = new PayFileClient(clients, operator, createFile(FAR, declareRun("january"), ANN));
        assertThat(runClient(client.killAfterRows(0)).isAdmitted()).isTrue();
        recoverHomeShard();
        cluster.runFor(OBSERVATION_MS);
        payAs(Employers.DEFAULT, declareRun("january"), ANN);
        assertConflicts(FAR, declareRun("january"), ANN);
        cancelRun(Employers.toStoredId(FAR, "january"));

        assertFindings(payAs(FAR, declareCorrection("fix", "january"), ANN.withAmount(1)), Kind.CANCELLED_RUN);
        assertPaymentCount(1, ANN);
    }

    @Test
    void rebuildsThePaymentClaimsOfPayoutsThatASlowClockHasDated() {
        startLosingHomeRecords(1);
        cluster.getNodes(OTHER_SHARD).forEach(node -> node.getLoop().stepWallClock(-DAY_MS));
        Wage wage = createWages("w", 20).stream()
                .filter(candidate -> SHARD_MAP.getPaymentShard(candidate.accountId()) == HOME_SHARD
                        && SHARD_MAP.getAccountShard(Employers.toStoredId(FAR, candidate.accountId())) == OTHER_SHARD)
                .findFirst()
                .orElseThrow();
        payAs(FAR, declareRun("january"), wage);
        assertPaymentCount(1, wage);

        recoverHomeShard();
        cluster.runFor(OBSERVATION_MS);

        assertConflicts(NEAR, declareRun("january"), wage);
    }

    @Test
    void claimsNoPaymentForADryRunOrARefusedFile() {
        startPayroll(1);
        payAs(FAR, declareRun("first"), ANN);
        assertFindings(payAs(FAR, declareRun("january"), ANN, BOB), Kind.REPEATED_WAGE);
        PayFileClient client = new PayFileClient(clients, operator, createFile(FAR, declareRun("january"), CYD));
        assertThat(runClient(client.setDryRun()).reply().getFile().getState()).isEqualTo(State.PASSED);

        assertThat(payAs(NEAR, declareRun("january"), BOB, CYD).countCommittedRows())
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "A payment claim is never released", withExceptions = AssertionError.class)
    void keepsNoClaimOfASealThatFailedMidway() {
        runSetUp(() -> {
            startPayroll(1);
            // The probes have no rows, so the shard fails only after it has shown that it accepts claims.
            PacketFilter claims =
                    network.dropPackets(packet -> packet.envelope().getShard() == OTHER_SHARD
                            && packet.envelope()
                                            .getWageQuery()
                                            .getRequest()
                                            .getClaimPayments()
                                            .getRowsCount()
                                    > 0);
            assertThat(payAs(NEAR, declareRun("january"), ANN, BOB)
                            .reply()
                            .getError()
                            .getCode())
                    .isEqualTo(Code.SHARD_UNAVAILABLE);
            claims.remove();
        });

        assertThat(payAs(FAR, declareRun("january"), ANN, BOB).countCommittedRows())
                .isEqualTo(2);
    }

    @SeededTest
    void paysOneOfConcurrentFilesUnderSeveralEmployers(long seed) {
        startPayroll(seed);
        List<Wage> wages = createWages("w", 60);
        for (String employer : List.of(NEAR, FAR)) {
            payAs(
                    employer,
                    declareRun("first"),
                    ANN.withAccountId(employer).withAccountNumber("1" + employer.hashCode()));
        }
        List<Object> replies = new ArrayList<>();

        for (int index = 0; index < wages.size(); index++) {
            Wage wage = wages.get(index);
            for (String employer : List.of(NEAR, FAR, Employers.DEFAULT)) {
                createSession()
                        .submitFileRows(
                                createFile(employer, declareRun(""), wage).rows(), false, replies::add);
                cluster.runFor(index);
            }
        }

        runUntil("every write is answered", () -> replies.size() == 3 * wages.size());
        assertPaymentCount(1, wages.toArray(Wage[]::new));
    }

    @Test
    void paysWhileAnotherEmployersHomeIsDown() {
        startPayroll(1);
        cluster.getNodes(HOME_SHARD).forEach(Machine::crash);

        PayFileClient client = new PayFileClient(clients, operator, createFile(FAR, declareRun("january"), BOB, CYD));

        assertThat(runClient(client.killAfterRows(0)).isAdmitted()).isTrue();
    }

    @Test
    void admitsNoFileWhileTheShardOfAPaymentClaimIsDown() {
        startPayroll(1);
        cluster.getNodes(HOME_SHARD).forEach(Machine::crash);

        assertThat(payAs(FAR, declareRun("january"), ANN, BOB)
                        .reply()
                        .getError()
                        .getCode())
                .isEqualTo(Code.SHARD_UNAVAILABLE);
    }

    @SeededTest
    void refusesRepetitionsAndALostEmployerAfterARestore(long seed) {
        startPayroll(seed);
        cluster.runFor(3_000);
        List<ShardBackup> backups = cluster.getShards().stream()
                .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                .toList();
        payAs(FAR, declareRun("january"), ANN, BOB);
        for (Wage wage : List.of(ANN, BOB)) {
            awaitState(Employers.toStoredId(FAR, wage.deriveKey("january")), PayoutState.PAID);
        }

        restoreCluster(backups);
        cluster.runFor(OBSERVATION_MS);

        assertError(
                this.<List<Result<WrittenPayout>>>awaitResult(onResults -> createSession()
                                .submitFileRows(
                                        createFile(FAR, declareRun(""), CYD).rows(), false, onResults))
                        .getFirst(),
                ErrorCode.INVALID_REQUEST);
        assertConflicts(NEAR, declareRun("january"), ANN, BOB);
        assertConflicts(Employers.DEFAULT, declareRun("january"), ANN, BOB);
        assertFindings(payAs(FAR, declareRun("retry", 1, 31, RunType.REGULAR), ANN.withAmount(1)), Kind.REPEATED_WAGE);
        assertFindings(payAs(FAR, declareRun("retry"), ANN.withAmount(1)), Kind.REPEATED_WAGE);
        assertThat(payAs(FAR, declareRun("january"), ANN, BOB).countCommittedRows())
                .isEqualTo(2);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesARerunUnderTheDefaultEmployerDuringTheRebuildOfPaymentClaims() {
        // The file needs a wage whose payout and claim are on different shards.
        Wage[] wages = createWages("w", 10).toArray(Wage[]::new);
        Outcome rerun = computeSetUp(() -> {
            startPayroll(1);
            cluster.runFor(3_000);
            List<ShardBackup> backups = cluster.getShards().stream()
                    .map(shard -> ShardBackup.create(cluster.getPrimary(shard)))
                    .toList();
            payAs(FAR, declareRun("january"), wages);
            for (Wage wage : wages) {
                awaitState(Employers.toStoredId(FAR, wage.deriveKey("january")), PayoutState.PAID);
            }
            ShardBackup.restoreCluster(cluster, backups);
            cluster.healAll();
            PacketFilter scans = network.dropPackets(
                    packet -> packet.envelope().getWageQuery().getScanPayouts().getForPaymentClaims());
            finishRestore();
            // The pause and the cancellation prevent the second payment, which would fail the final audit.
            setOutboxesPaused(true);
            List<Outcome> outcomes = new ArrayList<>();
            new PayFileClient(clients, operator, createFile(Employers.DEFAULT, declareRun("january"), wages))
                    .payFile(outcomes::add);
            cluster.runFor(3_000);
            scans.remove();
            runUntil("the rerun ends", () -> !outcomes.isEmpty());
            cancelRun("january");
            setOutboxesPaused(false);
            return outcomes.getFirst();
        });

        assertThat(rerun.countCommittedRows()).as("committed rows of the rerun").isZero();
    }

    @Test
    void claimsNoPaymentInASealThatFindsAShardUnavailable() {
        startPayroll(1);
        payAs(NEAR, declareRun("december"), CYD);
        cluster.runFor(1_000);
        PacketFilter queries = network.dropPackets(
                packet -> packet.envelope().hasWageQuery() && packet.envelope().getShard() == OTHER_SHARD);
        assertThat(payAs(NEAR, declareRun("january"), ANN, BOB).isAdmitted()).isFalse();
        queries.remove();

        pay(declareRun("january"), ANN, BOB);
    }
}
