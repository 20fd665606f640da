package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Health;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A machine that loses power resets no connection. A stopped process behaves alike, and is killed afterwards. */
class RouterPowerLossIT extends AbstractCommandTest {
    private static final int PAYOUT_COUNT = 2_000;

    @Test
    void paysEveryWorkerOnceThroughTheOtherRouter() throws Exception {
        cluster = LocalCluster.up(createOptions());
        ClusterFile file = cluster.getClusterFile();
        client = new PayoutdbClient(new ClientOptions(
                        List.of(URI.create(file.getApiUrl("east")), URI.create(file.getApiUrl("west"))),
                        file.operatorToken())
                .setBatchSize(50)
                .setRequestTimeout(Duration.ofSeconds(5)));
        List<String> keys = IntStream.range(0, PAYOUT_COUNT)
                .mapToObj(index -> "payroll-" + index)
                .toList();
        Session session = client.openSession();
        CompletableFuture<List<Result>> results = CompletableFuture.supplyAsync(
                () -> session.submitPayouts(keys.stream()
                        .map(key -> new PayoutRequest(key, key, 100, "USD", DESTINATION, null, null, null))
                        .toList()),
                Thread::startVirtualThread);
        await().atMost(TIMEOUT).until(() -> session.findPayout(keys.getFirst()).isPresent());

        cluster.pause("router-east");

        assertThat(results).isNotDone();
        assertThat(results.get()).hasSize(PAYOUT_COUNT).allMatch(result -> result.error() == null);
        assertThat(session.lookUpPayouts(keys)).allMatch(result -> result.error() == null);
        OperatorClient operator = client.createOperatorClient();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(operator.getHealth().conditions())
                        .extracting(Health.Condition::title)
                        .containsExactly("router-east"));

        cluster.kill("router-east");
        cluster.start("router-east");

        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(runCommand(0, "status", "--strict").output()).contains("OWED     0 payouts."));
        assertThat(cluster.createProviderApi()
                        .get("/v1/receipts?limit=10000")
                        .requireSuccess()
                        .findValuesAsText("idempotency_key"))
                .containsExactlyInAnyOrderElementsOf(keys);
    }
}
