package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every wage that can be paid is compared with every other, by account and by destination, and ordinary payrolls still pass. */
class RepeatedWageTest extends RepeatedWageScenario {
    private static final String NEW_NUMBER = "5550199";
    private static final String AGENCY_NUMBER = "5550900";

    /** Keys, and what a spreadsheet, an editor or a wrong encoding makes of them. */
    private static final List<List<String>> REWRITTEN_KEYS = List.of(
            List.of("2027-01-15-w0", "'2027-01-15-w0"),
            List.of("00417", "417"),
            List.of("1001", "$1,001.00"),
            List.of("1002", "1 002"),
            List.of("1000", "1.000"),
            List.of("123456", "1,23,456"),
            List.of("jan-1001", "JAN_01001.0"),
            List.of("2027.10", "2027.1"),
            List.of("1234567890123456789", "1234567890123450000"),
            List.of("2027-01-15", "1/15/27"),
            List.of("2027-01-16", "46403"),
            List.of("3-12", "12-Mar"),
            List.of("2027-01-15-w1", "20270115-w1"),
            List.of("2027-01-15-w2", "15/01/2027-w2"),
            List.of("2027-01-15-w3", "46402-w3"),
            List.of("acme-jan-w4", "acmejanw4"),
            List.of("inv-4711-02", "inv471102"),
            List.of("Straße-w1", "STRASSE-W1"),
            List.of("März-w1", "Maerz-w1"),
            List.of("March-w1", "March–w1"),
            List.of("März-w2", "Marz-w2"),
            List.of("зарплата-w1", "????????-w1"),
            misreadKey("Großmann-w1", "UTF-8", "windows-1252"),
            misreadKey("MÄRZ-w3", "UTF-8", "x-MacRoman"),
            misreadKey("январь-w1", "UTF-8", "windows-1251"),
            misreadKey("январь-w2", "windows-1251", "windows-1252"),
            misreadKey("März-w4", "UTF-8", "US-ASCII"),
            misreadKey("一月-w1", "GBK", "ISO-8859-1"));

    /** The keys of two periods' wages, which look alike. */
    private static final List<List<String>> SUCCESSIVE_KEYS = List.of(
            List.of("2027-01-15-w1", "2027-02-15-w1"),
            List.of("1001", "2001"),
            List.of("01/02/2027-w1", "02/01/2027-w1"),
            List.of("2027-01-15-w2", "15/02/2027-w2"),
            List.of("2027-01-15-w3", "15/01/2027-w3-bonus"),
            List.of("1-11-w1", "11-1-w1"),
            List.of("2027.01", "2027.10"),
            List.of("2027-01-02", "2027-02-01"),
            List.of("2027-01-15", "2/15/2027"),
            List.of("Jan-27", "Feb-27"),
            List.of("1234567890123456781", "1234567890123456782"),
            List.of("январь-w1", "февраль-w1"),
            List.of("июнь-w1", "июль-w1"),
            List.of("一月-w1", "二月-w1"),
            List.of("2027-01:1001", "2027:1001"),
            List.of("27-01:12", "27:12"),
            List.of("4711-12", "4711-12-2"),
            List.of("2027-12", "2027-12-2"),
            List.of("3001-2027", "3001-2027-01"),
            List.of("1000000001202709", "1000000001202710"),
            List.of("jan:w1", "jan:w1:bonus"));

    private static List<String> misreadKey(String key, String encoding, String decoding) {
        return List.of(key, new String(key.getBytes(Charset.forName(encoding)), Charset.forName(decoding)));
    }

    /** Returns one worker's row for each of {@code keyPairs}, with the key at {@code keyIndex}. */
    private static PayoutSubmission[] createKeyedRows(String payRunId, List<List<String>> keyPairs, int keyIndex) {
        List<Wage> wages = createWages("w", keyPairs.size());
        return IntStream.range(0, keyPairs.size())
                .mapToObj(index ->
                        wages.get(index).createRow(payRunId, keyPairs.get(index).get(keyIndex)))
                .toArray(PayoutSubmission[]::new);
    }

    private static PayoutSubmission withHolder(PayoutSubmission row, String holderName) {
        return changeRequest(
                row,
                request ->
                        request.setDestination(request.getDestinationBuilder().setHolderName(holderName)));
    }

