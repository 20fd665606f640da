package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.cluster.ClusterApi.Reply;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GlobalKeyIT extends AbstractClusterTest {
    private static final int KEY_COUNT = 100;

    @Test
    void paysOneOfTwoAccountsThatSendSameKeyAtOnce() throws IOException {
        startCluster(createOptions().setShardCount(2));
        ClusterApi east = cluster.createOperatorApi(EAST);
        ClusterApi west = cluster.createOperatorApi(WEST);
        List<String> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "contested-" + index)
                .toList();
        List<List<CompletableFuture<Reply>>> races = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String key : keys) {
                // Through one router both requests arrive together. Through two, neither router sees both.
                ClusterApi secondApi = races.size() % 2 == 0 ? east : west;
                races.add(List.of(
                        CompletableFuture.supplyAsync(() -> east.post("/v1/payouts", createRequest(key, 0)), executor),
                        CompletableFuture.supplyAsync(
                                () -> secondApi.post("/v1/payouts", createRequest(key, 1)), executor)));
            }
        }

        List<String> winners = new ArrayList<>();
        for (List<CompletableFuture<Reply>> race : races) {
            List<Reply> replies = race.stream().map(CompletableFuture::join).toList();
            assertThat(replies).extracting(Reply::status).containsExactlyInAnyOrder(201, 409);
            for (Reply reply : replies) {
                if (reply.status() == 201) {
                    winners.add(reply.body().required("idempotency_key").asText() + " "
                            + reply.body().required("account_id").asText());
                } else {
                    assertThat(reply.body().required("code").asText()).isEqualTo("idempotency_conflict");
                }
            }
        }
        Scenario.waitUntil(
                "every payout is paid",
                () -> scenario.getClient().lookUpPayouts(keys).stream()
                        .allMatch(payout -> payout.orElseThrow().state().equals("paid")));
        assertThat(east.listAll("/v1/payouts?state=pending")).isEmpty();
        assertThat(scenario.getClient().lookUpReceipts(keys))
                .extracting(receipt -> receipt.idempotencyKey() + " " + receipt.accountId())
                .containsExactlyInAnyOrderElementsOf(winners);
    }

    private static Map<String, Object> createRequest(String key, int shard) {
        String accountId = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> key + "-account-" + index)
                .filter(candidate -> new ShardMap(2).getAccountShard(candidate) == shard)
                .findFirst()
                .orElseThrow();
        return Map.of(
                "idempotency_key",
                key,
                "account_id",
                accountId,
                "amount_minor",
                215_075,
                "currency",
                "USD",
                "destination",
                Map.of("routing_number", "011000015", "account_number", "000123456789", "holder_name", "Zoë Example"));
    }
}
