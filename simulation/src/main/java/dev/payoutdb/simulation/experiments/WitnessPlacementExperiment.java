package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.audit.ShardListing;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "witness-placement",
        description = "Compare the witness layouts: latency, availability and loss of east.")
public final class WitnessPlacementExperiment implements Runnable {
    private static final int SHARD_COUNT = 4;
    private static final int PAYOUTS_PER_SECOND = 300 * SHARD_COUNT;
    private static final long LOAD_MS = 5_000;

    private enum Condition {
        HEALTHY,
        WEST_CLIENT,
        WEST_PRIMARY,
        STANDBY_STALLED,
        EAST_WEST_CUT,
        THIRD_SITE_LOST,
        EAST_ISOLATED
    }

    @Option(names = "--seeds", description = "The number of runs of each case.")
    int seedCount = 3;

    @Override
    public void run() {
        for (boolean oneRegion : List.of(false, true)) {
            for (int seed = 0; seed < seedCount; seed++) {
                for (Condition condition : Condition.values()) {
                    printResult(
                            oneRegion, seed, condition + " " + measureLatency(createTrial(oneRegion, seed), condition));
                }
                printResult(oneRegion, seed, loseEast(createTrial(oneRegion, seed), oneRegion, false));
                printResult(oneRegion, seed, loseEast(createTrial(oneRegion, seed), oneRegion, true));
            }
        }
    }

    private static void printResult(boolean oneRegion, int seed, String result) {
        System.out.printf("%s %s seed=%d%n", oneRegion ? "one-region" : "three-sites", result, seed);
    }

    private static Trial createTrial(boolean oneRegion, int seed) {
        ClusterConfig config = new ClusterConfig().setShardCount(SHARD_COUNT);
        return new Trial(oneRegion ? config.setOneRegionWitnesses() : config, seed);
    }

    private static String measureLatency(Trial trial, Condition condition) {
        SimulatedCluster cluster = trial.cluster;
        List<Machine> east = cluster.getMachines(Site.EAST);
        switch (condition) {
            case HEALTHY, WEST_CLIENT -> {}
            case WEST_PRIMARY -> trial.switchToWest();
            case STANDBY_STALLED -> stallWest(cluster);
            case EAST_WEST_CUT ->
                cluster.getNetwork().dropPackets(SimulatedCluster.matchPartition(east, cluster.getMachines(Site.WEST)));
            case THIRD_SITE_LOST -> cluster.getMachines(Site.CENTRAL).forEach(Machine::destroy);
            case EAST_ISOLATED ->
                cluster.getNetwork().dropPackets(SimulatedCluster.matchPartition(east, cluster.getOtherMachines(east)));
        }
        boolean isWestClient = condition == Condition.WEST_CLIENT || condition == Condition.WEST_PRIMARY;
        trial.startLoad(isWestClient ? Site.WEST : Site.EAST, PAYOUTS_PER_SECOND);
        cluster.runFor(LOAD_MS);
        trial.stopLoad();
        cluster.runFor(2_000);
        return "%s send_ms=%s".formatted(trial.formatAcknowledgements(), trial.sendMs);
    }

    private static PacketFilter stallWest(SimulatedCluster cluster) {
        return cluster.getNetwork()
                .dropPackets(packet -> packet.isReplication()
                        && cluster.getMachine(packet.destination()).getSite() == Site.WEST);
    }

    /** Destroys east under load, and sorts the acknowledged payouts by what the new primaries list. */
    private static String loseEast(Trial trial, boolean oneRegion, boolean stalled) {
        SimulatedCluster cluster = trial.cluster;
        trial.startLoad(Site.EAST, PAYOUTS_PER_SECOND);
        cluster.runFor(1_000);
        List<PacketFilter> stalls = stalled ? List.of(stallWest(cluster)) : List.of();
        cluster.runFor(LOAD_MS);
        trial.stopLoad();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        stalls.forEach(PacketFilter::remove);
        long lostAtMs = trial.getNowMs();
        if (oneRegion) {
            forceFailover(trial);
        }
        trial.awaitEpoch(2);
        long signOffMs = trial.getNowMs() - lostAtMs;
        cluster.runFor(5_000);
        Map<String, String> statusByKey = new HashMap<>();
        for (int shard : cluster.getShards()) {
            for (StoredPayout payout : ShardListing.read(cluster, trial.operator, shard)
                    .orElseThrow()
                    .payouts()) {
                statusByKey.put(
                        payout.getEvidence().getIdempotencyKey(),
                        payout.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED
                                ? "PRIMARY"
                                : payout.getGapStatus().name());
            }
        }
        Map<String, Integer> counts = new TreeMap<>();
        for (PayoutRequest payout : trial.clients.getWrites().getAcknowledgedRequests()) {
            counts.merge(statusByKey.getOrDefault(payout.getIdempotencyKey(), "MISSING"), 1, Integer::sum);
        }
        return "EAST_LOST stalled=%b sign_off_ms=%s %s".formatted(stalled, oneRegion ? "manual" : signOffMs, counts);
    }

    private static void forceFailover(Trial trial) {
        SimulatedCluster cluster = trial.cluster;
        cluster.runFor(3_000);
        for (int shard : cluster.getShards()) {
            trial.operator.forceFailover(cluster.getNodes(shard).get(1), ClusterConfig.SPARE_WITNESS_GROUP);
        }
        cluster.runFor(5_000);
        cluster.getShards().forEach(shard -> trial.operator.confirmFence(shard, 2));
        cluster.runFor(10_000);
        cluster.getShards().forEach(shard -> trial.operator.signOff(shard, 2));
        cluster.runFor(1_000);
        cluster.getShards().forEach(shard -> trial.operator.setOutboxPaused(shard, false));
    }
}
