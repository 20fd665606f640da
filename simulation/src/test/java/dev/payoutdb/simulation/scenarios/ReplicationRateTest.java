package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;

/** Replication neither floods a slow link nor takes the primary's capacity from its commits. */
class ReplicationRateTest extends Scenario {
    private static final int LONG_GAP_PAYOUT_COUNT = 50;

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

    @SeededTest
    void delaysOnlyTheLongCatchUpInTheNewPrimarysSite(long seed) {
        failOverWithLongGap(seed);
        cluster.runFor(5_000);

        assertThat(getAppliedPayoutCount(westReplica)).isZero();
        assertThat(getAppliedPayoutCount(eastReplica)).isEqualTo(LONG_GAP_PAYOUT_COUNT);
        cluster.runUntil(
                "the replica in west is current",
                7_000,
                () -> getAppliedPayoutCount(westReplica) == LONG_GAP_PAYOUT_COUNT);
    }

    @SeededTest
    void doesNotDelayAFollowerThatHearsNoPrimary(long seed) {
        failOverWithLongGap(seed);
        cluster.runFor(1_000);
        network.dropPackets(matchTo(westReplica, MessageCase.PRIMARY_ANNOUNCEMENT));

        cluster.runUntil(
                "the replica in west is current",
                3_000,
                () -> getAppliedPayoutCount(westReplica) == LONG_GAP_PAYOUT_COUNT);
    }

    /** Promotes the standby in west. Replication resumes once the followers have heard of that. */
    private void failOverWithLongGap(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECOVERY_POSITIONS_PER_SECOND, LONG_GAP_PAYOUT_COUNT));
        PacketFilter stall = stallReplication();
        writePayouts(LONG_GAP_PAYOUT_COUNT);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(500);
        stall.remove();
    }

    private static long getAppliedPayoutCount(Machine machine) {
        return machine.getNode().getStatus().getAppliedPayoutCount();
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
