package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.testbed.cluster.ClusterApi;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes and lists through a remote router, a relay, and the outage of one shard, on real processes. */
class WriteRouteIT extends AbstractCommandTest {
    private static final int BATCH_SIZE = 40;

    @Test
    void servesWhatTheNetworkAndTheShardsStillAllow() throws Exception {
        startCluster(createOptions().setShardCount(2), "east");
        assertThat(submitBatch("west", "delegated").findValues("payout")).hasSize(BATCH_SIZE);

        cluster.partition("router-west", "east");
        assertThat(submitBatch("west", "relayed").findValues("payout")).hasSize(BATCH_SIZE);
        assertThat(cluster.createOperatorApi("west").listAll("/v1/payouts")).hasSize(2 * BATCH_SIZE);

        cluster.kill(IntStream.range(0, 5)
                .mapToObj(index -> LocalCluster.getNodeName(1, index))
                .toArray(String[]::new));
        await().atMost(TIMEOUT).untilAsserted(() -> {
            JsonNode results = submitBatch("east", "partial");
            assertThat(results.findValues("payout")).isNotEmpty();
            assertThat(results.findValuesAsText("outcome")).containsOnly("not_committed");
            assertThat(results.findValuesAsText("detail"))
                    .allMatch(detail -> detail.startsWith("Shard 1 has taken no writes"));
        });
        checkPartialLists();
    }

    private void checkPartialLists() {
        ClusterApi.Reply refusal = cluster.createOperatorApi("east").get("/v1/payouts?state=uncertain");
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.body().get("detail").asText()).contains("[1]", "allow_partial");
        for (String command : List.of("uncertain list", "conflict list", "receipts list", "actions", "ledger list")) {
            assertThat(runCommand(ExitCodes.UNAVAILABLE, command.split(" ", -1)).errorOutput())
                    .contains("of the unavailable shards [1] are missing");
        }
        assertThat(runCommand(ExitCodes.UNAVAILABLE, "ledger", "list").output()).contains("s0-e1");
    }

    private JsonNode submitBatch(String site, String keyPrefix) {
        Map<String, String> destination =
                Map.of("routing_number", "011000015", "account_number", "000123", "holder_name", "Worker");
        List<Map<String, Object>> payouts = IntStream.range(0, BATCH_SIZE)
                .mapToObj(index -> Map.<String, Object>of(
                        "idempotency_key",
                        keyPrefix + index,
                        "account_id",
                        "worker" + index / 2,
                        "amount_minor",
                        100,
                        "currency",
                        "USD",
                        "destination",
                        destination))
                .toList();
        return cluster.createOperatorApi(site)
                .post("/v1/payout-batches", Map.of("payouts", payouts))
                .requireSuccess();
    }
}
