package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.RandomWorkload;
import java.util.ArrayList;
import java.util.List;

/** Every acknowledged payout is in exactly one place after a failover, and has its body if any copy survives. */
class GapLedgerTest extends EvidenceOnlyScenario {
    @SeededTest
    void commitsTheSignOffAheadOfMostHeldWritesAndAcknowledgesThemAll(long seed) {
        start(seed);
        PacketFilter heldAppends = network.holdPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        firstPrimary.crash();
        awaitMatch(heldAppends);
        List<List<Result<WrittenPayout>>> results = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            results.add(sendWrite(clients.createSession(Site.EAST), createRequest()));
            cluster.runFor(1);
        }
        List<Packet> signOffs = recordPackets(matchNewAppends(LogRecord.KindCase.LEDGER_UPDATE));
        cluster.runFor(100);
        heldAppends.remove();

        runUntil("all writes are answered", () -> results.stream().noneMatch(List::isEmpty));

        assertThat(results).allMatch(result -> result.getFirst() instanceof Result.Success);
        assertThat(signOffs.getFirst().envelope().getWitnessAppend().getChunksList().stream()
                        .mapToInt(LogChunk::getRecordCount)
                        .sum())
                .as("the records of the first commit, where 500 payouts and their claims are held")
                .isLessThan(500);
    }

    @SeededTest
    void givesTheFirstBatchAfterASilentDeathToTheThirdSite(long seed) {
        start(seed);
        PacketFilter lostReports = network.dropPackets(matchTo(firstPrimary, MessageCase.BATCH_REPORT));
        writePayout();
        awaitMatch(lostReports);
        network.slowPackets(matchTo(getMachine("gateway-central"), MessageCase.BATCH_QUERY), 20, 0);
        firstPrimary.crashSilently();
        List<Packet> handovers = recordPackets(Scenario::isBatchHandover);

        write(clients.createSession(Site.EAST), createRequest());
        runUntil("a batch is handed over", () -> !handovers.isEmpty());

        assertThat(handovers.getFirst().destination()).isEqualTo("gateway-central");
    }

    @SeededTest
    void listsExactlyTheUnreplicatedPayoutsAfterTheRegionIsDestroyed(long seed) {
        start(seed);
        writePayouts(2);
        cluster.runFor(1_000);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        String sentKey = writePayout();
        awaitState(sentKey, PayoutState.PAID);
        setBankConnected(false);
        PayoutRequest unsent = createRequest();
        String unsentKey = write(createSession(), unsent);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        stall.remove();
        setBankConnected(true);
        assertThat(getNewestLedger().getKeys()).containsExactly(sentKey, unsentKey);
        assertThat(readPayout(sentKey).getGapStatus()).isEqualTo(GapStatus.RECONSTRUCTED);
        assertThat(readPayout(unsentKey).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        write(createSession(), unsent);
        assertThat(awaitState(unsentKey, PayoutState.PAID).getGapStatus()).isEqualTo(GapStatus.RECOVERED);
    }

    @SeededTest
    void listsTheGapWhenTheStandbyRestartsAfterCopyingIt(long seed) {
        start(seed);
        List<String> keys = writeGap();
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        firstPrimary.destroy();
        awaitMatch(appends);
        cluster.runFor(50);
        awaitPromotionAfter(() -> {
            restart(standby);
            appends.remove();
        });
        assertThat(cluster.getPrimary(0)).isSameAs(standby);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void discardsTheBodilessRecordsOfAFailedCandidacy(long seed) {
        start(seed);
        List<String> keys = writeGap();
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        firstPrimary.crash();
        awaitMatch(appends);
        cluster.runFor(50);
        standby.crashSilently();
        firstPrimary.start();
        cluster.runFor(200);
        awaitPromotionAfter(() -> operator.failOver(firstPrimary));
        cluster.healAll();
        cluster.runFor(3_000);
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(cluster.getPrimary(0)).isSameAs(standby);
        for (String key : keys) {
            assertThat(readPayout(key).getLedgersList()).isEmpty();
        }
    }

    @SeededTest
    void reopensARecoveredEntryWhoseBodyASecondFailoverLoses(long seed) {
        start(seed);
        operator.setPrimaryPinned(0, true);
        setBankConnected(false);
        PacketFilter firstStall = stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        PacketFilter firstSearch = network.dropPackets(Scenario::isBodyRead);
        awaitPromotionAfter(firstPrimary::destroy);
        firstStall.remove();
        awaitGapStatus(key, GapStatus.UNRESOLVED);
        cluster.runFor(2_000);
        stallReplication();
        firstSearch.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
        PacketFilter secondSearch = network.dropPackets(Scenario::isBodyRead);
        awaitPromotionAfter(standby::crash);
        assertThat(getNewestLedger().getStart().getReplayPosition())
                .isGreaterThan(getModel().findPayout(key).getCreation().position());
        assertThat(awaitGapStatus(key, GapStatus.UNRESOLVED).getLedgersList()).hasSize(2);
        secondSearch.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void signsOffAlthoughReachableSourcesKeepFailingToServeBodies(long seed) {
        start(seed);
        setBankConnected(false);
        String key = writeGap().getFirst();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        search.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void signsOffAnEmptyLedgerWhileTheBodiesOfAnOlderOneAreSearchedFor(long seed) {
        start(seed);
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        PacketFilter reads = network.dropPackets(Scenario::isBodyRead);
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        awaitSignOff();
        awaitGapStatus(key, GapStatus.UNRESOLVED);

        awaitPromotionAfter(() -> operator.switchOver(0, ""));
        long readCount = reads.getMatchCount();

        cluster.runUntil("the empty ledger is signed off", 1_000, getModel()::areLedgersSignedOff);
        runUntil("the search goes on", () -> reads.getMatchCount() > readCount);
    }

    @SeededTest
    void keepsTheLastCopyOfABodyUntilAPrimaryHasSearchedIt(long seed) {
        start(seed, createEagerTrimming());
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::crash);
        stall.remove();
        getWitness(Site.EAST).start();
        awaitGapStatus(key, GapStatus.UNRESOLVED);
        writePayouts(3);
        cluster.runFor(3_000);
        PacketFilter seals = network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL));
        standby.crash();
        firstPrimary.start();
        cluster.runFor(OBSERVATION_MS);
        seals.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void searchesANodeAgainThatReturnsWithItsBackup(long seed) {
        start(seed, createEagerTrimming());
        assertRecoversBodyFromBackup(firstPrimary);
    }

    @SeededTest
    void searchesAWitnessAgainThatReturnsWithItsBackup(long seed) {
        start(seed, createEagerTrimming());
        assertRecoversBodyFromBackup(getWitness(Site.EAST));
    }

    /** Loses both copies of a body, lets the new primary search the empty disks, and then restores that of {@code holder}. */
    private void assertRecoversBodyFromBackup(Machine holder) {
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        cluster.runFor(1_000);
        String key = writePayout();
        Machine.DiskImage backup = holder.copyDisk();
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        getWitness(Site.EAST).start();
        firstPrimary.start();
        writePayouts(3);
        cluster.runFor(OBSERVATION_MS);
        awaitGapStatus(key, GapStatus.UNRESOLVED);
        // The holder must keep the body for as long as it cannot be searched.
        PacketFilter searches = network.dropPackets(matchTo(holder, MessageCase.CHUNK_READ));
        holder.restoreDisk(backup);
        holder.start();
        cluster.runFor(3_000);
        searches.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void promotesANodeThatHasTheTrimmedRecordsButNotTheirCommit(long seed) {
        start(seed, createEagerTrimming());
        setBankConnected(false);
        network.dropPackets(packet -> packet.isReplication() && !packet.involves(standby.getName()));
        cluster.runFor(1_000);
        PayoutRequest request = createRequest();
        sendWrite(clients.createSession(Site.EAST), request);
        runUntil("the payout commits", () -> getModel().findPayout(request.getIdempotencyKey()) != null);
        firstPrimary.getLoop().setDiskStuck(true);
        cluster.runFor(1_000);
        standby.destroy();
        awaitPromotionAfter(() -> restart(firstPrimary));
        readPayout(request.getIdempotencyKey());
    }

    @SeededTest
    void doesNotApplyItsOwnUncommittedRecordInPlaceOfALaterEpochs(long seed) {
        start(seed);
        stallReplication();
        PacketFilter appends = network.dropPackets(
                matchFrom(firstPrimary, MessageCase.WITNESS_APPEND).and(matchNewAppends(LogRecord.KindCase.PAYOUT)));
        PayoutRequest uncommitted = createRequest();
        sendWrite(clients.createSession(Site.EAST), uncommitted);
        awaitMatch(appends);
        cluster.runFor(50);
        getMachine("router-east").crash();
        awaitPromotionAfter(firstPrimary::crash);
        String key = writePayout();
        standby.crashSilently();
        appends.remove();
        firstPrimary.start();
        cluster.runFor(200);
        awaitPromotionAfter(() -> operator.failOver(firstPrimary));
        assertThat(cluster.getPrimary(0)).isSameAs(firstPrimary);
        readPayout(key);
        assertError(tryRead(createSession(), uncommitted.getIdempotencyKey(), ZERO_BUDGET), ErrorCode.NOT_FOUND);
    }

    @SeededTest
    void keepsEvidenceWhenAWithdrawnDeclarationOfALostRegionArrivesLate(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter declarations = network.holdPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasDeclareSite());
        operator.declareSite(Site.WEST, true);
        cluster.runFor(Operator.TIMEOUT_MS + 1_000);
        List<Packet> delayed = declarations.removeAndTakePackets();
        assertThat(delayed).isNotEmpty();
        operator.declareSite(Site.WEST, false);
        cluster.runFor(2_000);
        delayed.forEach(network::route);
        assertEvidenceIsKeptForWest();
    }

    @SeededTest
    void keepsEvidenceUntilEachRegionHasTheLog(long seed) {
        start(seed, createEagerTrimming());
        assertEvidenceIsKeptForWest();
    }

    private void assertEvidenceIsKeptForWest() {
        PacketFilter partition = isolate(standby, westReplica);
        cluster.runFor(3_000);
        List<String> keys = writePayouts(5);
        cluster.runFor(3_000);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        awaitPromotionAfter(partition::remove);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void keepsTheOnlyBodiesWhenTheRegionReturnsAfterAPowerCut(long seed) {
        start(seed, createEagerTrimming());
        setBankConnected(false);
        List<String> keys = writeGap();
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::cutPower));
        firstPrimary.destroy();
        awaitGapStatus(keys.getFirst(), GapStatus.UNRESOLVED);
        cluster.healAll();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        writePayouts(3);
        cluster.runFor(OBSERVATION_MS);
        search.remove();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void listsWhatAPromotedLaggardLacksAndRecoversItFromAReplicaThatIsAhead(long seed) {
        start(seed);
        setBankConnected(false);
        network.dropPackets(matchTo(standby, MessageCase.FETCH_REPLY));
        List<String> keys = writePayouts(3);
        cluster.runFor(1_000);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        assertThat(cluster.getPrimary(0)).isSameAs(standby);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
        for (String key : keys) {
            assertThat(readPayout(key).getGapSource()).isEqualTo(westReplica.getName());
        }
    }

    @SeededTest
    void losesNothingAcknowledgedInAPowerCutOfTheWholeCluster(long seed) {
        start(seed);
        for (int cutCount = 0; cutCount < 5; cutCount++) {
            String key = write(clients.createSession(Site.EAST), createRequest());
            cluster.getMachines().forEach(Machine::cutPower);
            awaitPromotionAfter(cluster::healAll);
            assertThat(readPayout(key).getBody()).isNotEmpty();
        }
    }

    @SeededTest
    void findsAnAcknowledgedPayoutOnWitnessesThatLostPowerWithThePrimarysDisk(long seed) {
        start(seed);
        stallReplication();
        String key = write(clients.createSession(Site.EAST), createRequest());
        cluster.getMachines(ProcessKind.WITNESS).forEach(Machine::cutPower);
        firstPrimary.destroy();
        awaitPromotionAfter(cluster::healAll);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.RECOVERED);
    }

    @SeededTest
    void finishesARecoveryThatOutlastsTheFailureTimeout(long seed) {
        disableDelegatedClaims();
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        stallReplication();
        writePayouts(200);
        getWitness(Site.WEST).crash();
        awaitPromotionAfter(firstPrimary::destroy);
        RecoveryTimeline timeline = getNewestLedger().getStart().getTimeline();
        assertThat(timeline.getGapCopiedAtMs() - timeline.getSealedAtMs()).isGreaterThan(3_000);
        awaitSignOff();
        assertThat(getModel().getEpoch()).isEqualTo(2);
    }

    @SeededTest
    void losesNothingInASwitchoverAndAFailbackUnderLoad(long seed) {
        start(seed);
        RandomWorkload workload = new RandomWorkload(clients);
        workload.start();
        for (Machine target : List.of(standby, firstPrimary)) {
            cluster.runFor(2_000);
            awaitPromotionAfter(() -> operator.switchOver(0, target.getName()));
            assertThat(cluster.getPrimary(0)).isSameAs(target);
            assertThat(getNewestLedger().getKeys()).isEmpty();
        }
        workload.stop();
    }

    private List<String> writeGap() {
        stallReplication();
        cluster.runFor(1_000);
        return writePayouts(3);
    }
}
