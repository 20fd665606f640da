package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.PacketFilter;

/** A follower whose gap takes long to recover gives a primary that still sends that much longer, and a silent one no longer. */
class LaggingSuccessorTest extends Scenario {
    private PacketFilter droppedPages;

    @SeededTest
    void keepsAPrimaryWhoseDiskIsStuckForLessThanTheRecovery(long seed) {
        startWithGap(seed);

        firstPrimary.getLoop().setDiskStuck(true);
        cluster.runFor(3_000);
        firstPrimary.getLoop().setDiskStuck(false);
        cluster.runFor(3_000);

        assertThat(standby.getNode().isFollower()).isTrue();
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void replacesThatPrimaryOnceTheGapIsApplied(long seed) {
        startWithGap(seed);
        droppedPages.remove();

        assertThat(timePromotion(() -> firstPrimary.getLoop().setDiskStuck(true)))
                .isLessThan(2_500);
        assertThat(cluster.getPrimary(0)).isSameAs(standby);
    }

    @SeededTest
    void startsACandidacyAtTheUsualTimeoutAfterASilentDeath(long seed) {
        startWithGap(seed);

        firstPrimary.crashSilently();
        cluster.runFor(1_400);

        assertThat(standby.getNode().isFollower()).isFalse();
    }

    /** Gives every follower a gap that it estimates at the maximum, and whose pages are lost. */
    private void startWithGap(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECOVERY_POSITIONS_PER_SECOND, 10));
        stallReplication();
        writePayouts(50);
        cluster.runFor(1_000);
        droppedPages = network.dropPackets(packet -> packet.hasKind(MessageCase.CHUNK_PAGE));
    }
}
