package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Degradation;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** The base of the tests of slow and partly unreachable processes. */
abstract class DegradationScenario extends Scenario {
    /** Longer than it takes the last follower to act on a slow primary. */
    static final long DECISION_MS = 12_000;

    private boolean stopped;

    /** Starts two shards whose epochs are old enough for slowness to count. */
    void startSettled(long seed) {
        startSettled(seed, new ClusterConfig().setShardCount(2));
    }

    void startSettled(long seed, ClusterConfig config) {
        start(seed, config);
        cluster.runFor(7_000);
    }

    /** Writes {@code payoutCount} payouts to shard 0 every {@code intervalMs}, until the test ends. */
    void writeContinuously(int payoutCount, long intervalMs) {
        repeatAction(intervalMs, () -> sendPayouts(0, payoutCount));
    }

    void sendPayouts(int shard, int payoutCount) {
        clients.createSession(Site.EAST)
                .writePayouts(
                        Stream.generate(() -> clients.createRequest(shard, shard))
                                .limit(payoutCount)
                                .toList(),
                        _ -> {});
    }

    /** Runs {@code action} now and every {@code intervalMs}, until the test ends. */
    void repeatAction(long intervalMs, Runnable action) {
        if (!stopped) {
            action.run();
            cluster.getWorld().scheduler().schedule(intervalMs, () -> repeatAction(intervalMs, action));
        }
    }

    @AfterEach
    void stopActions() {
        stopped = true;
    }

    static void slowDisks(List<Machine> machines) {
        machines.forEach(machine -> machine.getLoop().setDiskDelayMs(300));
    }

    PacketFilter cutLinks(Machine machine, List<Machine> peers) {
        return network.dropPackets(SimulatedCluster.matchPartition(List.of(machine), peers));
    }

    long getNowMs() {
        return cluster.getWorld().scheduler().getNowMs();
    }

    long countPromotions() {
        return cluster.getShards().stream()
                .mapToLong(shard -> cluster.getModel(shard).getEpoch() - 1)
                .sum();
    }

    void assertNothingMoves() {
        long promotionCount = countPromotions();
        cluster.runFor(2 * DECISION_MS);
        assertThat(countPromotions()).as("promotions").isEqualTo(promotionCount);
    }

    void awaitPrimary(Machine expected, long timeoutMs) {
        cluster.runUntil(
                expected.getName() + " is the primary",
                timeoutMs,
                () -> expected.getNode().isPrimary());
    }

    /** Writes a payout through the router of {@code site}, and waits for its receipt. */
    void payThrough(Site site) {
        awaitReceipts(List.of(write(clients.createSession(site), createRequest())));
    }

    static Degradation getDegradation(Machine follower) {
        return follower.getNode().getStatus().getDegradation();
    }

    StoredQuarantine getQuarantine() {
        return cluster.getPrimary(0).getNode().getState().getHeader().getQuarantine();
    }
}
