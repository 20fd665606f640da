package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedKeyValueStore;
import dev.payoutdb.simulation.runtime.Site;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A damaged state is repaired from a peer, and no copy is discarded before its replacement is complete. */
class StateRepairTest extends Scenario {
    @SeededTest
    void repairsCopiesThatAreAllDamagedInDifferentRows(long seed) {
        start(seed, createEagerTrimming().set(Setting.PAGE_BYTES, 200));
        List<String> keys = writePayouts(5);
        cluster.runFor(3_000);
        List<Machine> damagedNodes = List.of(firstPrimary, standby, eastReplica, westReplica);
        damagedNodes.forEach(node -> damagePayoutRow(node, keys.get(damagedNodes.indexOf(node))));
        getMachine("node-0-3").destroy();
        getMachine("node-0-3").start();
        damagedNodes.forEach(Machine::verifyStore);

        cluster.runUntil(
                "every copy is repaired",
                2 * TIMEOUT_MS,
                () -> damagedNodes.stream().noneMatch(node -> node.getStore().hasDamage()));

        keys.forEach(this::readPayout);
    }

    @SeededTest
    void joinsTwoDamagedCopiesOnlyAtTheSamePosition(long seed) {
        start(seed, new ClusterConfig().set(Setting.STATE_WRITE_INTERVAL_MS, 100));
        List<String> keys = writePayouts(2);
        cluster.runFor(3_000);
        PacketFilter reads = network.dropPackets(matchFrom(westReplica, MessageCase.SNAPSHOT_READ));
        damagePayoutRow(westReplica, keys.getFirst());
        westReplica.verifyStore();
        cluster.runFor(1_000);
        String laterKey = writePayout();
        cluster.runFor(3_000);
        damagePayoutRow(standby, keys.getLast());
        network.dropPackets(matchFrom(standby, MessageCase.SNAPSHOT_READ));
        cluster.getMachines(Site.EAST).forEach(Machine::crash);
        standby.verifyStore();
        reads.remove();

        runUntil("the replica is repaired", () -> !westReplica.getStore().hasDamage());

        readPayout(laterKey);
    }

    @SeededTest
    void repairsWithoutExitingWhenAFollowerAppliesARecordToADamagedRow(long seed) {
        start(seed, createEagerTrimming().set(Setting.STATE_GENERATION_BYTES, 1));
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(3_000);
        restart(eastReplica);
        cluster.runFor(1_000);
        damagePayoutRow(eastReplica, key);

        setBankConnected(true);

        runUntil("the replica is repaired", () -> !eastReplica.getStore().hasDamage());
        assertThat(countPath("fault.damaged-row-read")).isZero();
    }

    @Test
    @ExpectedToFail(value = "A suspended node serves none of its intact rows", withExceptions = AssertionError.class)
    void joinsTheRowsOfFollowersThatDamageHasSuspended() {
        List<Machine.DiskImage> intactDisks = new ArrayList<>();
        runSetUp(() -> {
            start(1, createEagerTrimming().set(Setting.STATE_GENERATION_BYTES, 1));
            String paidKey = writePayout();
            awaitReceipts(List.of(paidKey));
            operator.setOutboxPaused(0, true);
            cluster.runFor(1_000);
            List<String> keys = writePayouts(4);
            cluster.runFor(3_000);
            List<Machine> followers = cluster.getNodes(0).subList(1, 5);
            followers.forEach(Scenario::restart);
            cluster.runFor(1_000);
            intactDisks.add(standby.copyDisk());
            damagePayoutRow(firstPrimary, paidKey);
            followers.forEach(node -> damagePayoutRow(node, keys.get(followers.indexOf(node))));
            keys.forEach(key -> operator.cancelPayout(0, key));
            cluster.runFor(2 * TIMEOUT_MS);
        });
        boolean isRepaired = !eastReplica.getStore().hasDamage();
        // The final audit needs one intact copy.
        standby.restoreDisk(intactDisks.getFirst());
        standby.start();
        firstPrimary.verifyStore();
        operator.setOutboxPaused(0, false);

        assertThat(isRepaired).isTrue();
    }

