package dev.payoutdb.postgres;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.history.CheckOptions;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.LatencySummary;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the workloads against one system, and checks the history. */
@Command(
        name = "run",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Measure the CPU time of each operation on payoutdb or PostgreSQL. Exits with 1 if the check fails.")
public final class ComparisonCommand implements Callable<Integer> {
    enum Target {
        PAYOUTDB,
        POSTGRES,
        POSTGRES_DATA_LOSS
    }

    @Parameters(description = "One of ${COMPLETION-CANDIDATES}.")
    Target target;

    @Option(names = "--workloads", split = ",", description = "Run in this order.")
    List<Workload> workloads = List.of(Workload.values());

    @Option(names = "--rate", description = "Operations a second, as in single_payouts=300.")
    Map<Workload, Integer> rates = new HashMap<>();

    @Option(
            names = "--warm-up",
            split = ",",
            description = "Seconds before each workload's measurement. The last value repeats.")
    List<Integer> warmUpSeconds = List.of(60);

    @Option(
            names = "--duration",
            split = ",",
            description = "Measured seconds of each workload. The last value repeats.")
    List<Integer> measuredSeconds = List.of(60);

    @Option(names = "--accounts", description = "Accounts, each of which first gets one payout.")
    int accountCount = 750_000;

    @Option(names = "--loops", description = "Event loops of the HTTP service or of each router.")
    int loopCount = 2;

    @Option(
            names = "--group-ms",
            description =
                    "PostgreSQL's service commits the single payouts of each such interval together. 0 commits each alone.")
    int groupIntervalMs = 3;

    @Option(names = "--gap", description = "Payouts that are acknowledged between the stall and the primary's death.")
    int gapSize = 50_000;

    @Option(names = "--setting", description = "Overrides a setting of payoutdb, as in fetch_interval_ms=50.")
    Map<Setting, Long> settings = new HashMap<>();

    @Option(names = "--jvm-options", description = "GLOB=OPTIONS adds JVM options to the matching payoutdb processes.")
    Map<String, String> jvmOptions = new LinkedHashMap<>();

    @Option(names = "--postgres-setting", description = "Overrides a line of postgresql.conf, as in commit_delay=0.")
    Map<String, String> postgresSettings = new LinkedHashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ComparisonCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("payoutdb-comparison");
        // PostgreSQL may run as another user.
        checkState(directory.toFile().setExecutable(true, false), "Cannot set the mode of directory=%s", directory);
        boolean isPassed;
        try (Deployment deployment = startDeployment(directory);
                LoadGenerator generator = new LoadGenerator(
                        deployment.getEndpoints(),
                        new History(new KeySpace(1, 0)),
                        new LoadGenerator.Options(4, 4096))) {
            isPassed = runWorkloads(deployment, generator);
        }
        if (!isPassed) {
            System.out.println("FAILED: these figures do not count. The logs are in " + directory);
            return 1;
        }
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        return 0;
    }

    private Deployment startDeployment(Path directory) throws IOException {
        if (target != Target.PAYOUTDB) {
            return new PostgresDeployment(directory, loopCount, groupIntervalMs, postgresSettings);
        }
        ClusterOptions options = new ClusterOptions(directory.resolve("cluster")).setRouterLoopCount(loopCount);
        settings.forEach(options::putSetting);
        jvmOptions.forEach(options::putJvmOptions);
        return new PayoutdbDeployment(options);
    }

    private boolean runWorkloads(Deployment deployment, LoadGenerator generator) throws IOException {
        HistoryChecker checker = new HistoryChecker(deployment.getEndpoints());
        checkState(
                generator
                                .submitPayroll(generator.createPayroll(IntStream.range(0, accountCount)))
                                .failedCount()
                        == 0,
                "The preload of accountCount=%s was not acknowledged in full",
                accountCount);
        checkState(checker.waitUntilSettled(Duration.ofMinutes(5)), "The preload was not delivered within 5 minutes");
        if (target == Target.POSTGRES_DATA_LOSS) {
            System.out.println(DataLoss.measure((PostgresDeployment) deployment, generator, accountCount, gapSize));
            return true;
        }
        CheckOptions checkOptions = CheckOptions.DEFAULT;
        for (int index = 0; index < workloads.size(); index++) {
            long startMicros = measureWorkload(
                    deployment,
                    generator,
                    workloads.get(index),
                    warmUpSeconds.get(Math.min(index, warmUpSeconds.size() - 1)),
                    measuredSeconds.get(Math.min(index, measuredSeconds.size() - 1)));
            checkOptions = index == 0 ? checkOptions.withLatencyStartMicros(startMicros) : checkOptions;
        }
        Verdict verdict = checker.check(List.of(generator.getHistory()), checkOptions);
        boolean isPassed = verdict.isPassed() && verdict.isSettled();
        System.out.println("request to receipt: " + verdict.receiptLatency().format());
        System.out.println(isPassed ? "The history check passed." : verdict.format());
        return isPassed;
    }

    /** Prints the workload's figures, and returns the time at which their measurement began. */
    private long measureWorkload(
            Deployment deployment, LoadGenerator generator, Workload workload, int startSecond, int durationSeconds) {
        int endSecond = startSecond + durationSeconds;
        Load load = generator.start(workload.createProfile(
                rates.getOrDefault(workload, workload.defaultRate), accountCount, Duration.ofSeconds(endSecond + 1)));
        long startMicros = load.getStartMicros() + startSecond * 1_000_000L;
        generator.sleepUntil(startMicros);
        CpuSample start = CpuSample.take(deployment);
        generator.sleepUntil(startMicros + durationSeconds * 1_000_000L);
        CpuSample used = CpuSample.take(deployment).subtract(start);
        LoadResult.Summary summary = load.stop().summarize(startSecond, endSecond);
        double count = summary.getCount(workload.operations);
        LatencySummary latency = summary.getLatency(workload.latency);
        System.out.printf(
                "%s %s: %.0f/s, %.0f per CPU second, p50 %.1f ms, p99 %.1f ms, errors %s%n  CPU us each: %.1f = %s; JIT %.1f of it%n",
                target,
                workload,
                count / durationSeconds,
                count / used.getTotalSeconds(),
                latency.p50Ms(),
                latency.p99Ms(),
                summary.errors(),
                used.getTotalSeconds() * 1e6 / count,
                used.secondsByRole().entrySet().stream()
                        .map(role -> "%s %.1f".formatted(role.getKey(), role.getValue() * 1e6 / count))
                        .collect(Collectors.joining(" + ")),
                used.getCompilerSeconds() * 1e6 / count);
        return startMicros;
    }
}
