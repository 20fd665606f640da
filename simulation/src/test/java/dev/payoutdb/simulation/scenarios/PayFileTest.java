package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.ControlTotal;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the home shard admits and refuses. */
class PayFileTest extends PayFileScenario {
    @Test
    void refusesTheWholeFileForOneRepeatedRowThatWasNeverSubmitted() {
        startPayroll(1);
        runClient(createClient(declareRun("january"), ANN, BOB).killAfterRows(1));

        Outcome retry = tryPay(declareRun("retry", 1, 31, RunType.REGULAR), ANN.withAmount(1), BOB);

        assertFindings(retry, Kind.REPEATED_WAGE);
        assertThat(retry.reply().getFindings(0).getEarlierPayRunId()).isEqualTo("january");
        pay(declareRun("january"), ANN, BOB);
        assertPaymentCount(1, ANN, BOB);
    }

    @SeededTest
    void admitsOneOfTwoConcurrentFilesWithACommonWage(long seed) {
        startPayroll(seed);
        List<Wage> first = Lists.asList(ANN, createWages("first", 1_000).toArray(Wage[]::new));
        List<Wage> second = Lists.asList(ANN, createWages("second", 600).toArray(Wage[]::new));

        assertThat(sealConcurrently(
                        createClient(declareRun("first"), createRows("first", first)),
                        createClient(declareRun("second"), createRows("second", second))))
                .extracting(Outcome::listKinds)
                .containsExactlyInAnyOrder(List.of(), List.of(Kind.REPEATED_WAGE));
    }

    @SeededTest
    void admitsOneOfTwoConcurrentFirstFilesOfARun(long seed) {
        startPayroll(seed);

        assertThat(sealConcurrently(
                        createClient(declareRun("run"), createRows("run", createWages("first", 1_000))),
                        createClient(declareRun("run"), createRows("run", createWages("second", 1_000)))))
                .extracting(Outcome::isAdmitted)
                .containsExactlyInAnyOrder(true, false);
    }

    /** Both seals reach the primary while it is paused, so that their pages alternate. */
    private List<Outcome> sealConcurrently(PayFileClient... fileClients) {
        List<Outcome> outcomes = new ArrayList<>();
        for (PayFileClient client : fileClients) {
            this.<Boolean>awaitResult(onUploaded -> client.uploadFile(() -> onUploaded.accept(true), outcomes::add));
        }
        cluster.getPrimary(HOME_SHARD).getLoop().setPaused(true);
        Arrays.stream(fileClients).forEach(client -> client.killAfterRows(0).sealAndSubmit(outcomes::add));
        cluster.runFor(200);
        cluster.getPrimary(HOME_SHARD).getLoop().setPaused(false);
        runUntil("all seals are decided", () -> outcomes.size() == fileClients.length);
        return outcomes;
    }

    @Test
    void refusesAWageUnderTwoKeysButNotSplitsAndJointAccounts() {
        startPayroll(1);
        List<PayoutSubmission> slips = List.of(ANN.createRow("slips", "slip-1"), ANN.createRow("slips", "slip-2"));

        assertFindings(runClient(createClient(declareRun("slips"), slips)), Kind.REPEATED_WAGE);
        pay(declareRun("january"), ANN, ANN.withSplit("savings"), ANN.withAccountId("spouse"));
    }

