package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A corrected file repeats no row for which the cancellation of its run was too late. A row here is a key, an account and an amount. */
class CorrectedFileIT extends AbstractCommandTest {
    @Test
    void refusesEveryTooLateRow() {
        startCluster(createOptions(), "east");
        assertAll(
                this::checkRerunWithoutPayRun,
                this::checkRowAfterChangedAmounts,
                this::checkRowAfterUnrelatedRows,
                this::checkEqualWagesInTwoBatches,
                this::checkEqualWagesInTwoAttempts,
                this::checkTooLateReplacement,
                this::checkStoppedReplacement,
                this::checkReplacementOfEarlierWage,
                this::checkSimilarKeyOfCancelledChain,
                this::checkAddedRowOfCancelledChain,
                this::checkPartlyCorrectedRun,
                this::checkTwoCancelledRuns,
                this::checkCancellationsInTwoPeriods,
                this::checkKeptKeyOfStoppedRow,
                this::checkReplacedAmountOfStoppedChain,
                this::checkTooLateRowWithLaterPayouts,
                this::checkTooLateRowBeforeLaterPayoutOfItsRun,
                this::checkRefusalAfterLinkedCorrection,
                this::checkRepaidRowCancelledByKey,
                this::checkWriteOffWithReasonOfCancellation,
                this::checkExpenseBeforeCancellation);
    }

    @Test
    void reportsRowsWhosePayoutsAreOutsideRun() {
        startCluster(createOptions().setShardCount(2), "east");
        assertAll(
                () -> checkAddedRowOutsideRun("plain"),
                () -> checkAddedRowOutsideRun("february", "--pay-run=feburary"),
                this::checkReplayedRowOutsideRun,
                this::checkRegisteredRowOutsideRun,
                this::checkCorrectionOfRunWithMissingRow,
                this::checkCorrectionOfInterruptedFile);
    }

    @Test
    @ExpectedToFail(
            value = "Release 0.6.0 did not record a row that another run had paid, so nothing links it to this run",
            withExceptions = AssertionError.class)
    void refusesPaidRowThatEarlierReleaseOmittedFromManifest() throws IOException {
        startCluster(createOptions(), "east");
        runCommand(0, "pay", writePayroll("wrong-1,w1,9.50\n"), "--pay-run=feburary", "--wait");
        // This is the state that release 0.6.0 left after --add-rows with a file of both rows.
        cancelRun("february", "wrong-2,w2,9.50\n", "");
        assertRefusal("fixed-1,w1,9.50\n", "wrong-1", "--corrects=february");
    }

    @Test
    @ExpectedToFail(
            value = "Without --corrects, a file is compared only with the payouts in the run",
            withExceptions = AssertionError.class)
    void refusesUndeclaredFileThatRepeatsRowPaidOutsideRun() throws IOException {
        startCluster(createOptions(), "east");
        client.openSession().openPayRun("w2").registerKeys(List.of("wrong-1", "wrong-2"), false);
        runCommand(0, "pay", writePayroll("wrong-1,w1,9.50\n"), "--wait");
        client.openSession().openPayRun("w2").cancelPayRun("test");
        client.openSession().submitPayout(createRequest("w2", "wrong-2", 950, null));

        runCommand("pay", writePayroll("fixed-1,w1,9.50\nfixed-2,w2,9.75\n"));

        assertThat(client.openSession().findPayout("fixed-1"))
                .as("second payout of w1")
                .isEmpty();
    }

    @Test
    void reportsPayoutOutsideRunForConflictingOrRejectedRow() throws IOException {
        startCluster(createOptions().setShardCount(2), "east");
        client.openSession().openPayRun("a").registerKeys(List.of("key-1", "key-2", "key-3", "key-4"), false);
        runCommand(0, "pay", writePayroll("key-1,w1,9.50\nkey-2,w2,9.50\n"), "--wait");
        client.openSession().submitPayout(createRequest("a", "key-3", 950, null));
        client.openSession().openPayRun("a").cancelPayRun("test");
        String path = writePayroll("key-1,w1,9.75\nkey-2,w2,215075000000.00\nkey-3,a,9.75\nkey-4,w4,215075000000.00\n");

        assertThat(runCommand(4, "pay", path, "--pay-run=a").errorOutput())
                .contains("key-1 belongs to a payout in no pay run", "key-2 belongs to a payout in no pay run")
                .contains("conflicting, key key-3", "rejected, key key-4")
                .doesNotContain("key-3 belongs", "key-4 belongs");
    }

    @Test
    void refusesWageThatAnotherCorrectionHasPaid() {
        startCluster(createOptions().setShardCount(2), "east");
        assertAll(
                this::checkOverlappingCorrections,
                this::checkWagesOfOneAccountInTwoCorrections,
                this::checkCorrectionBesideCancelledCorrection);
    }

    private void checkOverlappingCorrections() throws IOException {
        cancelRun("a", "wrong-a1,a1,9.50\n", "wrong-a2,a2,9.50\nwrong-a3,a3,9.50\n");
        String firstRows = "second-a2,a2,9.75\nsecond-a4,a4,9.50\n";
        runCommand(0, "pay", writePayroll(firstRows), "--pay-run=second-a", "--corrects=a");
        for (String amount : List.of("9.50", "9.75", "9.80")) {
            assertRefusal("third-a2,a2," + amount + "\nthird-a3,a3,9.50\n", "second-a2", "--corrects=a");
        }
        assertRefusal("third-a4,a4,9.50\n", "second-a4", "--pay-run=third-a", "--corrects=a");
        runCommand(0, "pay", writePayroll("third-a3,a3,9.50\n"), "--pay-run=third-a", "--corrects=a");
        runCommand(0, "pay", writePayroll(firstRows), "--pay-run=second-a", "--corrects=a");
        assertRefusal("second-a3,a3,9.50\n", "third-a3", "--pay-run=second-a", "--add-rows");
        runCommand(0, "pay", writePayroll("next-a1,a1,9.50\nnext-a2,a2,9.75\nnext-a3,a3,9.50\n"), "--pay-run=next-a");
    }

    private void checkWagesOfOneAccountInTwoCorrections() throws IOException {
        cancelRun("b", "wrong-b1,b1,9.50\n", "wrong-salary-b,b,9.50\nwrong-bonus-b,b,1.00\n");
        runCommand(0, "pay", writePayroll("second-salary-b,b,9.50\n"), "--pay-run=second-b", "--corrects=b");
        assertRefusal("third-salary-b,b,9.50\n", "second-salary-b", "--corrects=b");
        assertRefusal("third-salary-b,b,9.50\nthird-bonus-b,b,1.25\n", "second-salary-b", "--corrects=b");
        runCommand(0, "pay", writePayroll("third-bonus-b,b,1.25\n"), "--pay-run=third-b", "--corrects=b");
    }

