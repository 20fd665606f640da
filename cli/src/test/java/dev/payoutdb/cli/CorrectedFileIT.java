package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.PayFileClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a run's cancellation, each of its wages can be paid, and none twice. */
class CorrectedFileIT extends AbstractPayFileTest {
    private static final String ANY_KIND = "repeated_wage|cancelled_run|too_late";
    private static final String[] CORRECTION = {"--pay-run=~fixed", "--corrects=~wrong"};

    @Test
    void replacesStoppedWagesAndClosesTheRun() {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50 wrong-3,w3,9.50", JANUARY);
        String rows = "fixed-2,w2,9.75 fixed-3,w3,9.50";
        payRows(0, rows, appendArguments(CORRECTION, "--dry-run"));
        assertWages("w1=9.50");

        assertThat(payRows(0, rows, appendArguments(CORRECTION, "--wait")).output())
                .contains("2 new");
        assertThat(payRows(0, rows, CORRECTION).output()).contains("0 new, 2 replayed");

        assertThat(findPayout("~wrong-2").replacedBy()).isEqualTo(expandPrefix("~fixed-2"));
        assertThat(runCommand(0, "pay-run", "show", "~fixed").output())
                .contains("is fully paid", expandPrefix("Corrects: ~wrong"), "2027-01-01..2027-01-31");
        assertWages("w1=9.50 w2=9.75 w3=9.50");
        payRows(0, "next-1,w1,9.50 next-2,w2,9.75 next-3,w3,9.50", "--pay-run=~next", FEBRUARY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"w1,9.50", "w1,9.75", "w1@changed-bank,9.50"})
    void refusesTooLateRowWhateverIsStated(String cells) {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50");
        String rows = "fixed-2,w2,9.75 fixed-1," + cells;
        JsonNode report = assertRefusal("too_late", "~wrong-1", rows, CORRECTION);
        assertThat(report.get("confirmation").isNull()).isTrue();
        assertThat(report.get("problems").findValuesAsText("row")).containsOnly("3");
        assertRefusal("too_late", "~wrong-1", rows, appendArguments(CORRECTION, "--allow-repeated-wages"));

        payRows(0, "fixed-2,w2,9.75", CORRECTION);
        assertRefusal("too_late", "~wrong-1", rows, appendArguments(CORRECTION, "--add-rows"));
        assertRefusal("too_late", "~wrong-1", rows, "--pay-run=~fixed", "--add-rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Emp_0417,9.50", "Emp_0417,9.75", "EMP-417@Emp_0417,9.50", "unrelated@Emp_0417,9.75"})
    void refusesUndeclaredCorrectionUnderAnyAccountId(String cells) {
        cancelRun("~wrong", "wrong-1,Emp_0417,9.50", "wrong-2,w2,9.50", JANUARY);
        String row = "fixed-1," + cells;
        assertRefusal("cancelled_run", "~wrong", row);
        assertRefusal("cancelled_run", "~wrong", row, "--pay-run=~fixed");
        assertRefusal("cancelled_run", "~wrong", row, "--pay-run=~fixed", "--allow-repeated-wages");
        assertRefusal("cancelled_run", "~wrong", row, "--pay-run=~fixed", FEBRUARY);
        assertRefusal("cancelled_run", "~wrong", "fixed-2,w2,9.75", "--pay-run=~fixed");
        assertThat(payRows(5, row).errorOutput())
                .contains(expandPrefix("--corrects ~wrong"), expandPrefix("--close-run ~wrong"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fixed,new@ann,9.50",
                "fixed,new@ann,9.75",
                "fixed,e4@ann,9.50",
                "fixed,e4@ann,9.75",
                "fixed,new@bob-at-another-bank,7.00",
                "fixed-2,e7@bob,7.10 fixed-7,e8@bob,3.00"
            })
    void refusesTooLateWorkerUnderAnotherAccountId(String rows) {
        cancelRunOfPayees();
        assertRefusal(ANY_KIND, "~wrong", rows, CORRECTION);
    }

    @Test
    void paysStoppedWageThatEqualsATooLateOneOfTheSameWorker() {
        cancelRunOfPayees();
        payRows(0, "fixed-7,e7@bob,7.00 fixed-6,e6@ann,9.50", CORRECTION);
        assertWages("ann=9.50 ann=9.50 bob=7.00 bob=7.00");
    }

    @Test
    void paysNewWorkerOfACorrectionAfterOneConfirmation() {
        cancelRun("~wrong", "wrong-1,w1,7.00", "wrong-2,3143010000000000000,9.50");
        payRows(0, "second-2,3143010000000000000,9.50", "--pay-run=~second", "--corrects=~wrong");
        String row = "fixed-3,3143010000000000901,8.00";
        JsonNode report = assertRefusal("cancelled_run", "~wrong", row, CORRECTION);
        payRows(0, row, appendArguments(CORRECTION, formatConfirmation(report)));
        assertWages("w1=7.00 3143010000000000000=9.50 3143010000000000901=8.00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"E00417,9.75", "E00417,9.80", "E417@E00417,9.75", "clee@E00417,9.80"})
    void refusesWageThatAnotherCorrectionHasPaid(String cells) {
        cancelRun("~wrong", "wrong-1,w1,7.00", "wrong-2,E00417,9.50 wrong-3,w3,9.50");
        payRows(0, "second-2,E00417,9.75", "--pay-run=~second", "--corrects=~wrong");
        assertRefusal(ANY_KIND, "~", "fixed-3,w3,9.50 fixed-2," + cells, CORRECTION);
        payRows(0, "fixed-3,w3,9.50", CORRECTION);
        assertWages("w1=7.00 E00417=9.75 w3=9.50");
    }

    @Test
    void refusesWageThatAnIncompleteCorrectionHasPaid() {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50 wrong-3,w3,9.50");
        payRows(5, "second-2,w2,9.50 second-3,w3,215075000000.00", "--pay-run=~second", "--corrects=~wrong");
        payRows(0, "second-2,w2,9.50", "--pay-run=~second", "--corrects=~wrong");
        assertRefusal("too_late", "~", "fixed-2,w2,9.75 fixed-3,w3,9.50", CORRECTION);
        payRows(0, "second-2,w2,9.50 second-3,w3,9.50", "--pay-run=~second", "--corrects=~wrong");
        assertWages("w1=9.50 w2=9.50 w3=9.50");
    }

    @Test
    void paysOnlyOneOfTwoConcurrentCorrections() throws Exception {
        cancelRun("~wrong", "wrong,w,9.50", createRows("wrong-%1$d,w%1$d,9.50", 20));
        List<Integer> exitCodes = Tasks.runAll(
                List.of("1", "2"),
                2,
                name -> payRows(
                                createRows("fixed" + name + "-%1$d,w%1$d,9.0" + name, 20),
                                "--pay-run=~fixed" + name,
                                "--corrects=~wrong")
                        .exitCode());
        // If both are admitted before either has a payout, the account's shard rejects the second replacement.
        assertThat(exitCodes).containsAnyOf(4, 5);
        assertThat(listPayouts())
                .filteredOn(payout -> payout.replaces() != null)
                .map(Payout::accountId)
                .hasSize(20)
                .doesNotHaveDuplicates();
    }

    @Test
    void needsARunForTheCorrection() {
        payRows(2, "fixed-1,w1,9.50", "--corrects=~wrong");
    }

    @Test
    void matchesTheWagesOfOneAccountBySplit() {
        cancelRun(
                "~wrong",
                "wrong-salary,w,9.50,salary",
                "wrong-bonus,w,9.50,bonus wrong-tip,w,1.00,tip",
                "--allow-repeated-wages");
        assertRefusal("too_late", "~wrong-salary", "fixed-salary,w,9.75,salary fixed-bonus,w,9.50,bonus", CORRECTION);
        assertRefusal(ANY_KIND, "~wrong", "fixed-bonus,w,9.50", CORRECTION);
        payRows(0, "fixed-bonus,w,9.50,bonus", CORRECTION);
        payRows(0, "third-tip,w,1.25,tip", "--pay-run=~third", "--corrects=~wrong");
        assertWages("w=9.50 w=9.50 w=1.25");
    }

    @Test
    void refusesToGuessAmongTheWagesOfOneAccountWithoutSplits() {
        cancelRun("~wrong", "wrong-salary,w,9.50", "wrong-bonus,w,1.00", "--allow-repeated-wages");
        assertRefusal(ANY_KIND, "~wrong", "fixed-salary,w,9.75 fixed-bonus,w,1.25", CORRECTION);
        assertRefusal(ANY_KIND, "~wrong", "fixed-salary,w,9.75", CORRECTION);
    }

    @Test
    void correctsEachOfTwoRunsOfOneAccount() {
        payRows(0, "a-2,w2,9.50", "--pay-run=~a", "--wait");
        runWhilePaused(() -> {
            payRows(0, "a-1,w1,9.50", "--pay-run=~a", "--add-rows");
            payRows(0, "b-1,w1,1.00", "--pay-run=~b", "--allow-repeated-wages");
            runCommand(4, "pay-run", "cancel", "~a", "--reason=test", "--yes");
            runCommand(0, "pay-run", "cancel", "~b", "--reason=test", "--yes");
        });
        String[] options = {"--pay-run=~fixed-a", "--corrects=~a"};
        JsonNode report = assertRefusal("cancelled_run", "~b", "fixed-a,w1,9.50", options);
        payRows(0, "fixed-a,w1,9.50", appendArguments(options, formatConfirmation(report)));
        assertRefusal(ANY_KIND, "~", "again,w1,9.50", "--pay-run=~again", "--corrects=~a", "--corrects=~b");
        assertRefusal("repeated_wage", "~", "fixed-b,w1,1.25", "--pay-run=~fixed-b", "--corrects=~b");
        payRows(0, "fixed-b,w1,1.25", "--pay-run=~fixed-b", "--corrects=~b", "--allow-repeated-wages");
        assertWages("w1=9.50 w1=1.25 w2=9.50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x-0417,9.50", "x-0417,9.75", "x-417@x-0417,9.75"})
    void refusesTooLateRowOfTheFirstRunAfterItsCorrectionIsCancelled(String cells) {
        cancelRun("~wrong", "wrong-1,x-0417,9.50", "wrong-2,x-0418,9.50");
        runWhilePaused(() -> {
            payRows(0, "fixed-2,x-0418,9.75", CORRECTION);
            runCommand(0, "pay-run", "cancel", "~fixed", "--reason=test", "--yes");
        });
        String[] options = {"--pay-run=~third", "--corrects=~fixed"};
        assertRefusal(ANY_KIND, "~", "third-2,x-0418,9.80 third-1," + cells, options);
        assertRefusal(ANY_KIND, "~wrong", "third-1," + cells, "--pay-run=~third");
        payRows(0, "third-2,x-0418,9.80", options);
        assertRefusal("too_late", "~", "fourth-2,x-0418,9.85", "--pay-run=~fourth", "--corrects=~wrong");
        assertWages("x-0417=9.50 x-0418=9.80");
    }

    @Test
    void refusesRowThatWasPaidOutsideTheRun() {
        payRows(0, "wrong-1,w1,9.50", "--wait");
        runWhilePaused(() -> {
            assertThat(payRows(4, "wrong-1,w1,9.50 wrong-2,w2,9.50", "--pay-run=~wrong")
                            .errorOutput())
                    .contains("belongs to a payout in no pay run");
            runCommand("pay-run", "cancel", "~wrong", "--reason=test", "--yes");
        });
        String rows = "fixed-1,w1,9.75 fixed-2,w2,9.75";
        assertRefusal(ANY_KIND, "~wrong", rows);
        assertRefusal(ANY_KIND, "~wrong", rows, CORRECTION);
        payRows(0, "fixed-2,w2,9.75", CORRECTION);
        assertWages("w1=9.50 w2=9.75");
    }

    @Test
    void refusesPaidRowThatTheRunNeverRecorded() {
        payRows(0, "wrong-1,w1,9.50", "--pay-run=~mistyped", "--wait");
        cancelRun("~wrong", "wrong-2,w2,9.50", "wrong-3,w3,9.50");
        assertRefusal(ANY_KIND, "~wrong-1", "fixed-1,w1,9.50", CORRECTION);
        assertRefusal(ANY_KIND, "~wrong", "fixed-1,w1,9.75", CORRECTION);
    }

    @Test
    void correctsRunWhoseClientWasKilledAfterTheSeal() {
        List<PayoutRequest> requests = createRequests("~wrong", "wrong-1,w1,9.50 wrong-2,w2,9.50");
        PayFileClient file = client.openSession().declarePayFile(new PayFileRequest(expandPrefix("~wrong")));
        file.addRows(0, requests);
        file.sealFile(2, null);
        assertThat(runCommand(4, "pay-run", "cancel", "~wrong", "--reason=test", "--yes")
                        .output())
                .contains("2 rows of the run's files have no payout in it");

        payRows(0, "fixed-1,w1,9.75", CORRECTION);
        client.openSession().submitPayouts(requests).forEach(Result::getOrThrow);
        payRows(0, "fixed-2,w2,9.75", appendArguments(CORRECTION, "--add-rows"));

        assertWages("w1=9.75 w2=9.75");
    }

    @Test
    void followsReplacementsAndWriteOffs() {
        runWhilePaused(() -> {
            payRows(0, "wrong-1,w1,9.00 wrong-2,w2,9.00 wrong-3,w3,9.00", "--pay-run=~wrong");
            runCommand(0, "cancel", "~wrong-1", "~wrong-2", "~wrong-3", "--reason=test", "--yes");
        });
        payRows(0, "repair-1,w1,9.50,,wrong-1", "--wait");
        runCommand(0, "write-off", "~wrong-3", "--reason=Paid in cash", "--yes");
        runWhilePaused(() -> {
            payRows(0, "repair-2,w2,9.50,,wrong-2");
            runCommand(4, "pay-run", "cancel", "~wrong", "--reason=test", "--yes");
        });
        assertRefusal("too_late", "~", "fixed-1,w1,9.00", CORRECTION);
        assertRefusal("too_late", "~wrong-3", "fixed-3,w3,9.00", CORRECTION);
        payRows(0, "fixed-2,w2,9.50", CORRECTION);
        assertWages("w1=9.50 w2=9.50");
    }

    @Test
    void refusesTooLateRowAtTheEndOfALongFileAndBehindLaterPayouts() {
        cancelRun("~wrong", "wrong,w,9.50", createRows("wrong-%1$d,w%1$d,9.50", 1_200));
        client.openSession()
                .submitPayouts(createRequests(createRows("expense-%d,w,1.00", 120)))
                .forEach(Result::getOrThrow);
        String rows = createRows("fixed-%1$d,w%1$d,9.75", 1_200);
        assertThat(assertRefusal("too_late", "~wrong", rows + "fixed,w,9.50", CORRECTION)
                        .get("problems")
                        .findValuesAsText("row"))
                .containsOnly("1202");
        assertThat(payRows(0, rows, CORRECTION).output()).contains("1,200 new");
    }

    @Test
    void paysNextPeriodOnceTheRunIsClosed() {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50", JANUARY);
        String rows = "next-1,w1,9.50 next-2,w2,9.50";
        payRows(0, rows, "--pay-run=~next", FEBRUARY, "--close-run=~wrong", "--dry-run");
        assertRefusal("cancelled_run", "~wrong", rows, "--pay-run=~next", FEBRUARY);
        payRows(0, rows, "--pay-run=~next", FEBRUARY, "--close-run=~wrong");
        payRows(0, rows.replace("next", "later"), "--pay-run=~later", "--period=2027-03-01..2027-03-31");
    }

    @Test
    void keepsTheRunOpenAfterAConfirmedNextPeriod() {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50", JANUARY);
        String rows = "next-1,w1,9.50 next-2,w2,9.50";
        JsonNode report = assertRefusal("cancelled_run", "~wrong", rows, "--pay-run=~next", FEBRUARY);
        payRows(0, rows, "--pay-run=~next", FEBRUARY, formatConfirmation(report));
        assertRefusal("cancelled_run", "~wrong", "fixed-1,w1,9.75", "--pay-run=~fixed");
        payRows(0, "fixed-2,w2,9.50", CORRECTION);
        assertWages("w1=9.50 w1=9.50 w2=9.50 w2=9.50");
    }

    @Test
    void refusesOptionThatNamesNoCancelledRun() {
        payRows(0, "wrong-1,w1,9.50", "--pay-run=~wrong");
        assertThat(payRows(5, "fixed-1,w1,9.75", CORRECTION).errorOutput()).contains("cancel");
        payRows(5, "fixed-1,w1,9.75", "--close-run=~mistyped");
        payRows(5, "fixed-1,w1,9.75", "--close-run=~wrong");
        payRows(2, "fixed-1,w1,9.75", appendArguments(CORRECTION, "--close-run=~wrong"));
        assertWages("w1=9.50");
    }

    @Test
    void reportsKeptKeyOfAStoppedRow() {
        cancelRun("~wrong", "wrong-1,w1,9.50", "wrong-2,w2,9.50");
        CommandRun run = payRows("wrong-2,w2,9.50", CORRECTION);
        assertThat(run.exitCode()).isIn(4, 5);
        assertThat(run.errorOutput()).contains("new key");
        payRows(0, "fixed-2,w2,9.50", appendArguments(CORRECTION, "--add-rows"));
        assertWages("w1=9.50 w2=9.50");
    }

    /** Ann and Bob each have a paid account and a stopped one. */
    private void cancelRunOfPayees() {
        cancelRun(
                "~wrong",
                "wrong-1,e1@ann,9.50 wrong-2,e2@bob,7.00",
                "wrong-4,e4@cy,9.50 wrong-6,e6@ann,4.00 wrong-7,e7@bob,3.00",
                "--allow-repeated-wages");
    }

    private void cancelRun(String runId, String paidRows, String stoppedRows, String... options) {
        payRows(0, paidRows, appendArguments(options, "--pay-run=" + runId, "--wait"));
        runWhilePaused(() -> {
            payRows(0, paidRows + " " + stoppedRows, appendArguments(options, "--pay-run=" + runId, "--add-rows"));
            runCommand(4, "pay-run", "cancel", runId, "--reason=test", "--yes");
        });
    }

    private Payout findPayout(String key) {
        return client.openSession().findPayout(expandPrefix(key)).orElseThrow();
    }
}
