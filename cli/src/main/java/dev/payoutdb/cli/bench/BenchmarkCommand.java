package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.bench.Benchmark;
import dev.payoutdb.testbed.bench.BenchmarkReport;
import dev.payoutdb.testbed.bench.SavedRun;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.load.LoadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the benchmarks share: the cluster, the generator, the repeats and the output. */
abstract class BenchmarkCommand implements Callable<Integer> {
    private static final int SAMPLE_SIZE = 100;

    /** Exceeds the time for which a router holds a read, so that the benchmark measures the cluster's answer. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);

    @Mixin
    TargetOptions target;

    @Mixin
    NewClusterOptions newCluster;

    @Mixin
    TrafficOptions traffic;

    @Mixin
    Output output;

    @Option(names = "--seed", description = "Fixes the keys and their content. Default: the time.")
    long seed = System.currentTimeMillis() / 1000;

    @Option(
            names = "--repeats",
            paramLabel = "N",
            defaultValue = "1",
            description = "Runs, each on a new cluster. Default: ${DEFAULT-VALUE}.")
    int repeatCount;

    @Option(
            names = "--warm-up",
            paramLabel = "S",
            defaultValue = "20",
            description = "Seconds of load before the measurement. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds;

    @Option(names = "--preload", description = "First give every account one payout.")
    boolean preload;

    @Option(names = "--output", paramLabel = "D", description = "Write series.csv, load.json and history.bin here.")
    @Nullable
    Path outputDirectory;

    @Option(
            names = "--resume",
            paramLabel = "D",
            description =
                    "Continue the history in this --output of an earlier run on the same cluster, such as a preload.")
    @Nullable
    Path resumeDirectory;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description =
                    "The generator's event loops. Default: one for each 15,000 reads and payouts a second, and at least 2.")
    @Nullable
    Integer threadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            defaultValue = "4096",
            description =
                    "The most connections to a router, for reads and again for writes. Default: ${DEFAULT-VALUE}.")
    int connectionCount;

    @Option(
            names = "--generator-count",
            paramLabel = "N",
            defaultValue = "1",
            description = "The processes that share the rates and the preload. Default: ${DEFAULT-VALUE}.")
    int generatorCount;

    @Option(
            names = "--generator-index",
            paramLabel = "I",
            description = "This process's index from 0, which sets its key offset.")
    int generatorIndex;

    @Option(names = "--start-at", paramLabel = "TIME", description = "When to start the warm-up, in RFC 3339.")
    Instant startTime = Instant.EPOCH;

    abstract BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException;

    @Override
    public Integer call() throws IOException {
        if (generatorIndex < 0 || generatorIndex >= generatorCount) {
            throw new CommandException(
                    "--generator-index must be 0 to %d, was %d".formatted(generatorCount - 1, generatorIndex));
        }
        if (repeatCount < 1 || (repeatCount > 1 && target.namesCluster())) {
            throw new CommandException(
                    "--repeats must be at least 1, and exactly 1 with --dir or --url, was " + repeatCount);
        }
        if (resumeDirectory != null && !target.namesCluster()) {
            throw new CommandException("--resume needs the --dir or --url of the cluster on which that run was made");
        }
        List<BenchmarkReport> reports = new ArrayList<>();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            BenchmarkReport report = runOnce(repeat);
            output.printResult(report, report.format());
            reports.add(report);
        }
        if (repeatCount > 1) {
            printRepeats(reports);
        }
        return reports.stream().allMatch(BenchmarkReport::isPassed) ? 0 : 1;
    }

    private BenchmarkReport runOnce(int repeat) throws IOException {
        if (target.namesCluster()) {
            return runOn(
                    target.readEndpoints(),
                    target.directory == null ? null : LocalCluster.attach(target.directory),
                    repeat);
        }
        return newCluster.runOnNewCluster(
                false,
                cluster -> runOn(ClusterEndpoints.readClusterDirectory(cluster.getDirectory()), cluster, repeat),
                BenchmarkReport::isPassed);
    }

    private BenchmarkReport runOn(ClusterEndpoints endpoints, @Nullable LocalCluster cluster, int repeat)
            throws IOException {
        ApiClient client = new ApiClient(endpoints, Duration.ofSeconds(10));
        int shardCount = client.listShards().size();
        History history = resumeDirectory == null
                ? new History(new KeySpace(seed + repeat, (long) generatorIndex << 32))
                : resumeHistory(resumeDirectory, client);
        int threads = threadCount != null
                ? threadCount
                : Math.max(2, (int) Math.ceil(
                        (traffic.readsPerShard + traffic.payoutsPerShard) * shardCount / generatorCount / 15_000));
        try (LoadGenerator generator = new LoadGenerator(
                endpoints, history, new LoadGenerator.Options(threads, connectionCount, READ_TIMEOUT))) {
            Benchmark.Options options = new Benchmark.Options(
                    duration -> traffic.createProfile(shardCount, generatorCount, duration),
                    Duration.ofSeconds(warmUpSeconds),
                    startTime,
                    target.createCheckOptions()
                            .withLedgerEntriesOf(
                                    shard -> !target.receiptsByKey || shard % generatorCount == generatorIndex),
                    outputDirectory == null || repeatCount == 1
                            ? outputDirectory
                            : outputDirectory.resolve(Integer.toString(repeat)));
            Benchmark benchmark = new Benchmark(generator, cluster, options, Output::logProgress);
            if (preload) {
                int accountCount = traffic.getAccountCount(shardCount);
                benchmark.preload(IntStream.iterate(
                        generatorIndex, account -> account < accountCount, account -> account + generatorCount));
            }
            return runBenchmark(benchmark);
        }
    }

    /** Refuses a history that does not match the cluster, because the check would report that as broken promises. */
    private static History resumeHistory(Path directory, ApiClient client) throws IOException {
        History history = SavedRun.read(directory).history();
        int payoutCount = history.getPayoutCount();
        if (countStored(client, history, IntStream.range(payoutCount, payoutCount + SAMPLE_SIZE)) > 0) {
            throw new CommandException(
                    "Another run has already continued --resume %s. Resume the --output of the latest run."
                            .formatted(directory));
        }
        int[] acknowledged = IntStream.range(0, payoutCount)
                .filter(history::isAcknowledged)
                .limit(SAMPLE_SIZE)
                .toArray();
        if (acknowledged.length > 0 && countStored(client, history, IntStream.of(acknowledged)) == 0) {
            throw new CommandException(
                    "The cluster has none of the first %d payouts of --resume %s. If it is the same cluster, run bench check."
                            .formatted(acknowledged.length, directory));
        }
        history.resumeRun();
        return history;
    }

    private static long countStored(ApiClient client, History history, IntStream indexes) {
        return client
                .lookUpPayouts(
                        indexes.mapToObj(history.getKeySpace()::formatKey).toList())
                .stream()
                .filter(Optional::isPresent)
                .count();
    }

    private void printRepeats(List<BenchmarkReport> reports) throws IOException {
        Map<String, List<Double>> figures = new LinkedHashMap<>();
        reports.forEach(report -> report.figures()
                .forEach((name, value) ->
                        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(value)));
        StringBuilder text = new StringBuilder();
        figures.forEach((name, values) -> text.append("%-32s max %,10.0f  runs %s%n"
                .formatted(
                        name,
                        Collections.max(values),
                        values.stream().map(Math::round).toList())));
        output.printResult(Map.of("repeats", figures), text.toString());
    }
}
