package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "remote-writes", description = "Measure writes to the other region, without and with delegated claims.")
public final class RemoteWriteExperiment implements Runnable {
    private static final int SHARD_COUNT = 8;

    @Option(names = "--seeds", description = "The number of runs of each case.")
    int seedCount = 3;

    @Override
    public void run() {
        for (int seed = 0; seed < seedCount; seed++) {
            for (Site clientSite : List.of(Site.EAST, Site.WEST)) {
                measureLatency(seed, clientSite, false);
                measureLatency(seed, clientSite, true);
            }
        }
    }

    private static void measureLatency(int seed, Site clientSite, boolean delegates) {
        Trial trial = new Trial(
                new ClusterConfig().setShardCount(SHARD_COUNT).set(Setting.DELEGATED_CLAIMS_ENABLED, delegates ? 1 : 0),
                seed);
        if (clientSite == Site.EAST) {
            trial.switchToWest();
        }
        trial.startLoad(clientSite, 300 * SHARD_COUNT);
        trial.cluster.runFor(3_000);
        trial.stopLoad();
        trial.cluster.runFor(1_000);
        System.out.printf(
                "client=%s delegated=%b %s seed=%d%n", clientSite, delegates, trial.formatAcknowledgements(), seed);
    }
}