    @Test
    void refusesNewKeysOfARunWithoutAddRows() {
        startPayroll(1);
        pay(declareRun("january"), ANN, BOB);

        assertFindings(tryPay(declareRun("january"), BOB, CYD), Kind.CHANGED_RUN);
        pay(declareRun("january"), BOB);
        pay(declareRun("january").setAddRows(true), BOB, CYD);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void refusesToAddAKeyOfAnotherRun() {
        startPayroll(1);
        pay(declareRun("january"), ANN);
        pay(declareRun("bonus"), BOB);

        for (Wage wage : List.of(ANN, ANN.withAmount(1))) {
            Outcome outcome = runClient(createClient(
                    declareRun("bonus").setAddRows(true), List.of(wage.createRow("bonus", ANN.deriveKey("january")))));

            assertFindings(outcome, Kind.CHANGED_RUN);
            assertThat(outcome.reply().getFindings(0).getEarlierPayRunId()).isEqualTo("january");
        }
    }

    @Test
    void refusesARespelledKeyAtAnyAmountDespiteTheWaivers() {
        startPayroll(1);
        pay(declareRun("january"), ANN.withAccountId("00417"));

        assertFindings(
                tryPay(
                        declareRun("january").setAddRows(true).setAllowRepeatedWages(true),
                        ANN.withAccountId("417").withAmount(1)),
                Kind.RESPELLED_KEY);
    }

    @Test
    void takesNoStoredPayoutForAFinding() {
        startPayroll(1);
        write(createSession(), ANN.createRow("", ANN.deriveKey("january")).request());
        pay(declareRun("bonus"), ANN);

        pay(declareRun("january"), ANN);
    }

    @Test
    void measuresTheWindowFromTheAdmission() {
        startPayroll(1);
        PayFileClient client = createClient(declareRun("first"), ANN);
        this.<Boolean>awaitResult(onUploaded -> client.uploadFile(() -> onUploaded.accept(true), _ -> {}));
        advanceClocks(DAY_MS * 3 / 4);
        assertThat(this.<Outcome>awaitResult(client::sealAndSubmit).isAdmitted())
                .isTrue();

        advanceClocks(DAY_MS * 7 / 2);
        assertFindings(tryPay(declareRun("second", 8, 14, RunType.REGULAR), ANN), Kind.REPEATED_WAGE);
        advanceClocks(DAY_MS);
        pay(declareRun("second", 8, 14, RunType.REGULAR), ANN);
    }

    @Test
    void comparesRunsThatStateTheirPeriodsByPeriodAndType() {
        startPayroll(1);
        pay(declareRun("monday", 1, 1, RunType.REGULAR), ANN);
        pay(declareRun("tuesday", 2, 2, RunType.REGULAR), ANN);
        pay(declareRun("bonus", 1, 2, RunType.BONUS), ANN);
        pay(declareRun("other-bonus", 1, 2, RunType.BONUS), ANN.withAmount(5));
        assertFindings(tryPay(declareRun("without-period"), ANN), Kind.REPEATED_WAGE);

        advanceClocks(10 * DAY_MS);
        assertFindings(tryPay(declareRun("again", 2, 3, RunType.REGULAR), ANN.withAmount(7)), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("again", 2, 3, RunType.BONUS), ANN), Kind.REPEATED_WAGE);
    }

    @Test
    void appliesAPeriodThatOnlyARerunStates() {
        startPayroll(1);
        pay(declareRun("january"), ANN);
        pay(declareRun("january", 1, 31, RunType.REGULAR), ANN);
        advanceClocks(10 * DAY_MS);

        assertFindings(tryPay(declareRun("again", 1, 31, RunType.REGULAR), ANN.withAmount(1)), Kind.REPEATED_WAGE);
    }

    @Test
    void refusesTheRerunOfAnUnpaidRowThatAnotherRunHasPaidSince() {
        startPayroll(1);
        runClient(createClient(declareRun("january"), ANN, BOB).killAfterRows(1));
        String confirmation = tryPay(declareRun("again"), ANN, BOB).getConfirmation();
        runClient(createClient(declareRun("again"), ANN, BOB).setConfirmation(confirmation));

        pay(declareRun("january"), ANN);
        assertFindings(tryPay(declareRun("january"), ANN, BOB), Kind.REPEATED_WAGE);
        assertPaymentCount(1, BOB);
    }

    @Test
    void paysOneAgencyForDifferentWorkersInOverlappingPeriods() {
        startPayroll(1);
        pay(declareRun("weekly", 4, 10, RunType.REGULAR), ANN);

        pay(declareRun("monthly", 1, 31, RunType.REGULAR), BOB.withAccountNumber(ANN.accountNumber()));
        assertFindings(
                tryPay(declareRun("rekeyed", 4, 10, RunType.REGULAR), CYD.withAccountNumber(ANN.accountNumber())),
                Kind.REPEATED_WAGE);
    }

