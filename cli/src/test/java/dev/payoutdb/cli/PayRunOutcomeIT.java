package dev.payoutdb.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a run's sums and its cancellation say about its rows, on two shards of real processes. */
class PayRunOutcomeIT extends AbstractCommandTest {
    @Test
    void reportsEveryRowThatIsNotPaid() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        countRowsOfSeveralFiles();
        refuseRowsThatWouldHideAnInterruptedFile();
        countReplacementRowsOfAFile();
        followReplacementsOfARepeatedFile();
        countNoRejectedKeyOfAddedRows();
        reportUndecidedRowsOfACancelledRun();
        reportAnUnavailableShard();
    }

    @Test
    void paysNoCorrectionWhileTheCancellationHasMissedAShard() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        ShardMap shardMap = new ShardMap(2);
        int otherShard = 1 - shardMap.getHomeShard(Employers.DEFAULT);
        String accountId = findName("worker", name -> shardMap.getAccountShard(name) == otherShard);
        String correctedKey = findName("corrected", name -> shardMap.getClaimShard(name) != otherShard);
        killNodes(otherShard);
        runCommand(6, "pay", writeOneRow("wrong-1", accountId), "--pay-run=wrong", "--retry-timeout=2");
        runCommand(6, "pay-run", "cancel", "wrong", "--reason=test", "--yes", "--allow-unknown", "--retry-timeout=2");
        assertThat(runCommand("pay", writeOneRow(correctedKey, accountId), "--retry-timeout=2")
                        .exitCode())
                .isIn(5, 6);
        cluster.start(listNodes(otherShard));
        await().atMost(TIMEOUT).until(() -> runCommand("payout", correctedKey).exitCode() == 9);

        String[] correction = {"pay", writeOneRow(correctedKey, accountId), "--pay-run=fixed", "--corrects=wrong"};
        assertThat(runCommand(5, "pay", correction[1]).errorOutput()).contains("cancelled_run", "--corrects wrong");
        assertThat(runCommand(5, correction).errorOutput()).contains("pay-run cancel");
        runCommand("pay-run", "cancel", "wrong", "--reason=test", "--yes");
        runCommand(0, correction);
        runCommand(4, "pay", writeOneRow("wrong-1", accountId), "--pay-run=wrong");

        assertThat(client.openSession().findPayout("wrong-1").orElseThrow().state())
                .isEqualTo(PayoutState.CANCELLED);
    }

    private static String findName(String prefix, Predicate<String> condition) {
        return Stream.iterate("a", suffix -> suffix + "a")
                .map(suffix -> prefix + "-" + suffix)
                .filter(condition)
                .findFirst()
                .orElseThrow();
    }

    private String writeOneRow(String key, String accountId) throws IOException {
        List<String> lines = List.of(
                "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name",
                key + "," + accountId + ",9.50,USD,011000015,777,Bo");
        return Files.write(directory.resolve("one-row.csv"), lines).toString();
    }

    private void countRowsOfSeveralFiles() {
        PayRunClient run = client.openSession().openPayRun("files");
        run.registerKeys(List.of("files-1", "files-2", "files-3"), false);
        run.registerKeys(List.of("files-4"), true);
        List.of("files-1", "files-2", "files-4").forEach(key -> submitPayout("files", key, null));
        assertMissingCount(run, 1);
        submitPayout("files", "files-unlisted", null);
        assertMissingCount(run, 1);
        submitPayout("files", "files-3", null);
        assertMissingCount(run, 0);
    }

    private void refuseRowsThatWouldHideAnInterruptedFile() {
        PayRunClient run = client.openSession().openPayRun("killed");
        AtomicInteger passCount = new AtomicInteger();
        // The third pass over the keys is their upload.
        Iterable<String> failingKeys = () -> {
            checkState(passCount.incrementAndGet() < 3, "Simulated crash");
            return List.of("killed-1").iterator();
        };
        assertThatThrownBy(() -> run.registerKeys(failingKeys, false)).hasMessage("Simulated crash");
        assertThatThrownBy(() -> run.registerKeys(List.of("killed-2"), true)).hasMessageContaining("was interrupted");

        run.registerKeys(List.of("killed-1"), false);
        run.registerKeys(List.of("killed-2"), true);
        submitPayout("killed", "killed-2", null);
        assertMissingCount(run, 1);
    }

    private void reportAnUnavailableShard() {
        int shard = client.openSession()
                .lookUpPayouts(List.of("files-1"))
                .getFirst()
                .getOrThrow()
                .commit()
                .shard();
        assertThat(runCommand(0, "pay-run", "find", "ILES").output()).containsPattern("(?m)^files +\\d+ +\\d+ +no");
        killNodes(1 - shard);
        assertThat(runCommand(6, "pay-run", "find", "--retry-timeout=2").output())
                .contains("files");
        assertThat(runCommand(6, "pay-run", "list", "files", "--retry-timeout=2")
                        .output())
                .contains("files-4");
        killNodes(shard);
        runCommand(6, "reissue", "files-1", "--yes", "--retry-timeout=2");
        runCommand(6, "write-off", "files-1", "--reason=test", "--yes", "--retry-timeout=2");
    }

    private void killNodes(int shard) {
        cluster.kill(listNodes(shard));
    }

    private String[] listNodes(int shard) {
        return cluster.getClusterFile().processes().stream()
                .map(ClusterProcess::name)
                .filter(name -> name.startsWith("node-" + shard + "-"))
                .toArray(String[]::new);
    }

    private void countReplacementRowsOfAFile() {
        PayRunClient run = client.openSession().openPayRun("replaced");
        run.registerKeys(List.of("replaced-1", "replaced-2"), false);
        runWhilePaused(() -> List.of("replaced-1", "replaced-2").forEach(key -> {
            submitPayout("replaced", key, null);
            client.openSession().cancelPayout(key, "test");
        }));
        run.registerKeys(List.of("replaced-1", "replaced-2", "corrected-1"), true);
        submitPayout("replaced", "corrected-1", "replaced-1");
        submitPayout("replaced", "corrected-2", "replaced-2");
        assertMissingCount(run, 0);
    }

    private void followReplacementsOfARepeatedFile() throws Exception {
        Path file = Files.writeString(directory.resolve("wages.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                chain-1,worker,7.00,USD,011000015,5550199876,Zoe Example
                """);
        Path report = directory.resolve("report.csv");
        runWhilePaused(() -> {
            runCommand(0, "pay", file.toString(), "--period=2027-01-01..2027-01-31");
            client.openSession().cancelPayout("chain-1", "test");
            submitPayout("chain", "chain-2", "chain-1");
            runCommand(0, "pay", file.toString());
            client.openSession().cancelPayout("chain-2", "test");
            assertThat(runCommand(4, "pay", file.toString(), "--report=" + report)
                            .errorOutput())
                    .contains("will not be paid: 1");
        });
        assertThat(Files.readAllLines(report)).last().asString().startsWith("2,\"chain-2\",cancelled,");
    }

    private void countNoRejectedKeyOfAddedRows() throws Exception {
        PayRunClient run = client.openSession().openPayRun("added");
        payAddedRows(0, "added-1,1.00,\n");
        assertThat(payAddedRows(5, "added-2,2.00,\nadded-3,1.00,added-1\n")).contains("added-3 cannot replace added-1");
        assertThat(client.openSession().findPayout("added-2")).isEmpty();
        assertMissingCount(run, 0);
        payAddedRows(5, "added-4,4.00,\nfiles-1,5.00,\n");
        assertThat(payAddedRows(5, "added-4,4.00,\nfiles-1,1.00,\n")).contains("belongs to the pay run files");
        payAddedRows(0, "added-4,4.00,\n");
        assertMissingCount(run, 0);
    }

    private String payAddedRows(int expectedExitCode, String rows) throws IOException {
        Path file = Files.writeString(
                directory.resolve("added.csv"),
                "idempotency_key,amount,replaces,account_id,currency,routing_number,account_number,holder_name\n"
                        + rows.replace("\n", ",worker,USD,011000015,000123456789,Zoë Example\n"));
        return runCommand(
                        expectedExitCode,
                        "pay",
                        file.toString(),
                        "--pay-run=added",
                        "--add-rows",
                        "--allow-repeated-wages")
                .errorOutput();
    }

    private void reportUndecidedRowsOfACancelledRun() throws Exception {
        PayRunClient run = client.openSession().openPayRun("wrong");
        submitPayout("wrong", "wrong-paid", null);
        await().atMost(TIMEOUT).until(run::getSummary, PayRun::settled);
        runWhilePaused(() -> List.of("wrong-fraud", "wrong-cash").forEach(key -> {
            submitPayout("wrong", key, null);
            client.openSession().cancelPayout(key, "By key");
        }));
        runCommand(0, "write-off", "wrong-cash", "--reason=Cash", "--yes");
        loseAllRequests();
        List.of("wrong-lost", "wrong-cheque").forEach(key -> submitPayout("wrong", key, null));
        await().atMost(TIMEOUT).until(run::getSummary, summary -> summary.countPayouts(PayoutState.UNCERTAIN) == 2);
        String[] cancellation = {"pay-run", "cancel", "wrong", "--reason=Wrong file", "--yes"};
        assertThat(runCommand(4, cancellation).output())
                .contains(
                        "0 payouts are cancelled. It was too late for 2.",
                        "wrong-paid",
                        "wrong-cash",
                        "1 more were cancelled by their key",
                        "2 are undecided")
                .doesNotContain("wrong-lost");

        String export = directory.resolve("uncertain.csv").toString();
        runCommand(0, "uncertain", "export", "--output", export);
        runCommand(0, "uncertain", "resolve", export, "--as=cancelled", "--bank-confirmation=c", "--reason=r", "--yes");
        assertThat(runCommand(4, "reissue", "--all", "--yes").output()).contains("2 precondition_failed");
        runCommand(0, "write-off", "wrong-cheque", "--reason=Cheque", "--yes");
        assertThat(runCommand(4, cancellation).output())
                .contains("1 payouts are cancelled. It was too late for 3.", "wrong-paid", "wrong-cheque")
                .doesNotContain("wrong-lost", "undecided");
        assertThat(run.getSummary().owed()).isEmpty();
        runCommand(0, "pay-run", "export", "wrong", "--output", export);
        // Four columns follow cancellation_group.
        assertThat(Files.readAllLines(Path.of(export)))
                .filteredOn(line -> line.startsWith("\"wrong-"))
                .extracting(
                        line -> Splitter.on(',').splitToList(line).reversed().get(4))
                .containsExactly("too_late", "cancelled_earlier", "too_late", "stopped", "too_late");
    }

    private void assertMissingCount(PayRunClient run, long expectedCount) {
        PayRun summary = await().atMost(TIMEOUT).until(run::getSummary, PayRun::settled);
        assertThat(summary.missingCount()).isEqualTo(expectedCount);
        assertThat(summary.fullyPaid()).isEqualTo(expectedCount == 0);
    }

    private void runWhilePaused(Runnable action) {
        runCommand(0, "outbox", "pause", "--all", "--reason=test");
        action.run();
        runCommand(0, "outbox", "resume", "--all", "--reason=test");
    }

    private void submitPayout(String payRunId, String key, @Nullable String replaces) {
        client.openSession()
                .submitPayout(new PayoutRequest(
                                key, "worker", 100, "USD", createDestination(key), null, null, replaces, payRunId)
                        .withSplit(key));
    }

    /** Each key has a split and a bank account of its own, so that none repeats another's wage. */
    private static Destination createDestination(String key) {
        return new Destination(DESTINATION.routingNumber(), Integer.toUnsignedString(key.hashCode()), "Zoë Example");
    }

    private void loseAllRequests() throws Exception {
        ClusterFile file = cluster.getClusterFile();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(file.providerUrl() + "/v1/settings"))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("Authorization", "Bearer " + file.providerToken())
                    .PUT(HttpRequest.BodyPublishers.ofString("{\"lost_request_probability\": 1.0}"))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
        }
    }
}
