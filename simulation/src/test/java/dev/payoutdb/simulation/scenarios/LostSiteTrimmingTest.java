package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.Machine;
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
}
