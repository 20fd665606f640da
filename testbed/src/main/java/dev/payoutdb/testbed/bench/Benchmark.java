package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.testbed.chaos.FailoverTiming;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.CheckOptions;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.history.LatencySummary;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadProfile;
import dev.payoutdb.testbed.load.LoadResult;
import dev.payoutdb.testbed.load.Metric;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.load.PayrollResult;
import dev.payoutdb.testbed.load.ShardLatencies;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The steps that all benchmarks share: a warm-up, a measured load with its resource usage, and the check. */
public final class Benchmark {
    private final LoadGenerator generator;
    private final @Nullable LocalCluster cluster;
    private final Options options;
    private final Consumer<String> log;

    /**
     * What all benchmarks need.
     *
     * @param profile builds the load's profile for a duration
     * @param outputDirectory receives the history and the time series, or null
     * @param startTime when the warm-up starts, so that the seconds of several generators line up
     */
    public record Options(
            Function<Duration, LoadProfile> profile,
            Duration warmUp,
            Instant startTime,
            CheckOptions check,
            @Nullable Path outputDirectory) {}

    /** What a scenario found, beside the load's totals. */
    static final class Measurements {
        final Map<String, Integer> phaseStartSeconds = new LinkedHashMap<>();
        final Map<String, Double> figures = new LinkedHashMap<>();
        final List<FailoverTiming> failovers = new ArrayList<>();
        final Map<String, ShardLatencies> latenciesByPrefix = new LinkedHashMap<>();
        private final Load load;
        private final History history;

        private Measurements(Load load, History history) {
            this.load = load;
            this.history = history;
        }

        /** Starts a phase at the nearest whole second of the load, and returns that second. */
        @CanIgnoreReturnValue
        int beginPhase(String name) {
            int second = (int) Math.round((history.getTimeMicros() - load.getStartMicros()) / 1e6);
            phaseStartSeconds.put(name, second);
            return second;
        }
    }

    /** Without a {@code cluster}, no fault can be injected, and only the generator's resources are measured. */
    public Benchmark(LoadGenerator generator, @Nullable LocalCluster cluster, Options options, Consumer<String> log) {
        this.generator = generator;
        this.cluster = cluster;
        this.options = options;
        this.log = log;
    }

    /** Gives each of {@code accounts} one payout, and waits until the outboxes have drained. */
    public void preload(IntStream accounts) {
        Payroll payroll = generator.createPayroll(accounts);
        log.accept("Preloading %,d accounts".formatted(payroll.payoutCount()));
        long startNanos = System.nanoTime();
        submitPayroll(payroll);
        log.accept("Preloaded at %,.0f payouts/s"
                .formatted(payroll.payoutCount() * 1e9 / (System.nanoTime() - startNanos)));
        checkState(
                new HistoryChecker(generator.getEndpoints())
                        .waitUntilSettled(options.check().settleTimeout()),
                "the preload was not delivered within settleTimeout=%s",
                options.check().settleTimeout());
    }

