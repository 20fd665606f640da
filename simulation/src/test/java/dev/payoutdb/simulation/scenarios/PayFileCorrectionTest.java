package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cancelled runs, and the files that correct them. */
class PayFileCorrectionTest extends PayFileScenario {
    @Test
    void refusesAnUndeclaredCorrectionAtAnyAmountAndAgeUntilTheRunIsClosed() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        advanceClocks(60 * DAY_MS);
        cluster.runFor(61_000);

        assertFindings(
                tryPay(
                        declareRun("march").setAllowRepeatedWages(true),
                        ANN.withAccountId("rekeyed").withAmount(1)),
                Kind.CANCELLED_RUN);
        closeRun("january", "");
        pay(declareRun("march"), ANN, BOB);
    }

    @Test
    void refusesATooLateRowWhileTheFollowersLackItsPayment() {
        startPayroll(1);
        PacketFilter stall = stallReplication();
        cancelPartlyPaidRun("january", BOB, CYD);

        assertFindings(tryPay(declareRun("v2"), BOB.withAmount(1)), Kind.REPEATED_WAGE, Kind.CANCELLED_RUN);
        assertFindings(tryPay(declareCorrection("v2", "january"), BOB.withAmount(1), CYD), Kind.TOO_LATE);
        pay(declareCorrection("v2", "january"), CYD);

        stall.remove();
        assertPaymentCount(1, BOB, CYD);
    }

    @Test
    void paysAStoppedWageAsItsReplacementAndRefusesATooLateOne() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);

        Outcome tooLate = tryPay(declareCorrection("v2", "january"), ANN.withAmount(1), BOB.withAmount(2));
        assertFindings(tooLate, Kind.TOO_LATE);
        assertThat(tooLate.getConfirmation()).isEmpty();

        pay(declareCorrection("v2", "january"), BOB.withAmount(2));
        pay(declareCorrection("v2", "january"), BOB.withAmount(2));
        assertThat(readPayout(BOB.deriveKey("v2")).getEvidence().getReplaces()).isEqualTo(BOB.deriveKey("january"));
        assertFindings(tryPay(declareCorrection("v3", "january"), BOB.withAmount(3)), Kind.TOO_LATE);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void takesEveryLaterFileOfACorrectionForACorrection() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB, CYD);
        pay(declareCorrection("v2", "january"), BOB);
        closeRun("january", "v2");

        assertFindings(tryPay(declareRun("v2").setAddRows(true), BOB, ANN.withAmount(1)), Kind.TOO_LATE);
        List<Result<WrittenPayout>> results = awaitResult(
                onResults -> createSession().submitFileRows(createRows("v2", List.of(CYD)), true, onResults));

        assertThat(Results.findValue(results.getFirst())
                        .orElseThrow()
                        .payout()
                        .getEvidence()
                        .getReplaces())
                .isEqualTo(CYD.deriveKey("january"));
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void comparesAFileOfARunThatWasCancelledBeforeIt() {
        startPayroll(1);
        pay(declareRun("january"), ANN, BOB);
        cancelRun("retry");

        assertFindings(tryPay(declareRun("retry"), ANN.withAmount(1), BOB), Kind.REPEATED_WAGE, Kind.REPEATED_WAGE);
    }

    @Test
    void indexesACancelledRowThatAnotherRunsFileAdmitted() {
        startPayroll(1);
        admit(declareRun("draft"), ANN);
        List<PayoutSubmission> rows = List.of(ANN.createRow("january", ANN.deriveKey("draft")));
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().submitFileRows(rows, false, onResults));
        assertPaymentCount(1, ANN);
        cancelRun("january");

        assertFindings(tryPay(declareRun("v2", 1, 31, RunType.REGULAR), ANN.withAmount(1)), Kind.CANCELLED_RUN);
    }

    @Test
    void refusesTheUnusedKeysOfACorrectedRunInAnyOtherFile() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");
        pay(declareCorrection("v2", "january"), BOB.withAmount(2));
        closeRun("january", "v2");
        advanceClocks(10 * DAY_MS);

        for (PayFileDeclaration.Builder declaration :
                List.of(declareRun("again"), declareRun(""), declareCorrection("v3", "january"))) {
            assertFindings(
                    runClient(createClient(
                            declaration, List.of(BOB.createRow(declaration.getPayRunId(), BOB.deriveKey("january"))))),
                    declaration.getCorrectsCount() > 0 ? Kind.TOO_LATE : Kind.CANCELLED_RUN);
        }
        assertPaymentCount(1, BOB);
    }

    @Test
    void asksAboutTheCorrectionOfAnUnusedKeyThatAnotherFileCanStillPay() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        runClient(createClient(declareRun("again"), List.of(BOB.createRow("again", BOB.deriveKey("january"))))
                .killAfterRows(0));
        cancelRun("january");

        assertFindings(tryPay(declareCorrection("v2", "january"), BOB.withAmount(2)), Kind.CANCELLED_RUN);
    }

    @Test
    void replaysACorrectionUnderAnotherRun() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        pay(declareCorrection("v2", "january"), BOB);

        List<Result<WrittenPayout>> results = awaitResult(onResults ->
                createSession().submitFileRows(List.of(BOB.createRow("other", BOB.deriveKey("v2"))), true, onResults));

        assertThat(Results.findValue(results.getFirst()).orElseThrow().replayed())
                .isTrue();
    }

    @Test
    void tellsTheEqualRowsOfAnAccountApartByTheirDestinations() {
        startPayroll(1);
        Wage savings = BOB.withAccountNumber("5550199");
        List<PayoutSubmission> rows =
                List.of(BOB.createRow("january", "checking"), savings.createRow("january", "savings"));
        runClient(createClient(declareRun("january"), rows).killAfterRows(1));
        assertPaymentCount(1, BOB);
        cancelRun("january");

        assertFindings(tryPay(declareCorrection("v2", "january"), BOB.withAmount(2)), Kind.TOO_LATE);
        assertFindings(
                tryPay(declareCorrection("v2", "january"), BOB.withAccountNumber("5550188")), Kind.CANCELLED_RUN);
        pay(declareCorrection("v2", "january"), savings);
        assertPaymentCount(1, BOB, savings);
    }

    @Test
    void givesAReplacementThePeriodOfItsOriginal() {
        startPayroll(1);
        setOutboxesPaused(true);
        pay(declareRun("monday", 1, 1, RunType.REGULAR), BOB);
        pay(declareRun("tuesday", 2, 2, RunType.REGULAR), BOB);
        operator.cancelPayout(OTHER_SHARD, BOB.deriveKey("monday"));
        awaitState(BOB.deriveKey("monday"), PayoutState.CANCELLED);
        setOutboxesPaused(false);

        Outcome replacement = runClient(createClient(
                declareRun(""), List.of(BOB.createRow("", "again").withReplaces(BOB.deriveKey("monday")))));

        assertThat(replacement.countCommittedRows())
                .as("committed rows of %s", replacement)
                .isOne();
        pay(declareRun("wednesday", 3, 3, RunType.REGULAR), BOB);
    }

    @Test
    void correctsAJointAccountInTwoFiles() {
        startPayroll(1);
        Wage spouse = BOB.withAccountId(CYD.accountId());
        cancelPartlyPaidRun("january", ANN, BOB, spouse);

        pay(declareCorrection("v2", "january"), BOB);
        pay(declareCorrection("v2", "january"), spouse);

        assertPaymentCount(2, BOB);
    }

    @Test
    void findsAnOpenCancelledRunByTheAccount() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);

        assertFindings(
                tryPay(declareRun("v2"), ANN.withAccountNumber("5550199")), Kind.REPEATED_WAGE, Kind.CANCELLED_RUN);
        closeRun("january", "");
        assertFindings(tryPay(declareRun("v2"), ANN.withAccountNumber("5550199")), Kind.REPEATED_WAGE);
        advanceClocks(10 * DAY_MS);
        pay(declareRun("v2", 32, 59, RunType.REGULAR), ANN.withAccountNumber("5550199"));
    }

    @Test
    void paysOneOfTwoAdmittedCorrections() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        admit(declareCorrection("v2", "january"), BOB.withAmount(2));

        Outcome refused = tryPay(declareCorrection("v3", "january"), BOB.withAmount(3));
        assertFindings(refused, Kind.CANCELLED_RUN);
        assertThat(runClient(createClient(declareCorrection("v3", "january"), BOB.withAmount(3))
                                .setConfirmation(refused.getConfirmation()))
                        .countCommittedRows())
                .isEqualTo(1);

        assertError(
                tryPay(declareCorrection("v2", "january"), BOB.withAmount(2))
                        .results()
                        .getFirst(),
                ErrorCode.INVALID_REQUEST);
        assertPaymentCount(1, BOB);
    }

    @Test
    void refusesACorrectionOfTwoRunsIfEitherHasPaidTheWage() {
        startPayroll(1);
        admit(declareRun("first"), ANN, BOB);
        admit(declareRun("second").setAllowRepeatedWages(true), ANN.withAmount(7), BOB.withAmount(7));
        submitRows("first", ANN);
        awaitState(ANN.deriveKey("first"), PayoutState.PAID);
        setOutboxesPaused(true);
        submitRows("first", BOB);
        cancelRun("first");
        setOutboxesPaused(false);
        cancelRun("second");

        assertFindings(tryPay(declareCorrection("final", "second").addCorrects("first"), ANN, BOB), Kind.TOO_LATE);
        pay(declareCorrection("final", "second").addCorrects("first"), BOB);

        assertFindings(tryPay(declareCorrection("again", "first"), BOB.withAmount(9)), Kind.TOO_LATE);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void asksAboutACorrectionThatWasFinishedWithoutItsRun() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        admit(declareCorrection("v2", "january"), BOB.withAmount(2));
        closeRun("january", "v2");
        Outcome withoutRun = runClient(createClient(
                declareRun("", 1, 31, RunType.REGULAR),
                List.of(BOB.withAmount(2).createRow("", BOB.deriveKey("v2")))));
        // Its payout replaces nothing, so the file must not count it as a correction.
        assertThat(withoutRun.reply().getFile().getCorrectionCount()).isZero();

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB.withAmount(3)), Kind.TOO_LATE);
        assertPaymentCount(1, BOB);
    }

    @Test
    void refusesARerunWhoseKeysNameOtherAccounts() {
        startPayroll(1);
        runClient(createClient(
                        declareRun("january"), List.of(ANN.createRow("january", "1"), BOB.createRow("january", "2")))
                .killAfterRows(1));

        Outcome renumbered = runClient(createClient(
                declareRun("january"),
                List.of(
                        BOB.withAmount(2).createRow("january", "1"),
                        ANN.withAmount(3).createRow("january", "2"))));

        assertFindings(renumbered, Kind.REASSIGNED_KEY, Kind.REPEATED_WAGE, Kind.REASSIGNED_KEY, Kind.REPEATED_WAGE);
        assertPaymentCount(1, ANN);
    }

    @Test
    void correctsARowWithoutAPayoutOnce() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");

        pay(declareCorrection("v2", "january"), BOB.withAmount(2));

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB.withAmount(3)), Kind.TOO_LATE);
        // This stores the original, which a further correction could replace.
        pay(declareRun("january"), BOB);
        assertFindings(tryPay(declareCorrection("v3", "january"), BOB.withAmount(3)), Kind.TOO_LATE);
        assertFindings(
                runClient(createClient(
                        declareRun("v3"),
                        List.of(BOB.withAmount(3).createRow("v3", "again").withReplaces(BOB.deriveKey("january"))))),
                Kind.TOO_LATE);
        assertPaymentCount(1, BOB);
    }

    @Test
    void linksTheCorrectionOfAnUnsubmittedCorrectionToTheFirstPayout() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        admit(declareCorrection("v2", "january"), BOB.withAmount(2));
        cancelRun("v2");

        pay(declareCorrection("v3", "v2"), BOB.withAmount(3));

        assertThat(readPayout(BOB.deriveKey("v3")).getEvidence().getReplaces()).isEqualTo(BOB.deriveKey("january"));
        assertThat(tryPay(declareCorrection("v4", "january"), BOB.withAmount(4)).listKinds())
                .contains(Kind.TOO_LATE);
        assertPaymentCount(1, BOB);
    }

    @Test
    void asksAboutACorrectedRowWithAnotherAccountOrAnotherRowsDestination() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);

        assertFindings(
                tryPay(
                        declareCorrection("v2", "january"),
                        ANN.withAccountId("new").withAccountNumber("5550199")),
                Kind.CANCELLED_RUN);
        assertFindings(
                tryPay(
                        declareCorrection("v2", "january"),
                        ANN.withAccountId(BOB.accountId()).withAmount(1)),
                Kind.CANCELLED_RUN);
        pay(declareCorrection("v2", "january"), BOB.withAccountNumber("5550199"));
    }

    @Test
    void matchesOneRowOfAFileWithEachStoppedWage() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");

        assertFindings(
                runClient(createClient(
                        declareCorrection("v2", "january"),
                        List.of(
                                BOB.withAmount(2).createRow("v2", "slip-a"),
                                BOB.withAmount(3).createRow("v2", "slip-b")))),
                Kind.CANCELLED_RUN,
                Kind.REPEATED_WAGE);
    }

    @Test
    void reopensTheFirstRunWhenItsCorrectionIsCancelled() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);
        setOutboxesPaused(true);
        pay(declareCorrection("v2", "january"), BOB.withAmount(2));
        closeRun("january", "v2");
        cancelRun("v2");
        setOutboxesPaused(false);

        assertFindings(tryPay(declareRun("v3"), ANN.withAmount(3)), Kind.REPEATED_WAGE, Kind.CANCELLED_RUN);
        assertFindings(tryPay(declareCorrection("v3", "v2"), ANN.withAmount(3), BOB.withAmount(3)), Kind.TOO_LATE);
        pay(declareCorrection("v3", "v2"), BOB.withAmount(3));
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void stopsARerunOnAShardThatMissedTheCancellation() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january", HOME_SHARD);
        assertFindings(tryPay(declareCorrection("v2", "january"), BOB.withAmount(2)), Kind.TOO_LATE);

        pay(declareRun("january"), BOB);

        assertPaymentCount(0, BOB);
        pay(declareCorrection("v2", "january"), BOB.withAmount(2));
        assertPaymentCount(1, BOB);
    }

    @Test
    void refusesACorrectionWhileTheHomeShardLacksTheCancellation() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january", OTHER_SHARD);

        assertThat(tryPay(declareCorrection("v2", "january"), BOB)
                        .reply()
                        .getError()
                        .getField())
                .isEqualTo("corrects");
    }

    @Test
    void acceptsAnExplicitReplacementBesideItsOriginal() {
        startPayroll(1);
        cancelPartlyPaidRun("january", ANN, BOB);

        Outcome outcome = runClient(createClient(
                declareRun("repayment"),
                List.of(BOB.createRow("repayment", "again").withReplaces(BOB.deriveKey("january")))));

        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isOne();
    }

    @Test
    void advisesNoWaiverForUndeclaredRowsOfACancelledRun() {
        startPayroll(1);
        cancelPartlyPaidRun("january", CYD, BOB);

        assertThat(submitRows("february", BOB.withAmount(1)).getFirst())
                .isInstanceOfSatisfying(
                        Result.Failure.class,
                        failure -> assertThat(failure.error().message())
                                .contains("after closing that run")
                                .doesNotContain("allow_repeated_wages"));
    }
}
