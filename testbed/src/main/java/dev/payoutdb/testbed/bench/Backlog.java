package dev.payoutdb.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.cluster.ClusterApi;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;

/** A payroll that was submitted to paused outboxes, and is being delivered. */
record Backlog(ClusterApi provider, long initialReceiptCount, int payoutCount) {
    private static final String REASON = "Benchmark of a backlog";
    private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(5);

    /** Pauses every outbox, submits {@code payoutCount} payouts, and resumes the outboxes. */
    static Backlog create(Benchmark benchmark, int payoutCount) {
        ClusterApi operator = benchmark.getCluster().createOperatorApi(LocalCluster.EAST);
        ClusterApi provider = benchmark.getCluster().createProviderApi();
        changeOutboxes(operator, "pause", _ -> Map.of("reason", REASON));
        benchmark.submitPayroll(benchmark.getGenerator().createPayroll(payoutCount, OptionalInt.empty()));
        Backlog backlog = new Backlog(provider, countReceipts(provider), payoutCount);
        changeOutboxes(
                operator,
                "resume",
                shard -> Map.of(
                        "reason",
                        REASON,
                        "expected_version",
                        shard.required("pause_version"),
                        "confirm_undelivered",
                        true));
        return backlog;
    }

    /** Waits until the provider has new receipts for {@code fraction} of the backlog's size, and returns their count. */
    long awaitDelivery(double fraction) {
        Polling.waitUntil(
                "the delivery of the backlog",
                DELIVERY_TIMEOUT,
                Duration.ofMillis(10),
                () -> countReceipts(provider) - initialReceiptCount >= fraction * payoutCount);
        return countReceipts(provider) - initialReceiptCount;
    }

    private static long countReceipts(ClusterApi provider) {
        return provider.get("/v1/stats")
                .requireSuccess()
                .required("receipt_count")
                .asLong();
    }

    private static void changeOutboxes(
            ClusterApi operator, String action, Function<JsonNode, Map<String, ?>> createBody) {
        for (JsonNode shard : operator.listAll("/v1/shards")) {
            operator.post("/v1/shards/%s/outbox/%s".formatted(shard.required("shard"), action), createBody.apply(shard))
                    .requireSuccess();
        }
    }
}
