package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All followers lag, the witnesses fill, and the other region is declared lost. */
class LostSiteTrimmingTest extends Scenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWhatOnlyThePrimaryHas(boolean areReplicasSilent) {
        start(2, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 100_000));
        PacketFilter stall = stallReplication();
        List<String> keys = writePayouts(80);
        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getWitnessesList())
                .allMatch(witness -> witness.getUsedCapacityPercent() > 25);
        List<Machine> silentReplicas = cluster.getNodes(0).stream()
                .filter(node -> areReplicasSilent && node.getSite() == Site.EAST && !node.equals(firstPrimary))
                .toList();
        silentReplicas.forEach(Machine::crash);
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            silentReplicas.forEach(Machine::start);
            stall.remove();
        });

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
    }

    @SeededTest
    void keepsWhatOnlyThePrimaryHasIfItsRegionHasNoOtherNode(long seed) {
        startWithOneNodeInEast(seed);
        PacketFilter stall = stallReplication();
        List<String> keys = writePayouts(80);
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            stall.remove();
        });

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
    }

    @SeededTest
    void countsAFollowerInTheLostRegionIfThereIsNoOther(long seed) {
        startWithOneNodeInEast(seed);
        PacketFilter stall = stallReplication();
        fillWitnesses();
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        assertThat(tryWrite(createSession(), createRequest())).isInstanceOf(Result.Failure.class);

        stall.remove();

        cluster.runFor(OBSERVATION_MS);
        writePayout();
    }

    @SeededTest
    void freesFullWitnessesIfBothRegionsAreDeclaredLost(long seed) {
        start(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 100_000));
        operator.declareSite(Site.EAST, true);
        cluster.runFor(OBSERVATION_MS);
        cluster.getNodes(0).stream().filter(node -> node.getSite() == Site.WEST).forEach(Machine::crash);
        fillWitnesses();

        operator.declareSite(Site.WEST, true);

        cluster.runFor(OBSERVATION_MS);
        writePayout();
    }

    private void startWithOneNodeInEast(long seed) {
        createCluster(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 100_000));
        Topology topology = cluster.getTopology();
        for (Machine node : cluster.getNodes(0)) {
            if (!node.equals(firstPrimary)) {
                topology = TopologyEdits.setSite(topology, node.getName(), Site.WEST);
            }
        }
        for (Machine machine : cluster.findMachines(_ -> true)) {
            machine.setTopology(topology);
        }
        cluster.healAll();
        awaitSignOff();
        cluster.runFor(1_000);
    }

    private void fillWitnesses() {
        int writeCount = 0;
        while (tryWrite(createSession(), createRequest()) instanceof Result.Success) {
            assertThat(++writeCount).as("writes before the witnesses are full").isLessThan(1_000);
        }
    }
}