    private static List<Integer> listRepeatedRows(Outcome outcome) {
        return outcome.reply().getFindingsList().stream()
                .filter(finding -> finding.getKind() == Kind.REPEATED_WAGE)
                .map(PayFileFinding::getRowIndex)
                .toList();
    }

    @Test
    void paysOrdinaryPayrollsWithPeriodsWithoutAFinding() {
        startPayroll(1);
        List<Wage> weekly = new ArrayList<>(List.of(
                ANN.withSplit("checking"),
                ANN.withSplit("savings").withAccountNumber("5550111"),
                BOB,
                BOB.withAccountId("spouse")));
        for (Wage worker : createWages("weekly", 15)) {
            weekly.add(worker);
            weekly.add(createGarnishment(worker, 5_000));
        }
        List<Wage> monthly = List.of(CYD, createGarnishment(CYD, 20_000));
        pay(declareJanuary("january"), monthly.toArray(Wage[]::new));

        for (int week = 0; week < 5; week++) {
            String payRunId = "week" + week;
            pay(declareRun(payRunId, 7 * week + 1, 7 * week + 7, RunType.REGULAR), weekly.toArray(Wage[]::new));
            Wage lateWorker = new Wage("late" + week, "", 90_000, "555030" + week);
            pay(declareRun(payRunId).setAddRows(true), lateWorker, createGarnishment(lateWorker, 4_000 + week));
            weekly.add(lateWorker);
            advanceClocks(7 * DAY_MS);
        }
        pay(declareRun("bonus", 29, 35, RunType.BONUS), weekly.toArray(Wage[]::new));
        pay(declareRun("expenses", 29, 35, RunType.OFF_CYCLE), ANN.withSplit("checking"));
        pay(declareRun("february", 32, 59, RunType.REGULAR), monthly.toArray(Wage[]::new));
        pay(declareRun("february").setAddRows(true), CYD.withSplit("bonus").withAmount(1_000));
        payRows(
                declareRun("february").setAddRows(true),
                withHolder(CYD.withAccountId("partner").withAmount(7).createRow("february", "partner"), "Pat"));

        // A joint account is closed, and so are the workers' equal wages of two weeks.
        for (String payRunId : List.of("week3", "week4")) {
            for (Wage wage : List.of(BOB, BOB.withAccountId("spouse"))) {
                returnPayment(wage.deriveKey(payRunId));
                reissuePayout(wage.deriveKey(payRunId));
            }
        }
        Wage savings = weekly.get(1);
        returnPayment(savings.deriveKey("week4"));
        payRows(
                declareRun("week4"),
                savings.withAccountNumber(ANN.accountNumber())
                        .createRow("week4", "redirected")
                        .withReplaces(savings.deriveKey("week4")));
        pay(declareRun("week5", 36, 42, RunType.REGULAR), weekly.toArray(Wage[]::new));
    }

    private static Wage createGarnishment(Wage worker, long amountMinor) {
        return new Wage(worker.accountId(), "garnishment", amountMinor, AGENCY_NUMBER);
    }

    @Test
    void addsALateWorkerWhoseGarnishmentIsTheAgencysSecond() {
        startPayroll(1);
        pay(declareJanuary("january"), ANN, createGarnishment(ANN, 5_000));

        pay(declareRun("january").setAddRows(true), BOB, createGarnishment(BOB, 4_000));
    }

    @Test
    void refusesAReplacementOfAWageThatAnAddedRowHasPaid() {
        startPayroll(1);
        pay(declareJanuary("january"), ANN, BOB);
        returnPayment(BOB.deriveKey("january"));
        Wage moved = BOB.withAccountNumber(NEW_NUMBER);
        payAndConfirm(declareRun("january").setAddRows(true), List.of(moved.createRow("january", "added")));

        for (String payRunId : List.of("january", "returns", "")) {
            for (Wage wage : List.of(moved, BOB.withAmount(1))) {
                assertFindings(
                        tryPayRows(
                                declareRun(payRunId),
                                wage.createRow(payRunId, "linked").withReplaces(BOB.deriveKey("january"))),
                        Kind.REPEATED_WAGE);
            }
        }
        assertError(tryReissue(BOB.deriveKey("january")), ErrorCode.PRECONDITION_FAILED);
        assertPaymentCount(0, BOB);
    }

