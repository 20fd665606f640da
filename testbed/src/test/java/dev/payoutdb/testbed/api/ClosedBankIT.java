package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.SHARD_COUNT;
import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The bank closes during a full stop, and an operator waives its receipt log. */
class ClosedBankIT {
    private static final Map<String, String> REASON = Map.of("reason", "The account is closed");

    @Test
    void withholdsThePendingPayoutsAndPaysThroughTheNewBank(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (ApiFixture api = new ApiFixture(directory, WitnessLayout.THREE_SITES)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                api.operator
                        .post("/v1/shards/" + shard + "/outbox/pause", REASON)
                        .expectStatus(200);
            }
            List<ObjectNode> pending = createPayroll("pending", 8);
            api.submit(pending);
            api.cluster.kill(LocalCluster.EAST, LocalCluster.WEST, LocalCluster.CENTRAL);
            String closedBank = replaceBank(api);
            api.cluster.start(LocalCluster.EAST, LocalCluster.WEST, LocalCluster.CENTRAL);

            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                waiveBank(api, shard, closedBank);
            }
            // A shard rules out old disks only together with the other shards, so every waiver precedes the first
            // sign-off.
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                resumeShard(api, shard);
            }

            List<ObjectNode> later = createPayroll("later", 8);
            api.submit(later);
            awaitCluster().until(() -> {
                signOffLaterLedgers(api);
                return api.auditor.listAll("/v1/payouts?state=pending").isEmpty();
            });
            api.awaitState(later, "paid");
            api.awaitState(pending, "uncertain");
            JsonNode statistics =
                    api.cluster.createProviderApi().get("/v1/stats").requireSuccess();
            assertThat(statistics.required("receipt_count").asInt()).isEqualTo(later.size());
        }
    }

    /** Makes the simulated provider another bank at another URL, and returns the old URL, which no file lists any more. */
    private static String replaceBank(ApiFixture api) throws IOException {
        api.cluster
                .createProviderApi()
                .put("/v1/settings", Map.of("bank_account_id", "second"))
                .requireSuccess();
        Path topologyFile = new ClusterDirectory(api.cluster.getDirectory()).getTopologyFile();
        String oldUrl = ContractClient.JSON
                .readTree(topologyFile.toFile())
                .at("/provider/url")
                .asText();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(topologyFile.getParent(), "topology*.json")) {
            for (Path file : files) {
                JsonNode topology = ContractClient.JSON.readTree(file.toFile());
                ObjectNode provider = topology.withObject("/provider");
                provider.put("url", provider.get("url").asText().replace("127.0.0.1", "localhost"));
                provider.remove("bank_account_id");
                ContractClient.JSON.writeValue(file.toFile(), topology);
            }
        }
        return oldUrl;
    }

    /** A cold primary can be suspected on a busy machine. That failover's ledger waits for the fixture's manual sign-off too. */
    private static void signOffLaterLedgers(ApiFixture api) {
        for (JsonNode ledger : api.auditor.listAll("/v1/gap-ledgers")) {
            if (!ledger.get("signed_off").asBoolean() && ledger.get("forced").isNull()) {
                api.operator.post("/v1/gap-ledgers/" + ledger.get("id").asText() + "/sign-off", REASON);
            }
        }
    }

    private static void waiveBank(ApiFixture api, int shard, String bank) {
        String ledgerPath = "/v1/gap-ledgers/s%d-e2".formatted(shard);
        Map<String, String> waiver = Map.of("provider", bank, "reason", "No log exists");
        // The waiver is refused until the shard has a primary, and has changed its provider.
        awaitCluster()
                .untilAsserted(() ->
                        api.operator.post(ledgerPath + "/waive-bank", waiver).expectStatus(200));
        assertThat(api.operator.getJson(ledgerPath).get("complete").asBoolean()).isFalse();
    }

    private static void resumeShard(ApiFixture api, int shard) {
        String shardPath = "/v1/shards/" + shard;
        String ledgerPath = "/v1/gap-ledgers/s%d-e2".formatted(shard);
        awaitCluster()
                .untilAsserted(() ->
                        api.operator.post(ledgerPath + "/sign-off", REASON).expectStatus(200));
        long pauseVersion = api.operator.getJson(shardPath).get("pause_version").asLong();
        api.operator
                .post(shardPath + "/outbox/resume", Map.of("reason", "New bank", "expected_version", pauseVersion))
                .expectStatus(200);
    }
}