    /** Runs {@code scenario} under a load that lasts until it returns, and at most {@code maxDuration}. */
    BenchmarkReport measure(Duration maxDuration, BiConsumer<Load, Measurements> scenario) throws IOException {
        Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), options.startTime()));
        Load load = generator.start(options.profile().apply(options.warmUp().plus(maxDuration)));
        log.accept("Warming up for %d s".formatted(options.warmUp().toSeconds()));
        long startMicros = load.getStartMicros() + options.warmUp().toNanos() / 1000;
        generator.sleepUntil(startMicros);
        Measurements measurements = new Measurements(load, generator.getHistory());
        Map<String, ResourceMeter.Usage> usage;
        int endSecond;
        try (ResourceMeter meter = new ResourceMeter(cluster)) {
            scenario.accept(load, measurements);
            endSecond = (int) ((generator.getHistory().getTimeMicros() - load.getStartMicros()) / 1_000_000);
            usage = meter.getUsage();
        }
        LoadResult result = load.stop();
        addEfficiency(measurements, result.summarize((int) options.warmUp().toSeconds(), endSecond), usage);
        measurements.latenciesByPrefix.forEach((prefix, latencies) -> addLatencies(measurements, prefix, latencies));
        if (options.outputDirectory() != null) {
            new SavedRun(
                            generator.getHistory(),
                            result,
                            startMicros,
                            (int) options.warmUp().toSeconds(),
                            endSecond)
                    .write(options.outputDirectory());
        }
        log.accept("Checking %,d payouts".formatted(generator.getHistory().getPayoutCount()));
        Verdict verdict = new HistoryChecker(generator.getEndpoints())
                .check(List.of(generator.getHistory()), options.check().withLatencyStartMicros(startMicros));
        return new BenchmarkReport(
                summarizePhases(result, measurements, endSecond),
                measurements.figures,
                measurements.failovers,
                usage,
                measurements.latenciesByPrefix.values().stream()
                        .mapToLong(latencies -> latencies.getFailedWriteCount() + latencies.getFailedReadCount())
                        .sum(),
                verdict);
    }

    void submitPayroll(Payroll payroll) {
        PayrollResult result = generator.submitPayroll(payroll);
        checkState(result.failedCount() == 0, "a payroll was not acknowledged in full: %s", result);
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    LocalCluster getCluster() {
        checkState(cluster != null, "faults need a local cluster, but the benchmark was given URLs");
        return cluster;
    }

    void logProgress(String message) {
        log.accept(message);
    }

    private static void addLatencies(Measurements measurements, String namePrefix, ShardLatencies latencies) {
        for (ShardLatencies.Group group : ShardLatencies.Group.values()) {
            LatencySummary latency = latencies.getLatency(group);
            String name = namePrefix + group.name().toLowerCase(Locale.ROOT);
            if (latency.count() > 0) {
                measurements.figures.put(name + "_p99_ms", latency.p99Ms());
                measurements.figures.put(name + "_p999_ms", latency.p999Ms());
                measurements.figures.put(name + "_max_ms", latency.maxMs());
            }
        }
        measurements.figures.put(namePrefix + "failed_writes", (double) latencies.getFailedWriteCount());
        measurements.figures.put(namePrefix + "failed_reads", (double) latencies.getFailedReadCount());
    }

    private static void addEfficiency(
            Measurements measurements, LoadResult.Summary summary, Map<String, ResourceMeter.Usage> usage) {
        double cpuSeconds = ResourceMeter.sumProductCpuSeconds(usage);
        if (cpuSeconds > 0) {
            measurements.figures.put("product_cpu_seconds", cpuSeconds);
            measurements.figures.put(
                    "payouts_per_cpu_second", summary.getCount(Metric.PAYOUTS_ACKNOWLEDGED) / cpuSeconds);
            measurements.figures.put("reads_per_cpu_second", summary.getCount(Metric.READS_ANSWERED) / cpuSeconds);
            measurements.figures.put("lookup_keys_per_cpu_second", summary.getCount(Metric.LOOKUP_KEYS) / cpuSeconds);
        }
    }

    private static Map<String, LoadResult.Summary> summarizePhases(
            LoadResult result, Measurements measurements, int endSecond) {
        List<Map.Entry<String, Integer>> starts = List.copyOf(measurements.phaseStartSeconds.entrySet());
        Map<String, LoadResult.Summary> phases = new LinkedHashMap<>();
        for (int index = 0; index < starts.size(); index++) {
            int phaseEndSecond = Math.min(
                    endSecond, index + 1 < starts.size() ? starts.get(index + 1).getValue() : endSecond);
            if (starts.get(index).getValue() < phaseEndSecond) {
                phases.put(
                        starts.get(index).getKey(),
                        result.summarize(starts.get(index).getValue(), phaseEndSecond));
            }
        }
        return phases;
    }
}
