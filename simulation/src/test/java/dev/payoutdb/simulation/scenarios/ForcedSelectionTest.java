package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.simulation.cluster.ClusterConfig.SPARE_WITNESS_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** A forced failover discards no log that it can reach, and deposes no primary that followed its request. */
class ForcedSelectionTest extends ForcedScenario {
    @SeededTest
    void ignoresARequestThatArrivesAfterAnotherNodeWasPromoted(long seed) {
        startWithOneRegion(seed, 1);
        loseEast();
        cluster.runFor(2_000);
        PacketFilter request = network.holdPackets(matchTo(standby, MessageCase.ADMIN_REQUEST));
        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        awaitMatch(request);
        PacketFilter partition =
                network.dropPackets(SimulatedCluster.matchPartition(List.of(standby), List.of(westReplica)));
        awaitPromotionAfter(() -> operator.forceFailover(westReplica, SPARE_WITNESS_GROUP));
        confirmAndSignOff();
        String key = writePayout();

        request.remove();

        assertNoPromotion();
        partition.remove();
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void waitsForTheSealOfASurvivingWitnessWithASlowDisk(long seed) {
        startWithOneRegion(seed, 1);
        setBankConnected(false);
        stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        List<Machine> east = cluster.getMachines(Site.EAST);
        Machine survivor = east.stream()
                .filter(machine -> machine.getSpec().kind() == ProcessKind.WITNESS)
                .findFirst()
                .orElseThrow();
        east.stream().filter(machine -> !machine.equals(survivor)).forEach(Machine::destroy);
        network.removeAllFilters();
        survivor.getLoop().setDiskDelayMs(2_000);
        cluster.runFor(3_000);

        forceFailover();

        survivor.getLoop().setDiskDelayMs(0);
        setBankConnected(true);
        confirmAndSignOff();
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void promotesNoTargetThatCannotCopyTheLogOfAReachableNode(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        standby.crash();
        List<String> keys = writePayouts(3);
        cluster.runFor(10_000);
        loseEast();
        standby.start();
        cluster.runFor(2_000);

        operator.forceFailover(standby, SPARE_WITNESS_GROUP);
        assertNoPromotion();

        awaitPromotionAfter(() -> operator.forceFailover(westReplica, SPARE_WITNESS_GROUP));
        confirmAndSignOff();
        assertThat(keys).allMatch(key -> !readPayout(key).getReceiptId().isEmpty());
    }
}
