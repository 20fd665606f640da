package dev.payoutdb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Commit;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Problem;
import dev.payoutdb.testbed.history.ApiModel.Request;
import dev.payoutdb.testbed.history.ApiModel.Result;
import dev.payoutdb.testbed.history.ApiModel.Results;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs the generator against scripted routers. */
class LoadGeneratorTest {
    private static final String SHARDS = """
            {"data": [{"shard": 0, "epoch": 0, "state": "serving", "witnesses": [],
                       "nodes": [{"name": "node-0-0", "role": "primary", "site": "east"}]},
                      {"shard": 1, "epoch": 0, "state": "serving", "witnesses": [], "nodes": []},
                      {"shard": 2, "epoch": 0, "state": "serving", "witnesses": [], "nodes": []}]}""";

    private final List<HttpServer> servers = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    private interface Handler {
        void handle(HttpExchange exchange) throws IOException;
    }

    private record Batch(List<Request> payouts) {}

    @AfterEach
    void stopRouters() {
        servers.forEach(server -> server.stop(0));
        executor.shutdownNow();
    }

    @Test
    void resendsSameRequestsToNextRouterAfterLostReply() throws IOException {
        List<Request> lost = new CopyOnWriteArrayList<>();
        List<Request> answered = new CopyOnWriteArrayList<>();
        URI first = startRouter(exchange -> {
            lost.addAll(readBatch(exchange));
            exchange.close();
        });
        URI second = startRouter(exchange -> {
            List<Request> requests = readBatch(exchange);
            answered.addAll(requests);
            sendReply(
                    exchange,
                    200,
                    new Results(requests.stream()
                            .map(request -> new Result(createReplay(request), null))
                            .toList()));
        });
        try (LoadGenerator generator = createGenerator(first, second)) {
            PayrollResult result = generator.submitPayroll(generator.createPayroll(10, OptionalInt.empty()));

            assertThat(result).isEqualTo(new PayrollResult(0, 10, 0));
            assertThat(answered).hasSize(10).isEqualTo(lost);
            assertThat(IntStream.range(0, 10)).allMatch(generator.getHistory()::isAcknowledged);
        }
    }

    @Test
    void keepsItsRateAndMeasuresFromScheduleWhileRouterStalls() throws IOException {
        CountDownLatch released = new CountDownLatch(1);
        URI router = startRouter(exchange -> {
            Uninterruptibles.awaitUninterruptibly(released);
            exchange.getResponseHeaders().add("Served-By", "node-0-0");
            sendReply(exchange, 404, new Problem(404, "not_found", null));
        });
        ClusterEndpoints endpoints =
                new ClusterEndpoints(List.of(router), "client", "operator", router, "provider", null);
        try (LoadGenerator generator =
                new LoadGenerator(endpoints, new History(new KeySpace(1, 0)), new LoadGenerator.Options(1, 1))) {
            Load load = generator.start(LoadProfile.builder()
                    .readsPerSecond(50)
                    .duration(Duration.ofSeconds(2))
                    .build());
            generator.sleepUntil(load.getStartMicros() + 3_000_000);
            released.countDown();
            LoadResult.Summary summary = load.stop().summarize();

            assertThat(summary.getCount(Metric.READS_OFFERED)).isBetween(60L, 140L);
            assertThat(summary.getCount(Metric.READS_FROM_PRIMARY)).isEqualTo(summary.getCount(Metric.READS_OFFERED));
            assertThat(summary.getLatency(Latency.READ).p50Ms()).isGreaterThan(1000);
        }
    }

    @Test
    void servesHealthyShardsWhileOneShardIsStuck() throws IOException, InterruptedException {
        ShardMap shardMap = new ShardMap(3);
        CountDownLatch released = new CountDownLatch(1);
        // A pool without quotas is full after about 26 of these, because 5 writes in 9 need the stuck shard.
        CountDownLatch healthyWrites = new CountDownLatch(200);
        URI router = startRouter(exchange -> {
            Request request = ApiModel.JSON.readValue(exchange.getRequestBody(), Request.class);
            if (shardMap.getAccountShard(request.accountId()) == 0
                    || shardMap.getClaimShard(request.idempotencyKey()) == 0) {
                Uninterruptibles.awaitUninterruptibly(released);
            } else {
                healthyWrites.countDown();
            }
            sendReply(exchange, 200, createReplay(request));
        });
        ClusterEndpoints endpoints =
                new ClusterEndpoints(List.of(router), "client", "operator", router, "provider", null);
        try (LoadGenerator generator =
                new LoadGenerator(endpoints, new History(new KeySpace(1, 0)), new LoadGenerator.Options(1, 32))) {
            Load load = generator.start(LoadProfile.builder()
                    .payoutsPerSecond(300)
                    .batches(0, 1)
                    .conflictRatio(0)
                    .duration(Duration.ofSeconds(2))
                    .build());
            boolean served = healthyWrites.await(14, TimeUnit.SECONDS);
            released.countDown();
            LoadResult.Summary summary = load.stop().summarize();

            assertThat(served)
                    .as("200 writes of healthy shards before the stuck ones time out")
                    .isTrue();
            assertThat(summary.getCount(Metric.PAYOUTS_ACKNOWLEDGED))
                    .isEqualTo(summary.getCount(Metric.PAYOUTS_OFFERED));
        }
    }

