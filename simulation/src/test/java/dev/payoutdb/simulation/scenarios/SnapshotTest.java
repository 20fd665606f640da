package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** A node that loads a snapshot has a whole and correct copy of the shard at every instant. */
class SnapshotTest extends EvidenceOnlyScenario {
    @SeededTest
    void keepsOneCopyInARegionWhileItsNodesLoadSnapshots(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter stall = promoteReloadedReplicaWhileWestLags();
        String key = writePayout();
        PacketFilter snapshots = network.dropPackets(packet -> packet.hasKind(MessageCase.SNAPSHOT_PAGE));
        stall.remove();
        awaitMatch(snapshots);
        cluster.runFor(3_000);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        awaitPromotionAfter(snapshots::remove);
        readPayout(key);
    }

    @SeededTest
    void keepsASnapshotWhoseSourceIsLostAfterTheLastRow(long seed) {
        start(seed, createEagerTrimming());
        String key = writePayouts(3).getFirst();
        cluster.runFor(2_000);
        network.dropPackets(packet -> packet.hasKind(MessageCase.SNAPSHOT_PAGE)
                && packet.envelope().getSnapshotPage().getKeysCount() == 0);
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.SNAPSHOT_PAGE));
        westReplica.destroy();
        standby.destroy();
        standby.start();
        runUntil("the rows are sent", () -> !pages.isEmpty());
        cluster.runFor(500);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        readPayout(key);
    }

    @SeededTest
    void continuesASnapshotFromAWitnessIfTheNewPrimaryHasTrimmedItsLog(long seed) {
        start(seed, createEagerTrimming().set(Setting.NODE_MAX_LAG_POSITIONS, 4));
        writePayouts(3);
        cluster.runFor(2_000);
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.SNAPSHOT_PAGE));
        westReplica.destroy();
        standby.destroy();
        standby.start();
        runUntil("the rows are sent", () -> !pages.isEmpty());
        standby.getLoop().setPaused(true);
        String key = writePayouts(10).getLast();
        cluster.runFor(2_000);
        awaitPromotionAfter(() -> operator.failOver(eastReplica));
        cluster.runFor(2_000);
        List<Packet> laterReads = recordPackets(
                matchFrom(standby, MessageCase.SNAPSHOT_READ).and(matchTo(eastReplica, MessageCase.SNAPSHOT_READ)));

        standby.getLoop().setPaused(false);

        runUntil(
                "the standby has the last payout",
                () -> standby.getNode().getState().findPayout(key) != null);
        assertThat(laterReads).isEmpty();
    }

    @SeededTest
    void neverJoinsThePagesOfTwoSnapshots(long seed) {
        start(seed, createEagerTrimming().set(Setting.PAGE_BYTES, 1));
        writePayouts(3);
        cluster.runFor(2_000);
        PacketFilter firstPages = network.holdPackets(packet -> packet.hasKind(MessageCase.SNAPSHOT_PAGE));
        List<Packet> reads = recordPackets(packet -> packet.hasKind(MessageCase.SNAPSHOT_READ));
        eastReplica.destroy();
        eastReplica.start();
        awaitMatch(firstPages);
        eastReplica.getLoop().setPaused(true);
        firstPages.remove();
        awaitPromotionAfter(() -> restart(firstPrimary));
        String accountId =
                getModel().getAccountIds().stream().sorted().findFirst().orElseThrow();
        write(createSession(), clients.createRequest(accountId));
        cluster.runFor(1_000);
        network.route(reads.getFirst());
        cluster.runFor(10);
        eastReplica.getLoop().setPaused(false);
    }

    @SeededTest
    void keepsTheCopyOfARegionsOnlyNodeWhileItLoadsASnapshot(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter stall = promoteReloadedReplicaWhileWestLags();
        String key = writePayout();
        westReplica.destroy();
        PacketFilter snapshots = network.dropPackets(matchTo(standby, MessageCase.SNAPSHOT_PAGE));
        stall.remove();
        awaitMatch(snapshots);
        cluster.runFor(1_000);
        standby.cutPower();
        standby.start();
        cluster.runFor(3_000);

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));

        snapshots.remove();
        readPayout(key);
    }

    @SeededTest
    void reloadsNoNodeWhoseLatestRecordsThePrimaryHasNotHeardOf(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter reports = network.dropPackets(matchFrom(eastReplica, MessageCase.FOLLOWER_REPORT));
        writePayout();
        cluster.runFor(1_000);
        PacketFilter stall = network.dropPackets(matchFrom(eastReplica, MessageCase.FETCH));
        writePayouts(3);
        cluster.runFor(5_000);
        List<Packet> reads = recordPackets(matchFrom(eastReplica, MessageCase.SNAPSHOT_READ));

        stall.remove();
        cluster.runFor(5_000);

        assertThat(reads).isEmpty();
        reports.remove();
        runUntil("the node loads a snapshot", () -> !reads.isEmpty());
    }

    @SeededTest
    void refusesASnapshotThatIsOlderThanItsOwnState(long seed) {
        start(seed, createEagerTrimming());
        writePayout();
        cluster.runFor(2_000);
        Machine.DiskImage rolledBackDisk = eastReplica.copyDisk();
        PacketFilter stall = promoteReloadedReplicaWhileWestLags();
        String key = writePayout();
        westReplica.destroy();
        PacketFilter reads = network.holdPackets(matchFrom(standby, MessageCase.SNAPSHOT_READ));
        stall.remove();
        awaitMatch(reads);
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.SNAPSHOT_PAGE));
        cluster.getNodes(0).stream().filter(node -> node.getSite() == Site.EAST).forEach(Machine::destroy);
        network.dropPackets(matchFrom(standby, MessageCase.WITNESS_QUERY));
        eastReplica.restoreDisk(rolledBackDisk);
        eastReplica.start();
        cluster.runFor(4_000);

        reads.remove();
        cluster.runFor(1_000);

        assertThat(pages).anyMatch(page -> page.envelope().getSnapshotPage().getKeysCount() > 0);
        awaitPromotionAfter(network::removeAllFilters);
        readPayout(key);
    }
}
