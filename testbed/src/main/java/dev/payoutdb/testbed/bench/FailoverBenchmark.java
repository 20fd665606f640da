package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.chaos.FailoverProbe;
import dev.payoutdb.testbed.chaos.FailoverTiming;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The main job: under load, stall every follower until the gap has its size, and then destroy the primary silently.
 *
 * @param gapSize the least number of payouts in each affected shard's gap
 * @param region whether to destroy the site of the primaries, instead of the primary of shard 0
 * @param burst whether a payroll fills the gap at once, instead of the steady load alone
 */
public record FailoverBenchmark(int gapSize, boolean region, boolean burst) {
    private static final Duration GAP_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(3);

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        return benchmark.measure(burst ? FAILOVER_TIMEOUT.multipliedBy(3) : GAP_TIMEOUT, (_, measurements) -> {
            LocalCluster cluster = benchmark.getCluster();
            LoadGenerator generator = benchmark.getGenerator();
            ApiClient api = new ApiClient(generator.getEndpoints());
            List<Shard> shards = region ? api.listShards() : api.listShards().subList(0, 1);
            String primary = requireNonNull(shards.getFirst().primary(), "shard 0 has no primary");
            String target = region
                    ? requireNonNull(
                            cluster.getClusterFile().getProcess(primary).site())
                    : primary;
            ReplicationScope scope = region ? ReplicationScope.ALL : ReplicationScope.ofShard(0);

            measurements.beginPhase("gap grows");
            cluster.stallReplication(scope);
            fillGap(benchmark, api, shards);
            benchmark.logProgress("Destroying " + target);
            measurements.beginPhase("failover");
            FailoverProbe probe =
                    region ? FailoverProbe.startForAllShards(generator) : FailoverProbe.start(generator, 0);
            cluster.destroy(Death.SILENT, target);
            // The primary is dead, so this adds nothing to what the standby has. It lets replicas follow the new one.
            cluster.resumeReplication(scope);
            measurements.failovers.addAll(probe.awaitAll(FAILOVER_TIMEOUT));
            addFigures(measurements);
        });
    }

    private void fillGap(Benchmark benchmark, ApiClient api, List<Shard> shards) {
        benchmark.logProgress("Filling %d gaps with %,d payouts each".formatted(shards.size(), gapSize));
        if (burst) {
            ShardMap shardMap = benchmark.getGenerator().getShardMap();
            int[] counts = new int[shardMap.shardCount()];
            benchmark.submitPayroll(benchmark
                    .getGenerator()
                    .createPayroll(IntStream.iterate(0, account -> account + 1)
                            .filter(account -> {
                                int shard = shardMap.getAccountShard(KeySpace.formatAccountId(account));
                                return shard < shards.size() && counts[shard]++ < gapSize;
                            })
                            .limit((long) gapSize * shards.size())));
        } else {
            Polling.waitUntil(
                    "gaps of %d payouts".formatted(gapSize),
                    GAP_TIMEOUT,
                    Duration.ofMillis(100),
                    () -> api.listShards().stream()
                            .limit(shards.size())
                            .allMatch(shard -> Objects.requireNonNullElse(shard.payoutsAtRisk(), 0L) >= gapSize));
        }
    }

    private void addFigures(Benchmark.Measurements measurements) {
        List<FailoverTiming> timings = measurements.failovers;
        for (FailoverTiming timing : timings) {
            checkState(
                    timing.getEntryCount() >= gapSize,
                    "ledger %s has %s entries, expected at least gapSize=%s",
                    timing.ledgerId(),
                    timing.getEntryCount(),
                    gapSize);
        }
        Map<String, Double> figures = measurements.figures;
        figures.put("death_to_paying_again_ms", getMaximum(timings, FailoverTiming::getPayingAgainMs));
        figures.put("death_to_sign_off_ms", getMaximum(timings, FailoverTiming::signedOffMs));
        figures.put(
                "seal_to_sign_off_ms",
                getMaximum(
                        timings,
                        timing -> timing.signedOffMs() - timing.phasesMs().getOrDefault("sealed", 0L)));
        figures.put("death_to_gap_paid_ms", getMaximum(timings, FailoverTiming::gapPaidMs));
        figures.put("gap_entries", (double)
                timings.stream().mapToLong(FailoverTiming::getEntryCount).sum());
        figures.put("unresolved_entries", (double) timings.stream()
                .mapToLong(timing -> timing.counts().getOrDefault("unresolved", 0L))
                .sum());
        figures.put("uncertain_entries", (double)
                timings.stream().mapToLong(FailoverTiming::uncertainCount).sum());
    }

    private static double getMaximum(List<FailoverTiming> timings, ToLongFunction<FailoverTiming> value) {
        return (double) timings.stream().mapToLong(value).max().orElseThrow();
    }
}