    private void checkCorrectionBesideCancelledCorrection() throws IOException {
        cancelRun("c", "wrong-c1,c1,9.50\n", "wrong-c2,c2,9.50\nwrong-c3,c3,9.50\n");
        String path = writePayroll("second-c2,c2,9.75\nsecond-c3,c3,9.75\n");
        runWhilePaused(() -> {
            runCommand(0, "pay", path, "--pay-run=second-c", "--corrects=c");
            runCommand(0, "pay-run", "cancel", "second-c", "--reason=test", "--yes");
        });
        runCommand(0, "pay", writePayroll("third-c2,c2,9.80\n"), "--pay-run=third-c", "--corrects=second-c");
        assertRefusal("fourth-c2,c2,9.80\n", "third-c2", "--corrects=c");
        runCommand(0, "pay", writePayroll("fourth-c3,c3,9.80\n"), "--pay-run=fourth-c", "--corrects=c");
        assertRefusal("fifth-c3,c3,9.80\n", "fourth-c3", "--corrects=second-c");
    }

    @Test
    @ExpectedToFail(
            value = "Only a closure links a correction to its run, and it is written after the last row has committed",
            withExceptions = AssertionError.class)
    void refusesWageThatIncompleteCorrectionHasPaid() throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("a", "wrong-1,w1,9.50\n", "wrong-2,w2,9.50\nwrong-3,w3,9.50\n");
        String path = writePayroll("second-2,w2,9.50\nsecond-3,w3,215075000000.00\n");
        runCommand(4, "pay", path, "--pay-run=second", "--corrects=a");
        assertRefusal("third-2,w2,9.50\nthird-3,w3,9.50\n", "second-2", "--pay-run=third", "--corrects=a");
    }

    /** The stopped amounts may be two versions of one wage, so the last one is refused too. */
    @Test
    void refusesSecondCorrectionOfTwoRunsForOneAccount() throws IOException {
        startCluster(createOptions(), "east");
        cancelTwoRunsAndCorrectFirst();
        for (String amount : List.of("9.50", "9.75", "1.00")) {
            assertRefusal("third-1,w1," + amount + "\n", "second-1", "--corrects=a", "--corrects=b");
        }
    }

    @Test
    @ExpectedToFail(value = "The ID looks like the original of a rounded one", withExceptions = AssertionError.class)
    void paysNewWorkerWithLongIdInSecondCorrection() throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("a", "wrong-1,w1,7.00\n", "wrong-2,w2,9.50\n");
        String path = writePayees("second-2,3143010000000000000,10004444,Cy Lee,9.50\n");
        runCommand(0, "pay", path, "--pay-run=second", "--corrects=a", "--trust-long-numbers");
        path = writePayees("third-3,3143010000000000901,10005555,Al Roe,8.00\n");
        runCommand(0, "pay", path, "--pay-run=third", "--corrects=a", "--trust-long-numbers");
    }

    @Test
    @ExpectedToFail(
            value = "A correction's payout does not name the stopped wage that it pays",
            withExceptions = AssertionError.class)
    void paysChangedWageOfSecondRunInSecondCorrection() throws IOException {
        startCluster(createOptions(), "east");
        cancelTwoRunsAndCorrectFirst();
        runCommand(0, "pay", writePayroll("third-1,w1,1.25\n"), "--pay-run=third", "--corrects=a", "--corrects=b");
    }

    private void cancelTwoRunsAndCorrectFirst() throws IOException {
        cancelRun("a", "wrong-a2,w2,9.50\n", "wrong-a1,w1,9.50\n");
        cancelRun("b", "wrong-b3,w3,1.00\n", "wrong-b1,w1,1.00\n");
        runCommand(0, "pay", writePayroll("second-1,w1,9.50\n"), "--pay-run=second", "--corrects=a", "--corrects=b");
    }

    @Test
    void refusesWageThatAnotherCorrectionHasPaidUnderOtherSpelling() throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("a", "wrong-1,w1,7.00\n", "wrong-2,E00417,9.50\nwrong-3,E00418,9.50\n");
        String path = writePayees("second-2,E00417,10004444,Cy Lee,9.50\n");
        runCommand(0, "pay", path, "--pay-run=second", "--corrects=a");
        runCommand(5, "pay", writePayees("third-2,E417,10004444,Cy Lee,9.50\n"), "--pay-run=third", "--corrects=a");
        runCommand(0, "pay", writePayees("fourth-3,E418,10005555,Al Lee,9.50\n"), "--pay-run=fourth", "--corrects=a");
    }

    @Test
    @ExpectedToFail(
            value = "The accounts of an earlier correction are not indexed by destination",
            withExceptions = AssertionError.class)
    void refusesWageThatAnotherCorrectionHasPaidUnderOtherAccountId() throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("a", "wrong-1,w1,7.00\n", "wrong-2,E00417,9.50\n");
        String path = writePayees("second-2,E00417,10004444,Cy Lee,9.50\n");
        runCommand(0, "pay", path, "--pay-run=second", "--corrects=a");
        runCommand(5, "pay", writePayees("third-2,clee,10004444,Cy Lee,9.50\n"), "--pay-run=third", "--corrects=a");
    }

    @Test
    void advisesPayingStoppedWorkerWithAccountIdOfTooLateWorker() throws IOException {
        startCluster(createOptions(), "east");
        cancelRunOfPayees();
        String path = writePayees("fixed-4,e1,10004444,Cy Lee,9.50\n");

        assertThat(runCommand(5, "pay", path, "--corrects=a").errorOutput())
                .contains("Remove the row only if it is that wage", "the holder Ann Lee")
                .contains("with --allow-repeated-wages and without --corrects");

        assertThat(runCommand(0, "pay", path, "--pay-run=shifted", "--allow-repeated-wages")
                        .output())
                .contains("1 new");
    }

    @Test
    void recordsWhetherFileCorrectsRun() {
        startCluster(createOptions().setShardCount(2), "east");
        assertAll(
                this::checkLaterPayoutsInFileWithoutStoppedAccount,
                this::checkExpensesOfStoppedAccounts,
                this::checkRepaidStoppedRowAmongRowsCancelledByKey,
                this::checkNextPeriodAfterLinkedCorrection,
                this::checkNextPeriodAfterUncorrectedRun,
                this::checkCorrectionBeforeCancellation,
                this::checkCorrectionWithExactlyStoppedWages,
                this::checkUndeclaredCorrection,
                this::checkCancelledCorrection,
                this::checkCorrectionAfterNextPeriod,
                this::checkUndeclaredFileWithChangedAmounts,
                this::checkChangedAmountsOfAStoppedAndATooLateWage,
                this::checkUncancelledRunId);
    }

    @Test
    void refusesTooLateRowsOfAmbiguousCorrections() {
        startCluster(createOptions().setShardCount(2), "east");
        assertAll(
                this::checkEqualStoppedWagesOfTwoRuns,
                this::checkCorrectionWithRepeatedWagesAllowed,
                this::checkEvictedCancelledRunKey,
                this::checkCancelledFirstFileOfCorrection,
                this::checkRespelledAccountId,
                this::checkChangedAmountInEarlierBatch);
    }

    @Test
    void refusesTooLateRowsWithRespelledAccountIds() {
        startCluster(createOptions().setShardCount(2), "east");
        assertAll(
                this::checkDeclaredFileWithUncommonSpellings,
                this::checkFileInUpperCase,
                this::checkRespelledRowBeforeFirstAccountOfRun,
                this::checkRespelledRowAfterSample,
                this::checkRespelledRowBesideStoredRow,
                this::checkRespelledRowBesideReplacement,
                this::checkTwoSpellingsInOneFile,
                this::checkRespelledEqualWagesInTwoAttempts,
                this::checkTwoWorkersWithSimilarAccountIds);
    }

    @Test
    @ExpectedToFail(
            value = "The API cannot list cancelled runs, so only an option or an account of the file identifies one",
            withExceptions = AssertionError.class)
    void refusesUndeclaredFileWhoseAccountIdsAllHadUncommonSpellings() throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("a", "wrong-a,Emp_0417,9.50\n", "");
        assertRefusal("fixed-a,EMP-417,9.50\n", "wrong-a");
    }

    @Test
    void refusesRespelledTooLateRowOfFirstOfTwoCancelledRuns() throws IOException {
        assertRefusalAfterCancelledCorrection("x-0418");
    }

    @Test
    @ExpectedToFail(
            value = "A run does not record which runs it corrects, so only a shared account ID leads to them",
            withExceptions = AssertionError.class)
    void refusesRespelledTooLateRowOfRunThatSharesNoAccountIdWithItsCorrection() throws IOException {
        assertRefusalAfterCancelledCorrection("x-418");
    }

    private void assertRefusalAfterCancelledCorrection(String correctedAccountId) throws IOException {
        startCluster(createOptions(), "east");
        cancelRun("first", "wrong-1,x-0417,9.50\n", "wrong-2,x-0418,9.50\n");
        String path = writePayroll("second-2," + correctedAccountId + ",9.50\n");
        runWhilePaused(() -> {
            runCommand(0, "pay", path, "--pay-run=second", "--corrects=first");
            runCommand(0, "pay-run", "cancel", "second", "--reason=test", "--yes");
        });
        assertRefusal("third-1,x-417,9.50\nthird-2,x-418,9.50\n", "wrong-1", "--corrects=second");
        runCommand(0, "pay", writePayroll("third-2,x-418,9.50\n"), "--corrects=second");
    }

    @Test
    void refusesTooLateRowWithUnrelatedAccountIdByItsDestination() throws IOException {
        startCluster(createOptions(), "east");
        client.openSession().submitPayout(createRequest("a", "wrong-a", 950, null));
        awaitSettlement("a");
        runCommand(4, "pay-run", "cancel", "a", "--reason=test", "--yes");
        Path path = directory.resolve("renumbered.csv");
        String prefix = "idempotency_key,account_id,currency,routing_number,account_number,holder_name,amount\n"
                + "fixed,emp-7,USD,011000015,000123456789,";
        for (String cells : List.of("\"EXAMPLE, Zoe\",9.75\n", "Z. Example,9.50\n")) {
            Files.writeString(path, prefix + cells);
            assertThat(runCommand(5, "pay", path.toString(), "--corrects=a").errorOutput())
                    .contains("what the key wrong-a has paid");
        }
        Files.writeString(path, prefix + "Bo Other,9.50\n");
        runCommand(0, "pay", path.toString(), "--corrects=a");
    }

    @Test
    void refusesTooLateWorkerUnderAnyAccountId() throws IOException {
        startCluster(createOptions().setShardCount(2), "east");
        cancelRunOfPayees();
        assertAll(Stream.of(
                        "fixed-a,e1,10001111,Ann Lee,9.50:wrong-1",
                        "fixed-b,e4,10001111,Ann Lee,9.50:wrong-1",
                        "fixed-c,e5,10001111,\"LEE, Ann\",9.75:wrong-1",
                        "fixed-d,new-d,10001111,Ann Lee,9.75:wrong-1",
                        "fixed-e,new-e,10001111,A. Lee,9.50:wrong-1",
                        "fixed-f,new-f,10002222,Bob Ray,7.00:wrong-[23]",
                        "fixed-g,e6,10001111,Ann Lee,9.50:wrong-1")
                .map(testCase -> () -> {
                    String[] rowAndKey = testCase.split(":", 2);
                    assertThat(runCommand(5, "pay", writePayees(rowAndKey[0] + "\n"), "--corrects=a")
                                    .errorOutput())
                            .containsPattern("what the key " + rowAndKey[1] + " has paid")
                            .contains("If it is another worker's wage");
                }));
        String path = writePayees("""
                fixed-4,e5,10004444,Cy Lee,9.50
                fixed-5,e4,10005555,Ann Lee,9.75
                fixed-6,new,10001111,Di Lee,9.50
                fixed-7,E7,10002222,Bob Ray,3.10
                """);
        assertThat(runCommand(0, "pay", path, "--corrects=a").output()).contains("4 new");
    }

    @Test
    @ExpectedToFail(
            value = "With another account ID and other bank numbers, the row equals that of a new worker",
            withExceptions = AssertionError.class)
    void refusesTooLateWorkerWithOtherAccountIdAndBankNumbers() throws IOException {
        startCluster(createOptions(), "east");
        cancelRunOfPayees();
        runCommand(5, "pay", writePayees("fixed,new,10009999,Bob Ray,7.00\n"), "--corrects=a");
    }

    @Test
    @ExpectedToFail(
            value = "Rows are counted against the stopped wages of each account, and not of each holder",
            withExceptions = AssertionError.class)
    void refusesChangedTooLateWageUnderStoppedAccountIdOfSameHolder() throws IOException {
        startCluster(createOptions(), "east");
        cancelRunOfPayees();
        String rows = "fixed-2,e7,10002222,Bob Ray,7.10\nfixed-7,e8,10002222,Bob Ray,3.00\n";
        runCommand(5, "pay", writePayees(rows), "--corrects=a");
    }

    @Test
    @ExpectedToFail(
            value = "The row equals a too-late row of the same holder whose account ID has shifted",
            withExceptions = AssertionError.class)
    void paysStoppedWageCorrectedToTooLateAmountOfSameHolder() throws IOException {
        startCluster(createOptions(), "east");
        cancelRunOfPayees();
        runCommand(0, "pay", writePayees("fixed-7,e7,10002222,Bob Ray,7.00\n"), "--corrects=a");
    }

    private void cancelRunOfPayees() throws IOException {
        String paidRows = """
                wrong-1,e1,10001111,Ann Lee,9.50
                wrong-2,e2,10002222,Bob Ray,7.00
                wrong-3,e3,10002222,Bob Ray,7.00
                """;
        runCommand(0, "pay", writePayees(paidRows), "--pay-run=a", "--wait");
        runCommand(4, "pay-run", "cancel", "a", "--reason=test", "--yes");
        String stoppedRows = """
                wrong-4,e4,10004444,Cy Lee,9.50
                wrong-5,e5,10005555,Ann Lee,9.50
                wrong-6,e6,10001111,Ed Lee,9.50
                wrong-7,e7,10002222,Bob Ray,3.00
                """;
        runCommand(4, "pay", writePayees(paidRows + stoppedRows), "--pay-run=a", "--add-rows");
    }

    private String writePayees(String rows) throws IOException {
        return Files.writeString(
                        directory.resolve("payees.csv"),
                        "idempotency_key,account_id,account_number,holder_name,amount,currency,routing_number\n"
                                + rows.replace("\n", ",USD,011000015\n"))
                .toString();
    }

    private void checkDeclaredFileWithUncommonSpellings() throws IOException {
        cancelRun("a", "wrong-a1,aB_0417,9.50\n", "wrong-a2,aB_0418,9.50\n");
        for (String accountId : List.of("AB_0417", "ab-417", "Ab417")) {
            assertRefusal("fixed-a1," + accountId + ",9.75\nfixed-a2,AB-418,9.75\n", "wrong-a1", "--corrects=a");
        }
        runCommand(0, "pay", writePayroll("fixed-a2,AB-418,9.75\n"), "--corrects=a");
        runCommand(0, "pay", writePayroll("next-a1,AB-417,9.50\nnext-a2,aB_0418,9.50\n"));
    }

    private void checkFileInUpperCase() throws IOException {
        cancelRun("b", "wrong-b1,Emp-417,9.50\n", "wrong-b2,Emp-418,9.50\n");
        assertRefusal("fixed-b1,EMP-417,9.50\nfixed-b2,EMP-418,9.75\n", "wrong-b1");
    }

    private void checkRespelledRowBeforeFirstAccountOfRun() throws IOException {
        cancelRun("c", "wrong-c1,cD_01,9.50\n", "wrong-c2,cD_02,9.50\n");
        assertRefusal(
                "fixed-c1,CD-1,9.50\n" + createBatch("other-c%1$d,c%1$d,9.50\n") + "fixed-c2,cD_02,9.75\n", "wrong-c1");
    }

    private void checkRespelledRowAfterSample() throws IOException {
        cancelRun("d", "wrong-d,00517,9.50\n", "");
        assertRefusal(createBatch("other-d%1$d,d%1$d,9.50\n") + "fixed-d,517,9.50\n", "wrong-d");
    }

    private void checkRespelledRowBesideStoredRow() throws IOException {
        cancelRun("f", "wrong-f1,fG_01,9.50\n", "wrong-f2,fG_02,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-f2,fG_02,9.75\n"));
        assertRefusal("fixed-f1,FG-1,9.50\nfixed-f2,fG_02,9.75\n", "wrong-f1");
    }

    private void checkRespelledRowBesideReplacement() throws IOException {
        cancelRun("g", "wrong-g1,gH_01,9.50\n", "wrong-g2,gH_02,9.50\n");
        Path path = Path.of(writePayroll(",fixed-g1,GH-1,9.50\nwrong-g2,fixed-g2,gH_02,9.75\n"));
        Files.writeString(path, "replaces," + Files.readString(path));
        assertThat(runCommand(5, "pay", path.toString()).errorOutput()).contains("what the key wrong-g1 has paid");
    }

    private void checkTwoSpellingsInOneFile() throws IOException {
        cancelRun("h", "wrong-salary-h,h1,9.50\n", "wrong-bonus-h,h1,1.00\n");
        assertRefusal("fixed-salary-h,H1,9.75\nfixed-bonus-h,h1,1.00\n", "wrong-salary-h", "--corrects=h");
    }

    private void checkRespelledEqualWagesInTwoAttempts() throws IOException {
        cancelRun("i", "wrong-salary-i,i1,9.50\n", "wrong-bonus-i,i1,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-bonus-i,I1,9.50\n"), "--corrects=i");
        assertRefusal("fixed-bonus-i,I1,9.50\nfixed-salary-i,I1,9.50\n", "wrong-salary-i", "--corrects=i");
    }

    private void checkTwoWorkersWithSimilarAccountIds() throws IOException {
        cancelRun("j", "wrong-first-j,j-1,9.50\n", "wrong-second-j,j_01,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-second-j,j_01,9.50\n"), "--corrects=j");
    }

    @Test
    void refusesTooLateRowWhileReplicationLags() throws IOException {
        startCluster(createOptions(), "west");
        runCommand(0, "pay", writePayroll("wrong-a,a,9.50\n"), "--pay-run=january", "--wait");
        submitExpenses("a");
        awaitSettlement("a");
        client.openSession().submitPayout(createRequest("b", "after-receipts", 100, null));
        awaitShard(shard ->
                Long.valueOf(122).equals(shard.payoutCount()) && Long.valueOf(0).equals(shard.payoutsAtRisk()));
        cluster.stallReplication(ReplicationScope.ALL);
        runCommand(4, "pay-run", "cancel", "january", "--reason=test", "--yes");

        assertThat(client.openSession()
                        .withMaxStaleness(Duration.ZERO)
                        .lookUpAccountKeys(List.of("a"), 1)
                        .getFirst()
                        .cancelledRunKeys())
                .containsExactly("wrong-a");
        assertRefusal("fixed-a,a,9.50\n", "wrong-a", "--corrects=january");
    }

    private void checkEqualStoppedWagesOfTwoRuns() throws IOException {
        for (String runId : List.of("january", "february", "march")) {
            runCommand(0, "pay", writePayroll(runId + "-a1,a1,9.50\n"), "--pay-run=" + runId, "--wait");
        }
        for (String runId : List.of("january", "february", "march")) {
            runCommand(4, "pay-run", "cancel", runId, "--reason=test", "--yes");
            client.openSession()
                    .submitPayout(createRequest("a2", runId + "-a2", 950, null).withPayRunId(runId));
        }
        runCommand(0, "pay", writePayroll("fixed-a2,a2,9.50\n"), "--pay-run=fixed-a", "--corrects=january");
        runCommand(0, "pay", writePayroll("other-a2,a2,9.50\n"), "--pay-run=other-a");
        assertRefusal("fixed-a1,a1,9.50\n", "february-a1", "--close-run=march");
        assertRefusal("fixed-a1,a1,9.50\n", "march-a1", "--close-run=february");
    }

    private void checkCorrectionWithRepeatedWagesAllowed() throws IOException {
        runCommand(0, "pay", writePayroll("wrong-b1,b1,9.50\n"), "--pay-run=b", "--wait");
        cancelRun("later-b", "later-b1,b1,9.50\nlater-b2,b2,9.50\n", "");
        runCommand(4, "pay-run", "cancel", "b", "--reason=test", "--yes");
        assertRefusal("fixed-b1,b1,9.50\n", "wrong-b1", "--corrects=b");
        assertRefusal("fixed-b1,b1,9.50\n", "wrong-b1", "--corrects=b", "--allow-repeated-wages");
        runCommand(0, "pay", writePayroll("fixed-b2,b2,9.50\n"), "--corrects=b", "--allow-repeated-wages");
    }

    private void checkEvictedCancelledRunKey() throws IOException {
        String stoppedRows = IntStream.range(10, 40)
                .mapToObj("wrong-c%1$d,c,1.%1$d\n"::formatted)
                .collect(Collectors.joining());
        cancelRun("c", "wrong-c,c,9.50\n", stoppedRows);
        String rows = stoppedRows.replace("wrong", "fixed");
        String allRows = "fixed-c,c,9.50\n" + createBatch("other-c%1$d,c%1$d,9.50\n") + rows;
        assertRefusal(allRows, "wrong-c");
        assertRefusal(allRows, "wrong-c", "--corrects=c");
        runCommand(0, "pay", writePayroll(rows), "--corrects=c");
        runCommand(0, "pay", writePayroll("next-c,c,9.50\n"));
    }

    private void checkCancelledFirstFileOfCorrection() throws IOException {
        cancelRun("d", "wrong-d1,d1,9.50\n", "wrong-d2,d2,9.50\nwrong-d3,d3,9.50\nwrong-d4,d4,9.50\n");
        runCommand(0, "pay", writePayroll("first-d2,d2,9.75\n"), "--pay-run=first-d", "--corrects=d", "--wait");
        runCommand(0, "pay", writePayroll("second-d3,d3,9.75\n"), "--pay-run=second-d", "--corrects=d");
        runCommand(4, "pay-run", "cancel", "first-d", "--reason=test", "--yes");
        assertRefusal("final-d1,d1,9.50\n", "wrong-d1");
        assertRefusal("final-d2,d2,9.80\n", "first-d2", "--corrects=d");
        String path = writePayroll("final-d4,d4,9.75\n");
        assertThat(runCommand(0, "pay", path, "--pay-run=final-d", "--corrects=d")
                        .errorOutput())
                .contains("repeat the command with --corrects first-d");
        runCommand(0, "pay", path, "--pay-run=final-d", "--corrects=first-d");
        runCommand(0, "pay", writePayroll("next-d1,d1,9.50\nnext-d2,d2,9.75\n"));
    }

    private void checkRespelledAccountId() throws IOException {
        cancelRun("f", "wrong-salary-f,00417,9.50\n", "wrong-bonus-f,00418,9.50\n");
        String rows = "fixed-salary-f,417,9.50\nfixed-bonus-f,418,9.75\n";
        assertRefusal(rows, "wrong-salary-f");
        assertRefusal(rows, "wrong-salary-f", "--corrects=f");
        runCommand(0, "pay", writePayroll("fixed-bonus-f,418,9.75\n"), "--corrects=f");
        runCommand(0, "pay", writePayroll("next-f,417,9.50\n"));
    }

    private void checkChangedAmountInEarlierBatch() throws IOException {
        cancelRun("g", "wrong-salary-g,g,9.50\n", "wrong-bonus-g,g,1.00\n");
        assertRefusal(
                "fixed-salary-g,g,9.75\n" + createBatch("fixed-g%1$d,g%1$d,9.50\n") + "fixed-bonus-g,g,1.00\n",
                "wrong-salary-g",
                "--corrects=g");
    }

    private void checkUndeclaredFileWithChangedAmounts() throws IOException {
        cancelRun("l", "wrong-l1,l1,9.50\n", "wrong-l2,l2,9.50\n");
        assertRefusal("fixed-l1,l1,9.75\nfixed-l2,l2,9.75\n", "wrong-l1");
        runCommand(0, "pay", writePayroll("next-l1,l1,9.75\n"), "--close-run=l");
    }

    private void checkChangedAmountsOfAStoppedAndATooLateWage() throws IOException {
        cancelRun("m", "wrong-salary-m,m,9.50\n", "wrong-bonus-m,m,1.00\n");
        assertThat(runCommand(5, "pay", writePayroll("fixed-salary-m,m,9.75\nfixed-bonus-m,m,1.25\n"), "--corrects=m")
                        .errorOutput())
                .contains("what the key wrong-salary-m has paid");
        runCommand(0, "pay", writePayroll("fixed-bonus-m,m,1.25\n"), "--corrects=m");
    }

    private void checkLaterPayoutsInFileWithoutStoppedAccount() throws IOException {
        cancelRunBeforeExpenses();
        assertRefusal("fixed-t1,t1,9.50\n", "wrong-t1");
        client.openSession().submitPayout(createRequest("t2", "repair-t2", 950, "wrong-t2"));
        submitExpenses("t2");
        assertRefusal("fixed-t2,t2,9.50\n", "repair-t2");
    }

    private void checkExpensesOfStoppedAccounts() throws IOException {
        cancelRun("a", "wrong-a1,a1,9.50\n", "wrong-a2,a2,9.50\n");
        runCommand(0, "pay", writePayroll("expense-a2,a2,1.20\n"), "--pay-run=expense-a");
        assertRefusal("fixed-a1,a1,9.50\nfixed-a2,a2,9.50\n", "wrong-a1");
    }

    private void checkRepaidStoppedRowAmongRowsCancelledByKey() throws IOException {
        runCommand(0, "pay", writePayroll("wrong-b1,b1,9.50\n"), "--pay-run=b", "--wait");
        submitCancelledPayout(createRequest("b", "wrong-b", 950, null));
        runCommand(4, "pay-run", "cancel", "b", "--reason=test", "--yes");
        client.openSession()
                .submitPayout(createRequest("b2", "wrong-b2", 950, null).withPayRunId("b"));
        runCommand(0, "pay", writePayroll("urgent-b2,b2,9.50\n"), "--pay-run=urgent-b");
        assertRefusal("fixed-b1,b1,9.50\nfixed-b,b,9.50\n", "wrong-b1");
    }

    private void checkNextPeriodAfterLinkedCorrection() throws IOException {
        cancelRun("c", "wrong-c0,c0,9.50\n", "wrong-c1,c1,9.50\nwrong-c2,c2,9.50\nwrong-c3,c3,9.50\n");
        Path path = Path.of(writePayroll("wrong-c1,repair-c1,c1,9.50\n"));
        Files.writeString(path, "replaces," + Files.readString(path));
        runCommand(0, "pay", path.toString(), "--corrects=c");
        runCommand(0, "pay", writePayroll("next-c0,c0,9.50\nnext-c1,c1,9.50\n"));
    }

    private void checkNextPeriodAfterUncorrectedRun() throws IOException {
        cancelRun("d", "wrong-d1,d1,9.50\n", "wrong-d2,d2,9.50\n");
        assertOneQuestion("d");
    }

    private void checkCorrectionBeforeCancellation() throws IOException {
        runCommand(0, "pay", writePayroll("fixed-f2,f2,9.75\n"));
        cancelRun("f", "wrong-f1,f1,9.50\n", "wrong-f2,f2,9.50\n");
        assertOneQuestion("f");
    }

    /** The next period's file is refused with both answers, and the period after it needs no option. */
    private void assertOneQuestion(String runId) throws IOException {
        String rows = "next-%1$s1,%1$s1,9.50\nnext-%1$s2,%1$s2,9.50\n".formatted(runId);
        assertThat(runCommand(5, "pay", writePayroll(rows)).errorOutput())
                .contains("--corrects " + runId, "--close-run " + runId)
                .doesNotContain("Remove the row");
        assertThat(runCommand(0, "pay", writePayroll(rows), "--close-run=" + runId)
                        .output())
                .contains("2 new");
        assertThat(runCommand(0, "pay", writePayroll(rows.replace("next", "later")))
                        .output())
                .contains("2 new");
    }

    private void checkCorrectionWithExactlyStoppedWages() throws IOException {
        cancelRun("g", "wrong-g1,g1,9.50\n", "wrong-g2,g2,9.50\nwrong-g3,g3,9.50\n");
        String rows = "fixed-g2,g2,9.50\nfixed-g3,g3,9.50\n";
        runCommand(0, "pay", writePayroll(rows), "--pay-run=fixed-g");
        assertRefusal(rows + "fixed-g1,g1,9.50\n", "wrong-g1", "--pay-run=fixed-g", "--add-rows");
        runCommand(0, "pay", writePayroll("next-g1,g1,9.50\nnext-g2,g2,9.50\n"));
    }

    private void checkUndeclaredCorrection() throws IOException {
        cancelRun("h", "wrong-h1,h1,9.50\n", "wrong-h2,h2,9.50\n");
        String rows = "fixed-h2,h2,9.75\n";
        assertThat(runCommand(0, "pay", writePayroll(rows)).errorOutput())
                .contains("repeat the command with --corrects h");
        assertRefusal(rows + "fixed-h1,h1,9.75\n", "wrong-h1", "--corrects=h");
        assertRefusal(rows + "fixed-h1,h1,9.50\n", "wrong-h1");
        runCommand(0, "pay", writePayroll(rows), "--corrects=h");
        runCommand(0, "pay", writePayroll("next-h1,h1,9.50\n"));
        assertRefusal("fixed-h1,h1,9.50\n", "wrong-h1", "--corrects=h");
    }

    private void checkCancelledCorrection() throws IOException {
        cancelRun("i", "wrong-i1,i1,9.50\n", "wrong-i2,i2,9.50\n");
        runCommand(0, "pay", writePayroll("second-i2,i2,9.75\n"), "--pay-run=second-i", "--corrects=i", "--wait");
        runCommand(4, "pay-run", "cancel", "second-i", "--reason=test", "--yes");
        assertRefusal("third-i1,i1,9.50\n", "wrong-i1");
        assertRefusal("third-i1,i1,9.50\n", "wrong-i1", "--corrects=second-i");
        runCommand(0, "pay", writePayroll("third-i3,i3,9.50\n"), "--pay-run=third-i", "--corrects=second-i");
        runCommand(0, "pay", writePayroll("next-i1,i1,9.50\nnext-i2,i2,9.75\n"));
    }

    private void checkCorrectionAfterNextPeriod() throws IOException {
        cancelRun("j", "wrong-j1,j1,9.50\n", "wrong-j2,j2,9.50\n");
        runCommand(0, "pay", writePayroll("next-j1,j1,9.50\nnext-j2,j2,9.50\n"), "--allow-repeated-wages");
        assertRefusal("fixed-j1,j1,9.50\nfixed-j2,j2,9.50\n", "wrong-j1");
    }

    private void checkUncancelledRunId() throws IOException {
        runCommand(0, "pay", writePayroll("first-k1,k1,9.50\n"), "--pay-run=k");
        String path = writePayroll("fixed-k1,k1,9.50\n");
        runCommand(5, "pay", path, "--corrects=k");
        runCommand(5, "pay", path, "--close-run=mistyped");
        runCommand(2, "pay", path, "--corrects=k", "--close-run=k");
        assertThat(client.openSession().findPayout("fixed-k1", "k1")).isEmpty();
    }

    private void checkRepaidRowCancelledByKey() throws IOException {
        runCommand(0, "pay", writePayroll("wrong-x1,x1,9.50\n"), "--pay-run=x", "--wait");
        submitCancelledPayout(createRequest("x", "wrong-x", 950, null));
        runCommand(0, "pay", writePayroll("urgent-x,x,9.75\n"));
        runCommand(4, "pay-run", "cancel", "x", "--reason=test", "--yes");
        assertRefusal("fixed-x1,x1,9.50\n", "wrong-x1");
    }

    private void checkWriteOffWithReasonOfCancellation() throws IOException {
        cancelRun("y", "wrong-y1,y1,9.50\n", "wrong-y2,y2,9.50\nwrong-y3,y3,9.50\n");
        runCommand(0, "write-off", "wrong-y2", "--reason=test", "--yes");
        assertRefusal("fixed-y2,y2,9.50\nfixed-y3,y3,9.50\n", "wrong-y2");
        assertThat(runCommand(4, "pay-run", "cancel", "y", "--reason=test", "--yes")
                        .output())
                .contains("wrong-y1", "wrong-y2")
                .doesNotContain("wrong-y3");
    }

    private void checkExpenseBeforeCancellation() throws IOException {
        runCommand(0, "pay", writePayroll("wrong-z1,z1,9.50\n"), "--pay-run=z", "--wait");
        runWhilePaused(() -> {
            client.openSession().submitPayout(createRequest("z", "wrong-z", 950, null));
            client.openSession()
                    .submitPayout(createRequest("z", "expense-z", 120, null).withPayRunId("expenses"));
            runCommand(4, "pay-run", "cancel", "z", "--reason=test", "--yes");
        });
        assertRefusal("fixed-z1,z1,9.50\nfixed-z,z,9.50\n", "wrong-z1");
    }

    private void checkReplacedAmountOfStoppedChain() throws IOException {
        client.openSession().submitPayout(createRequest("s", "salary-s", 950, null));
        awaitSettlement("s");
        submitCancelledPayout(createRequest("s", "bonus-s", 950, null));
        runWhilePaused(() -> {
            client.openSession().submitPayout(createRequest("s", "repair-s", 975, "bonus-s"));
            runCommand(4, "pay-run", "cancel", "s", "--reason=test", "--yes");
        });
        assertRefusal("fixed-salary-s,s,9.50\nfixed-bonus-s,s,9.75\n", "salary-s");
        runCommand(0, "pay", writePayroll("fixed-bonus-s,s,9.75\n"));
    }

    private void checkTooLateRowWithLaterPayouts() throws IOException {
        cancelRunBeforeExpenses();
        assertRefusal("fixed-t1,t1,9.50\nfixed-t2,t2,9.75\n", "wrong-t1");
        runCommand(0, "pay", writePayroll("fixed-t2,t2,9.75\n"), "--corrects=t");
        runCommand(0, "pay", writePayroll("next-t1,t1,9.50\nnext-t2,t2,9.75\n"));
    }

    private void checkTooLateRowBeforeLaterPayoutOfItsRun() throws IOException {
        runCommand(0, "pay", writePayroll("wrong-v1,v1,9.50\n"), "--pay-run=v", "--wait");
        submitExpenses("v1");
        runWhilePaused(() -> {
            client.openSession()
                    .submitPayouts(List.of(
                            createRequest("v1", "bonus-v1", 225, null).withPayRunId("v"),
                            createRequest("v2", "wrong-v2", 950, null).withPayRunId("v")))
                    .forEach(Result::getOrThrow);
            runCommand(4, "pay-run", "cancel", "v", "--reason=test", "--yes");
        });
        assertRefusal("fixed-v1,v1,9.50\nfixed-v2,v2,9.75\n", "wrong-v1");
    }

    private void cancelRunBeforeExpenses() throws IOException {
        cancelRun("t", "wrong-t1,t1,9.50\n", "wrong-t2,t2,9.50\n");
        submitExpenses("t1");
    }

    private void submitExpenses(String accountId) {
        client.openSession()
                .submitPayouts(IntStream.range(0, 120)
                        .mapToObj(index ->
                                createRequest(accountId, "expense-%s-%d".formatted(accountId, index), 100, null))
                        .toList())
                .forEach(Result::getOrThrow);
    }

    private void checkRefusalAfterLinkedCorrection() throws IOException {
        replaceOneOfThreeStoppedRows();
        assertThat(runCommand(5, "pay", writePayroll("fixed-u1,u1,9.50\nfixed-u2,u2,9.50\n"))
                        .errorOutput())
                .contains("what the key repair-u1 has paid", "--close-run u")
                .doesNotContain("Remove the row");
    }

    private void replaceOneOfThreeStoppedRows() throws IOException {
        cancelRun("u", "wrong-u0,u0,9.50\n", "wrong-u1,u1,9.50\nwrong-u2,u2,9.50\nwrong-u3,u3,9.50\n");
        client.openSession().submitPayout(createRequest("u1", "repair-u1", 950, "wrong-u1"));
    }

    private void checkRerunWithoutPayRun() throws IOException {
        cancelRun("a", "wrong-a1,a1,9.50\n", "wrong-a2,a2,9.50\nwrong-a3,a3,9.50\n");
        String stoppedRows = "fixed-a2,a2,9.50\nfixed-a3,a3,9.50\n";
        // An attempt submits only these rows while the shard of a1 is down.
        runCommand(0, "pay", writePayroll(stoppedRows));
        assertRefusal(stoppedRows + "fixed-a1,a1,9.50\n", "wrong-a1");
        runCommand(0, "pay", writePayroll(stoppedRows), "--corrects=a");

        String nextRows = "next-a2,a2,9.50\nnext-a3,a3,9.50\n";
        runCommand(0, "pay", writePayroll(nextRows));
        assertThat(runCommand(0, "pay", writePayroll(nextRows + "next-a1,a1,9.50\n"))
                        .output())
                .contains("1 new, 2 replayed");
    }

    private void checkRowAfterChangedAmounts() throws IOException {
        cancelRun("b", "wrong-b,b,9.50\n", createBatch("wrong-b%1$d,b%1$d,9.50\n"));
        assertRefusal(createBatch("fixed-b%1$d,b%1$d,9.75\n") + "fixed-b,b,9.50\n", "wrong-b");
    }

    private void checkRowAfterUnrelatedRows() throws IOException {
        cancelRun("c", "wrong-c,c,9.50\n", "");
        Path path = Path.of(writePayroll(createBatch(",c%d,9.50\n") + ",c,9.50\n"));
        Files.writeString(path, Files.readString(path).replaceAll("(?m)^(idempotency_key)?,", ""));
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=derived").errorOutput())
                .contains("what the key wrong-c has paid");
    }

    private void checkEqualWagesInTwoBatches() throws IOException {
        cancelRun("d", "wrong-salary-d,d,9.50\n", "wrong-bonus-d,d,9.50\n");
        assertRefusal(
                "fixed-salary-d,d,9.50\n" + createBatch("fixed-d%1$d,d%1$d,9.50\n") + "fixed-bonus-d,d,9.50\n",
                "wrong-salary-d");
    }

    private void checkEqualWagesInTwoAttempts() throws IOException {
        cancelRun("f", "wrong-salary-f,f,9.50\n", "wrong-bonus-f,f,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-bonus-f,f,9.50\n"));
        assertRefusal("fixed-bonus-f,f,9.50\nfixed-salary-f,f,9.50\n", "wrong-salary-f");
    }

    private void checkTooLateReplacement() throws IOException {
        submitCancelledPayout(createRequest("g", "wrong-g", 900, null));
        client.openSession().submitPayout(createRequest("g", "repair-g", 950, "wrong-g"));
        awaitSettlement("g");
        runCommand(4, "pay-run", "cancel", "g", "--reason=test", "--yes");
        assertRefusal("fixed-g,g,9.50\n", "repair-g");
        assertRefusal("fixed-g,g,9.00\n", "repair-g");
    }

    private void checkStoppedReplacement() throws IOException {
        submitCancelledPayout(createRequest("h", "wrong-h", 950, null));
        runWhilePaused(() -> {
            client.openSession().submitPayout(createRequest("h", "repair-h", 950, "wrong-h"));
            runCommand(0, "pay-run", "cancel", "h", "--reason=test", "--yes");
        });
        runCommand(0, "pay", writePayroll("fixed-h,h,9.50\n"), "--wait");
    }

    private void checkReplacementOfEarlierWage() throws IOException {
        submitCancelledPayout(createRequest("i", "earlier-i", 950, null));
        cancelRun("later-i", "wrong-i,i,9.50\n", "");
        client.openSession().submitPayout(createRequest("i", "repair-i", 950, "earlier-i"));
        assertRefusal("fixed-i,i,9.50\n", "wrong-i");
    }

    private void checkSimilarKeyOfCancelledChain() throws IOException {
        submitCancelledPayout(createRequest("j", "wrong-j", 950, null));
        submitCancelledPayout(createRequest("j", "repair-j", 950, "wrong-j"));
        runCommand(0, "pay", writePayroll("WRONG-j,j,9.50\n"), "--wait");
    }

    private void checkAddedRowOfCancelledChain() throws IOException {
        runCommand(0, "pay", writePayroll("first-k1,k1,1.00\n"), "--pay-run=k");
        submitCancelledPayout(createRequest("k", "wrong-k", 950, null));
        submitCancelledPayout(createRequest("k", "repair-k", 950, "wrong-k"));
        runCommand(0, "pay", writePayroll("first-k1,k1,1.00\nfixed-k,k,9.50\n"), "--pay-run=k", "--add-rows", "--wait");
    }

    private void checkPartlyCorrectedRun() throws IOException {
        cancelRun(
                "m",
                "wrong-m,m,9.50\n",
                createBatch("wrong-m%1$d,m%1$d,9.50\n") + createBatch("wrong-n%1$d,n%1$d,9.50\n"));
        List<String> rows = client.openSession().openPayRun("m").listPayouts(PayoutState.CANCELLED).stream()
                .map(payout -> "urgent-%1$s,%1$s,9.50\n".formatted(payout.accountId()))
                .toList();
        runCommand(0, "pay", writePayroll(String.join("", rows.subList(0, 800))));
        assertRefusal("fixed-m,m,9.50\n", "wrong-m");
        runCommand(0, "pay", writePayroll(String.join("", rows.subList(800, 1_200))));
        assertRefusal("fixed-m,m,9.50\n", "wrong-m");
        runCommand(0, "pay", writePayroll(String.join("", rows.subList(1_200, 2_000))), "--corrects=m");
        runCommand(0, "pay", writePayroll("next-m,m,9.50\n"));
    }

    private void checkTwoCancelledRuns() throws IOException {
        runCommand(0, "pay", writePayroll("first-p1,p1,9.50\n"), "--pay-run=first-p", "--wait");
        cancelRun("second-p", "second-p2,p2,9.50\n", "second-p1,p1,9.50\nsecond-p3,p3,9.50\n");
        runCommand(4, "pay-run", "cancel", "first-p", "--reason=test", "--yes");
        assertRefusal("fixed-p1,p1,9.50\nfixed-p3,p3,9.50\n", "first-p1");
    }

    private void checkCancellationsInTwoPeriods() throws IOException {
        cancelRun("january-q", "january-q1,q1,9.50\n", "january-q2,q2,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-january-q2,q2,9.50\n"), "--pay-run=fixed-january-q");
        cancelRun("february-q", "february-q3,q3,9.50\n", "february-q1,q1,9.50\nfebruary-q2,q2,9.50\n");
        runCommand(0, "pay", writePayroll("fixed-february-q1,q1,9.50\nfixed-february-q2,q2,9.50\n"));
    }

    private void checkKeptKeyOfStoppedRow() throws IOException {
        cancelRun("r", "wrong-r1,r1,9.50\n", "wrong-r2,r2,9.50\nwrong-r3,r3,9.50\n");
        String rows = "wrong-r1,r1,9.50\nfixed-r2,r2,9.50\n";
        assertThat(runCommand(5, "pay", writePayroll(rows + "wrong-r3,r3,9.50\n"), "--pay-run=fixed-r", "--add-rows")
                        .errorOutput())
                .contains("wrong-r1 belongs to the pay run r", "wrong-r3 belongs to the pay run r", "error: 2 of ");
        runCommand(0, "pay", writePayroll("fixed-r2,r2,9.50\nfixed-r3,r3,9.50\n"), "--pay-run=fixed-r", "--wait");
        runCommand(0, "pay-run", "show", "fixed-r");
    }

    /** {@code options} select the run of the first row's payout. */
    private void checkAddedRowOutsideRun(String runId, String... options) throws IOException {
        String paidRow = "%1$s-1,%1$s-1,9.50\n".formatted(runId);
        runCommand(
                0,
                Stream.concat(Stream.of("pay", writePayroll(paidRow), "--wait"), Stream.of(options))
                        .toArray(String[]::new));
        String newRow = "%1$s-2,%1$s-2,9.50\n".formatted(runId);

        assertThat(runCommand(5, "pay", writePayroll(paidRow + newRow), "--pay-run=" + runId, "--add-rows")
                        .errorOutput())
                .contains("row 2: its key " + runId + "-1 belongs to ", "error: 1 of ");

        assertThat(client.openSession().findPayout(runId + "-2")).isEmpty();
        runCommand(0, "pay", writePayroll(newRow), "--pay-run=" + runId, "--wait");
        runCommand(0, "pay-run", "show", runId);
    }

    private void checkReplayedRowOutsideRun() throws IOException {
        runCommand(0, "pay", writePayroll("pilot-1,pilot-1,9.50\n"), "--wait");
        runCommand(0, "pay", writePayroll("pilot-2,pilot-2,9.50\n"), "--pay-run=pilot", "--wait");
        String path = writePayroll("pilot-1,pilot-1,9.50\npilot-2,pilot-2,9.50\n");

        assertThat(runCommand(4, "pay", path, "--pay-run=pilot", "--wait").errorOutput())
                .contains("pilot-1 belongs to a payout in no pay run")
                .doesNotContain("pilot-2");
    }

    /** The first attempt only registers the keys. The second lacks {@code --pay-run}, and pays one row. */
    private void checkRegisteredRowOutsideRun() throws IOException {
        client.openSession().openPayRun("partial").registerKeys(List.of("partial-1", "partial-2"), false);
        runCommand(0, "pay", writePayroll("partial-1,partial-1,9.50\n"), "--wait");

        assertThat(runCommand(4, "pay-run", "cancel", "partial", "--reason=test", "--yes")
                        .output())
                .contains("At least 2 rows of the run's files have no payout in it");
        assertThat(runCommand(
                                4,
                                "pay",
                                writePayroll("partial-1,partial-1,9.50\npartial-2,partial-2,9.50\n"),
                                "--pay-run=partial")
                        .errorOutput())
                .contains("partial-1 belongs to a payout in no pay run");
    }

    private void checkCorrectionOfRunWithMissingRow() throws IOException {
        client.openSession().openPayRun("missing").registerKeys(List.of("missing-1"), false);
        runCommand(0, "pay", writePayroll("missing-1,missing-1,9.50\n"), "--wait");
        client.openSession().openPayRun("missing").cancelPayRun("test");

        assertThat(runCommand(5, "pay", writePayroll("repeated-wage,missing-1,9.50\n"), "--corrects=missing")
                        .errorOutput())
                .contains("pay run missing have no payout in it");
        assertThat(client.openSession().findPayout("repeated-wage")).isEmpty();
    }

    private void checkCorrectionOfInterruptedFile() throws IOException {
        client.openSession().openPayRun("unsent").registerKeys(List.of("unsent-1"), false);
        client.openSession().openPayRun("unsent").cancelPayRun("test");
        runCommand(4, "pay", writePayroll("unsent-1,unsent-1,9.50\n"), "--pay-run=unsent");
        runCommand(0, "pay-run", "cancel", "unsent", "--reason=test", "--yes");
        runCommand(0, "pay", writePayroll("corrected-wage,unsent-1,9.50\n"), "--corrects=unsent");
    }

    /** {@code accountId} is also the ID of the request's pay run. */
    private static PayoutRequest createRequest(
            String accountId, String key, long amountMinor, @Nullable String replaces) {
        return new PayoutRequest(key, accountId, amountMinor, "USD", DESTINATION, null, null, replaces, accountId);
    }

    private void submitCancelledPayout(PayoutRequest request) {
        runWhilePaused(() -> {
            client.openSession().submitPayout(request);
            client.openSession().cancelPayout(request.idempotencyKey(), "test");
        });
    }

    private void runWhilePaused(Runnable action) {
        runCommand(0, "outbox", "pause", "--all", "--reason=test");
        try {
            action.run();
        } finally {
            runCommand(0, "outbox", "resume", "--all", "--reason=test");
        }
    }

    private void awaitSettlement(String runId) {
        await().atMost(TIMEOUT)
                .until(() -> client.openSession().openPayRun(runId).getSummary().settled());
    }

    private void cancelRun(String runId, String paidRows, String stoppedRows) throws IOException {
        runCommand(0, "pay", writePayroll(paidRows), "--pay-run=" + runId, "--wait");
        runCommand(4, "pay-run", "cancel", runId, "--reason=test", "--yes");
        if (!stoppedRows.isEmpty()) {
            runCommand(4, "pay", writePayroll(paidRows + stoppedRows), "--pay-run=" + runId, "--add-rows");
        }
    }

    private void assertRefusal(String rows, String paidKey, String... options) throws IOException {
        String[] arguments = Stream.concat(Stream.of("pay", writePayroll(rows)), Stream.of(options))
                .toArray(String[]::new);
        assertThat(runCommand(5, arguments).errorOutput())
                .contains("what the key " + paidKey + " has paid", "error: 1 of ");
    }

    private static String createBatch(String format) {
        return IntStream.range(0, 1_000).mapToObj(format::formatted).collect(Collectors.joining());
    }

    private String writePayroll(String rows) throws IOException {
        return Files.writeString(
                        directory.resolve("payroll.csv"),
                        "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n"
                                + rows.replace("\n", ",USD,011000015,777,Bo\n"))
                .toString();
    }
}