    @Test
    void findsEveryKindOfRepetitionAtASharedDestination() {
        startPayroll(1);
        Wage agency = CYD.withAccountId("agency");
        Wage[] cases = IntStream.range(0, 40)
                .mapToObj(index -> agency.withSplit("case" + index).withAmount(1_000 + index / 20))
                .toArray(Wage[]::new);
        admit(declareRun("january", 1, 31, RunType.REGULAR), cases);
        Wage last = cases[39];

        assertFindings(tryPay(declareRun("again"), last), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("again", 1, 31, RunType.REGULAR), last.withAmount(5)), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("january").setAddRows(true), last.withAccountId("other")), Kind.REPEATED_WAGE);
        assertFindings(
                tryPay(declareRun("january").setAddRows(true), last.withSplit("case039")),
                Kind.REPEATED_WAGE,
                Kind.RESPELLED_KEY);
        Wage bonus = last.withAmount(9);
        assertFindings(
                runClient(createClient(
                        declareRun("slips", 1, 31, RunType.BONUS),
                        List.of(
                                bonus.withAccountId("other").createRow("slips", "slip-a"),
                                bonus.createRow("slips", "slip-b"),
                                bonus.createRow("slips", "slip-c")))),
                Kind.REPEATED_WAGE);
        admit(declareRun("february", 32, 59, RunType.REGULAR), cases);
    }

    @Test
    void acceptsAConfirmationOnlyForTheSameRowsAndFindings() {
        startPayroll(1);
        pay(declareRun("salary"), ANN);
        String first =
                runClient(createClient(declareRun("bonus-a"), ANN).setDryRun()).getConfirmation();
        String second = tryPay(declareRun("bonus-b"), ANN).getConfirmation();

        assertFindings(
                runClient(createClient(declareRun("bonus-a"), ANN, BOB).setConfirmation(first)), Kind.REPEATED_WAGE);
        assertThat(runClient(createClient(declareRun("bonus-a"), ANN).setConfirmation(first))
                        .isAdmitted())
                .isTrue();
        assertFindings(runClient(createClient(declareRun("bonus-b"), ANN).setConfirmation(second)), Kind.REPEATED_WAGE);
        assertPaymentCount(2, ANN);
    }

    @Test
    void countsNoClaimOfADryRunOrARefusedFile() {
        startPayroll(1);
        pay(declareRun("salary"), ANN);
        assertThat(runClient(createClient(declareRun("trial"), BOB).setDryRun())
                        .reply()
                        .getFile()
                        .getState())
                .isEqualTo(State.PASSED);
        assertFindings(tryPay(declareRun("refused"), CYD, ANN), Kind.REPEATED_WAGE);

        pay(declareRun("other"), BOB, CYD);
    }

    @Test
    void blocksTheRestOfAnUndeclaredRunAfterAFinding() {
        startPayroll(1);
        submitRows("january", ANN, BOB);

        assertError(submitRows("retry", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);
        assertError(submitRows("retry", BOB.withAmount(1)).getFirst(), ErrorCode.PRECONDITION_FAILED);
        assertPaymentCount(1, ANN, BOB);
        pay(declareRun("retry"), CYD);
        assertThat(submitRows("retry", CYD.withSplit("tips")).getFirst()).isInstanceOf(Result.Success.class);
    }

    @Test
    void comparesASubmittedRowThatDiffersFromTheAdmittedOne() {
        startPayroll(1);
        pay(declareRun("january"), ANN);
        admit(declareRun("bonus", 1, 31, RunType.BONUS), ANN.withAmount(1));

        assertError(submitRows("bonus", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void requiresAndChecksTheControlTotal() {
        startPayroll(1, new ClusterConfig().set(Setting.REQUIRE_CONTROL_TOTAL, 1));
        ControlTotal.Builder total =
                ControlTotal.newBuilder().putAmountsByCurrency("USD", ANN.amountMinor() + BOB.amountMinor());

        assertThat(tryPay(declareRun("january"), ANN).reply().getError().getField())
                .isEqualTo("control_total");
        assertThat(tryPay(declareRun("january").setControlTotal(total), ANN)
                        .reply()
                        .getError()
                        .getField())
                .isEqualTo("control_total");
        pay(declareRun("january").setControlTotal(total), ANN, BOB);
    }

    @Test
    void deletesUnadmittedFilesAndExpiredClaims() {
        startPayroll(1);
        pay(declareRun("january"), ANN);
        pay(declareRun("january"), ANN);
        long admittedRowCount = countHomeRows();
        PayFileClient refused = createClient(
                declareRun("retry"),
                createRows("retry", Lists.asList(ANN, createWages("w", 300).toArray(Wage[]::new))));
        assertFindings(runClient(refused), Kind.REPEATED_WAGE);
        assertThat(countHomeRows()).isGreaterThan(600);

        advanceClocks(2 * DAY_MS);
        cluster.runFor(61_000);
        assertThat(countHomeRows()).isEqualTo(admittedRowCount);
        assertThat(this.<Outcome>awaitResult(refused::sealAndSubmit)
                        .reply()
                        .getError()
                        .getCode())
                .isEqualTo(Code.NOT_FOUND);

        advanceClocks(35 * DAY_MS);
        cluster.runFor(61_000);
        // The rows of the destination and the account, the rerun's page and both files' entries in the expiry queue are
        // gone.
        assertThat(countHomeRows()).isEqualTo(admittedRowCount - 5);
        pay(declareRun("january"), ANN);
        assertPaymentCount(1, ANN);
    }

    private long countHomeRows() {
        cluster.runFor(5_000);
        return cluster.getPrimary(HOME_SHARD)
                .getStore()
                .scan(
                        new byte[] {StateLayout.HOME_PREFIX},
                        new byte[] {StateLayout.EXPIRING_HOME_PREFIX + 1},
                        Integer.MAX_VALUE)
                .size();
    }
}
