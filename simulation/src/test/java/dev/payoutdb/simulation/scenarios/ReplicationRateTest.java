package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;

/** Replication neither floods a slow link nor takes the primary's capacity from its commits. */
class ReplicationRateTest extends Scenario {
    @SeededTest
    void sendsNoSecondCopyOfAReplyUntilTheFirstIsKnownToBeLost(long seed) {
        disableDelegatedClaims();
        start(seed);
        PacketFilter replies = network.holdPackets(matchTo(standby, MessageCase.FETCH_REPLY));
        writePayouts(60);

        List<Packet> lost = replies.removeAndTakePackets();

        assertThat(lost).hasSizeGreaterThan(4);
        assertThat(lost)
                .filteredOn(packet -> packet.envelope().getFetchReply().getChunksCount() > 0)
                .hasSizeLessThan(2);
        cluster.runUntil("the standby is current", 2_000, () -> getStandbyLag() == 0);
    }

    @SeededTest
    void pacesALaggingFollowerOnlyWhilePayoutsArrive(long seed) {
        disableDelegatedClaims();
        start(seed, new ClusterConfig().set(Setting.CATCH_UP_RECORDS_PER_SECOND, 1));
        PacketFilter stall = stallReplication();
        writePayouts(200);
        stall.remove();
        writePayouts(15);

        assertThat(getStandbyLag()).as("payouts that the standby lacks").isBetween(150L, 199L);
        cluster.runUntil("the standby is current", 3_000, () -> getStandbyLag() == 0);
    }

    @SeededTest
    void pacesFetchesFromAWitnessOnlyWhilePayoutsArrive(long seed) {
        createBacklogForWitnesses(seed);
        writePayouts(30);

        assertThat(getStandbyLag()).as("payouts that the standby lacks").isBetween(150L, 199L);
        cluster.runUntil("the standby is current", 3_000, () -> getStandbyLag() == 0);
    }

    @SeededTest
    void doesNotPaceAFollowerThatHearsNoPrimary(long seed) {
        createBacklogForWitnesses(seed);
        network.dropPackets(matchTo(standby, MessageCase.PRIMARY_ANNOUNCEMENT));
        writePayouts(30);

        assertThat(getStandbyLag()).as("payouts that the standby lacks").isLessThan(15);
    }

    /** Leaves the followers 200 payouts behind, with the witnesses as their only sources. */
    private void createBacklogForWitnesses(long seed) {
        disableDelegatedClaims();
        start(seed, new ClusterConfig().set(Setting.CATCH_UP_RECORDS_PER_SECOND, 1));
        PacketFilter stall = stallReplication();
        writePayouts(200);
        network.dropPackets(matchFrom(firstPrimary, MessageCase.FETCH_REPLY));
        stall.remove();
    }

    private long getStandbyLag() {
        return firstPrimary.getNode().getStatus().getAppliedPayoutCount()
                - standby.getNode().getStatus().getAppliedPayoutCount();
    }
}
