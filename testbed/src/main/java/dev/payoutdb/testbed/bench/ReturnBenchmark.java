package dev.payoutdb.testbed.bench;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.LatencySummary;
import dev.payoutdb.testbed.load.Latency;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import java.time.Duration;

/** Destroys the primary of shard 0, and compares the latency before that with the latency 30 s later, with no operator. */
public record ReturnBenchmark(Death death) {
    private static final Duration SAMPLE_DURATION = Duration.ofSeconds(10);
    private static final Duration FAILOVER_DURATION = Duration.ofSeconds(10);
    private static final Duration RETURN_DURATION = Duration.ofSeconds(20);

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        LoadGenerator generator = benchmark.getGenerator();
        ApiClient api = new ApiClient(generator.getEndpoints());
        return benchmark.measure(Duration.ofMinutes(2), (load, measurements) -> {
            int beforeSecond = measurements.beginPhase("before");
            Polling.sleep(SAMPLE_DURATION.plusSeconds(1));

            long deathMicros = generator.getHistory().getTimeMicros();
            String primary = requireNonNull(api.listShards().getFirst().primary(), "shard 0 has no primary");
            measurements.beginPhase("failover");
            benchmark.getCluster().destroy(death, primary);
            generator.sleepUntil(deathMicros + FAILOVER_DURATION.toNanos() / 1_000);
            measurements.figures.put(
                    "failover_write_hold_ms", WriteDisruption.findLongestHoldMs(generator, 0, deathMicros));

            long returnMicros = generator.getHistory().getTimeMicros();
            measurements.beginPhase("return");
            generator.sleepUntil(
                    deathMicros + FAILOVER_DURATION.plus(RETURN_DURATION).toNanos() / 1_000);
            measurements.figures.put(
                    "return_write_hold_ms", WriteDisruption.findLongestHoldMs(generator, 0, returnMicros));

            int afterSecond = measurements.beginPhase("30 s after the death");
            Polling.sleep(SAMPLE_DURATION.plusSeconds(1));
            LatencySummary before = sampleLatency(load, beforeSecond);
            LatencySummary after = sampleLatency(load, afterSecond);
            measurements.figures.put("acknowledgement_p50_percent", 100 * after.p50Ms() / before.p50Ms());
            measurements.figures.put("acknowledgement_p99_percent", 100 * after.p99Ms() / before.p99Ms());
            WriteDisruption.addErrorCounts(load, measurements);
        });
    }

    private static LatencySummary sampleLatency(Load load, int startSecond) {
        return load.getResult()
                .summarize(startSecond, startSecond + (int) SAMPLE_DURATION.toSeconds())
                .getLatency(Latency.ACKNOWLEDGEMENT);
    }
}
