package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Kills the sending gateway repeatedly, and counts the payouts that each death leaves uncertain and unsent.
 *
 * @param backlogSize the backlog that is being delivered at each death, or 0
 * @param wholeSite whether the other processes of the gateway's site die with it
 */
public record GatewayDeathBenchmark(int deathCount, int backlogSize, boolean wholeSite, long seed) {
    private static final String GATEWAY = "gateway-" + LocalCluster.CENTRAL;
    /** With the default settings, every batch of a dead gateway is closed or overdue after this time. */
    private static final Duration OUTCOME_DELAY = Duration.ofSeconds(4);

    private static final Duration TIMEOUT_PER_DEATH = Duration.ofMinutes(1);
    /** A restarted gateway counts as the sending one after this many requests. */
    private static final int MIN_REQUEST_COUNT = 30;

    public GatewayDeathBenchmark {
        checkArgument(deathCount >= 1, "deathCount must be >= 1, was %s", deathCount);
        checkArgument(backlogSize >= 0, "backlogSize must be >= 0, was %s", backlogSize);
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        ApiClient api = new ApiClient(benchmark.getGenerator().getEndpoints());
        SplittableRandom random = new SplittableRandom(seed);
        return benchmark.measure(TIMEOUT_PER_DEATH.multipliedBy(deathCount), (_, measurements) -> {
            measurements.beginPhase("gateway deaths");
            Map<String, Integer> deathIndexesByKey = new HashMap<>();
            for (int deathIndex = 0; deathIndex < deathCount; deathIndex++) {
                killAndRestart(benchmark, random);
                Set<String> keys = listUnsentUncertainKeys(api);
                for (String key : keys) {
                    deathIndexesByKey.putIfAbsent(key, deathIndex);
                }
                benchmark.logProgress(
                        "After death %d, %,d payouts are uncertain and unsent".formatted(deathIndex + 1, keys.size()));
            }
            Polling.sleep(OUTCOME_DELAY);
            int[] counts = new int[deathCount];
            listUnsentUncertainKeys(api).forEach(key -> counts[deathIndexesByKey.getOrDefault(key, deathCount - 1)]++);
            benchmark.logProgress("Uncertain and unsent, by death: " + Arrays.toString(counts));
            measurements.figures.put("median_unsent_payouts", Quantiles.median().compute(counts));
            measurements.figures.put(
                    "mean_unsent_payouts", Arrays.stream(counts).average().orElseThrow());
            measurements.figures.put(
                    "max_unsent_payouts", (double) Arrays.stream(counts).max().orElseThrow());
        });
    }

    private void killAndRestart(Benchmark benchmark, SplittableRandom random) {
        LocalCluster cluster = benchmark.getCluster();
        ClusterProcess gateway = cluster.getClusterFile().getProcess(GATEWAY);
        ProcessHandle process = ProcessHandle.of(requireNonNull(gateway.pid())).orElseThrow();
        Polling.waitUntil(
                GATEWAY + " to send",
                TIMEOUT_PER_DEATH,
                Duration.ofMillis(200),
                () -> countRequests(gateway) >= MIN_REQUEST_COUNT);
        if (backlogSize > 0) {
            Backlog.create(benchmark, backlogSize).awaitDelivery(random.nextDouble(0.3, 0.6));
        }
        // The delay keeps the death independent of the poll that has just ended.
        Polling.sleep(Duration.ofMillis(random.nextLong(20, 120)));
        // The signal precedes the proxy's cut, during which the gateway would finish its granted writes.
        process.destroyForcibly();
        long deathNanos = System.nanoTime();
        String target = wholeSite ? LocalCluster.CENTRAL : GATEWAY;
        cluster.kill(Death.SILENT, target);
        cluster.start(target);
        Polling.sleep(Duration.ofNanos(Math.max(0, deathNanos + OUTCOME_DELAY.toNanos() - System.nanoTime())));
    }

    private static double countRequests(ClusterProcess gateway) {
        return gateway.readMetricLines().stream()
                .filter(line -> line.startsWith("payoutdb_gateway_request_payouts_count"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static Set<String> listUnsentUncertainKeys(ApiClient api) {
        List<String> uncertainKeys =
                api.streamPayouts("uncertain").map(Payout::idempotencyKey).toList();
        Set<String> unsentKeys = new HashSet<>(uncertainKeys);
        for (List<String> keys : Lists.partition(uncertainKeys, 1_000)) {
            api.lookUpReceipts(keys).forEach(receipt -> unsentKeys.remove(receipt.idempotencyKey()));
        }
        return unsentKeys;
    }
}
