package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Site;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replays",
        description = "Measure the acknowledgement latency of new payouts during a storm of replays.")
public final class ReplayExperiment implements Runnable {
    private static final int PAYOUTS_PER_SECOND = 300;
    private static final int REPLAYS_PER_SECOND = 20 * PAYOUTS_PER_SECOND;

    @Option(names = "--seeds", description = "The number of runs of each case.")
    int seedCount = 3;

    @Override
    public void run() {
        for (int seed = 0; seed < seedCount; seed++) {
            measureLatency(seed, 0, 1);
            measureLatency(seed, REPLAYS_PER_SECOND, 1);
            measureLatency(seed, REPLAYS_PER_SECOND, 0);
        }
    }

    private static void measureLatency(int seed, int replaysPerSecond, long routerBatchIntervalMs) {
        Trial trial = new Trial(new ClusterConfig().set(Setting.ROUTER_BATCH_INTERVAL_MS, routerBatchIntervalMs), seed);
        trial.startLoad(Site.EAST, PAYOUTS_PER_SECOND);
        trial.cluster.runFor(200);
        if (replaysPerSecond > 0) {
            trial.startReplays(Site.EAST, replaysPerSecond);
        }
        trial.cluster.runFor(10_000);
        trial.stopLoad();
        trial.cluster.runFor(1_000);
        System.out.printf(
                Locale.ROOT,
                "replays_per_second=%d router_batch_interval_ms=%d %s seed=%d%n",
                replaysPerSecond,
                routerBatchIntervalMs,
                trial.formatAcknowledgements(),
                seed);
    }
}
