package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower whose stream from the primary lags fetches the log from a witness. */
class SecondPathTest extends Scenario {
    private static final long MAX_LAG_MS = 1_000;

    @SeededTest
    void staysWithinASecondWhileTheRegionsAreCutAndListsWhatThePrimaryNeverConfirmed(long seed) {
        start(seed);
        cluster.runFor(1_000);
        cutLinkBetweenRegions();
        List<Packet> replies = recordChunkReplies();

        List<String> keys = writeAndAwaitReplication(5);

        assertThat(replies)
                .extracting(Packet::source)
                .containsOnly(getWitness(Site.CENTRAL).getName());
        assertThat(westReplica.getNode().getState().findPayout(keys.getLast())).isNotNull();
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        assertThat(getNewestLedger().getStart().getPrimary()).isEqualTo(standby.getName());
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void fetchesFromItsOwnSiteWhileOnlyTheStreamStallsAndListsNothingThatIsConfirmed(long seed) {
        start(seed);
        cluster.runFor(1_000);
        stallPrimaryStream();
        List<Packet> replies = recordChunkReplies();

        writeAndAwaitReplication(5);

        assertThat(replies)
                .filteredOn(reply -> !reply.involves(firstPrimary.getName()))
                .extracting(Packet::source)
                .containsOnly(getWitness(Site.WEST).getName());
        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getPayoutsAtRisk())
                .isZero();
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(getNewestLedger().getKeys()).isEmpty();
    }

    @SeededTest
    void returnsToThePrimaryOnceTheLinkIsBack(long seed) {
        start(seed);
        cluster.runFor(1_000);
        PacketFilter cut = cutLinkBetweenRegions();
        writeAndAwaitReplication(2);
        cut.remove();
        cluster.runFor(3_000);
        List<Packet> fetches = recordPackets(packet -> packet.hasKind(MessageCase.FETCH));

        writeAndAwaitReplication(3);

        assertThat(fetches).extracting(Packet::destination).containsOnly(firstPrimary.getName());
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(getNewestLedger().getKeys()).isEmpty();
    }

    @SeededTest
    void deliversNothingWhileReplicationIsStalled(long seed) {
        start(seed);
        cluster.runFor(1_000);
        stallReplication();

        String key = writePayout();
        cluster.runFor(5_000);

        assertThat(standby.getNode().getState().findPayout(key)).isNull();
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void takesNoChunkWithoutItsBodies(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        cluster.runFor(1_000);
        PacketFilter cut = cutLinkBetweenRegions();

        String key = writePayout();
        cluster.runFor(3_000);

        assertThat(standby.getNode().getState().findPayout(key)).isNull();
        cut.remove();
        runUntil(
                "the standby has the payout", () -> standby.getNode().getState().findPayout(key) != null);
        assertThat(standby.getNode().getState().getPayout(key).getBody().isEmpty())
                .isFalse();
    }

    /** A witness compares histories by the last record's epoch ID. An empty log has none, like one of an earlier release. */
    @SeededTest
    void asksNoWitnessForALogWithoutAnEpochId(long seed) {
        start(seed);
        standby.destroy();
        PacketFilter stream = network.dropPackets(matchTo(standby, MessageCase.FETCH_REPLY));
        List<Packet> fetches = recordPackets(matchFrom(standby, MessageCase.FETCH));
        standby.start();

        writePayout();
        cluster.runFor(5_000);

        assertThat(fetches).extracting(Packet::destination).containsOnly(firstPrimary.getName());
        stream.remove();
    }

    @SeededTest
    void takesNoUncommittedChunk(long seed) {
        start(seed);
        cluster.runFor(1_000);
        stallPrimaryStream();
        String committedKey = writePayout();
        List<Packet> replies = recordChunkReplies();
        // Only the west witness gets the next chunks. The others still answer heartbeats.
        network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)
                .and(packet -> !packet.involves(getWitness(Site.WEST).getName())
                        && packet.envelope().getWitnessAppend().getChunksCount() > 0));

        sendWrite(createSession(), createRequest());
        cluster.runFor(800);

        // The monitor checks that each replicated chunk is committed.
        assertThat(replies)
                .anyMatch(reply -> reply.involves(getWitness(Site.WEST).getName()));
        assertThat(standby.getNode().getState().findPayout(committedKey)).isNotNull();
    }

    @SeededTest
    void leavesTheWitnessesToTheCandidateUntilItIsActive(long seed) {
        start(seed);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        PacketFilter commits = network.holdPackets(matchTo(standby, MessageCase.WITNESS_APPEND_REPLY));
        firstPrimary.crash();
        cluster.runFor(300);
        stall.remove();

        cluster.runFor(1_500);
        assertThat(westReplica.getNode().getState().findPayout(key)).isNull();

        network.dropPackets(matchFrom(standby, MessageCase.FETCH_REPLY));
        awaitPromotionAfter(commits::remove);
        runUntil(
                "the replica has the gap",
                () -> westReplica.getNode().getState().findPayout(key) != null);
    }

    /** The simulated disk makes half of its slow fsyncs durable at once, so three seeds may all miss the case. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void keepsTheReplayPointWhenAPowerCutLeavesTheState(long seed) {
        start(seed, new ClusterConfig().set(Setting.STATE_GENERATION_BYTES, 1).set(Setting.STATE_FLUSH_POSITIONS, 1));
        cluster.runFor(1_000);
        cutLinkBetweenRegions();
        PacketFilter stall = stallReplication();
        String key = writePayout();
        cluster.runFor(1_000);
        List<Packet> replies = recordChunkReplies();
        standby.getLoop().setDiskDelayMs(300);
        stall.remove();
        runUntil("a witness replies", () -> !replies.isEmpty());
        cluster.runFor(35);
        standby.getLoop().setDiskDelayMs(0);
        runUntil(
                "the standby flushes the payout",
                () -> new ShardState(standby.getStore().copyDurable(), ClusterConfig.CLUSTER_ID, 0).findPayout(key)
                        != null);

        standby.restoreDisk(standby.copyDisk());
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        awaitPromotionAfter(standby::start);

        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    private PacketFilter cutLinkBetweenRegions() {
        return network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
    }

    private void stallPrimaryStream() {
        network.dropPackets(matchFrom(firstPrimary, MessageCase.FETCH_REPLY));
    }

    private List<Packet> recordChunkReplies() {
        return recordPackets(matchTo(standby, MessageCase.FETCH_REPLY)
                .and(packet -> packet.envelope().getFetchReply().getChunksCount() > 0));
    }

    /** Writes payouts, and checks that the standby has each one {@link #MAX_LAG_MS} after its acknowledgement. */
    private List<String> writeAndAwaitReplication(int payoutCount) {
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < payoutCount; index++) {
            keys.add(writePayout());
            cluster.runFor(MAX_LAG_MS);
            assertThat(standby.getNode().getState().findPayout(keys.getLast())).isNotNull();
        }
        cluster.runFor(MAX_LAG_MS);
        return keys;
    }
}
