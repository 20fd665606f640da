package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.PayFileClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that repeats a wage is refused as a whole, and an ordinary payroll is not. */
class InputRulesIT extends AbstractPayFileTest {
    private static final String KEYLESS_HEADER = "account_id,amount,currency,routing_number,account_number,holder_name";

    @ParameterizedTest
    @CsvSource({
        "--pay-run=~january,--pay-run=~january-retry",
        "--pay-run=~january,--batch-size=1",
        "--batch-size=1,--pay-run=~january",
        "--batch-size=1,--batch-size=1"
    })
    void refusesPaidFileUnderOtherKeysWithOrWithoutARun(String firstOption, String secondOption) {
        payRows(0, "first-1,w1,9.50 first-2,w2,8.00", firstOption);
        assertRefusal("repeated_wage", "~first-1", "again-2,w2,8.25 again-1,renamed@w1,9.50", secondOption);
        assertThat(payRows(0, "first-2,w2,8.00 first-1,w1,9.50", firstOption).output())
                .contains("0 new, 2 replayed");
        assertWages("w1=9.50 w2=8.00");
    }

    @Test
    void namesTheRowTheEarlierRunAndTheConfirmation() throws IOException {
        String path = writeFile("January\n" + KEYLESS_HEADER + "\n\n~w1,9.50,USD,011000015,777001,Bo\n");
        runCommand(0, "pay", path, "--pay-run=~january");
        String errorOutput = runCommand(5, "pay", path, "--pay-run=~retry").errorOutput();
        assertThat(errorOutput)
                .contains("row 4: repeated_wage", expandPrefix("~january"), "Nothing was sent", "--period");

        String digest = errorOutput
                .substring(errorOutput.lastIndexOf("--confirm ") + 10)
                .strip();
        assertThat(runCommand(0, "pay", path, "--pay-run=~retry", "--confirm", digest)
                        .output())
                .contains("1 new");
        assertThat(runCommand(0, "pay", path, "--pay-run=~retry", "--confirm", digest)
                        .output())
                .contains("1 replayed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--pay-run=~january", "--batch-size=1"})
    void refusesFileThatHasEachWageUnderTwoKeys(String option) {
        assertRefusal("repeated_wage", "~first-1", "first-1,w1,9.50 first-2,w2,8.00 copy-1,w1,9.50", option);
        payRows(0, "first-1,w1,9.50,checking first-2,w2,8.00 copy-1,w1,9.50,savings", option);
    }

    @Test
    void paysOrdinaryPayrollWithoutAConfirmation() {
        String rows = "%1$s-1,w1,5.00,net %1$s-2,w1,5.00,savings %1$s-3,w2@joint,5.00 %1$s-4,w3@joint,5.00"
                + " %1$s-5,w2@agency,1.00,garnishment %1$s-6,w3@agency,1.00,garnishment";
        payRows(0, rows.formatted("monday"), "--pay-run=~monday", "--period=2027-01-04");
        payRows(0, rows.formatted("tuesday"), "--pay-run=~tuesday", "--period=2027-01-05");
        payRows(0, rows.formatted("bonus"), "--pay-run=~bonus", "--period=2027-01-05", "--run-type=bonus");
        payRows(0, "expense,w1,5.00", "--pay-run=~expense", "--period=2027-01-05", "--run-type=off_cycle");
        assertThat(listPayouts()).hasSize(19);
    }

    @Test
    void refusesSecondRegularRunOfAPeriodAtAnyAmount() {
        payRows(0, "first,w1,9.50", "--pay-run=~january", JANUARY);
        assertRefusal("repeated_wage", "~january", "again,w1,9.75", "--pay-run=~again", JANUARY);
        assertRefusal("repeated_wage", "~january", "again,w1,9.75", "--pay-run=~again", "--period=2027-01-31");
        assertRefusal("repeated_wage", "~january", "again,w1,9.50", "--pay-run=~again");
        payRows(2, "again,w1,9.50", "--pay-run=~again", "--period=2027-02-28..2027-02-01");
        payRows(2, "again,w1,9.50", "--pay-run=~again", "--run-type=bonus");
        assertThat(payRows(5, "first,w1,9.50", "--pay-run=~january", FEBRUARY).errorOutput())
                .contains("period");
    }

