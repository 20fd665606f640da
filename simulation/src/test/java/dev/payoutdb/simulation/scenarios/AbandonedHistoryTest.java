package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every disk but one replica's is rolled back, and that replica is cut off until the shard has signed off. */
class AbandonedHistoryTest extends ForcedScenario {
    private static final int ABANDONED_PAYOUT_COUNT = 10;

    private PacketFilter isolation;

    @ParameterizedTest
    @CsvSource({"1, 2, false", "2, 30, false", "3, 2, true", "4, 30, true"})
    void reloadsAndReportsTheReplica(long seed, int newPayoutCount, boolean hasLaterEpoch) {
        List<String> abandonedKeys = rollBackOtherMachines(seed);
        List<String> newKeys = writePayouts(newPayoutCount);
        if (hasLaterEpoch) {
            awaitPromotionAfter(() -> operator.switchOver(0, ""));
        }

        isolation.remove();
        cluster.runFor(OBSERVATION_MS);

        ShardState state = westReplica.getNode().getState();
        assertThat(newKeys).allMatch(key -> state.findPayout(key) != null);
        assertThat(abandonedKeys).allMatch(key -> state.findPayout(key) == null);
        assertThat(listReportedNodes()).containsExactly(westReplica.getName());
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void promotesACurrentNodeIfTheReplicaReturnsWithAPowerCut(long seed) {
        rollBackOtherMachines(seed);
        List<String> newKeys = writePayouts(2);
        cluster.runFor(2_000);
        List<Machine> machines = cluster.getOtherMachines(List.of(westReplica));
        machines.forEach(Machine::cutPower);
        isolation.remove();

        awaitPromotionAfter(() -> machines.forEach(Machine::start));

        cluster.runFor(OBSERVATION_MS);
        ShardState state = cluster.getPrimary(0).getNode().getState();
        assertThat(newKeys).allMatch(key -> state.findPayout(key) != null);
        runUntil("a restore epoch starts", () -> getNewestLedger().getStart().hasRestore());
        cluster.runFor(3_000);
        confirmAndSignOff();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void fencesAPrimaryThatKeptRunningWithAHigherEpoch(long seed, boolean returnsWithPowerCut) {
        List<String> abandonedKeys = rollBackOtherMachines(
                seed, () -> awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName())));
        List<String> newKeys = writePayouts(2);
        assertThat(westReplica.getNode().isPrimary()).isTrue();
        assertThat(westReplica.getNode().getKnownEpoch())
                .isGreaterThan(getModel().getEpoch());
        Machine currentPrimary = cluster.getPrimary(0);
        if (returnsWithPowerCut) {
            List<Machine> machines = cluster.getOtherMachines(List.of(westReplica));
            machines.forEach(Machine::cutPower);
            machines.forEach(Machine::start);
        }

        isolation.remove();
        runUntil("the forked primary steps down", () -> !westReplica.getNode().isPrimary());

        if (returnsWithPowerCut) {
            runUntil(
                    "a restore epoch starts", () -> getNewestLedger().getStart().hasRestore());
            cluster.runFor(3_000);
            confirmAndSignOff();
        } else {
            assertThat(currentPrimary.getNode().isPrimary()).isTrue();
        }
        cluster.runFor(2 * OBSERVATION_MS);
        ShardState state = westReplica.getNode().getState();
        assertThat(newKeys).allMatch(key -> state.findPayout(key) != null);
        assertThat(abandonedKeys).allMatch(key -> state.findPayout(key) == null);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void misleadsNoNodeOrRouterBeforeAPrimaryThatKeptRunningIsFenced(long seed) {
        rollBackOtherMachines(seed, () -> awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName())));
        Machine currentPrimary = cluster.getPrimary(0);
        long epoch = getModel().getEpoch();
        // A router's query would show the higher epoch to the current primary, which would then depose the other one.
        PacketFilter appends = network.dropPackets(matchFrom(westReplica, MessageCase.WITNESS_APPEND)
                .or(matchTo(currentPrimary, MessageCase.STATUS_QUERY)));
        List<Packet> queries = recordPackets(matchTo(westReplica, MessageCase.STATUS_QUERY));
        List<Packet> statuses = recordPackets(matchFrom(westReplica, MessageCase.NODE_STATUS));

        isolation.remove();
        cluster.runFor(OBSERVATION_MS);

        assertThat(westReplica.getNode().isPrimary()).isTrue();
        assertThat(currentPrimary.getNode().isPrimary()).isTrue();
        assertThat(cluster.getNodes(0))
                .filteredOn(node -> !node.equals(westReplica))
                .allMatch(node -> node.getNode().getKnownEpoch() == epoch);
        assertThat(queries).anyMatch(query -> query.envelope().getStatusQuery().getIncludeHistory());
        assertThat(statuses)
                .isNotEmpty()
                .noneMatch(status -> status.envelope().getNodeStatus().hasHistory());

        appends.remove();
        cluster.runFor(2 * OBSERVATION_MS);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void provesNoFreshnessBeforeTheReplicaHasReloaded(long seed) {
        rollBackOtherMachines(seed);
        writePayouts(2);
        PacketFilter fetches = network.dropPackets(matchFrom(westReplica, MessageCase.FETCH));
        List<Packet> replies = recordPackets(matchTo(westReplica, MessageCase.FRESHNESS_REPLY));

        isolation.remove();
        cluster.runFor(OBSERVATION_MS);

        assertThat(replies).isNotEmpty();
        assertThat(westReplica.getNode().getStatus().getStalenessMs()).isGreaterThan(2 * OBSERVATION_MS);

        fetches.remove();
        runUntil(
                "the replica has a new proof",
                () -> westReplica.getNode().getStatus().hasStalenessMs()
                        && westReplica.getNode().getStatus().getStalenessMs() < 1_000);
        assertThat(countPath("fetch.diverged")).isPositive();
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void keepsTheDataOfAReplicaThatHasOnlyMissedEpochs(long seed) {
        start(seed);
        writePayouts(3);
        cluster.runFor(1_000);
        cluster.getMachines().forEach(Machine::cutPower);
        startOtherMachines();
        writePayouts(3);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        String key = writePayout();

        westReplica.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(westReplica.getNode().getState().findPayout(key)).isNotNull();
        assertThat(westReplica.getNode().getStatus().hasStalenessMs()).isTrue();
        assertThat(countPath("fetch.diverged")).isZero();
        assertThat(listReportedNodes()).isEmpty();
    }

    /** Returns the keys that only the isolated {@code westReplica} still has. None was sent, so the bank's log agrees. */
    private List<String> rollBackOtherMachines(long seed) {
        return rollBackOtherMachines(seed, () -> {});
    }

    private List<String> rollBackOtherMachines(long seed, Runnable abandonedStep) {
        start(seed);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getOtherMachines(List.of(westReplica)));
        startOtherMachines();
        abandonedStep.run();
        List<String> abandonedKeys = writePayouts(ABANDONED_PAYOUT_COUNT);
        cluster.runFor(2_000);

        isolation = isolate(westReplica);
        image.restoreDisks();
        startOtherMachines();
        return abandonedKeys;
    }

    private void startOtherMachines() {
        awaitPromotionAfter(() -> cluster.getOtherMachines(List.of(westReplica)).forEach(Machine::start));
        awaitSignOff();
        cluster.runFor(OBSERVATION_MS);
    }

    private List<String> listReportedNodes() {
        return cluster.getPrimary(0).listConditions().stream()
                .filter(condition -> condition.getCode().equals("abandoned_history"))
                .map(Condition::getSubject)
                .toList();
    }
}
