package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Finishes the incidents in which an earlier release was killed. See testbed/src/test/resources/compatibility/README.md.
 */
class UpgradeIT extends AbstractArchiveTest {
    private static final int PAYING_SHARD = 0;
    private static final int PAUSED_SHARD = 1;
    /** The fields of a ledger that no later work of a primary changes. */
    private static final List<String> LEDGER_FIELDS = List.of(
            "id",
            "incident_id",
            "old_epoch",
            "new_epoch",
            "cause",
            "requested_by",
            "replay_position",
            "end_position",
            "complete",
            "unknown_range",
            "forced",
            "signed_off",
            "signed_off_by",
            "signed_off_totals",
            "counts",
            "totals");

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void paysEveryoneOnceOnTheDataOfRelease(String version) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        extractArchive(version + "-incidents");
        ClusterOptions options = createOptions().setShardCount(3).putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 200);
        if (version.equals("0.3.0")) {
            // The bound must not resend this release's uncertain payouts, because their batches do not name the bank.
            options.putSetting(Setting.PROVIDER_REQUEST_BOUND_MS, 1_100);
        }
        startCluster(options, LocalCluster.WEST);
        api = cluster.createOperatorApi(LocalCluster.WEST);

        assertStoredDataIsServed();
        for (JsonNode token : expected.required("session_tokens")) {
            assertThat(getStatusInSession(token)).isEqualTo(200);
        }
        assertThat(getStatusInSession(expected.required("lost_session_token"))).isEqualTo(409);

        CommandRun payRun = resubmitEverything();
        assertThat(listArrivals()).doesNotContainAnyElementsOf(getHeldKeys());
        Set<Integer> pausedShards = new HashSet<>(Set.of(PAUSED_SHARD));
        for (JsonNode ledger : api.listAll("/v1/gap-ledgers")) {
            if (!ledger.required("signed_off").asBoolean()) {
                if (ledger.hasNonNull("forced")) {
                    pausedShards.add(ledger.required("shard").asInt());
                }
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> runCommand(
                                0, "ledger", "sign-off", ledger.required("id").asText(), "--reason", "Upgraded"));
            }
        }
        // The sign-off of a forced ledger pauses its shard. The upgrade pauses none.
        assertThat(api.listAll("/v1/shards"))
                .filteredOn(shard -> shard.required("outbox_paused").asBoolean())
                .map(shard -> shard.required("shard").asInt())
                .containsExactlyInAnyOrderElementsOf(pausedShards);
        pausedShards.forEach(
                shard -> runCommand(0, "outbox", "resume", "--shard", shard.toString(), "--reason", "Upgraded"));
        approveHeldRun();
        await().atMost(PAYMENT_TIMEOUT).untilAsserted(this::assertEveryoneIsPaidOnce);
        assertThat(payRun.output()).contains(" 0 new, 30 replayed");

        // A process that cannot read its store sets it aside and copies from its peers, which would hide the failure.
        try (Stream<Path> paths = Files.walk(clusterDirectory.resolve("data"), 2)) {
            assertThat(paths).noneMatch(path -> path.getFileName().toString().startsWith("corrupt-"));
        }
    }

    @Test
    void namesAWitnessThatHasTheJournalOfAnotherClusterAtTheUpgrade() throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        extractArchive("0.3.0-incidents");
        String witness = "witness-0-central";
        String journal = "data/%s/store/log/journal-000000000001.log".formatted(witness);
        Files.delete(clusterDirectory.resolve(journal).resolveSibling("journal-000000000002.log"));
        try (FileSystem archive =
                FileSystems.newFileSystem(Path.of("../testbed/src/test/resources/compatibility/0.3.0.zip"))) {
            Files.copy(
                    archive.getPath(journal), clusterDirectory.resolve(journal), StandardCopyOption.REPLACE_EXISTING);
        }
        ClusterOptions options = createOptions().setShardCount(3);
        // The start returns only once every shard serves, which the witness prevents.
        options.setProgressListener(message -> {
            if (message.startsWith("Waiting until every shard serves")) {
                cluster = LocalCluster.attach(clusterDirectory);
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(runCommand("status").output())
                                .containsPattern(witness + ".*Its data has history 0.3.0/other"));
                cluster.destroy(witness);
                cluster.start(witness);
            }
        });

        startCluster(options, LocalCluster.WEST);

        api = cluster.createOperatorApi(LocalCluster.WEST);
        assertStoredDataIsServed();
    }

    private void assertStoredDataIsServed() {
        Map<String, JsonNode> payouts = api.listAll("/v1/payouts").stream()
                .collect(Collectors.toMap(AbstractArchiveTest::getKey, payout -> payout));
        assertThat(payouts.keySet())
                .containsAll(streamExpected("last_acknowledged_keys")
                        .map(JsonNode::asText)
                        .toList());
        for (JsonNode payout : expected.required("payouts")) {
            assertThat(payouts).containsKey(getKey(payout));
            boolean wasSendable =
                    getShard(payout) == PAYING_SHARD && hasState(payout, "pending") && !payout.hasNonNull("gap");
            if (!wasSendable && !hasState(payout, "submitted")) {
                assertHasFields(payouts.get(getKey(payout)), payout, getKey(payout));
            }
        }
        for (JsonNode ledger : expected.required("ledgers")) {
            String path = "/v1/gap-ledgers/" + ledger.required("id").asText();
            assertHasFields(
                    api.get(path).requireSuccess(),
                    ledger.<ObjectNode>deepCopy().retain(LEDGER_FIELDS),
                    path);
        }
        assertThat(api.listAll("/v1/operator-actions")).containsAll(expected.required("operator_actions"));
        expected.path("replies").forEachEntry((path, reply) -> {
            // The archives have a run with both fields set. A run that may omit payouts is not fully paid.
            if (reply.path("may_omit_payouts").asBoolean()) {
                ((ObjectNode) reply).put("fully_paid", false);
            }
            assertHasFields(api.get(path).requireSuccess(), reply, path);
        });
    }

    private void assertEveryoneIsPaidOnce() {
        Set<String> unpaidKeys = collectKeys(streamExpected("payouts")
                .filter(payout -> hasState(payout, "uncertain") || hasState(payout, "cancelled")));
        // The killed gateway may have held a batch of the last payouts, which release 0.3.0 recorded nowhere else.
        Set<String> earlierKeys = collectKeys(streamExpected("payouts"));
        List<JsonNode> payouts = api.listAll("/v1/payouts");
        Set<String> strandedKeys = collectKeys(payouts.stream()
                .filter(payout -> getShard(payout) == PAYING_SHARD
                        && hasState(payout, "uncertain")
                        && getKey(payout).startsWith("load-")
                        && !earlierKeys.contains(getKey(payout))));
        Set<String> expectedKeys = Sets.difference(
                Sets.union(earlierKeys, collectKeys(streamExpected("requests"))), Sets.union(unpaidKeys, strandedKeys));
        assertThat(collectKeys(payouts.stream().filter(payout -> hasState(payout, "paid"))))
                .containsExactlyInAnyOrderElementsOf(expectedKeys);
        assertThat(listArrivals()).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }

    /** Returns the pending payouts of the shards whose ledgers are unsigned. */
    private Set<String> getHeldKeys() {
        return collectKeys(streamExpected("payouts")
                .filter(payout -> getShard(payout) != PAYING_SHARD && hasState(payout, "pending")));
    }

    private int getStatusInSession(JsonNode token) throws IOException {
        // This payout is on the shard of the forced failover.
        URI uri = URI.create(cluster.getClusterFile().getApiUrl(LocalCluster.WEST) + "/v1/payouts/uncertain-0");
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty(
                "Authorization", "Bearer " + cluster.getClusterFile().clientToken());
        connection.setRequestProperty("Session-Token", token.asText());
        return connection.getResponseCode();
    }

    private static int getShard(JsonNode payout) {
        return payout.requiredAt("/commit/shard").asInt();
    }
}