    @Test
    void confirmsOnlyTheRowsAndFindingsThatWereShown() {
        payRows(0, "salary,w1,9.50", "--pay-run=~salary");
        String first = formatConfirmation(
                assertRefusal("repeated_wage", "~salary", "first,w1,9.50", "--pay-run=~first", "--dry-run"));
        String second =
                formatConfirmation(assertRefusal("repeated_wage", "~salary", "second,w1,9.50", "--pay-run=~second"));
        assertRefusal("repeated_wage", "~salary", "first,w1,9.50 other,w2,1.00", "--pay-run=~first", first);
        payRows(0, "first,w1,9.50", "--pay-run=~first", first);
        assertRefusal("repeated_wage", "~first", "second,w1,9.50", "--pay-run=~second", second);
        payRows(0, "second,w1,9.50", "--pay-run=~second", "--allow-repeated-wages");
    }

    @Test
    void recordsNothingInADryRun() {
        assertThat(payRows(0, "first,w1,9.50", "--pay-run=~first", "--dry-run").errorOutput())
                .contains("would admit");
        payRows(0, "second,w1,9.50", "--pay-run=~second");
        runCommand(9, "pay-run", "show", "~first");
        assertWages("w1=9.50");
    }

    @Test
    void reportsEveryFindingOfALongFile() throws IOException {
        String rows = createRows("first-%1$d,w%1$d,9.50", 2_500);
        payRows(0, rows);
        assertThat(assertRefusal("repeated_wage", "~first-2499", rows + "again,w2499,9.50")
                        .get("problems")
                        .findValuesAsText("row"))
                .containsOnly("2502");
        assertThat(payRows(5, rows.replace("first", "again")).errorOutput()).contains("2,480 more", "2,500 findings");
        Path report = directory.resolve("findings.csv");
        payRows(5, rows.replace("first", "again"), "--report=" + report);
        assertThat(Files.readAllLines(report)).hasSize(2_501).last().asString().startsWith("2501,");
    }

    /** {@code --allow-repeated-wages} stands for the end of the window. */
    @ParameterizedTest
    @CsvSource({"52,00052", "janpay-1100,Janpay_1100", "x06017x,x6017x", "MÄRZ-b,MARZ-b", "1001,1001.0"})
    void refusesAnotherSpellingOfAPaidKey(String key, String respelledKey) {
        payRows(0, key + ",w1,9.50", "--pay-run=~first");
        String row = respelledKey + ",renamed@w1,9.75";
        assertRefusal("respelled_key", "~" + key, row, "--pay-run=~second", "--allow-repeated-wages");
        assertRefusal(
                "repeated_wage", "~" + key, respelledKey + ",w1,9.50", "--pay-run=~second", "--allow-similar-keys");
        payRows(0, row, "--pay-run=~second", "--allow-similar-keys");
    }

    @ParameterizedTest
    @CsvSource({"MÄRZ-b,MÃ„RZ-b", "2027-01-15,46402", "3-12,12-Mar", "1234567890123456789,1234567890123450000"})
    void refusesKeyThatIsRewrittenBeyondItsSpelling(String key, String rewrittenKey) {
        payRows(0, key + ",w1,9.50", "--pay-run=~first");
        assertRefusal("repeated_wage", "~" + key, rewrittenKey + ",w1,9.50", "--pay-run=~second");
        assertRefusal("changed_run", "", rewrittenKey + ",w1,9.75", "--pay-run=~first", "--allow-repeated-wages");
    }

    @Test
    void acceptsNewKeysOfARunOnlyAsAddedRows() {
        String rows = "june-1,3-12,9.50 june-2,w7,8.00";
        payRows(0, rows, "--pay-run=~june");
        assertThat(assertRefusal("changed_run", "", rows + " june-3,w8,7.00", "--pay-run=~june")
                        .get("problems")
                        .findValuesAsText("row"))
                .containsOnly("4");
        assertRefusal("repeated_wage", "~june-1", "june-x,12-Mar@3-12,9.50", "--pay-run=~june", "--add-rows");
        assertThat(payRows(0, rows + " june-3,w8,7.00", "--pay-run=~june", "--add-rows")
                        .output())
                .contains("1 new, 2 replayed");
        payRows(0, "june-4,w7,8.00,bonus", "--pay-run=~june", "--add-rows", "--allow-repeated-wages");
        assertWages("3-12=9.50 w7=8.00 w7=8.00 w8=7.00");
    }

