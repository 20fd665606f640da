package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class InputRulesIT extends AbstractCommandTest {
    private static final String HEADER =
            "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n";

    @Test
    void refusesInputThatWouldPayWrongly() throws IOException {
        startCluster(createOptions(), "east");
        checkRefusalLeavesKeyUnused();
        checkFutureTokens();
        checkOtherSpellingOfPaidKey();
        checkRewrittenAccountId();
        checkRewrittenKeys();
        checkAddedRows();
        checkFileThatLaterFileHasPaid();
        checkKeyBuiltFromRewrittenAccountId();
        checkRewrittenKeyOfOldPayout();
        checkUnmappedKeyColumn();
        checkMarkedReplacedKey();
        checkAddedRowBesideReplacement();
        checkFileInCapitals();
    }

    @Test
    void refusesRepeatedWagesAnywhereInALongFile() throws IOException {
        startCluster(createOptions(), "east");
        checkRetypedKeyAfterTheSample();
        checkTooLateRowsOfCancelledRun();
        checkCancelledRunThatStoppedNothing();
    }

    @Test
    @ExpectedToFail(
            value = "A file under a mistaken run ID equals the next period's equal wages",
            withExceptions = AssertionError.class)
    void refusesPaidFileUnderAnotherRunId() throws IOException {
        startCluster(createOptions(), "east");
        String path = writeKeylessPayroll("w1,9.50,USD,011000015,777,Bo\n");
        runCommand(0, "pay", path, "--pay-run=january");
        runCommand(5, "pay", path, "--pay-run=january-retry");
    }

    @Test
    @ExpectedToFail(
            value = "A shard does not check a submission against the manifest's version",
            withExceptions = AssertionError.class)
    void paysWorkerOnceIfStalledSubmissionArrivesAfterAddedRow() throws IOException {
        startCluster(createOptions(), "east");
        client.openSession().openPayRun("may").registerKeys(List.of("may:00533"), false);
        runCommand(
                "pay",
                writeKeylessPayroll("533,9.50,USD,011000015,000123456789,Zoë Example\n"),
                "--pay-run=may",
                "--add-rows");
        // The first command sent this batch before the manifest changed.
        client.openSession()
                .submitPayouts(
                        List.of(new PayoutRequest("may:00533", "00533", 950, "USD", DESTINATION).withPayRunId("may")));
        assertThat(client.openSession().openPayRun("may").listPayouts(null).stream())
                .hasSize(1);
    }

    private void checkRetypedKeyAfterTheSample() throws IOException {
        String rows = createRows("janpay-%1$d,%1$05d,9.50,USD,011000015,555%1$d,Ann\n", 1_200);
        runCommand(0, "pay", writePayroll(rows + "janpay-06017x,06017,9.50,USD,011000015,123,Bo\n"));
        assertThat(runCommand(5, "pay", writePayroll(rows.replace("janpay-1100,", "Janpay_1100,")))
                        .errorOutput())
                .contains("row 1102: its key Janpay_1100 would pay again what the key janpay-1100 has paid");
        assertThat(runCommand(5, "pay", writePayroll(rows + "janpay-6017x,6017,9.50,USD,011000015,123,Bo\n"))
                        .errorOutput())
                .contains("row 1202: its key janpay-6017x would pay again what the key janpay-06017x has paid");
        String nextRows = rows.replace("janpay-", "febpay-");
        assertThat(runCommand(5, "pay", writePayroll(nextRows.replace("febpay-1100,", "JANpay-1100,")))
                        .errorOutput())
                .contains("1 of 1,200 rows are invalid");
        assertThat(runCommand(0, "pay", writePayroll(nextRows)).output()).contains("1,200 new");
    }

    private void checkTooLateRowsOfCancelledRun() throws IOException {
        String stoppedRows = createRows("s%1$d,9.50,USD,011000015,555%1$d,Ann\n", 1_200);
        String allRows = stoppedRows + "late,9.50,USD,011000015,777,Bo\n";
        String addedRow = "forgotten,9.50,USD,011000015,778,Cy\n";
        runCommand(
                0,
                "pay",
                writeKeylessPayroll("late,9.50,USD,011000015,777,Bo\n" + addedRow),
                "--pay-run=wrong",
                "--wait");
        runCommand(4, "pay-run", "cancel", "wrong", "--reason=test", "--yes");
        runCommand(4, "pay", writeKeylessPayroll(allRows), "--pay-run=wrong", "--add-rows");

        assertThat(runCommand(5, "pay", writeKeylessPayroll(allRows), "--pay-run=corrected")
                        .errorOutput())
                .contains(
                        "row 1202: does this file correct the cancelled pay run wrong?",
                        "its key corrected:late would pay again what the key wrong:late has paid")
                .contains("1 of 1,201 rows are invalid");
        runCommand(0, "pay", writeKeylessPayroll(stoppedRows), "--pay-run=corrected");
        assertThat(runCommand(
                                0,
                                "pay",
                                writeKeylessPayroll("late,9.50,USD,011000015,777,Bo\n" + stoppedRows),
                                "--pay-run=next")
                        .output())
                .contains("1,201 new");
        runCommand(0, "pay", writeKeylessPayroll(addedRow), "--pay-run=next", "--add-rows");
    }

    private void checkCancelledRunThatStoppedNothing() throws IOException {
        String path = writeKeylessPayroll("fast,9.50,USD,011000015,777,Bo\n");
        runCommand(0, "pay", path, "--pay-run=sent", "--wait");
        runCommand(4, "pay-run", "cancel", "sent", "--reason=test", "--yes");
        runCommand(5, "pay", path, "--pay-run=again");
        runCommand(0, "pay", path, "--pay-run=again", "--allow-repeated-wages");
        runCommand(5, "pay", path, "--pay-run=later");
        runCommand(0, "pay", path, "--pay-run=again", "--close-run=sent");
        runCommand(0, "pay", path, "--pay-run=later");
    }

    private static String createRows(String format, int rowCount) {
        return IntStream.range(0, rowCount).mapToObj(format::formatted).collect(Collectors.joining());
    }

    private String writeKeylessPayroll(String rows) throws IOException {
        return Files.writeString(directory.resolve("payroll.csv"), HEADER.replace("idempotency_key,", "") + rows)
                .toString();
    }

    private void checkRefusalLeavesKeyUnused() {
        Session session = client.openSession();
        assertThatThrownBy(() -> session.submitPayout(new PayoutRequest("k ", "w1", 100, "USD", DESTINATION)))
                .hasMessageStartingWith("invalid_request: idempotency_key must not start or end with a space");
        List<Result> results = session.submitPayouts(List.of(
                new PayoutRequest("k", "mistyped", 9_000_000_000_000_000L, "USD", DESTINATION),
                new PayoutRequest("k", "w1", 100, "DEM", DESTINATION),
                new PayoutRequest("k", "w1", 100, "USD", DESTINATION)));
        assertThat(results.subList(0, 2))
                .allMatch(result -> result.error().outcome() == Outcome.NOT_COMMITTED)
                .map(result -> result.error().field())
                .containsExactly("amount_minor", "currency");
        assertThat(results.getLast().getOrThrow().replayed()).isFalse();
    }

    private void checkFutureTokens() throws IOException {
        Payout.Commit commit =
                client.openSession().findPayout("k").orElseThrow().commit();
        SessionToken empty = SessionToken.createEmpty(new ObjectMapper()
                .readTree(new ClusterDirectory(cluster.getDirectory())
                        .getTopologyFile()
                        .toFile())
                .get("cluster_id")
                .asText());
        for (SessionToken token :
                List.of(empty.advance(0, commit.epoch(), 1_000_000), empty.advance(0, commit.epoch() + 50, 1))) {
            Session session = client.openSession(token.encode());
            assertThatThrownBy(() -> session.findPayout("k")).hasMessageStartingWith("invalid_token");
            assertThatThrownBy(() -> session.submitPayout(new PayoutRequest("later", "w1", 100, "USD", DESTINATION)))
                    .hasMessageStartingWith("invalid_token");
        }
    }

    private void checkOtherSpellingOfPaidKey() throws IOException {
        runCommand(0, "pay", writePayroll("52,w52,9.50,USD,011000015,123,Ann\n"));
        assertThat(runCommand(5, "pay", writePayroll("00052,w52,9.50,USD,011000015,123,Ann\n"), "--pay-run=may")
                        .errorOutput())
                .contains("row 2: its key 00052 would pay again what the key 52 has paid");
        assertThat(client.openSession().findPayout("00052")).isEmpty();
    }

    private void checkRewrittenAccountId() throws IOException {
        String header = HEADER.replace("idempotency_key,", "");
        Path path = Files.writeString(
                directory.resolve("june.csv"),
                header + "3-12,9.50,USD,011000015,123,Ann\nw7,8.00,USD,011000015,124,Bo\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=june", "--wait")
                        .output())
                .contains("2 new", "2 paid");
        String original = Files.readString(path);
        Files.writeString(path, original.replace("3-12", "12-Mar"));
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=june").errorOutput())
                .contains("row 2: ", "june:12-Mar")
                .doesNotContain("row 3");
        assertThat(client.openSession().findPayout("june:12-Mar")).isEmpty();
        Files.writeString(path, original + "w8,7.00,USD,011000015,125,Cy\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=june", "--add-rows")
                        .output())
                .contains("1 new, 2 replayed");

        runCommand(0, "outbox", "pause", "--all", "--reason=test");
        assertThat(runCommand(4, "pay", path.toString(), "--pay-run=july", "--wait", "--wait-timeout=0")
                        .output())
                .contains("3 pending");
    }

    private void checkRewrittenKeys() throws IOException {
        List<List<String>> cases = List.of(
                List.of("2027-01-15-a", "'2027-01-15-a", "2027-02-15-a"),
                List.of("MÄRZ-b", "MÃ„RZ-b", "MAI-b"),
                List.of("1001", "1001.0", "2001"));
        for (List<String> keys : cases) {
            String cells = ",r%d,9.50,USD,011000015,123,Ann\n".formatted(cases.indexOf(keys));
            runCommand(0, "pay", writePayroll(keys.get(0) + cells));
            assertThat(runCommand(5, "pay", writePayroll(keys.get(1) + cells), "--pay-run=august")
                            .errorOutput())
                    .contains("would pay again what the key " + keys.get(0));
            assertThat(runCommand(0, "pay", writePayroll(keys.get(2) + cells)).output())
                    .contains("1 new");
        }
    }

    private void checkAddedRows() throws IOException {
        String header = HEADER.replace("idempotency_key,", "split,");
        String paidRows =
                ",00417,9.50,USD,011000015,5550001,Ann\n,4-11,9.50,USD,011000015,5550002,Bo Li\n,a3,9.50,USD,011000015,5550003,Cy\n";
        String lateHire = ",a4,9.50,USD,011000015,5550004,Dee\n";
        Path path = Files.writeString(directory.resolve("added.csv"), header + paidRows);
        runCommand(0, "pay", path.toString(), "--pay-run=september");
        Files.writeString(
                path,
                header
                        + ",417,9.75,USD,011000015,5550009,Anne\n,46488,9.75,USD,011000015,5550002,Li Bo\nsalary,a3,9.50,USD,011000015,5550003,Cy\n"
                        + lateHire);
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=september", "--add-rows")
                        .errorOutput())
                .contains("key september:00417 has paid", "key september:4-11 has paid", "key september:a3 has paid")
                .doesNotContain("row 5");
        Files.writeString(path, header + lateHire + "bonus,a3,2.00,USD,011000015,5550003,Cy\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=september", "--add-rows")
                        .output())
                .contains("2 new");
        Files.writeString(path, header + paidRows + "bonus,00417,9.50,USD,011000015,5550001,Ann\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=september", "--add-rows")
                        .output())
                .contains("1 new, 3 replayed");
    }

    private void checkFileThatLaterFileHasPaid() throws IOException {
        client.openSession().openPayRun("november").registerKeys(List.of("november:00533"), false);
        String text = HEADER.replace("idempotency_key,", "") + "00533,9.50,USD,011000015,5550533,Ann\n";
        Path path = Files.writeString(directory.resolve("november.csv"), text.replace("00533", "533"));
        runCommand(0, "pay", path.toString(), "--pay-run=november", "--add-rows");
        Files.writeString(path, text);
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=november").errorOutput())
                .contains("key november:533 has paid");
    }

    private void checkKeyBuiltFromRewrittenAccountId() throws IOException {
        runCommand(0, "pay", writePayroll("acme-00644,00644,9.50,USD,011000015,123,Ann\n"));
        assertThat(runCommand(5, "pay", writePayroll("acme-644,644,9.50,USD,011000015,123,Ann\n"))
                        .errorOutput())
                .contains("key acme-00644 has paid");
    }

    private void checkRewrittenKeyOfOldPayout() throws IOException {
        for (int week = 0; week < 30; week++) {
            client.openSession().submitPayout(new PayoutRequest("week-" + week, "weekly", 950, "USD", DESTINATION));
        }
        assertThat(runCommand(5, "pay", writePayroll("WEEK-0,weekly,9.50,USD,011000015,123,Ann\n"))
                        .errorOutput())
                .contains("key week-0 has paid");
        runCommand(0, "pay", writePayroll("WEEK-0,weekly,9.50,USD,011000015,123,Ann\n"), "--allow-similar-keys");
    }

    private void checkUnmappedKeyColumn() throws IOException {
        Path path = Files.writeString(
                directory.resolve("invoices.csv"),
                HEADER.replace("idempotency_key", "Invoice") + "inv-1,u1,9.50,USD,011000015,123,Ann\n");
        runCommand(0, "pay", path.toString(), "--column=idempotency_key=Invoice");
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=october").errorOutput())
                .contains("the ignored column invoice has inv-1");
    }

    private void checkMarkedReplacedKey() throws IOException {
        runCommand(0, "pay", writePayroll("7-m,m1,9.50,USD,011000015,123,Ann\n"));
        runCommand(0, "cancel", "7-m", "--reason=test", "--yes");
        Path path = Files.writeString(
                directory.resolve("corrected.csv"),
                "replaces," + HEADER + "'7-m,corrected,m1,9.50,USD,011000015,124,Ann\n");
        runCommand(0, "pay", path.toString());
        assertThat(client.openSession().findPayout("7-m").orElseThrow().replacedBy())
                .isEqualTo("corrected");
    }

    private void checkAddedRowBesideReplacement() throws IOException {
        runCommand(0, "pay", writePayroll("first,c1,9.50,USD,011000015,123,Ann\n"), "--pay-run=december");
        client.openSession().cancelPayout("first", "test");
        client.openSession()
                .submitPayout(new PayoutRequest("second", "c1", 975, "USD", DESTINATION, null, null, "first"));
        assertThat(runCommand(
                                5,
                                "pay",
                                writePayroll("third,c1,9.75,USD,011000015,123,Ann\n"),
                                "--pay-run=december",
                                "--add-rows")
                        .errorOutput())
                .contains("key second has paid");
        assertThat(runCommand(
                                4,
                                "pay",
                                writePayroll("first,c1,9.50,USD,011000015,123,Ann\n"),
                                "--wait",
                                "--wait-timeout=0")
                        .output())
                .contains("9.75");
    }

    private void checkFileInCapitals() throws IOException {
        runCommand(0, "pay", writePayroll("Acme-x5,x5,9.50,USD,011000015,123,Ann\n"));
        runCommand(5, "pay", writePayroll("ACME-X5,X5,9.50,USD,011000015,123,ANN\n"));
        runCommand(0, "pay", writePayroll("Acme-X5,X5,9.50,USD,011000015,124,Bo\n"));
    }

    private String writePayroll(String rows) throws IOException {
        return Files.writeString(directory.resolve("payroll.csv"), HEADER + rows)
                .toString();
    }
}
