package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** The primary role returns to the preferred site by itself, unless that is unsafe or an operator objects. */
class PreferredSiteTest extends Scenario {
    private static final long DELAY_MS = 3_000;

    @SeededTest
    void returnsWithoutAGapAfterThePrimarysMachineIsLost(long seed) {
        start(seed);
        awaitPromotionAfter(firstPrimary::destroy);

        assertReturnsAfter(Setting.RETURN_DELAY_MS.getDefaultValue());
        assertThat(getNewestLedger().getKeys()).isEmpty();
    }

    @SeededTest
    void doublesTheDelayAfterEachFailedReturn(long seed) {
        start(seed, createConfig());

        for (long delayMs = DELAY_MS; delayMs <= 4 * DELAY_MS; delayMs *= 2) {
            Machine primary = cluster.getPrimary(0);
            awaitPromotionAfter(primary::crash);
            primary.start();
            assertReturnsAfter(delayMs);
            restart(standby);
            cluster.runFor(3_000);
        }
    }

    @SeededTest
    void staysAfterAnOperatorsSwitchoverAndARestartUntilUnpinned(long seed) {
        start(seed, createConfig());
        awaitPromotionAfter(() -> operator.switchOver(0, ""));
        cluster.runFor(1_000);
        awaitPromotionAfter(() -> standby.stopInOrder(standby::start));
        assertNoPromotion();
        assertThat(cluster.getPrimary(0)).isSameAs(westReplica);

        setPinned(false);
        assertReturnsAfter(0);
    }

    @SeededTest
    void unpinsWhenAnOperatorSwitchesBack(long seed) {
        start(seed, createConfig());
        setPinned(true);
        awaitPromotionAfter(firstPrimary::crash);
        assertNoPromotion();
        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));
        cluster.runFor(1_000);

        awaitPromotionAfter(eastReplica::crash);
        assertReturnsAfter(DELAY_MS);
    }

    @SeededTest
    void waitsForTheSignOff(long seed) {
        start(seed, createConfig().setManualSignOff(true));
        awaitPromotionAfter(firstPrimary::crash);

        assertNoPromotion();
    }

    @SeededTest
    void waitsForTheThirdWitness(long seed) {
        start(seed, createConfig());
        getWitness(Site.EAST).crash();
        awaitPromotionAfter(firstPrimary::crash);
        assertNoPromotion();

        getWitness(Site.EAST).start();
        assertReturnsAfter(0);
    }

    @SeededTest
    void staysIfOnlyThePrimarysFilePrefersAnotherSite(long seed) {
        start(seed, createConfig());
        List<Packet> probes = recordPackets(packet -> packet.envelope().hasSwitchoverProbe());
        firstPrimary.setTopology(TopologyEdits.moveToFront(cluster.getTopology(), standby.getName()));

        assertNoPromotion();
        assertThat(probes).isNotEmpty();
    }

    private static ClusterConfig createConfig() {
        return new ClusterConfig().set(Setting.RETURN_DELAY_MS, DELAY_MS);
    }

    private void setPinned(boolean pinned) {
        operator.setPrimaryPinned(0, pinned);
        runUntil(
                "the pin is applied",
                () -> cluster.getPrimary(0).getNode().getState().getHeader().hasPinnedBy() == pinned);
    }

    private void assertReturnsAfter(long delayMs) {
        assertThat(timePromotion(() -> {})).isBetween(delayMs, delayMs + 1_500);
        assertThat(cluster.getPrimary(0).getSite()).isEqualTo(Site.EAST);
    }
}
