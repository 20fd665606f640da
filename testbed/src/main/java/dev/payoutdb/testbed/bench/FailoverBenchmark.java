package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.chaos.FailoverProbe;
import dev.payoutdb.testbed.chaos.FailoverTiming;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Node;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.ShardLatencies;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The main job: under load, stall every follower until the gap has its size, and then destroy the primary.
 *
 * @param gapSize the least number of payouts in each affected shard's gap
 * @param region whether to destroy the site of the primaries, instead of the primary of shard 0
 * @param burst whether a payroll fills the gap at once, instead of the steady load alone
 * @param death whether the peers of the primary see its connections close
 * @param secondDeathDelay the time after the first death at which the next primary is destroyed too, with a gap of its own
 */
public record FailoverBenchmark(
        int gapSize, boolean region, boolean burst, Death death, Optional<Duration> secondDeathDelay) {
    private static final Duration GAP_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(3);

    /** payouts_at_risk includes payouts whose acknowledgement is in transit, or that a replica has. */
    private static final int GAP_MARGIN = 200;

    /** How long before the second death its gap begins to grow. */
    private static final Duration SECOND_GAP_DURATION = Duration.ofSeconds(4);

    /** How long the other shards' latencies are measured before the stall. */
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);

    /** {@code shards} are as they were just before the death. */
    private record PendingFailover(FailoverProbe probe, List<Shard> shards, long deathMicros) {}

    public FailoverBenchmark {
        checkArgument(gapSize >= 0, "gapSize must be >= 0, was %s", gapSize);
        checkArgument(
                secondDeathDelay.isEmpty() || (burst && !region), "secondDeathDelay needs burst=true and region=false");
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        return benchmark.measure(burst ? FAILOVER_TIMEOUT.multipliedBy(3) : GAP_TIMEOUT, (load, measurements) -> {
            History history = benchmark.getGenerator().getHistory();
            if (!region && benchmark.getGenerator().getShardMap().shardCount() > 1) {
                measurements.beginPhase("before");
                ShardLatencies baseline = load.recordShardLatencies(Set.of(0));
                measurements.latenciesByPrefix.put("before_", baseline);
                benchmark.getGenerator().sleepUntil(history.getTimeMicros() + BASELINE_DURATION.toNanos() / 1000);
                baseline.endInterval(history.getTimeMicros());
            }
            PendingFailover first = causeFailover(benchmark, load, measurements, "", 0);
            Optional<PendingFailover> second = secondDeathDelay.map(delay -> {
                benchmark
                        .getGenerator()
                        .sleepUntil(first.deathMicros()
                                + delay.minus(SECOND_GAP_DURATION).toNanos() / 1000);
                return causeFailover(
                        benchmark, load, measurements, "second ", first.deathMicros() + delay.toNanos() / 1000);
            });
            addFigures(history, measurements, "", first);
            second.ifPresent(failover -> {
                addFigures(history, measurements, "second_", failover);
                measurements.figures.put("between_deaths_ms", (failover.deathMicros() - first.deathMicros()) / 1e3);
            });
        });
    }

    /** Fills the gaps, destroys their primaries no earlier than {@code notBeforeMicros}, and waits for the sign-offs. */
    private PendingFailover causeFailover(
            Benchmark benchmark,
            Load load,
            Benchmark.Measurements measurements,
            String phasePrefix,
            long notBeforeMicros) {
        LocalCluster cluster = benchmark.getCluster();
        LoadGenerator generator = benchmark.getGenerator();
        ApiClient api = new ApiClient(generator.getEndpoints());
        ReplicationScope scope = region ? ReplicationScope.ALL : ReplicationScope.ofShard(0);

        measurements.beginPhase(phasePrefix + "gap grows");
        cluster.stallReplication(scope);
        fillGap(benchmark, api, listAffectedShards(api));
        generator.sleepUntil(notBeforeMicros);

        List<Shard> shards = listAffectedShards(api);
        String primary = requireNonNull(shards.getFirst().primary(), "shard 0 has no primary");
        String target = region
                ? requireNonNull(cluster.getClusterFile().getProcess(primary).site())
                : primary;
        benchmark.logProgress("Destroying " + target);
        measurements.beginPhase(phasePrefix + "failover");
        FailoverProbe probe = region ? FailoverProbe.startForAllShards(generator) : FailoverProbe.start(generator, 0);
        ShardLatencies latencies =
                load.recordShardLatencies(shards.stream().map(Shard::shard).collect(Collectors.toSet()));
        measurements.latenciesByPrefix.put(phasePrefix.replace(' ', '_'), latencies);
        long deathMicros = generator.getHistory().getTimeMicros();
        cluster.destroy(death, target);
        // The primary is dead, so this adds nothing to what the standby has. It lets replicas follow the new one.
        cluster.resumeReplication(scope);

        probe.awaitLedgers(FAILOVER_TIMEOUT);
        latencies.endInterval(generator.getHistory().getTimeMicros());
        return new PendingFailover(probe, shards, deathMicros);
    }

    private void addFigures(
            History history, Benchmark.Measurements measurements, String namePrefix, PendingFailover failover) {
        List<FailoverTiming> timings = failover.probe().awaitAll(FAILOVER_TIMEOUT);
        measurements.failovers.addAll(timings);
        Map<String, Double> figures = computeFigures(timings);
        figures.put("smallest_gap_at_death", (double)
                measureSmallestGap(history, failover.shards(), failover.deathMicros()));
        figures.forEach((name, value) -> measurements.figures.put(namePrefix + name, value));
    }

    private List<Shard> listAffectedShards(ApiClient api) {
        return region ? api.listShards() : api.listShards().subList(0, 1);
    }

    /** Counts, without the ledgers, the payouts that clients had seen acknowledged and that no follower of their shard had. */
    private long measureSmallestGap(History history, List<Shard> shards, long deathMicros) {
        long[] followerPositions = shards.stream()
                .mapToLong(shard -> shard.nodes().stream()
                        .filter(node -> !node.name().equals(shard.primary()))
                        .mapToLong(Node::getAppliedPosition)
                        .max()
                        .orElseThrow())
                .toArray();
        long[] payoutCounts = new long[shards.size()];
        IntStream.range(0, history.getPayoutCount())
                .filter(index -> history.isAcknowledgedBefore(index, deathMicros))
                .mapToObj(history::getCommit)
                .flatMap(Optional::stream)
                .filter(commit ->
                        commit.shard() < shards.size() && commit.position() > followerPositions[commit.shard()])
                .forEach(commit -> payoutCounts[commit.shard()]++);
        long smallestCount = Longs.min(payoutCounts);
        checkState(
                smallestCount >= gapSize,
                "a gap had %s acknowledged payouts at the death, expected at least gapSize=%s",
                smallestCount,
                gapSize);
        return smallestCount;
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
                            .allMatch(shard ->
                                    Objects.requireNonNullElse(shard.payoutsAtRisk(), 0L) >= gapSize + GAP_MARGIN));
        }
    }

    private Map<String, Double> computeFigures(List<FailoverTiming> timings) {
        for (FailoverTiming timing : timings) {
            checkState(
                    timing.getEntryCount() >= gapSize,
                    "ledger %s has %s entries, expected at least gapSize=%s",
                    timing.ledgerId(),
                    timing.getEntryCount(),
                    gapSize);
        }
        Map<String, Double> figures = new LinkedHashMap<>();
        FailoverTiming slowest = Collections.max(timings, Comparator.comparingLong(FailoverTiming::getPayingAgainMs));
        slowest.phasesMs().forEach((phase, offsetMs) -> figures.put("phase_" + phase + "_ms", (double) offsetMs));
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
        return figures;
    }

    private static double getMaximum(List<FailoverTiming> timings, ToLongFunction<FailoverTiming> value) {
        return (double) timings.stream().mapToLong(value).max().orElseThrow();
    }
}
