package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "slow-primary",
        description = "Slow a primary, and time the change of its role at each slow_primary_timeout_ms.")
public final class SlowPrimaryExperiment implements Runnable {
    private static final long OBSERVATION_MS = 15_000;

    @Option(names = "--timeouts", split = ",", description = "The values of slow_primary_timeout_ms.")
    List<Long> timeoutsMs = List.of(1_000L, 2_000L, 3_000L, 4_200L, 6_000L);

    @Option(names = "--count", description = "The number of runs of each fault.")
    int runCount = 5;

    enum Fault {
        FSYNC_30_MS,
        FSYNC_60_MS,
        FSYNC_200_MS,
        NETWORK_300_MS,
        TENTH_OF_CPU,
        NETWORK_300_MS_FOR_2_S,
        NETWORK_300_MS_FOR_4_S,
        PAUSE_950_MS_EVERY_2_S
    }

    @Override
    public void run() {
        for (Fault fault : Fault.values()) {
            for (long timeoutMs : timeoutsMs) {
                LongSummaryStatistics timesMs = LongStream.range(0, runCount)
                        .flatMap(seed -> measureReactionMs(fault, timeoutMs, seed).stream())
                        .summaryStatistics();
                System.out.printf(
                        "%s timeout_ms=%d promotions=%d worst_ms=%d%n",
                        fault, timeoutMs, timesMs.getCount(), Math.max(0, timesMs.getMax()));
            }
        }
    }

    private static OptionalLong measureReactionMs(Fault fault, long timeoutMs, long seed) {
        Trial trial = new Trial(new ClusterConfig().set(Setting.SLOW_PRIMARY_TIMEOUT_MS, timeoutMs), seed);
        SimulatedCluster cluster = trial.cluster;
        cluster.runFor(2 * timeoutMs + trial.random.nextLong(500));
        trial.startLoad(Site.EAST, 30);
        long startMs = cluster.getWorld().scheduler().getNowMs();
        SimulatedEventLoop loop = cluster.getPrimary(0).getLoop();
        switch (fault) {
            case FSYNC_30_MS -> loop.setDiskDelayMs(30);
            case FSYNC_60_MS -> loop.setDiskDelayMs(60);
            case FSYNC_200_MS -> loop.setDiskDelayMs(200);
            case NETWORK_300_MS -> slowNetwork(cluster, OBSERVATION_MS);
            case TENTH_OF_CPU -> loop.pausePeriodically(90, 10);
            case NETWORK_300_MS_FOR_2_S -> slowNetwork(cluster, 2_000);
            case NETWORK_300_MS_FOR_4_S -> slowNetwork(cluster, 4_000);
            case PAUSE_950_MS_EVERY_2_S -> loop.pausePeriodically(950, 1_050);
        }
        return cluster.tryRunUntil(() -> cluster.getModel(0).getEpoch() > 1, OBSERVATION_MS)
                ? OptionalLong.of(cluster.getWorld().scheduler().getNowMs() - startMs)
                : OptionalLong.empty();
    }

    private static void slowNetwork(SimulatedCluster cluster, long durationMs) {
        String primary = cluster.getPrimary(0).getName();
        Cancellable fault =
                cluster.getNetwork().slowPackets(packet -> packet.source().equals(primary), 300, 0);
        cluster.getWorld().scheduler().schedule(durationMs, fault::cancel);
    }
}
