package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.load.LoadResult;
import dev.payoutdb.testbed.load.Metric;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A steady load, during which replication to every follower can be stalled.
 *
 * @param stallStart counted from the end of the warm-up
 * @param stallDuration zero for no stall
 */
public record LoadBenchmark(Duration duration, Duration stallStart, Duration stallDuration) {
    private static final long CURRENT_STALENESS_MS = 1000;
    private static final double NORMAL_PRIMARY_PERCENT = 5;

    public LoadBenchmark {
        checkArgument(
                stallDuration.isZero() || stallStart.plus(stallDuration).compareTo(duration) <= 0,
                "stallStart=%s plus stallDuration=%s exceeds duration=%s",
                stallStart,
                stallDuration,
                duration);
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        return benchmark.measure(duration, (load, measurements) -> {
            long startMicros = load.getStartMicros() + measurements.beginPhase("no lag") * 1_000_000L;
            benchmark.logProgress("Measuring for %d s".formatted(duration.toSeconds()));
            int resumeSecond = stallDuration.isZero() ? -1 : stallFollowers(benchmark, measurements, startMicros);
            benchmark.getGenerator().sleepUntil(startMicros + duration.toNanos() / 1000);
            if (resumeSecond >= 0) {
                addRecovery(
                        measurements,
                        load.getResult(),
                        resumeSecond,
                        "seconds_until_current",
                        summary -> summary.maxStalenessMs() < CURRENT_STALENESS_MS);
                addRecovery(
                        measurements,
                        load.getResult(),
                        resumeSecond,
                        "seconds_until_normal_routing",
                        summary -> summary.getPercent(Metric.RELAXED_READS_FROM_PRIMARY, Metric.RELAXED_READS)
                                < NORMAL_PRIMARY_PERCENT);
            }
        });
    }

    /** Returns the second of the load in which replication resumed. */
    private int stallFollowers(Benchmark benchmark, Benchmark.Measurements measurements, long startMicros) {
        LocalCluster cluster = benchmark.getCluster();
        benchmark.getGenerator().sleepUntil(startMicros + stallStart.toNanos() / 1000);
        benchmark.logProgress("Stalling every follower for %d s".formatted(stallDuration.toSeconds()));
        measurements.beginPhase("followers stalled");
        cluster.stallReplication(ReplicationScope.ALL);
        benchmark
                .getGenerator()
                .sleepUntil(startMicros + stallStart.plus(stallDuration).toNanos() / 1000);
        cluster.resumeReplication(ReplicationScope.ALL);
        return measurements.beginPhase("after the stall");
    }

    /** Adds the time to the end of the first second that is {@code recovered}, and nothing if there is none. */
    private static void addRecovery(
            Benchmark.Measurements measurements,
            LoadResult result,
            int resumeSecond,
            String name,
            Predicate<LoadResult.Summary> recovered) {
        IntStream.range(resumeSecond, result.intervals().size())
                .filter(second -> recovered.test(result.summarize(second, second + 1)))
                .findFirst()
                .ifPresent(second -> measurements.figures.put(name, second + 1.0 - resumeSecond));
    }
}
