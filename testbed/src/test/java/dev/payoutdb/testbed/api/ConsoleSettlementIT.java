package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator settles a forced failover in the console, with the steps of settlement.test.js. */
class ConsoleSettlementIT {
    @Test
    void withholdsKeysOnEveryShardAndReleasesOnlyTheChosenAccount(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ApiFixture api = new ApiFixture(directory, WitnessLayout.ONE_REGION)) {
            plantReplacementReceipts(api);
            api.forceFailover(() -> api.cluster.destroy(LocalCluster.EAST));

            NodeProject.runBrowserScript(
                    "test-settlement",
                    Map.of("PAYOUTDB_URL", api.client.url(), "OPERATOR_TOKEN", api.operator.token()));

            List<JsonNode> actions = api.auditor.listAll("/v1/operator-actions?limit=100");
            assertThat(actions)
                    .filteredOn(action ->
                            action.path("withhold_keys").toString().equals("[\"first-0\",\" first-1 \",\"first-1\"]"))
                    .extracting(action -> action.get("shard").asInt())
                    .containsExactly(0, 1);
            List<ObjectNode> withheld = List.of(
                    createPayout("first-0", "released-account", 400),
                    createPayout("first-1", "other-account", 400),
                    createPayout("after-sign-off", "other-account", 400),
                    createPayout("new-0", "withheld-account", 400));
            List<ObjectNode> sent = List.of(createPayout("new-1", "released-account", 400));
            api.submit(withheld);
            api.submit(sent);
            api.awaitState(withheld, "uncertain");
            api.awaitState(sent, "paid");
        }
    }

    /** The replaced payouts are in no log, as if they had been lost in the unknown range. */
    private static void plantReplacementReceipts(ApiFixture api) {
        List<ObjectNode> replacements = List.of(
                createPayout("third-0", "released-account", 400).put("replaces", "second-0"),
                createPayout("third-1", "withheld-account", 400).put("replaces", "second-1"));
        api.cluster
                .createProviderApi()
                .post("/v1/submissions", Map.of("payouts", replacements))
                .requireSuccess();
    }
}