    @Test
    void refusesAnAddedRowWhoseWageAReplacementHasPaid() {
        startPayroll(1);
        pay(declareRun("january"), BOB);
        returnPayment(BOB.deriveKey("january"));
        Wage moved = BOB.withAccountNumber(NEW_NUMBER).withAmount(7);
        payRows(declareRun(""), moved.createRow("", "second").withReplaces(BOB.deriveKey("january")));
        advanceClocks(10 * DAY_MS);

        Outcome outcome = tryPayRows(declareRun("january").setAddRows(true), moved.createRow("january", "third"));

        assertFindings(outcome, Kind.REPEATED_WAGE);
        assertThat(outcome.reply().getFindings(0).getEarlier().getIdempotencyKey())
                .isEqualTo("second");
    }

    @Test
    void findsEveryChangedWageAtASharedDestination() {
        startPayroll(1);
        List<Wage> wages = createWages("w", 30).stream()
                .map(wage -> wage.withAccountNumber(AGENCY_NUMBER))
                .toList();
        admit(declareJanuary("january"), wages.toArray(Wage[]::new));

        Outcome outcome = tryPay(
                declareRun("again", 15, 45, RunType.REGULAR),
                wages.stream()
                        .map(wage -> wage.withAmount(wage.amountMinor() + 500))
                        .toArray(Wage[]::new));

        assertThat(listRepeatedRows(outcome)).hasSize(30);
    }

    @Test
    void refusesTheRerunOfARowThatALaterFileOfItsRunHasPaid() {
        startPayroll(1);
        admit(declareJanuary("january"), BOB.withAccountId("00533"));
        payAndConfirm(declareRun("january"), createRows("january", List.of(BOB.withAccountId("533"))));

        assertFindings(tryPay(declareRun("january"), BOB.withAccountId("00533")), Kind.REPEATED_WAGE);
        assertPaymentCount(1, BOB);
    }

    @Test
    void refusesAddedRowsThatRepeatAWorkerOfTheRun() {
        startPayroll(1);
        Wage padded = new Wage("00417", "", 950, "5550001");
        Wage dated = new Wage("4-11", "", 950, "5550002");
        Wage plain = new Wage("a3", "", 950, "5550003");
        Wage late = new Wage("a4", "", 950, "5550004");
        payRows(
                declareRun("september"),
                padded.createRow("september", "first-1"),
                withHolder(dated.createRow("september", "first-2"), "Bo Li"),
                plain.createRow("september", "first-3"));
        advanceClocks(10 * DAY_MS);

        Outcome outcome = tryPayRows(
                declareRun("september").setAddRows(true),
                new Wage("417", "", 975, "5550009").createRow("september", "added-1"),
                withHolder(dated.withAccountId("46488").withAmount(975).createRow("september", "added-2"), "LI, Bo"),
                plain.withSplit("salary").createRow("september", "added-3"),
                plain.createRow("september", "added-4"),
                late.createRow("september", "added-5"));

        assertThat(listRepeatedRows(outcome)).containsExactly(0, 1, 2, 3);
        pay(
                declareRun("september").setAddRows(true),
                late,
                plain.withSplit("bonus").withAmount(200));
    }

