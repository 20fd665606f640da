package dev.payoutdb.testbed.bench;

import dev.payoutdb.testbed.cluster.ClusterException;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntPredicate;

/** Measures what clients get while their path to the primaries is long, cut or new. */
public final class RoutingBenchmark {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final String ROUTER = "router-east";

    /** What happens after the phase without a fault. */
    public enum Scenario {
        /** Every primary moves to west. */
        WEST_PRIMARIES,
        /** Every other primary moves to west, and then east is cut from west. */
        REGIONS_CUT,
        /** Every node of shard 0 loses power. */
        SHARD_DOWN,
        /** East's router gets SIGTERM, and is started again. */
        ROUTER_RESTART,
        /** East loses power, so that west's idle router and nodes get all requests. */
        REGION_LOSS
    }

    private final Benchmark benchmark;
    private final LocalCluster cluster;
    private final ApiClient api;
    private final Duration phaseDuration;

    public RoutingBenchmark(Benchmark benchmark, Duration phaseDuration) {
        this.benchmark = benchmark;
        this.phaseDuration = phaseDuration;
        cluster = benchmark.getCluster();
        api = new ApiClient(benchmark.getGenerator().getEndpoints());
    }

    public BenchmarkReport run(Scenario scenario) throws IOException {
        return benchmark.measure(phaseDuration.plus(STEP_TIMEOUT).multipliedBy(4), (_, measurements) -> {
            runPhase(measurements, "no fault", phaseDuration);
            switch (scenario) {
                case WEST_PRIMARIES -> movePrimariesWest(measurements, _ -> true);
                case REGIONS_CUT -> cutRegions(measurements);
                case SHARD_DOWN -> stopShard(measurements);
                case ROUTER_RESTART -> restartRouter(measurements);
                case REGION_LOSS -> loseRegion(measurements);
            }
        });
    }

    private void runPhase(Benchmark.Measurements measurements, String name, Duration duration) {
        benchmark.logProgress("Phase: " + name);
        measurements.beginPhase(name);
        Polling.sleep(duration);
    }

    private void movePrimariesWest(Benchmark.Measurements measurements, IntPredicate isMoved) {
        measurements.beginPhase("switchovers");
        for (ApiModel.Shard shard : api.listShards()) {
            if (isMoved.test(shard.shard())) {
                Map<String, Object> request = Map.of(
                        "expected_epoch",
                        shard.epoch(),
                        "target",
                        LocalCluster.getNodeName(shard.shard(), 1),
                        "reason",
                        "benchmark");
                cluster.createOperatorApi(LocalCluster.EAST)
                        .post("/v1/shards/%d/switchover".formatted(shard.shard()), request)
                        .requireSuccess();
            }
        }
        Polling.sleep(phaseDuration);
        runPhase(measurements, "primaries moved", phaseDuration);
    }

    private void cutRegions(Benchmark.Measurements measurements) {
        movePrimariesWest(measurements, shard -> shard % 2 == 1);
        cluster.partition(LocalCluster.EAST, LocalCluster.WEST);
        runPhase(measurements, "cut, first 3 s", Duration.ofSeconds(3));
        runPhase(measurements, "cut", phaseDuration);
        cluster.heal();
    }

    private void stopShard(Benchmark.Measurements measurements) {
        String[] nodes = api.listShards().getFirst().nodes().stream()
                .map(ApiModel.Node::name)
                .toArray(String[]::new);
        cluster.kill(Death.SILENT, nodes);
        runPhase(measurements, "down, first 7 s", Duration.ofSeconds(7));
        runPhase(measurements, "down", phaseDuration);
        measurements.beginPhase("restart");
        cluster.start(nodes);
        cluster.awaitReady();
    }

    private void restartRouter(Benchmark.Measurements measurements) {
        measurements.beginPhase("router stopped");
        cluster.terminate(ROUTER);
        Polling.sleep(phaseDuration);
        cluster.start(ROUTER);
        Polling.waitUntil("the router's port", STEP_TIMEOUT, POLL_INTERVAL, this::isRouterListening);
        runPhase(measurements, "listening, first 3 s", Duration.ofSeconds(3));
        runPhase(measurements, "listening", phaseDuration);
    }

    private boolean isRouterListening() {
        try {
            return cluster.createOperatorApi(LocalCluster.EAST)
                            .get("/v1/shards/0")
                            .status()
                    > 0;
        } catch (ClusterException _) {
            return false;
        }
    }

    private void loseRegion(Benchmark.Measurements measurements) {
        cluster.kill(Death.SILENT, LocalCluster.EAST);
        runPhase(measurements, "lost, first 5 s", Duration.ofSeconds(5));
        runPhase(measurements, "lost, next 2 s", Duration.ofSeconds(2));
        runPhase(measurements, "lost", phaseDuration);
    }
}