    @Test
    void refusesDerivedKeysOfAFileThatWasPaidWithItsOwn() {
        String path = writeFile("Invoice," + KEYLESS_HEADER + "\n~inv-1,~u1,9.50,USD,011000015,777002,Ann\n");
        runCommand(0, "pay", path, "--column=idempotency_key=Invoice");
        assertThat(runCommand(5, "pay", path, "--pay-run=~october").errorOutput())
                .contains("\"Invoice\"");
        assertThat(runCommand(5, "pay", path, "--pay-run=~october", "--ignore-column=Invoice")
                        .errorOutput())
                .contains(expandPrefix("~inv-1"));
    }

    @Test
    void admitsOnlyOneOfTwoConcurrentSpellings() throws Exception {
        payRows(0, "early,early,1.00", "--pay-run=~may");
        assertThat(Tasks.runAll(
                        List.of("004%1$02d,004%1$02d@w%1$d,9.50", "4%1$02d,4%1$02d@w%1$d,9.50"),
                        2,
                        format -> payRows(createRows(format, 20), "--pay-run=~may", "--add-rows")
                                .exitCode()))
                .containsExactlyInAnyOrder(0, 5);
        assertThat(listPayouts()).hasSize(21);
    }

    /** The steps are the declaration, two uploads, the seal and two submissions. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void paysEachWorkerOnceAfterAClientIsKilled(int completedStepCount) {
        String rows = "may-1,00533,9.50 may-2,00534,9.50";
        List<PayoutRequest> requests = createRequests("~may", rows);
        Session session = client.openSession();
        PayFileClient file = session.declarePayFile(new PayFileRequest(expandPrefix("~may")));
        List<Runnable> steps = List.of(
                () -> file.addRows(0, requests.subList(0, 1)),
                () -> file.addRows(1, requests.subList(1, 2)),
                () -> file.sealFile(2, null),
                () -> session.submitPayout(requests.get(0)),
                () -> session.submitPayout(requests.get(1)));
        steps.subList(0, completedStepCount - 1).forEach(Runnable::run);
        if (completedStepCount >= 4) {
            assertRefusal("repeated_wage", "~may-2", "may-x,534@00534,9.50", "--pay-run=~may", "--add-rows");
        }

        payRows(0, rows, "--pay-run=~may", "--wait");
        // The first client was only stalled.
        steps.subList(completedStepCount - 1, steps.size()).forEach(Runnable::run);

        assertWages("00533=9.50 00534=9.50");
        runCommand(0, "pay-run", "show", "~may");
    }

    @Test
    void refusesStalledSubmissionOfAWageThatAnAddedRowHasPaid() {
        client.openSession().openPayRun(expandPrefix("~may")).registerKeys(List.of(expandPrefix("~00533")), false);
        payRows(0, "533,533@w,9.50", "--pay-run=~may", "--add-rows");
        client.openSession().submitPayouts(createRequests("~may", "00533,00533@w,9.50"));
        assertWages("w=9.50");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 1_000})
    void checksEachRunOfAnSdkCallAsOneFile(int batchSize) {
        payRows(0, "first-4,w4,9.50", "--pay-run=~first");
        List<PayoutRequest> requests =
                new ArrayList<>(createRequests("~again", createRows("again-%1$d,w%1$d,9.50", 5)));
        requests.addAll(1, createRequests("~other", "other-1,x1,1.00 other-2,x2,0.00 other-3,x3,3.00"));
        try (PayoutdbClient batchClient =
                new PayoutdbClient(createClientOptions().setBatchSize(batchSize))) {
            Session session = batchClient.openSession();
            List<Result> results = session.submitPayouts(requests);

            assertThat(results)
                    .map(result -> result.error() == null ? 0 : result.error().status())
                    .containsExactly(409, 0, 400, 0, 409, 409, 409, 409);
            assertThat(results.getFirst().error().outcome()).isEqualTo(Outcome.NOT_COMMITTED);
            assertThat(session.openPayFile(results.getFirst().error().payFileId()).listFindings().stream())
                    .map(Finding::idempotencyKey)
                    .containsExactly(expandPrefix("~again-4"));
            session.submitPayouts(createRequests("~other", createRows("later-%1$d,y%1$d,2.00", 3)))
                    .forEach(Result::getOrThrow);
        }
        assertWages("w4=9.50 x1=1.00 x3=3.00 y0=2.00 y1=2.00 y2=2.00");
    }

    @Test
    void saysWhetherARunHadAControlTotal() throws IOException {
        payRows(0, "a,w1,9.50", "--pay-run=~unchecked", "--wait");
        payRows(0, "b,w2,9.50", "--pay-run=~checked", "--wait", "--expect-total=9.50");
        assertThat(runCommand(0, "pay-run", "show", "~unchecked").output())
                .contains("is fully paid", "Control total: none");
        assertThat(runCommand(0, "pay-run", "show", "~checked", "--json")
                        .parseJson()
                        .get("control_total")
                        .asText())
                .isEqualTo("verified");
    }

    @Test
    void replaysStoredPayoutThatTheFileRulesWouldNotCreate() {
        String path = writeFile("idempotency_key," + KEYLESS_HEADER + "\n~k,~w1,9.50,USD,011000015,777003,Z?e\n");
        assertThat(runCommand(5, "pay", path).errorOutput()).contains("question mark");
        client.openSession()
                .submitPayout(new PayoutRequest(
                        expandPrefix("~k"),
                        expandPrefix("~w1"),
                        950,
                        "USD",
                        new Destination("011000015", "777003", "Z?e")));
        assertThat(runCommand(0, "pay", path).output()).contains("1 replayed");
    }

    @Test
    void readsTheReplacedKeyOfAnExport() {
        String cells = ",~m1,9.50,USD,011000015,777004,Ann\n";
        String header = "replaces,idempotency_key," + KEYLESS_HEADER + "\n";
        runWhilePaused(() -> {
            runCommand(0, "pay", writeFile(header + ",7-m" + cells));
            runCommand(0, "cancel", "7-m", "--reason=test", "--yes");
        });
        runCommand(0, "pay", writeFile(header + "'7-m,~corrected" + cells));
        assertThat(client.openSession().findPayout("7-m").orElseThrow().replacedBy())
                .isEqualTo(expandPrefix("~corrected"));
    }

    @Test
    void leavesTheKeyOfARefusedRequestUnused() {
        Session session = client.openSession();
        assertThatThrownBy(() -> session.submitPayout(
                        new PayoutRequest("k ", "w1", 100, "USD", AbstractCommandTest.DESTINATION)))
                .hasMessageStartingWith("invalid_request: idempotency_key must not start or end with a space");
        List<Result> results = session.submitPayouts(List.of(
                new PayoutRequest("k", "mistyped", 9_000_000_000_000_000L, "USD", AbstractCommandTest.DESTINATION),
                new PayoutRequest("k", "w1", 100, "DEM", AbstractCommandTest.DESTINATION),
                new PayoutRequest("k", "w1", 100, "USD", AbstractCommandTest.DESTINATION)));
        assertThat(results.subList(0, 2))
                .allMatch(result -> result.error().outcome() == Outcome.NOT_COMMITTED)
                .map(result -> result.error().field())
                .containsExactly("amount_minor", "currency");
        assertThat(results.getLast().getOrThrow().replayed()).isFalse();
    }

    @Test
    void refusesTokenFromTheFuture() throws IOException {
        PayoutRequest request = createRequests("k,w1,1.00").getFirst();
        Payout.Commit commit = client.openSession().submitPayout(request).commit();
        JsonNode topology = new ObjectMapper()
                .readTree(new ClusterDirectory(cluster.getDirectory())
                        .getTopologyFile()
                        .toFile());
        SessionToken empty = SessionToken.createEmpty(topology.get("cluster_id").asText());
        for (SessionToken token : List.of(
                empty.advance(commit.shard(), commit.epoch(), 1_000_000),
                empty.advance(commit.shard(), commit.epoch() + 50, 1))) {
            Session session = client.openSession(token.encode());
            assertThatThrownBy(() -> session.findPayout(request.idempotencyKey()))
                    .hasMessageStartingWith("invalid_token");
            assertThatThrownBy(() ->
                            session.submitPayout(createRequests("later,w1,1.00").getFirst()))
                    .hasMessageStartingWith("invalid_token");
        }
    }
}