    @Test
    void refusesAnEqualWageOfAnUndeclaredRunAfterTheWindow() {
        startPayroll(1);
        submitRows("january", ANN);
        advanceClocks(10 * DAY_MS);

        assertError(submitRows("january", ANN.withAccountId("other")).getFirst(), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void refusesAWageWithOtherBankNumbersInAnotherRun() {
        startPayroll(1);
        pay(declareJanuary("january"), ANN);
        pay(declareRun("bonus", 1, 31, RunType.BONUS), BOB);
        Wage moved = ANN.withAccountNumber(NEW_NUMBER);

        assertError(submitRows("undeclared", moved).getFirst(), ErrorCode.PRECONDITION_FAILED);
        advanceClocks(10 * DAY_MS);
        assertFindings(tryPay(declareJanuary("again"), moved), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareJanuary("again"), moved.withAmount(1)), Kind.REPEATED_WAGE);
        assertFindings(
                tryPay(declareRun("again", 1, 31, RunType.BONUS), BOB.withAccountNumber(NEW_NUMBER)),
                Kind.REPEATED_WAGE);
    }

    @Test
    void asksForThePeriodOfAFileThatMayRepeatAnother() {
        startPayroll(1);
        pay(declareRun("january"), ANN);

        Outcome changed = tryPay(declareRun("recalculated"), ANN.withAmount(1).withSplit("net"));
        assertFindings(changed, Kind.REPEATED_WAGE);
        assertThat(changed.reply().getFindings(0).getCause()).contains("--period");
        assertThat(submitRows("undeclared", ANN.withAmount(2)).getFirst()).isInstanceOf(Result.Success.class);

        advanceClocks(30 * DAY_MS);
        assertFindings(tryPay(declareRun("copy"), ANN), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("copy"), ANN.withAccountNumber(NEW_NUMBER)), Kind.REPEATED_WAGE);
        assertThat(runClient(createClient(declareRun("other"), ANN.withAmount(1))
                                .setDryRun())
                        .listKinds())
                .isEmpty();
        pay(declareRun("february", 32, 59, RunType.REGULAR), ANN);
        assertThat(submitRows("expenses", ANN.withAmount(2)).getFirst()).isInstanceOf(Result.Success.class);
    }

    @Test
    void refusesChangedWagesOfTheSameDateWithoutAPeriod() {
        startPayroll(1);
        PaySchedule payday = createSchedule(10 * DAY_MS);
        payAt("first", payday, ANN);

        assertFindings(
                runClient(createClient(createRows("again", payday, List.of(ANN.withAmount(1))))), Kind.REPEATED_WAGE);
        payAt("next", createSchedule(17 * DAY_MS), ANN);
    }

    @Test
    void refusesEveryRewrittenKeyAfterTheWindow() {
        startPayroll(1);
        payRows(declareRun(""), createKeyedRows("", REWRITTEN_KEYS, 0));
        advanceClocks(30 * DAY_MS);

        for (PayoutSubmission row : createKeyedRows("", REWRITTEN_KEYS, 1)) {
            Outcome outcome = tryPayRows(declareRun(""), row);
            if (outcome.reply().hasError()) {
                // No new payout may have a replacement character or a control character in its key.
                assertThat(row.request().getIdempotencyKey()).containsPattern("[\\p{Cc}\\p{Cf}\\uFFFD]");
                assertThat(outcome.reply().getError().getMessage()).contains("idempotency_key");
            } else {
                assertThat(outcome.listKinds()).as("findings of %s", outcome).contains(Kind.REPEATED_WAGE);
            }
        }
    }

    @Test
    void paysTheNextPeriodUnderSimilarKeys() {
        startPayroll(1);
        payRows(declareJanuary("january"), createKeyedRows("january", SUCCESSIVE_KEYS, 0));

        payRows(declareRun("february", 32, 59, RunType.REGULAR), createKeyedRows("february", SUCCESSIVE_KEYS, 1));
    }

    @Test
    void refusesARewrittenKeyThirtyPayoutsLater() {
        startPayroll(1);
        for (int day = 0; day < 30; day++) {
            admit(declareRun("day-" + day, day, day, RunType.REGULAR), ANN);
        }

        assertThat(Stream.of(0, 20)
                        .map(day -> tryPayRows(
                                declareRun("", 40, 40, RunType.REGULAR),
                                ANN.createRow("", ANN.deriveKey("DAY_" + day)))))
                .allSatisfy(outcome -> assertFindings(outcome, Kind.RESPELLED_KEY));
    }

    @Test
    void refusesASecondCorrectionOfAWageThatTheFirstDidNotMatch() {
        startPayroll(1);
        Wage spouse = new Wage("spouse", "", 1_000, "5550104");
        admit(declareJanuary("january"), BOB, CYD, spouse);
        cancelRun("january");
        payAndConfirm(
                declareCorrection("v2", "january"),
                createRows(
                        "v2",
                        List.of(
                                BOB.withSplit("checking").withAmount(1).withAccountNumber("5550198"),
                                BOB.withSplit("savings").withAmount(2).withAccountNumber(NEW_NUMBER),
                                CYD.withAccountId("renamed"))));
        advanceClocks(10 * DAY_MS);

        assertFindings(tryPay(declareCorrection("v3", "january"), BOB), Kind.CANCELLED_RUN);
        assertThat(tryPay(declareCorrection("v3", "january"), CYD).listKinds()).contains(Kind.CANCELLED_RUN);
        assertFindings(tryPay(declareCorrection("v2", "january"), BOB), Kind.CANCELLED_RUN);
        pay(declareCorrection("v3", "january"), spouse);
    }

