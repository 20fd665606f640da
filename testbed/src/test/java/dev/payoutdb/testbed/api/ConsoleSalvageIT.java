package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.SHARD_COUNT;
import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** East returns after a forced failover, with payouts that west never had. salvage.test.js has the steps and the assertions. */
class ConsoleSalvageIT {
    private static final int PAYOUT_COUNT = 12;
    private static final Map<String, String> REASON = Map.of("reason", "Region loss");

    @Test
    void showsWaivedWitnessesAndDismissesSalvagedPayouts(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (ApiFixture api = new ApiFixture(directory, WitnessLayout.ONE_REGION)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                api.operator
                        .post("/v1/shards/%d/outbox/pause".formatted(shard), REASON)
                        .expectStatus(200);
            }
            api.cluster.stallReplication(ReplicationScope.ALL);
            api.submit(ApiFixture.createPayRun("lost", PAYOUT_COUNT));
            api.forceFailover(() -> {
                api.cluster.kill(Death.SILENT, LocalCluster.EAST);
                api.cluster.resumeReplication(ReplicationScope.ALL);
            });
            signOffForcedLedgers(api);
            api.cluster.start(LocalCluster.EAST);
            awaitCluster()
                    .until(() -> listForcedLedgers(api).stream()
                            .allMatch(ledger -> ledger.at("/salvage/sources").size() >= 4));

            NodeProject.runBrowserScript(
                    "test-salvage", Map.of("PAYOUTDB_URL", api.client.url(), "OPERATOR_TOKEN", api.operator.token()));
        }
    }

    private static void signOffForcedLedgers(ApiFixture api) {
        for (JsonNode ledger : listForcedLedgers(api)) {
            String path = "/v1/gap-ledgers/" + ledger.get("id").asText();
            api.operator.post(path + "/confirm-fence", REASON).expectStatus(200);
            awaitCluster()
                    .until(() -> api.auditor
                            .get(path)
                            .expectStatus(200)
                            .get("sign_off_blockers")
                            .isEmpty());
            api.operator.post(path + "/sign-off", REASON).expectStatus(200);
        }
    }

    private static List<JsonNode> listForcedLedgers(ApiFixture api) {
        return api.auditor.listAll("/v1/gap-ledgers?limit=100").stream()
                .filter(ledger -> ledger.hasNonNull("forced"))
                .toList();
    }
}
