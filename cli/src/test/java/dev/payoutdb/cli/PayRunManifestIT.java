package dev.payoutdb.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.model.ManifestResult;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.topology.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decides which files belong to a pay run, through the SDK, on two shards of real processes. */
class PayRunManifestIT extends AbstractCommandTest {
    @Test
    void acceptsOnlyTheKeysOfARunsFirstFile() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        raceTwoSpellings();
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
        int otherShard = 1 - new ShardMap(2).getHomeShard(Employers.DEFAULT);
        cluster.kill(IntStream.range(0, 5)
                .mapToObj(index -> "node-%d-%d".formatted(otherShard, index))
                .toArray(String[]::new));
        CommandRun run = runCommand(6, "pay", path.toString(), "--pay-run=january", "--retry-timeout=3", "--json");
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
