package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.ShardHistory;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "send-timing", description = "Crash the sending gateway, and count the payouts left uncertain.")
public final class SendTimingExperiment implements Runnable {
    @Option(names = "--shards", description = "The number of shards.")
    int shardCount = 40;

    @Option(names = "--payouts-per-shard", description = "The offered payouts a second on each shard.")
    int payoutsPerShard = 300;

    @Option(names = "--request-size", description = "The provider's limit of payouts in one request.")
    int requestSize = 1_000;

    @Option(names = "--request-rate", description = "The provider's limit of requests a second, or 0 for none.")
    int requestRate = 100;

    @Option(names = "--backlog-ms", description = "Pause the outboxes for this long, and crash while they drain.")
    long backlogMs;

    @Option(names = "--seeds", description = "The number of crashes.")
    int seedCount = 10;

    private final Samples withoutOutcome = new Samples();
    private final Samples neverSent = new Samples();
    private int maxUnsentBatchesOfShard;

    @Override
    public void run() {
        for (int seed = 0; seed < seedCount; seed++) {
            crashGateway(seed);
        }
        System.out.printf(
                "without_outcome=%s never_sent=%s max_unsent_batches_of_one_shard=%d%n",
                withoutOutcome, neverSent, maxUnsentBatchesOfShard);
    }

    private void crashGateway(int seed) {
        Trial trial =
                new Trial(new ClusterConfig().setShardCount(shardCount).setBankLimits(requestSize, requestRate), seed);
        SimulatedCluster cluster = trial.cluster;
        trial.startLoad(Site.EAST, (double) shardCount * payoutsPerShard);
        if (backlogMs > 0) {
            cluster.getShards().forEach(shard -> trial.operator.setOutboxPaused(shard, true));
            cluster.runFor(backlogMs);
            cluster.getShards().forEach(shard -> trial.operator.setOutboxPaused(shard, false));
            cluster.runFor(trial.random.nextLong(100, 400));
        } else {
            cluster.runFor(trial.random.nextLong(1_000, 1_500));
        }
        String latencyBeforeCrash = trial.sendMs.toString();
        int receiptCount = cluster.getBank().getReceipts().size();
        cluster.getMachine("gateway-central").crash();
        cluster.runFor(500);
        trial.stopLoad();
        cluster.runFor(8_000);
        int withoutOutcomeCount = 0;
        int neverSentCount = 0;
        for (int shard : cluster.getShards()) {
            int unsentBatchCount = 0;
            for (OutboxBatch batch : findOverdueBatches(cluster.getMonitor().getHistory(shard))) {
                withoutOutcomeCount += batch.getIdempotencyKeysCount();
                if (cluster.getBank().findReceipt(batch.getIdempotencyKeys(0)) == null) {
                    neverSentCount += batch.getIdempotencyKeysCount();
                    unsentBatchCount++;
                }
            }
            maxUnsentBatchesOfShard = Math.max(maxUnsentBatchesOfShard, unsentBatchCount);
        }
        withoutOutcome.add(withoutOutcomeCount);
        neverSent.add(neverSentCount);
        long unsettledCount = cluster.getShards().stream()
                .flatMap(shard -> cluster.getModel(shard).getPayouts().stream())
                .filter(payout -> !payout.hasReceipt())
                .count();
        System.out.printf(
                "seed=%d paid_before_crash=%d send_ms=%s without_outcome=%d never_sent=%d unsettled_after_8_s=%d%n",
                seed, receiptCount, latencyBeforeCrash, withoutOutcomeCount, neverSentCount, unsettledCount);
    }

    private static List<OutboxBatch> findOverdueBatches(ShardHistory history) {
        return history.getRecords().stream()
                .map(record -> record.content().getOutcome())
                .filter(outcome -> outcome.getDisposition() == BatchOutcome.Disposition.OVERDUE)
                .map(outcome ->
                        history.getRecord(outcome.getBatchPosition()).content().getBatch())
                .toList();
    }
}