    @Test
    void sendsEachPayRunRequestWithOneRunId() throws IOException {
        List<List<String>> runIdsByRequest = new CopyOnWriteArrayList<>();
        URI router = startRouter(exchange -> {
            JsonNode batch = ApiModel.JSON.readTree(exchange.getRequestBody());
            runIdsByRequest.add(batch.findValuesAsText("pay_run_id"));
            sendReply(
                    exchange,
                    200,
                    new Results(ApiModel.JSON.treeToValue(batch, Batch.class).payouts().stream()
                            .map(request -> new Result(createReplay(request), null))
                            .toList()));
        });
        try (LoadGenerator generator = createGenerator(router)) {
            Load load = generator.start(LoadProfile.builder()
                    .payoutsPerSecond(1000)
                    .payRunFraction(1)
                    .conflictRatio(0)
                    .duration(Duration.ofSeconds(1))
                    .build());
            generator.sleepUntil(load.getStartMicros() + 1_500_000);
            long acknowledgedCount = load.stop().summarize().getCount(Metric.PAYOUTS_ACKNOWLEDGED);

            assertThat(runIdsByRequest)
                    .isNotEmpty()
                    .allMatch(runIds -> Set.copyOf(runIds).size() == 1);
            assertThat(runIdsByRequest.stream().mapToLong(List::size).sum()).isEqualTo(acknowledgedCount);
        }
    }

    @Test
    void drawsPayRunsWithASmallMedianAndAFewHugeRuns() {
        PayRunSequence sequence = new PayRunSequence(new SplittableRandom(1));
        List<PayRunSequence.Part> parts =
                Stream.generate(sequence::drawPart).limit(100_000).toList();
        List<Integer> sizes = parts.stream()
                .collect(Collectors.toMap(PayRunSequence.Part::payRunId, PayRunSequence.Part::rowCount, Integer::sum))
                .values()
                .stream()
                .sorted()
                .toList();

        assertThat(parts).allMatch(part -> part.rowCount() >= 1 && part.rowCount() <= PayRunSequence.MAX_REQUEST_ROWS);
        assertThat(sizes.get(sizes.size() / 2)).isEqualTo(5);
        assertThat(sizes.getLast()).isGreaterThan(30_000);
    }

    @Test
    void countsRefusedReadsByTheirShard() throws IOException {
        ShardMap shardMap = new ShardMap(3);
        URI router = startRouter(exchange -> {
            String accountId = exchange.getRequestURI().getPath().substring("/v1/accounts/".length());
            exchange.getResponseHeaders().add("Served-By", "node-0-0");
            Problem problem = shardMap.getAccountShard(accountId) == 0
                    ? new Problem(503, "shard_unavailable", null)
                    : new Problem(404, "not_found", null);
            sendReply(exchange, problem.status(), problem);
        });
        try (LoadGenerator generator = createGenerator(router)) {
            Load load = generator.start(LoadProfile.builder()
                    .readsPerSecond(200)
                    .duration(Duration.ofSeconds(1))
                    .build());
            ShardLatencies latencies = load.recordShardLatencies(Set.of(0));
            ShardLatencies ended = load.recordShardLatencies(Set.of(0));
            ended.endInterval(load.getStartMicros() - 1);
            generator.sleepUntil(load.getStartMicros() + 1_500_000);
            load.stop();

            assertThat(latencies.getFailedReadCount())
                    .isPositive()
                    .isEqualTo(latencies
                            .getLatency(ShardLatencies.Group.AFFECTED_READ)
                            .count());
            assertThat(latencies.getLatency(ShardLatencies.Group.OTHER_READ).count())
                    .isPositive();
            assertThat(latencies.getFailedWriteCount()).isZero();
            assertThat(ended.getFailedReadCount()).isZero();
        }
    }

    @Test
    void mergesResultsSecondBySecond() {
        LoadStatistics first = new LoadStatistics();
        LoadStatistics second = new LoadStatistics();
        first.addCount(Metric.READS_ANSWERED, 99);
        first.recordLatency(Latency.READ, 100, 99);
        first.closeInterval(5);
        second.addCount(Metric.READS_ANSWERED, 1);
        second.recordLatency(Latency.READ, 1_000_000, 1);
        second.closeInterval(7);
        second.addCount(Metric.READS_ANSWERED, 3);
        second.closeInterval(9);

        LoadResult merged = first.getResult().merge(second.getResult());

        assertThat(merged.summarize(0, 1).getCount(Metric.READS_ANSWERED)).isEqualTo(100);
        assertThat(merged.summarize(0, 1).maxStalenessMs()).isEqualTo(7);
        assertThat(merged.summarize().getCount(Metric.READS_ANSWERED)).isEqualTo(103);
        assertThat(merged.summarize().getLatency(Latency.READ).p50Ms()).isEqualTo(0.1);
        assertThat(merged.summarize().getLatency(Latency.READ).maxMs()).isBetween(1000.0, 1010.0);
    }

    private static LoadGenerator createGenerator(URI... routers) {
        return LoadGenerator.create(
                new ClusterEndpoints(List.of(routers), "client", "operator", routers[0], "provider", null), 1);
    }

    private URI startRouter(Handler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(executor);
        server.createContext("/", handler::handle);
        server.createContext("/v1/shards", exchange -> sendReply(exchange, 200, ApiModel.JSON.readTree(SHARDS)));
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static List<Request> readBatch(HttpExchange exchange) throws IOException {
        return ApiModel.JSON.readValue(exchange.getRequestBody(), Batch.class).payouts();
    }

    private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] bytes = ApiModel.JSON.writeValueAsBytes(body);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    private static Payout createReplay(Request request) {
        return new Payout(
                request.idempotencyKey(),
                request.accountId(),
                request.amountMinor(),
                request.currency(),
                request.destination(),
                request.reference(),
                "pending",
                1,
                null,
                "",
                "",
                new Commit(0, 1, 1),
                "primary",
                null,
                true,
                null);
    }
}
