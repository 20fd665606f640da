package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A seal finds every committed record, whatever one witness has forgotten. */
class WitnessQuorumTest extends EvidenceOnlyScenario {
    @SeededTest
    void acknowledgesNothingThatOnlyOneWitnessHas(long seed) {
        start(seed);
        network.dropPackets(matchNewAppends(LogRecord.KindCase.PAYOUT)
                .and(matchTo(getWitness(Site.EAST), MessageCase.WITNESS_APPEND).negate()));
        assertRefused(tryWrite(createSession(), createRequest()));
    }

    @SeededTest
    void acknowledgesNothingUntilASecondMachineHasTheBody(long seed) {
        start(seed);
        setBankConnected(false);
        stallReplication();
        getWitness(Site.EAST).crash();
        String key = writePayout();
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.RECOVERED);
    }

    @SeededTest
    void readmitsAWitnessOnlyAfterRefillingItToTheLogEnd(long seed) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        stallReplication();
        Machine central = getWitness(Site.CENTRAL);
        Predicate<Packet> payoutAppends = matchNewAppends(LogRecord.KindCase.PAYOUT);
        network.dropPackets(payoutAppends.and(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND)));
        long payoutPosition = cluster.getMonitor().getHistory(0).getCommittedPosition() + 2;
        PacketFilter acknowledgements = network.holdPackets(matchFrom(central, MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getMatchedPosition() >= payoutPosition));
        PayoutRequest request = createRequest();
        List<Result<WrittenPayout>> results = sendWrite(createSession(), request);
        awaitMatch(acknowledgements);
        central.destroy();
        network.dropPackets(payoutAppends.and(matchTo(central, MessageCase.WITNESS_APPEND)));
        central.start();
        cluster.runFor(1_000);
        acknowledgements.remove();
        runUntil("the old incarnation's acknowledgement commits the payout", () -> !results.isEmpty());
        assertSealWaitsForEast(request.getIdempotencyKey());
    }

    @SeededTest
    void ignoresAReadmissionThatWasMeantForAnEarlierIncarnation(long seed) {
        start(seed);
        stallReplication();
        Machine central = getWitness(Site.CENTRAL);
        Predicate<Packet> appendsToCentral = matchTo(central, MessageCase.WITNESS_APPEND);
        List<Packet> readmissions = recordPackets(appendsToCentral.and(
                packet -> packet.envelope().getWitnessAppend().getReadmitPosition() > 0));
        restart(central);
        cluster.runFor(2_000);
        Packet readmission = readmissions.getLast();
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND)
                .and(matchNewAppends(LogRecord.KindCase.CLAIM)));
        String key = writePayout();
        central.restoreDisk(rolledBackDisk);
        central.start();
        // The new incarnation refuses every append until one has named it. It gets no further append, and so no record.
        List<Packet> confirmations = recordPackets(matchFrom(central, MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getResult()
                        != WitnessAppendReply.Result.UNCONFIRMED_GRANT));
        network.dropPackets(appendsToCentral.and(packet -> !packet.equals(readmission) && !confirmations.isEmpty()));
        runUntil("the restarted witness has accepted the grant", () -> !confirmations.isEmpty());
        cluster.runFor(500);
        network.route(readmission);
        cluster.runFor(100);
        assertSealWaitsForEast(key);
    }

    @SeededTest
    void doesNotCountTheDenialOfAWipedWitness(long seed) {
        start(seed);
        stallReplication();
        network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
        String key = writePayout();
        firstPrimary.destroy();
        getWitness(Site.CENTRAL).destroy();
        getWitness(Site.CENTRAL).start();
        cluster.runFor(500);
        assertSealWaitsForEast(key);
    }

    @SeededTest
    void refusesToSealWhenTwoWitnessesAreEmpty(long seed) {
        start(seed);
        assertNoSealAfterLosingTwoWitnesses(Machine::destroy);
    }

    @SeededTest
    void refusesToSealWhenTwoReplacementsWereFormatted(long seed) {
        start(seed);
        assertNoSealAfterLosingTwoWitnesses(Machine::reformat);
    }

    @SeededTest
    void takesAFormattedReplacementForEmptyAlthoughTheWitnessWithRecordsWasDown(long seed) {
        start(seed);
        firstPrimary.crash();
        getWitness(Site.WEST).crash();
        List<Packet> statuses = recordPackets(packet -> packet.hasKind(MessageCase.WITNESS_STATUS));
        List<Machine> replacements = List.of(getWitness(Site.EAST), getWitness(Site.CENTRAL));
        List<Machine.DiskImage> disks =
                replacements.stream().map(Machine::copyDisk).toList();
        replacements.forEach(Machine::reformat);
        replacements.forEach(Machine::start);
        cluster.runFor(3_000);
        getWitness(Site.WEST).start();
        cluster.runFor(3_000);
        assertThat(statuses)
                .filteredOn(
                        packet -> !packet.source().equals(getWitness(Site.WEST).getName()))
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getWitnessStatus().getEmptySinceReadmission());
        replacements.getFirst().restoreDisk(disks.getFirst());
        replacements.getLast().restoreDisk(disks.getLast());
    }

    private void assertNoSealAfterLosingTwoWitnesses(Consumer<Machine> replaceDisk) {
        stallReplication();
        network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
        String key = writePayout();
        firstPrimary.destroy();
        Map<Machine, Machine.DiskImage> disks = new LinkedHashMap<>();
        for (Machine witness : List.of(getWitness(Site.EAST), getWitness(Site.CENTRAL))) {
            disks.put(witness, witness.copyDisk());
            replaceDisk.accept(witness);
        }
        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);
        operator.failOver(standby);
        assertNoPromotion();
        assertThat(getModel().getEpoch()).isEqualTo(1);
        disks.forEach(Machine::restoreDisk);
        cluster.healAll();
        readPayout(key);
    }

    @SeededTest
    void selectsTheNewestEpochOverTheLongestLog(long seed) {
        start(seed);
        stallReplication();
        Machine east = getWitness(Site.EAST);
        PacketFilter remoteAppends = network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)
                .and(matchTo(east, MessageCase.WITNESS_APPEND).negate()));
        clients.createSession(Site.EAST)
                .writePayouts(Stream.generate(this::createRequest).limit(50).toList(), _ -> {});
        cluster.runFor(100);
        getMachine("router-east").crash();
        PacketFilter eastIsolation = isolate(east);
        awaitPromotionAfter(firstPrimary::crash);
        remoteAppends.remove();
        String key = writePayout();
        standby.crash();
        isolate(getWitness(Site.WEST));
        awaitPromotionAfter(eastIsolation::remove);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void readmitsAWitnessThatRestartsWhileARegionIsLost(long seed) {
        start(seed);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        awaitSignOff();
        long epoch = getModel().getEpoch();
        getWitness(Site.CENTRAL).crash();
        cluster.runFor(OBSERVATION_MS);
        getWitness(Site.CENTRAL).start();
        awaitReceipts(List.of(writePayout()));
        assertThat(getModel().getEpoch()).isEqualTo(epoch);
    }

    @SeededTest
    void copiesTheGapFromWitnessesThatHaveTrimmedDifferentAmounts(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter stall = stallReplication();
        PacketFilter isolation = isolate(westReplica);
        // A cursor record between the two payouts would be trimmed in west without ever reaching central.
        network.dropPackets(matchFrom(firstPrimary, MessageCase.RECEIPT_READ));
        String trimmedKey = writePayout();
        cluster.runFor(2_000);
        // The central witness learns neither of the trim nor of the second payout.
        network.dropPackets(matchTo(getWitness(Site.CENTRAL), MessageCase.WITNESS_APPEND)
                .and(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)));
        stall.remove();
        cluster.runFor(3_000);
        stallReplication();
        String lastKey = writePayout();
        standby.destroy();
        isolation.remove();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));

        assertThat(getNewestLedger().getKeys()).containsExactly(trimmedKey, lastKey);
    }

    @SeededTest
    void resetsAWitnessThatCommitsNeedBeforeItsBodiesAreSearched(long seed) {
        start(seed, createEagerTrimming());
        setBankConnected(false);
        writePayout();
        cluster.runFor(1_000);
        getWitness(Site.CENTRAL).crash();
        writePayouts(3);
        cluster.runFor(3_000);
        stallReplication();
        writePayout();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        awaitPromotionAfter(firstPrimary::destroy);
        cluster.runFor(500);
        getWitness(Site.EAST).crash();
        getWitness(Site.CENTRAL).start();
        List<Result<WrittenPayout>> results = sendWrite(createSession(), createRequest());
        cluster.runFor(500);
        search.remove();
        runUntil("the write is answered", () -> !results.isEmpty());
        writePayout();
    }

    @SeededTest
    void keepsTheLastCopyOfABodyOnAWitnessThatAnEpochStartResets(long seed) {
        start(seed, createEagerTrimming());
        String key = leaveLastBodyOnIsolatedEastWitness();
        network.removeAllFilters();
        isolate(getWitness(Site.CENTRAL));
        awaitPromotionAfter(standby::crash);
        assertThat(countPath("witness.log-reset")).isPositive();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void keepsTheLastCopyOfABodyThroughTwoResetsAndAPowerCut(long seed) {
        start(seed, createEagerTrimming());
        String key = leaveLastBodyOnIsolatedEastWitness();
        network.removeAllFilters();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        runUntil("the witness is reset", () -> countPath("witness.log-reset") == 1);
        cluster.runFor(1_000);
        Machine east = getWitness(Site.EAST);
        east.cutPower();
        writePayouts(3);
        // The primary trims its log only once the snapshots that its followers loaded have expired.
        cluster.runFor(TIMEOUT_MS);
        east.start();
        runUntil("the witness is reset again", () -> countPath("witness.log-reset") == 2);
        cluster.runFor(1_000);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        List<Packet> reads = recordPackets(matchTo(east, MessageCase.CHUNK_READ));
        search.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);

        // Once both regions have the body, the witness frees the logs that it had kept.
        cluster.runFor(OBSERVATION_MS);
        List<Packet> pages = recordPackets(matchFrom(east, MessageCase.CHUNK_PAGE));
        network.route(reads.getFirst());
        cluster.runFor(1_000);
        assertThat(pages)
                .isNotEmpty()
                .allMatch(page -> page.envelope().getChunkPage().getChunksCount() == 0);
    }

    @SeededTest
    void leavesNoRecoveredBodyInTheGapOfASwitchover(long seed) {
        start(seed);
        String key = leaveLastBodyOnIsolatedEastWitness();
        PacketFilter offers = findBodyDuringDrain();

        awaitPromotionAfter(offers::remove);

        assertThat(getNewestLedger().getKeys()).isEmpty();
        network.removeAllFilters();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void commitsABodyThatWasFoundDuringASwitchoverThatExpires(long seed) {
        start(seed);
        String key = leaveLastBodyOnIsolatedEastWitness();
        long epoch = getModel().getEpoch();

        findBodyDuringDrain();

        awaitGapStatus(key, GapStatus.RECOVERED);
        assertThat(getModel().getEpoch()).isEqualTo(epoch);
    }

    /** Returns the filter that holds the offers. Replication is stalled after the drain has begun. */
    private PacketFilter findBodyDuringDrain() {
        network.removeAllFilters();
        PacketFilter pages = network.holdPackets(matchFrom(getWitness(Site.EAST), MessageCase.CHUNK_PAGE));
        awaitMatch(pages);
        PacketFilter offers = network.holdPackets(matchTo(eastReplica, MessageCase.SWITCHOVER_OFFER));
        operator.switchOver(0, eastReplica.getName());
        awaitMatch(offers);
        cluster.runFor(200);
        stallReplication();
        pages.remove();
        cluster.runFor(500);
        return offers;
    }

    /** Leaves an unresolved entry whose only body is on the east witness, which ends before the base of every node. */
    private String leaveLastBodyOnIsolatedEastWitness() {
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        String key = writePayout();
        isolate(getWitness(Site.EAST));
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        writePayouts(3);
        cluster.runFor(3_000);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        return key;
    }

    /** Only the east witness has {@code key}. Without it no promotion may happen, and with it the payout is found. */
    private void assertSealWaitsForEast(String key) {
        firstPrimary.destroy();
        PacketFilter eastIsolation = isolate(getWitness(Site.EAST));
        cluster.runFor(TIMEOUT_MS);
        operator.failOver(standby);
        assertNoPromotion();
        assertThat(getModel().getEpoch()).isEqualTo(1);
        eastIsolation.remove();
        cluster.healAll();
        readPayout(key);
    }
}