    @SeededTest
    void keepsTheJournalOfANodeWhoseStateIsLost(long seed) {
        start(seed, createEagerTrimming());
        writePayouts(3);
        cluster.runFor(3_000);
        long resetCount = countPath("node.log-reset");

        standby.loseStore();
        standby.start();

        runUntil("the state is repaired", () -> standby.getNode().getStatus().getAppliedPayoutCount() == 3);
        assertThat(countPath("node.log-reset")).isEqualTo(resetCount);
    }

    @SeededTest
    void switchesOverFromAPrimaryWithADamagedState(long seed) {
        start(seed, createEagerTrimming());
        String key = writePayout();
        cluster.runFor(3_000);
        damagePayoutRow(firstPrimary, key);

        awaitPromotionAfter(firstPrimary::verifyStore);

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.SWITCHOVER);
        runUntil("the old primary is repaired", () -> !firstPrimary.getStore().hasDamage());
    }

    @SeededTest
    void skipsALaggingStandbyWhenItLeavesADamagedState(long seed) {
        String key = startWithUnreadPayout(seed);
        network.dropPackets(packet -> packet.isReplication() && packet.involves(standby.getName()));
        awaitReceipts(List.of(writePayout()));
        damagePayoutRow(firstPrimary, key);

        awaitPromotionAfter(firstPrimary::verifyStore);

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.SWITCHOVER);
        assertThat(getNewestLedger().getKeys()).isEmpty();
    }

    @SeededTest
    void leavesADamagedStateWithAGapWhenEveryFollowerLags(long seed) {
        String key = startWithUnreadPayout(seed);
        stallReplication();
        String gapKey = writePayout();
        awaitReceipts(List.of(gapKey));
        damagePayoutRow(firstPrimary, key);

        awaitPromotionAfter(firstPrimary::verifyStore);

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.SWITCHOVER);
        assertThat(getNewestLedger().getKeys()).containsExactly(gapKey);
    }

    @SeededTest
    void transfersNoUnchangedRowTwiceWhenTheSourceOfASnapshotDies(long seed) {
        start(seed, createEagerTrimming().set(Setting.PAGE_BYTES, 100));
        awaitReceipts(writePayouts(20));
        cluster.runFor(3_000);
        List<Packet> pages = recordPackets(matchTo(westReplica, MessageCase.SNAPSHOT_PAGE));
        westReplica.destroy();
        westReplica.start();
        runUntil("half of the payouts are sent", () -> listPayoutKeys(pages).size() >= 10);
        awaitMatch(network.dropPackets(matchTo(firstPrimary, MessageCase.SNAPSHOT_READ)));
        assertThat(listPayoutKeys(pages)).hasSizeLessThan(20);

        awaitPromotionAfter(firstPrimary::crash);

        runUntil("the load completes", () -> westReplica.getNode().getStatus().getAppliedPayoutCount() == 20);
        assertThat(listPayoutKeys(pages)).hasSize(20);
    }

    @SeededTest
    void deletesItsOwnRowsThatTheSnapshotLacks(long seed) {
        start(seed, createEagerTrimming());
        blockSecondPath();
        setBankConnected(false);
        List<String> keys = writePayouts(3);
        cluster.runFor(2_000);
        PacketFilter stall = network.dropPackets(matchFrom(eastReplica, MessageCase.FETCH));
        cluster.runFor(1_000);
        setBankConnected(true);
        awaitReceipts(keys);
        cluster.runFor(3_000);
        List<Packet> pages = recordPackets(matchTo(eastReplica, MessageCase.SNAPSHOT_PAGE));

        stall.remove();
        cluster.runFor(5_000);

        assertThat(pages).isNotEmpty();
        assertThat(eastReplica.getNode().getState().scanPending(0, keys.size())).isEmpty();
    }

    @SeededTest
    void installsNoSnapshotThatPrecedesADamagedAppliedChunk(long seed) {
        recoverBodiesAroundADamagedChunk(seed, false);
    }

    @SeededTest
    void installsNoSnapshotBeforeADamagedChunkOverAStateThatDamageHasSuspended(long seed) {
        start(
                seed,
                new ClusterConfig().set(Setting.STATE_WRITE_INTERVAL_MS, 100).set(Setting.STATE_FLUSH_POSITIONS, 1));
        setBankConnected(false);
        network.dropPackets(packet -> packet.isReplication() && !packet.involves(eastReplica.getName()));
        cluster.runFor(1_000);
        List<String> keys = writePayouts(3);
        cluster.runFor(2_000);
        // No peer repairs its log.
        network.dropPackets(matchFrom(eastReplica, MessageCase.CHUNK_READ));
        List<Packet> pages = recordPackets(matchTo(eastReplica, MessageCase.SNAPSHOT_PAGE));
        eastReplica.crash();
        flipBit(eastReplica, keys.get(1));
        eastReplica.start();
        cluster.runFor(1_000);
        damagePayoutRow(eastReplica, keys.getFirst());

        operator.cancelPayout(0, keys.getFirst());
        runUntil("the cancellation meets the damaged row", eastReplica.getNode().getState()::isReloading);
        // Only the lagging nodes then serve it snapshots.
        network.dropPackets(
                packet -> packet.involves(eastReplica.getName()) && packet.involves(firstPrimary.getName()));
        runUntil("a lagging node offers its snapshot", () -> !pages.isEmpty());
        cluster.runFor(OBSERVATION_MS);

        assertThat(eastReplica.getNode().getState().isReloading()).isTrue();
    }

    @SeededTest
    void recoversBodiesFromADamagedLogWhoseStateCannotBeOpened(long seed) {
        recoverBodiesAroundADamagedChunk(seed, true);
    }

    /** Returns the key of a payout whose row the primary does not read again. Reading a damaged row would stop it. */
    private String startWithUnreadPayout(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000));
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);
        return key;
    }

    private void recoverBodiesAroundADamagedChunk(long seed, boolean losesState) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        PacketFilter stall = network.dropPackets(packet -> packet.hasKind(MessageCase.FETCH));
        cluster.runFor(1_000);
        List<String> keys = writePayouts(3);
        cluster.runFor(1_000);
        long appliedPosition = firstPrimary.getNode().getState().getApplied().getPosition();
        getWitness(Site.EAST).destroy();
        firstPrimary.crash();
        flipBit(firstPrimary, keys.get(1));
        if (losesState) {
            firstPrimary.damageStore(store -> store.damageRow(ShardState.getHeaderKey()));
        } else {
            damagePayoutRow(firstPrimary, keys.getFirst());
        }
        firstPrimary.verifyStore();

        firstPrimary.start();
        cluster.runFor(10_000);

        assertThat(firstPrimary.getNode().getState().getApplied().getPosition() < appliedPosition)
                .as("the state ends before the damaged chunk")
                .isEqualTo(losesState);
        stall.remove();
        awaitGapStatus(keys.getFirst(), GapStatus.RECOVERED);
        awaitGapStatus(keys.getLast(), GapStatus.RECOVERED);
    }

    @SeededTest
    void servesABodySearchFromADamagedStateWithoutStopping(long seed) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        network.dropPackets(packet -> packet.hasKind(MessageCase.FETCH));
        cluster.runFor(1_000);
        flipBit(firstPrimary, writePayouts(3).getLast());
        getWitness(Site.EAST).destroy();
        firstPrimary.verifyJournal();
        runUntil("the log is trimmed through the damage", firstPrimary::isJournalIntact);
        awaitPromotionAfter(firstPrimary::crash);
        firstPrimary.start();
        for (int i = 0; i < 100; i++) {
            firstPrimary.damageStore(SimulatedKeyValueStore::damageRandomRow);
        }
        firstPrimary.verifyStore();
        PacketFilter reads = network.dropPackets(matchTo(firstPrimary, MessageCase.CHUNK_READ));
        cluster.runFor(1_000);
        List<Packet> pages = recordPackets(matchFrom(firstPrimary, MessageCase.CHUNK_PAGE));

        reads.remove();
        cluster.runFor(15_000);

        assertThat(pages).isNotEmpty();
        assertThat(countPath("fault.damaged-row-read")).isZero();
    }

    @SeededTest
    void keepsTheLastBodiesInTheLogOfANodeThatRepairsItsState(long seed) {
        recoverBodiesFromARepairingNode(seed, false);
    }

    @SeededTest
    void keepsTheLastBodiesOfCancelledPayoutsInTheLogOfANodeThatRepairsItsState(long seed) {
        recoverBodiesFromARepairingNode(seed, true);
    }

    private void recoverBodiesFromARepairingNode(long seed, boolean cancelsPayouts) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        PacketFilter stall =
                network.dropPackets(packet -> packet.isReplication() && !packet.involves(eastReplica.getName()));
        cluster.runFor(1_000);
        List<String> keys = writePayouts(3);
        cluster.runFor(1_000);
        PacketFilter isolation = isolate(eastReplica);
        getWitness(Site.EAST).destroy();
        getMachine("node-0-3").crash();
        awaitPromotionAfter(firstPrimary::destroy);
        // The repair then selects none of the stopped nodes as its source.
        cluster.runFor(5_000);
        // The snapshot then replaces the log, and arrives before the search.
        PacketFilter catchUp = network.dropPackets(matchTo(eastReplica, MessageCase.FETCH_REPLY)
                .or(matchTo(eastReplica, MessageCase.CHUNK_READ))
                .and(_ -> cancelsPayouts));
        if (cancelsPayouts) {
            keys.forEach(key -> operator.cancelPayout(0, key));
            keys.forEach(key -> awaitState(key, PayoutState.CANCELLED));
        }
        eastReplica.damageStore(SimulatedKeyValueStore::damageRandomRow);
        eastReplica.verifyStore();
        cluster.runFor(1_000);
        PacketFilter pages = network.dropPackets(matchTo(eastReplica, MessageCase.SNAPSHOT_PAGE));
        network.dropPackets(packet -> packet.involves(eastReplica.getName()) && packet.involves(westReplica.getName()));

        isolation.remove();
        cluster.runFor(3_000);
        stall.remove();
        getMachine("node-0-3").start();
        cluster.runFor(3_000);
        keys.forEach(key -> awaitGapStatus(key, GapStatus.UNRESOLVED));
        pages.remove();
        if (cancelsPayouts) {
            cluster.runFor(5_000);
            catchUp.remove();
        }

        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void installsItsFirstSnapshotAfterTheBodySearch(long seed) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        List<String> keys = writePayouts(3);
        westReplica.loseStore();
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.UNRESOLVED));
        cluster.runFor(OBSERVATION_MS);
        List<Packet> pages = recordPackets(matchTo(westReplica, MessageCase.SNAPSHOT_PAGE));

        westReplica.start();
        runUntil(
                "the state is repaired",
                () -> westReplica.getNode().getState().getApplied().getEpoch()
                        == getModel().getEpoch());

        assertThat(pages.stream()
                        .map(page -> page.envelope().getSnapshotPage().getSnapshotId())
                        .filter(snapshotId -> snapshotId != 0)
                        .distinct())
                .hasSize(1);
    }

    private static List<String> listPayoutKeys(List<Packet> pages) {
        return pages.stream()
                .flatMap(page -> page.envelope().getSnapshotPage().getKeysList().stream())
                .map(ByteString::toStringUtf8)
                .filter(key -> key.startsWith("p"))
                .toList();
    }

    @SeededTest
    void readsNoClaimFromAStateThatAwaitsItsRepair(long seed) {
        start(seed, createEagerTrimming());
        String key = writePayout();
        cluster.runFor(3_000);
        PacketFilter repair = network.dropPackets(matchFrom(standby, MessageCase.SNAPSHOT_READ));
        standby.damageStore(store -> store.damageRow(("c" + key).getBytes(StandardCharsets.UTF_8)));
        standby.verifyStore();
        awaitMatch(repair);
        List<Packet> replies = recordPackets(matchFrom(standby, MessageCase.READ_REPLY));
        ReadQuery.Builder query = ReadQuery.newBuilder()
                .setKind(ReadQuery.Kind.CLAIM)
                .setIdempotencyKey(key)
                .setTimeoutMs(500);

        network.route(new Packet(
                "router-west",
                standby.getName(),
                Envelope.newBuilder()
                        .setReadRequest(ReadRequest.newBuilder().addQueries(query))
                        .build()));
        cluster.runFor(1_000);

        assertThat(replies)
                .flatMap(reply -> reply.envelope().getReadReply().getResultsList())
                .map(ReadResult::getStatus)
                .containsExactly(ReadResult.Status.UNAVAILABLE);
    }

    private static void damagePayoutRow(Machine node, String key) {
        node.damageStore(store -> store.damageRow(("p" + key).getBytes(StandardCharsets.UTF_8)));
    }
}
