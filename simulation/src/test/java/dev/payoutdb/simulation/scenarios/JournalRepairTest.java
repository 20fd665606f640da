package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedKeyValueStore;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.OperatorRoutine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged journal loses at most its damaged chunks, proves nothing by their absence, and is repaired from a peer. */
class JournalRepairTest extends Scenario {
    private PacketFilter stall;

    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void losesOnlyTheDamagedBodyInEvidenceOnlyMode(boolean restarts) {
        start(1, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<String> keys = writeUnsentGap(5);
        Machine witness = getWitness(Site.EAST);
        flipBit(witness, keys.get(2));

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            if (restarts) {
                restart(witness);
            } else {
                witness.verifyJournal();
            }
        });
        awaitSignOff();

        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
        assertThat(keys)
                .filteredOn(key -> readPayout(key).getGapStatus() != GapStatus.RECOVERED)
                .containsExactly(keys.get(2));
    }

    @SeededTest
    void recoversEverythingWhenEachWitnessHasAnotherDamagedChunk(long seed) {
        // Small segments leave the gap out of the journals' caches, so the reads of the recovery find the damage.
        start(seed, new ClusterConfig().set(Setting.LOG_SEGMENT_BYTES, 256));
        List<String> keys = writeUnsentGap(5);
        List<Machine> witnesses = cluster.getMachines(ProcessKind.WITNESS);
        for (int i = 0; i < witnesses.size(); i++) {
            flipBit(witnesses.get(i), keys.get(i));
        }

        awaitPromotionAfter(firstPrimary::destroy);

        assertListedAndPaid(keys);
        assertThat(countPath("witness.chunk-repaired")).isPositive();
    }

    @SeededTest
    void repairsAWitnessWithItsBodiesBeforeTheRegionIsLost(long seed) {
        start(seed);
        PacketFilter lag = dropAppendsToWest();
        List<String> keys = writeUnsentGap(3);
        flipBit(getWitness(Site.CENTRAL), keys.get(1));

        getWitness(Site.CENTRAL).verifyJournal();
        runUntil("the journal is repaired", getWitness(Site.CENTRAL)::isJournalIntact);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        awaitPromotionAfter(lag::remove);

        assertThat(countPath("witness.chunk-repaired")).isEqualTo(1);
        assertListedAndPaid(keys);
    }

    @SeededTest
    void sealsNothingWithAWitnessThatHasADamagedChunk(long seed) {
        start(seed);
        PacketFilter lag = dropAppendsToWest();
        List<String> keys = writeUnsentGap(3);
        PacketFilter isolation = isolate(cluster.getMachines(Site.EAST));
        firstPrimary.destroy();
        lag.remove();

        flipBit(getWitness(Site.CENTRAL), keys.get(1));
        getWitness(Site.CENTRAL).verifyJournal();

        assertNoPromotion();
        awaitPromotionAfter(isolation::remove);
        assertListedAndPaid(keys);
    }

    @SeededTest
    void losesNothingWhenDamageInAWitnessesLastWritePassesAsATornWrite(long seed) {
        start(seed);
        PacketFilter lag = dropAppendsToWest();
        writeUnsentGap(0);
        String key = writePayout();
        Machine central = getWitness(Site.CENTRAL);
        central.crash();
        getWitness(Site.EAST).crash();
        firstPrimary.destroy();
        lag.remove();
        flipBit(central, key);
        List<Packet> statuses = recordPackets(matchFrom(central, MessageCase.WITNESS_STATUS));

        central.start();
        assertNoPromotion();
        assertThat(statuses).isNotEmpty().allSatisfy(packet -> {
            WitnessStatus status = packet.envelope().getWitnessStatus();
            assertThat(status.getEmptySinceReadmission()).isFalse();
            assertThat(status.getLog().getEndPosition())
                    .isLessThan(getChunk(key).getFirstPosition());
        });

        awaitPromotionAfter(getWitness(Site.EAST)::start);
        assertListedAndPaid(List.of(key));
    }

    @SeededTest
    void sealsNothingWithTwoWitnessesThatWereCutAtAnEntryBoundary(long seed) {
        start(seed);
        PacketFilter lag = dropAppendsToWest();
        List<String> keys = writeUnsentGap(3);
        firstPrimary.destroy();
        lag.remove();
        Machine.DiskImage intactDisk = getWitness(Site.EAST).copyDisk();

        for (Site site : List.of(Site.EAST, Site.CENTRAL)) {
            getWitness(site).crash();
            getWitness(site)
                    .damageJournal(
                            disk -> disk.truncateAfter(getChunk(keys.getFirst()).toByteString()));
            getWitness(site).start();
        }
        // The finding must outlast the repair of the file.
        cluster.runFor(2_000);
        restart(getWitness(Site.CENTRAL));

        List<Packet> statuses = recordPackets(matchFrom(getWitness(Site.CENTRAL), MessageCase.WITNESS_STATUS));
        assertNoPromotion();
        assertThat(statuses)
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getWitnessStatus().getEmptySinceReadmission());
        getWitness(Site.EAST).restoreDisk(intactDisk);
        awaitPromotionAfter(getWitness(Site.EAST)::start);
        // A seal that needs an empty witness waits for an operator.
        new OperatorRoutine(operator, clients).start();
        assertListedAndPaid(keys);
    }

    @SeededTest
    void restartsAShardInWhichEveryNodeHasAnotherDamagedChunk(long seed) {
        start(seed, createUnwrittenState().set(Setting.WITNESS_RETENTION_POSITIONS, 0));
        List<String> keys = writePayouts(5);
        cluster.runFor(2_000);
        List<Machine> nodes = cluster.getNodes(0);
        for (int i = 0; i < nodes.size(); i++) {
            nodes.get(i).cutPower();
            flipBit(nodes.get(i), keys.get(i));
        }

        awaitPromotionAfter(() -> nodes.forEach(Machine::start));

        runUntil("all journals are repaired", () -> nodes.stream().allMatch(Machine::isJournalIntact));
        assertThat(countPath("node.chunk-repaired")).isEqualTo(nodes.size());
        assertThat(getNewestLedger().getKeys()).isEmpty();
        keys.forEach(this::readPayout);
    }

    @SeededTest
    void takesNoChunkWithoutBodiesIntoANodesLog(long seed) {
        start(seed, createUnwrittenState().set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<String> keys = writePayouts(2);
        cluster.runFor(2_000);
        standby.cutPower();
        flipBit(standby, keys.getFirst());

        standby.start();
        cluster.runFor(3_000);

        assertThat(standby.getNode().getState().getPayout(keys.getFirst()).getBody())
                .isNotEqualTo(ByteString.EMPTY);
    }

    @ParameterizedTest(name = "isStateDurable={0}")
    @ValueSource(booleans = {false, true})
    void repairsACommittedChunkWhoseReplacementWithBodiesIsUnreadable(boolean isStateDurable) {
        ClusterConfig config = isStateDurable
                ? new ClusterConfig().set(Setting.STATE_GENERATION_BYTES, 1).set(Setting.STATE_FLUSH_POSITIONS, 1)
                : createUnwrittenState();
        start(1, config.set(Setting.REMOTE_BODIES_ENABLED, 0));
        String key = writeUnsentGap(1).getFirst();

        // A wrong suspicion stores the chunk without its bodies, and replication then replaces it.
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.CHUNK_PAGE));
        PacketFilter isolation = isolate(firstPrimary);
        runUntil("the standby copies the gap", () -> !pages.isEmpty());
        isolation.remove();
        cluster.runFor(500);
        stall.remove();
        cluster.runFor(3_000);
        assertThat(pages.getFirst().envelope().getChunkPage().getChunksList()).anyMatch(LogChunk::getBodiesMissing);

        standby.cutPower();
        standby.damageJournal(disk -> disk.flipBitIn(getChunk(key).getBodies()));
        standby.start();
        cluster.runFor(3_000);

        assertThat(countPath("node.chunk-repaired")).isEqualTo(1);
        assertThat(standby.getNode().getState().permits(ShardOperation.READ_ROWS))
                .isTrue();
        assertThat(standby.getNode().getState().getPayout(key).getBody()).isNotEqualTo(ByteString.EMPTY);
    }

    @SeededTest
    void keepsChunksWithoutBodiesThatItStoredAfterTheDamage(long seed) {
        start(seed, createUnwrittenState().set(Setting.REMOTE_BODIES_ENABLED, 0).set(Setting.PAGE_BYTES, 1));
        String oldKey = writePayout();
        cluster.runFor(3_000);
        flipBit(westReplica, oldKey);
        restart(westReplica);
        cluster.runFor(2_000);
        long position = getChunk(writeUnsentGap(1).getFirst()).getFirstPosition();

        // The replica commits the chunk without its bodies, and does not get the epoch start that lists it.
        network.dropPackets(matchFrom(westReplica, MessageCase.FETCH)
                .and(packet -> packet.envelope().getFetch().getCommitted().getPosition() >= position));
        getWitness(Site.EAST).crash();
        awaitPromotionAfter(firstPrimary::crash);
        stall.remove();
        runUntil(
                "the replica applies the chunk",
                () -> westReplica.getNode().getState().getHeader().getFirstBodilessPosition() != 0);
        cluster.runFor(1_000);
        List<Packet> repairReads = recordPackets(matchFrom(westReplica, MessageCase.CHUNK_READ));

        restart(westReplica);
        cluster.runFor(2_000);

        assertThat(repairReads).isEmpty();
    }

    @ParameterizedTest(name = "returnsAsFollower={0}")
    @ValueSource(booleans = {false, true})
    void keepsTheLastBodiesAfterANodesDamagedChunk(boolean returnsAsFollower) {
        start(1, createUnwrittenState().set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<String> keys = writeUnsentGap(5);
        getWitness(Site.EAST).destroy();
        firstPrimary.cutPower();
        flipBit(firstPrimary, keys.get(2));

        awaitPromotionAfter(returnsAsFollower ? () -> {} : firstPrimary::start);
        stall.remove();
        firstPrimary.start();
        cluster.runFor(15_000);

        assertThat(keys)
                .filteredOn(key -> readPayout(key).getGapStatus() == GapStatus.UNRESOLVED)
                .containsExactly(keys.get(2));
    }

    @SeededTest
    void recoversTheLastBodiesFromANodeThatHasLostItsState(long seed) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        writePayouts(3);
        cluster.runFor(3_000);
        List<String> keys = writeUnsentGap(3);
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::loseStore);
        stall.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.UNRESOLVED));
        cluster.runFor(5_000);

        firstPrimary.start();

        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void keepsADamagedLogAfterAStateRepairUntilItIsSearched(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<String> keys = writeUnsentGap(3);
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::crash);
        stall.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.UNRESOLVED));
        PacketFilter search =
                network.dropPackets(packet -> isBodyRead(packet) && packet.involves(firstPrimary.getName()));
        firstPrimary.start();
        cluster.runFor(5_000);
        // The snapshot has no bodies, so afterwards only the log has them.
        firstPrimary.damageStore(SimulatedKeyValueStore::damageRandomRow);
        firstPrimary.verifyStore();
        runUntil("the state is repaired", () -> !firstPrimary.getStore().hasDamage());

        flipBit(firstPrimary, keys.getLast());
        firstPrimary.verifyJournal();
        cluster.runFor(TIMEOUT_MS);
        assertThat(firstPrimary.isJournalIntact()).isFalse();
        search.remove();

        awaitGapStatus(keys.getFirst(), GapStatus.RECOVERED);
        runUntil("the log is trimmed through the damage", firstPrimary::isJournalIntact);
    }

    @SeededTest
    void countsNoNodeWithoutAStateAsItsRegionsCopy(long seed) {
        start(seed, createEagerTrimming().set(Setting.REMOTE_BODIES_ENABLED, 0));
        writePayouts(3);
        cluster.runFor(3_000);
        List<String> keys = writeUnsentGap(3);
        cluster.getNodes(0).stream()
                .filter(node -> node.getSite() == Site.EAST && !node.equals(firstPrimary))
                .forEach(Machine::crash);
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::loseStore);
        stall.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.UNRESOLVED));
        cluster.runFor(5_000);

        PacketFilter search = network.dropPackets(packet ->
                packet.involves(firstPrimary.getName()) && (isBodyRead(packet) || packet.hasKind(MessageCase.FETCH)));
        List<Packet> reports = recordPackets(matchFrom(firstPrimary, MessageCase.FOLLOWER_REPORT));
        List<Packet> appends = recordPackets(packet -> packet.hasKind(MessageCase.WITNESS_APPEND));
        firstPrimary.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(reports)
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getFollowerReport().getLacksState());
        assertThat(appends)
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getWitnessAppend().getTrimPosition() == 0);
        assertThat(standby.getNode().getStatus().getPrimaryStatus().getStandby())
                .isEqualTo(westReplica.getName());
        search.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void servesASnapshotWhenNoPeerHasThePrimarysDamagedChunk(long seed) {
        start(seed);
        blockSecondPath();
        long epoch = getModel().getEpoch();
        List<String> keys = writeUnsentGap(3);
        network.dropPackets(matchFrom(firstPrimary, MessageCase.CHUNK_READ));
        List<Packet> snapshotPages = recordPackets(matchTo(standby, MessageCase.SNAPSHOT_PAGE));
        flipBit(firstPrimary, keys.get(1));

        firstPrimary.verifyJournal();
        cluster.runFor(100);
        stall.remove();

        runUntil(
                "the standby has every payout",
                () -> standby.getNode().getStatus().getAppliedPayoutCount() == keys.size());
        assertThat(snapshotPages).isNotEmpty();
        assertThat(getModel().getEpoch()).isEqualTo(epoch);
    }

    /** Returns settings under which a restarted node applies its whole log again. */
    private static ClusterConfig createUnwrittenState() {
        return new ClusterConfig().set(Setting.STATE_WRITE_INTERVAL_MS, 20_000);
    }

    private PacketFilter dropAppendsToWest() {
        return network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
    }

    private List<String> writeUnsentGap(int payoutCount) {
        stall = stallReplication();
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(payoutCount);
        cluster.runFor(200);
        return keys;
    }

    private void assertListedAndPaid(List<String> keys) {
        stall.remove();
        setBankConnected(true);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
        awaitReceipts(keys);
    }
}
