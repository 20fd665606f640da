package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;

/** The cluster that the API tests share, with a client for each role. The clients use west, which is never stopped. */
final class ApiFixture implements AutoCloseable {
    static final int SHARD_COUNT = 2;
    /** No reply, log or metric may contain it. */
    static final String ACCOUNT_NUMBER = "000123456789";

    final Contract contract = new Contract();
    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    final LocalCluster cluster;
    final ContractClient client;
    final ContractClient auditor;
    final ContractClient operator;

    ApiFixture(Path directory, WitnessLayout witnessLayout) throws IOException {
        this(new ClusterOptions(directory).setWitnessLayout(witnessLayout));
    }

    ApiFixture(ClusterOptions options) throws IOException {
        cluster = LocalCluster.up(options.setShardCount(SHARD_COUNT)
                .setManualSignOff(true)
                .putSetting(Setting.MAX_AMOUNT_USD, Setting.MAX_AMOUNT_USD.getMaximum())
                .setLatencyEnabled(false)
                .keepBodiesInPrimarySite()
                .applyShortRunSettings());
        ClusterFile file = cluster.getClusterFile();
        client = new ContractClient(http, contract, file.getApiUrl(LocalCluster.WEST), file.clientToken());
        auditor = client.withToken(file.auditorToken());
        operator = client.withToken(file.operatorToken());
    }

    static ConditionFactory awaitCluster() {
        return await().atMost(Duration.ofSeconds(60)).pollInSameThread();
    }

    static ObjectNode createPayout(String key, String accountId, long amountMinor) {
        ObjectNode payout = ContractClient.JSON
                .createObjectNode()
                .put("idempotency_key", key)
                .put("account_id", accountId)
                .put("amount_minor", amountMinor)
                .put("currency", "USD");
        payout.putObject("destination")
                .put("routing_number", "011000015")
                .put("account_number", ACCOUNT_NUMBER)
                .put("holder_name", "Zoë Example");
        return payout;
    }

    /** Creates the payouts {@code name-0} and onward, each for an account of its own. */
    static List<ObjectNode> createPayroll(String name, int payoutCount) {
        return IntStream.range(0, payoutCount)
                .mapToObj(index ->
                        createPayout(name + "-" + index, name + "-w" + index, 150_000 + index * 7_919L % 200_000))
                .toList();
    }

    /** As {@link #createPayroll}, in the pay run {@code payRunId}, and with a destination of its own for each account. */
    static List<ObjectNode> createPayRun(String payRunId, int payoutCount) {
        List<ObjectNode> payouts = createPayroll(payRunId, payoutCount);
        for (int index = 0; index < payoutCount; index++) {
            payouts.get(index)
                    .put("pay_run_id", payRunId)
                    .withObjectProperty("destination")
                    .put("account_number", "%d%05d".formatted(Integer.toUnsignedLong(payRunId.hashCode()), index));
        }
        return payouts;
    }

    static List<String> getKeys(List<? extends JsonNode> payouts) {
        return payouts.stream()
                .map(payout -> payout.get("idempotency_key").asText())
                .toList();
    }

    void submit(List<ObjectNode> payouts) {
        JsonNode results =
                client.post("/v1/payout-batches", Map.of("payouts", payouts)).expectStatus(200);
        assertThat(results.findValues("error")).isEmpty();
    }

    /** Waits until each of {@code payouts} has {@code state}, and returns them as the API shows them. */
    List<JsonNode> awaitState(List<ObjectNode> payouts, String state) {
        return awaitCluster()
                .until(
                        () -> client.post("/v1/payout-lookups", Map.of("idempotency_keys", getKeys(payouts)))
                                .expectStatus(200)
                                .get("results")
                                .valueStream()
                                .map(result -> result.path("payout"))
                                .toList(),
                        found -> found.stream()
                                .allMatch(
                                        payout -> payout.path("state").asText().equals(state)));
    }

    /** Makes the provider lose the requests that carry {@code payouts}, and returns them once they are uncertain. */
    List<JsonNode> submitUncertain(List<ObjectNode> payouts) {
        awaitCluster().until(() -> auditor.listAll("/v1/payouts?state=pending").isEmpty());
        configureProvider("lost_request_probability", 1);
        try {
            submit(payouts);
            return awaitState(payouts, "uncertain");
        } finally {
            configureProvider("lost_request_probability", 0);
        }
    }

    /** Runs {@code eastFailure}, and forces every shard over, with the waivers that its first request is refused for. */
    void forceFailover(Runnable eastFailure) {
        List<JsonNode> shards = auditor.listAll("/v1/shards?limit=" + SHARD_COUNT);
        eastFailure.run();
        awaitCluster()
                .until(() -> auditor.listAll("/v1/shards?limit=" + SHARD_COUNT).stream()
                        .allMatch(shard -> shard.get("state").asText().equals("unavailable")));
        for (JsonNode shard : shards) {
            ObjectNode request = ContractClient.JSON
                    .createObjectNode()
                    .put("expected_epoch", shard.get("epoch").asLong())
                    .put("force", true)
                    .put("witness_group", "0-spare")
                    .put("statement", "East is down")
                    .put("reason", "Region loss");
            String path = "/v1/shards/" + shard.get("shard") + "/failover";
            request.set(
                    "lost_witnesses",
                    operator.post(path, request)
                            .expectProblem(409, "precondition_failed")
                            .get("lost_witnesses"));
            operator.post(path, request).expectStatus(200);
        }
    }

    void configureProvider(String setting, double value) {
        cluster.createProviderApi().put("/v1/settings", Map.of(setting, value)).requireSuccess();
    }

    @Override
    public void close() {
        http.shutdownNow();
        cluster.close();
    }
}