    @Test
    void offersNoConfirmationForASecondCorrectionOfAPaidWage() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");
        pay(declareCorrection("v2", "january"), BOB.withAmount(2));

        Outcome second = tryPay(declareCorrection("v3", "january"), BOB.withAmount(3));

        assertFindings(second, Kind.TOO_LATE);
        assertThat(second.getConfirmation()).isEmpty();
    }

    @Test
    void refusesTheRerunOfACorrectionThatAnotherHasPaidSince() {
        startPayroll(1);
        admit(declareRun("january"), BOB);
        cancelRun("january");
        admit(declareCorrection("v2", "january"), BOB.withAmount(2));
        payAndConfirm(declareCorrection("v3", "january"), createRows("v3", List.of(BOB.withAmount(3))));

        assertFindings(tryPay(declareCorrection("v2", "january"), BOB.withAmount(2)), Kind.CANCELLED_RUN);
        assertPaymentCount(1, BOB);
    }

    @Test
    void countsAReissueAsAWage() {
        startPayroll(1);
        submitRows("week1", ANN, BOB);
        advanceClocks(10 * DAY_MS);
        returnPayment(BOB.deriveKey("week1"));
        reissuePayout(BOB.deriveKey("week1"));
        reissuePayout(BOB.deriveKey("week1"));

        assertError(submitRows("returns", BOB).getFirst(), ErrorCode.PRECONDITION_FAILED);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesAReissueOfAWageThatAnotherRunHasPaid() {
        startPayroll(1);
        pay(declareJanuary("january"), ANN, BOB);
        returnPayment(ANN.deriveKey("january"));
        returnPayment(BOB.deriveKey("january"));
        PayFileDeclaration.Builder returns = declareJanuary("returns");
        payAndConfirm(returns, createRows("returns", List.of(BOB)));
        advanceClocks(10 * DAY_MS);

        assertError(tryReissue(BOB.deriveKey("january")), ErrorCode.PRECONDITION_FAILED);
        reissuePayout(ANN.deriveKey("january"));
        returnPayment(BOB.deriveKey("returns"));
        reissuePayout(BOB.deriveKey("returns"));
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void refusesAReissueAfterARepaymentWithoutAPeriodDespiteTheOriginalsWaiver() {
        startPayroll(1);
        pay(declareJanuary("january").setAllowRepeatedWages(true), ANN, BOB);
        returnPayment(ANN.deriveKey("january"));
        returnPayment(BOB.deriveKey("january"));
        payAndConfirm(declareRun("returns"), createRows("returns", List.of(ANN, BOB.withAmount(1))));
        advanceClocks(10 * DAY_MS);

        assertError(tryReissue(ANN.deriveKey("january")), ErrorCode.PRECONDITION_FAILED);
        assertError(tryReissue(BOB.deriveKey("january")), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void refusesAReissueAfterTheReplacementOfAnEarlierCopy() {
        startPayroll(1);
        pay(declareJanuary("january"), BOB);
        returnPayment(BOB.deriveKey("january"));
        payAndConfirm(declareJanuary("retry"), createRows("retry", List.of(BOB)));
        returnPayment(BOB.deriveKey("retry"));
        payAndConfirm(
                declareRun("january"),
                List.of(BOB.createRow("january", "again").withReplaces(BOB.deriveKey("january"))));

        assertError(tryReissue(BOB.deriveKey("retry")), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void comparesACorrectedReplacementInItsOriginalsRun() {
        startPayroll(1);
        pay(declareJanuary("january"), BOB);
        returnPayment(BOB.deriveKey("january"));
        setOutboxesPaused(true);
        payRows(
                declareRun("february", 32, 59, RunType.REGULAR),
                BOB.createRow("february", "carried").withReplaces(BOB.deriveKey("january")));
        cancelRun("february");
        setOutboxesPaused(false);
        payAndConfirm(declareRun("january").setAddRows(true), List.of(BOB.createRow("january", "added")));

        assertFindings(tryPay(declareCorrection("v2", "february"), BOB), Kind.REPEATED_WAGE);
    }

    @Test
    void comparesACorrectionsReissueInTheCorrectedPeriod() {
        startPayroll(1);
        setOutboxesPaused(true);
        pay(declareRun("wrong", 32, 59, RunType.REGULAR), BOB);
        cancelRun("wrong");
        setOutboxesPaused(false);
        pay(declareJanuary("v2").addCorrects("wrong"), BOB);
        returnPayment(BOB.deriveKey("v2"));
        payAndConfirm(declareJanuary("returns"), createRows("returns", List.of(BOB)));

        assertError(tryReissue(BOB.deriveKey("v2")), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void givesAReissueThePeriodOfAFileWithoutARun() {
        startPayroll(1);
        payRows(declareJanuary(""), BOB.createRow("", "first"));
        returnPayment("first");
        reissuePayout("first");

        payRows(declareRun("", 32, 59, RunType.REGULAR), BOB.createRow("", "second"));
    }

    @Test
    void refusesAWorkerUnderAnEarlierOrARespelledAccount() {
        startPayroll(1);
        pay(declareJanuary("january"), BOB);
        pay(declareRun("february", 32, 59, RunType.REGULAR), BOB.withAccountId("renumbered"));

        assertFindings(tryPay(declareRun("february").setAddRows(true), BOB.withAmount(1)), Kind.REPEATED_WAGE);
        assertFindings(
                tryPayRows(
                        declareRun(""),
                        ANN.withAccountId("00417").createRow("", "first"),
                        ANN.withAccountId("417").createRow("", "second")),
                Kind.REPEATED_WAGE);
    }

    @Test
    void decidesManyRunsWithOneWageInLinearWork() {
        startPayroll(1);
        List<PayoutSubmission> rows = IntStream.range(0, 40)
                .mapToObj(index -> BOB.createRow("run" + index, "fee" + index))
                .toList();

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().submitFileRows(rows, false, onResults));

        // Each seal waits at most for the one that is admitted.
        assertThat(results.subList(1, rows.size()))
                .allSatisfy(result -> assertThat(result)
                        .isInstanceOfSatisfying(
                                Result.Failure.class,
                                failure -> assertThat(
                                                requireNonNull(failure.error().payFile())
                                                        .getAttempt())
                                        .isLessThanOrEqualTo(2)));
        assertPaymentCount(1, BOB);
    }

    @Test
    void keepsTheClaimsWhileTheNodesClocksAreAhead() {
        startPayroll(1);
        pay(declareJanuary("january"), ANN);

        stepNodeClocks(40 * DAY_MS);
        cluster.runFor(61_000);
        assertFindings(tryPay(declareJanuary("again"), ANN), Kind.REPEATED_WAGE);
        assertError(submitRows("undeclared", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);
        stepNodeClocks(-40 * DAY_MS);

        assertFindings(tryPay(declareJanuary("again"), ANN), Kind.REPEATED_WAGE);
    }

    @Test
    void datesAFileByTheWitnessesWhileTheNodesClocksAreBehind() {
        startPayroll(1);
        stepNodeClocks(-5 * DAY_MS);
        submitRows("january", ANN);
        stepNodeClocks(5 * DAY_MS);

        assertError(submitRows("again", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);
    }

    @Test
    void refusesTheWagesOfARunThatAwaitsItsApprovalBeyondTheRetention() {
        startPayroll(1);
        Wage wage = ANN.withAccountId(Employers.toStoredId("acme", "ann"));
        EmployerSettings settings = EmployerSettings.newBuilder()
                .setApprovalThresholds(EmployerSettings.ApprovalThresholds.getDefaultInstance())
                .build();
        runClient(createClient(declareJanuary(Employers.toStoredId("acme", "january")), wage)
                .setEmployerSettings(settings));
        advanceAllClocks(40 * DAY_MS);
        cluster.runFor(61_000);

        assertFindings(
                runClient(createClient(declareJanuary(Employers.toStoredId("acme", "again")), wage)
                        .setEmployerSettings(settings)),
                Kind.REPEATED_WAGE);
    }
}
