package dev.payoutdb.testbed.bench;

import dev.payoutdb.testbed.chaos.PartialFault;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Injects partial faults one after another under load, and times how shard 0 and the other shards fare in each.
 *
 * @param gapSize the payouts that every follower of shard 0 lacks when a fault starts
 * @param failsBack whether an operator returns the primaries to their first nodes, and restarts the fault's gateways, after each fault
 */
public record PartialFailureBenchmark(
        List<PartialFault> faults, Duration faultDuration, Duration restDuration, int gapSize, boolean failsBack) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration SET_UP_TIMEOUT = Duration.ofMinutes(3);
    private static final String FIRST_PRIMARY = LocalCluster.getNodeName(0, 0);
    private static final Pattern CONDITION_SAMPLE =
            Pattern.compile("payoutdb_health_condition\\{.*code=\"(\\w+)\".*subject=\"([^\"]+)\".*");

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        faults.forEach(fault -> fault.listProcesses(benchmark.getCluster(), FIRST_PRIMARY));
        Duration maxDuration =
                faultDuration.plus(restDuration).plus(SET_UP_TIMEOUT).multipliedBy(faults.size());
        return benchmark.measure(maxDuration, (_, measurements) -> {
            List<FaultEpisode> episodes = new ArrayList<>();
            for (PartialFault fault : faults) {
                episodes.add(runEpisode(benchmark, measurements, fault, episodes.size() + 1));
            }
            History history = benchmark.getGenerator().getHistory();
            Map<Integer, Long> receiptMicros = new HashMap<>();
            new ApiClient(benchmark.getGenerator().getEndpoints()).forEachReceipt(receipt -> {
                int index = history.findIndex(receipt.idempotencyKey());
                if (index >= 0
                        && history.getCommit(index)
                                .filter(commit -> commit.shard() == 0)
                                .isPresent()) {
                    receiptMicros.put(index, ApiModel.parseMicros(receipt.receivedAt()));
                }
            });

            for (FaultEpisode episode : episodes) {
                Map<String, Long> figures =
                        episode.computeFigures(history, benchmark.getGenerator().getShardMap(), receiptMicros);
                benchmark.logProgress(
                        "%s %s conditions_ms=%s".formatted(episode.fault(), figures, episode.conditionDelaysMs()));
                figures.forEach(
                        (name, value) -> measurements.figures.merge("worst_" + name, (double) value, Math::max));
            }
        });
    }

    private FaultEpisode runEpisode(
            Benchmark benchmark, Benchmark.Measurements measurements, PartialFault fault, int number) {
        LocalCluster cluster = benchmark.getCluster();
        LoadGenerator generator = benchmark.getGenerator();
        History history = generator.getHistory();
        ApiClient api = new ApiClient(generator.getEndpoints());
        measurements.beginPhase("%d. no fault".formatted(number));
        Polling.sleep(restDuration);
        long baselineEndMicros = history.getTimeMicros();
        long epochSum = sumEpochs(api);
        if (gapSize > 0) {
            cluster.stallReplication(ReplicationScope.ofShard(0));
            benchmark.submitPayroll(generator.createPayroll(gapSize, OptionalInt.of(0)));
        }
        benchmark.logProgress("Injecting " + fault);
        Runnable endFault = fault.inject(cluster, FIRST_PRIMARY);
        long startMicros = history.getTimeMicros();
        long endMicros = startMicros + TimeUnit.MICROSECONDS.convert(faultDuration);
        measurements.beginPhase("%d. %s".formatted(number, fault));
        Map<String, Long> conditionDelaysMs = new LinkedHashMap<>();
        while (history.getTimeMicros() < endMicros) {
            for (String code : listConditionCodes(cluster, fault)) {
                conditionDelaysMs.putIfAbsent(code, (history.getTimeMicros() - startMicros) / 1_000);
            }
            Polling.sleep(POLL_INTERVAL);
        }
        measurements.beginPhase("%d. repair".formatted(number));
        endFault.run();
        cluster.resumeReplication(ReplicationScope.ALL);
        cluster.awaitReady();
        long promotionCount = sumEpochs(api) - epochSum;
        if (failsBack) {
            cluster.failBack();
            restartGateways(cluster, fault);
        }
        return new FaultEpisode(fault, baselineEndMicros, startMicros, endMicros, promotionCount, conditionDelaysMs);
    }

    /** An impaired gateway would otherwise not be sending when the next fault starts. */
    private static void restartGateways(LocalCluster cluster, PartialFault fault) {
        for (String name : fault.listProcesses(cluster, FIRST_PRIMARY)) {
            if (cluster.getClusterFile().getProcess(name).kind().equals(ClusterProcess.GATEWAY)) {
                cluster.terminate(name);
                cluster.start(name);
            }
        }
    }

    private static long sumEpochs(ApiClient api) {
        return api.listShards().stream().mapToLong(ApiModel.Shard::epoch).sum();
    }

    /** Reads the routers' metrics, as an alert does. Requests for the health itself would make the routers poll faster. */
    private static List<String> listConditionCodes(LocalCluster cluster, PartialFault fault) {
        List<String> subjects = fault.listProcesses(cluster, FIRST_PRIMARY);
        return cluster.getClusterFile().processes().stream()
                .filter(process -> process.kind().equals(ClusterProcess.ROUTER))
                .flatMap(router -> router.readMetricLines().stream())
                .map(CONDITION_SAMPLE::matcher)
                .filter(sample -> sample.matches()
                        && (subjects.contains(sample.group(2))
                                || sample.group(2).equals("shard 0")))
                .map(sample -> sample.group(1))
                .toList();
    }
}
