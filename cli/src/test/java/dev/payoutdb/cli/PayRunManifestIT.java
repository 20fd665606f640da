package dev.payoutdb.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.model.ManifestResult;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.topology.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decides which files belong to a pay run, through the SDK, on two shards of real processes. */
class PayRunManifestIT extends AbstractCommandTest {
    @Test
    void acceptsOnlyTheKeysOfARunsFirstFile() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        raceTwoSpellings();
        raceTwoFilesOfAddedRows();
        rerunKilledFileDuringAnotherFile();
        raceRerunsOfTwoKilledFiles();
        resumeInterruptedRegistration();
        adoptRunWithoutManifest();
        refuseRewrittenKeysOfAFile();
        payOwnKeysWhileOtherShardIsDown();
    }

    private void raceTwoSpellings() throws Exception {
        for (int round = 0; round < 5; round++) {
            String payRunId = "race" + round;
            List<List<String>> files = List.of(createKeys(payRunId + ":%05d", 50), createKeys(payRunId + ":%d", 50));
            assertThat(Tasks.runAll(
                            files,
                            files.size(),
                            keys -> registerKeys(payRunId, keys).accepted()))
                    .containsExactlyInAnyOrder(true, false);
        }
    }

    private void raceTwoFilesOfAddedRows() throws Exception {
        String header = "account_id,amount,currency,routing_number,account_number,holder_name\n";
        for (int round = 0; round < 5; round++) {
            String payRunId = "added" + round;
            Tasks.Task<String, Integer> payFile = format -> runCommand(
                            "pay",
                            Files.writeString(
                                            Files.createTempFile(directory, "payroll", ".csv"),
                                            header + String.join("", createKeys(format, 20)))
                                    .toString(),
                            "--pay-run=" + payRunId,
                            "--add-rows")
                    .exitCode();
            assertThat(payFile.run("first%1$d,1.00,USD,011000015,777%1$d,Early\n"))
                    .isZero();
            String cells = ",9.50,USD,011000015,555%1$d,Late\n";
            assertThat(Tasks.runAll(List.of("004%1$02d" + cells, "4%1$02d" + cells), 2, payFile))
                    .containsExactlyInAnyOrder(0, 5);
            PayRun run = client.openSession().openPayRun(payRunId).getSummary();
            assertThat(List.of(run.payoutCount(), run.missingCount())).containsExactly(40L, 0L);
        }
    }

    private void rerunKilledFileDuringAnotherFile() throws Exception {
        PayRunClient run = client.openSession().openPayRun("rerun");
        run.registerKeys(List.of("rerun:00629"), false);
        run.registerKeys(createKeys("rerun:6%02d", 30), true);
        Path path = Files.writeString(directory.resolve("rerun.csv"), """
                account_id,amount,currency,routing_number,account_number,holder_name
                00629,1.00,USD,011000015,000123456789,Zoë Example
                """);
        CompletableFuture<CommandRun> rerun = CompletableFuture.supplyAsync(
                () -> runCommand("pay", path.toString(), "--pay-run=rerun", "--add-rows"));
        for (String accountId : createKeys("6%02d", 30)) {
            Thread.sleep(250);
            client.openSession()
                    .submitPayout(new PayoutRequest(
                            "rerun:" + accountId, accountId, 100, "USD", DESTINATION, null, null, null, "rerun"));
        }
        assertThat(rerun.get().expectExit(5).errorOutput()).contains("what the key rerun:629 has paid");
    }

    private void raceRerunsOfTwoKilledFiles() throws Exception {
        List<String> formats = List.of("005%1$02d", "5%1$02d");
        PayRunClient run = client.openSession().openPayRun("killed");
        formats.forEach(format -> run.registerKeys(createKeys("killed:" + format, 20), true));
        Tasks.Task<String, Integer> payFile = format -> {
            Path path = Files.writeString(
                    Files.createTempFile(directory, "payroll", ".csv"),
                    "account_id,amount,currency,routing_number,account_number,holder_name\n"
                            + String.join("", createKeys(format + ",9.50,USD,011000015,555%1$d,Late\n", 20)));
            return runCommand("pay", path.toString(), "--pay-run=killed", "--add-rows")
                    .exitCode();
        };
        assertThat(Tasks.runAll(formats, 2, payFile)).containsExactlyInAnyOrder(0, 5);
        assertThat(run.getSummary().payoutCount()).isEqualTo(20);
    }

    private void resumeInterruptedRegistration() {
        List<String> keys = createKeys("crash:%06d", 25_000);
        AtomicInteger readCount = new AtomicInteger();
        // The third pass over the keys is their upload.
        Iterable<String> failingKeys = Iterables.transform(keys, key -> {
            checkState(readCount.incrementAndGet() < 2.5 * keys.size(), "Simulated crash");
            return key;
        });
        assertThatThrownBy(() -> registerKeys("crash", failingKeys)).hasMessage("Simulated crash");
        assertThat(registerKeys("crash", createKeys("crash:%d", 25_000)).accepted())
                .isFalse();
        assertThat(registerKeys("crash", keys.reversed()).accepted()).isTrue();
        assertThat(registerKeys("crash", keys.subList(20_000, 25_000)).accepted())
                .isTrue();
    }

    private void adoptRunWithoutManifest() {
        submitPayouts(List.of("old:00417", "old:104233"));
        ManifestResult rewritten = registerKeys("old", List.of("old:104233", "old:417"));
        assertThat(rewritten.accepted()).isFalse();
        assertThat(rewritten.newKeyIndexes().stream()).containsExactly(1);
        assertThat(registerKeys("old", List.of("old:417")).accepted()).isFalse();
        assertThat(registerKeys("old", List.of("old:00417", "old:104233", "old:unsent"))
                        .accepted())
                .isTrue();

        List<String> added = List.of("old:new-hire");
        assertThat(registerKeys("old", added).accepted()).isFalse();
        assertThat(client.openSession()
                        .openPayRun("old")
                        .registerKeys(added, true)
                        .accepted())
                .isTrue();
        assertThat(registerKeys("old", added).accepted()).isTrue();
    }

    private void refuseRewrittenKeysOfAFile() {
        submitPayouts(List.of("00982", "555001"));
        assertThat(registerKeys("own-keys", List.of("982", "555001")).accepted())
                .isFalse();
        assertThat(registerKeys("own-keys", List.of("00982", "555001")).accepted())
                .isTrue();
    }

    private void payOwnKeysWhileOtherShardIsDown() throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + String.join("", createKeys("acme-%1$d,w%1$d,9.50,USD,011000015,555%1$d,Worker\n", 40)));
        String payRunId = createKeys("run%d", 100).stream()
                .filter(id -> new ShardMap(2).getClaimShard(id) == 0)
                .findFirst()
                .orElseThrow();
        cluster.kill(IntStream.range(0, 5).mapToObj("node-1-%d"::formatted).toArray(String[]::new));
        CommandRun run = runCommand(6, "pay", path.toString(), "--pay-run=" + payRunId, "--retry-timeout=3", "--json");
        assertThat(run.parseJson().at("/counts/new").asInt()).isPositive();
    }

    private ManifestResult registerKeys(String payRunId, Iterable<String> keys) {
        return client.openSession().openPayRun(payRunId).registerKeys(keys, false);
    }

    private void submitPayouts(List<String> keys) {
        keys.forEach(
                key -> client.openSession().submitPayout(new PayoutRequest(key, "worker", 100, "USD", DESTINATION)));
    }

    private static List<String> createKeys(String format, int keyCount) {
        return IntStream.range(0, keyCount).mapToObj(format::formatted).toList();
    }
}
