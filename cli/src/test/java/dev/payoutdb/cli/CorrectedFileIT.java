package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
                this::checkEqualWagesInTwoAttempts);
    }

    private void checkRerunWithoutPayRun() throws IOException {
        cancelRun("a", "wrong-a1,a1,9.50\n", "wrong-a2,a2,9.50\nwrong-a3,a3,9.50\n");
        String stoppedRows = "fixed-a2,a2,9.50\nfixed-a3,a3,9.50\n";
        // An attempt submits only these rows while the shard of a1 is down.
        runCommand(0, "pay", writePayroll(stoppedRows));
        assertRefusal(stoppedRows + "fixed-a1,a1,9.50\n", "wrong-a1");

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

    private void cancelRun(String runId, String paidRows, String stoppedRows) throws IOException {
        runCommand(0, "pay", writePayroll(paidRows), "--pay-run=" + runId, "--wait");
        runCommand(4, "pay-run", "cancel", runId, "--reason=test", "--yes");
        if (!stoppedRows.isEmpty()) {
            runCommand(4, "pay", writePayroll(paidRows + stoppedRows), "--pay-run=" + runId, "--add-rows");
        }
    }

    private void assertRefusal(String rows, String paidKey) throws IOException {
        assertThat(runCommand(5, "pay", writePayroll(rows)).errorOutput())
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
