package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Violation;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "claim-overlap", description = "Measure the acknowledgement latency, and reuse keys across accounts.")
public final class ClaimOverlapExperiment implements Runnable {
    private static final int SHARD_COUNT = 8;

    @Option(names = "--seeds", description = "The number of runs of each case.")
    int seedCount = 3;

    @Override
    public void run() {
        for (int seed = 0; seed < seedCount; seed++) {
            measureLatency(seed, Site.EAST, Site.EAST);
            measureLatency(seed, Site.WEST, Site.EAST);
            measureLatency(seed, Site.WEST, Site.WEST);
            reuseKey(seed);
        }
    }

    private static void measureLatency(int seed, Site clientSite, Site primarySite) {
        Trial trial = new Trial(new ClusterConfig().setShardCount(SHARD_COUNT), seed);
        if (primarySite == Site.WEST) {
            trial.switchToWest();
        }
        trial.startLoad(clientSite, 300 * SHARD_COUNT);
        trial.cluster.runFor(5_000);
        trial.stopLoad();
        trial.cluster.runFor(1_000);
        long recordCount = trial.cluster.getShards().stream()
                .mapToLong(shard -> trial.cluster.getMonitor().getHistory(shard).getCommittedPosition())
                .sum();
        System.out.printf(
                Locale.ROOT,
                "client=%s primaries=%s %s send_ms=%s records_per_payout=%.2f seed=%d%n",
                clientSite,
                primarySite,
                trial.formatAcknowledgements(),
                trial.sendMs,
                (double) recordCount / trial.getAcknowledgedCount(),
                seed);
    }

    /** Sends a key for one account, and a second later for an account on another shard. No fault is injected. */
    private static void reuseKey(int seed) {
        Trial trial = new Trial(new ClusterConfig().setShardCount(SHARD_COUNT), seed);
        PayoutRequest first = trial.clients.createRequest(0, 1);
        PayoutRequest second = trial.clients.createRequest(2, 1).toBuilder()
                .setIdempotencyKey(first.getIdempotencyKey())
                .build();
        String result = "no violation";
        try {
            for (PayoutRequest payout : List.of(first, second)) {
                trial.submitPayout(Site.EAST, payout);
                trial.cluster.runFor(1_000);
            }
        } catch (Violation e) {
            result = e.toString();
        }
        System.out.printf("reused key: %s acknowledged=%d/2 seed=%d%n", result, trial.getAcknowledgedCount(), seed);
    }
}
