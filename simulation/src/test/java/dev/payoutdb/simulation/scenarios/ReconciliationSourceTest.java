package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A reconciliation waits for the sources that answer, and not for silent ones. */
class ReconciliationSourceTest extends EvidenceOnlyScenario {
    @SeededTest
    void doesNotWaitForAWitnessThatDiedWithThePrimary(long seed) {
        start(seed);
        blockSecondPath();
        // The standby then polls the witnesses all the time, so it has a recent answer from the one in east.
        cutRegionsNodesApart();
        List<String> keys = writePayouts(3);
        awaitReceipts(keys);
        cluster.runFor(1_000);
        List<Packet> reads = recordPackets(matchTo(getWitness(Site.EAST), MessageCase.CHUNK_READ));
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::cutPower));
        assertThat(measureSignOffMs()).isLessThan(1_200);
        assertThat(reads).anyMatch(Scenario::isBodyRead);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void readsTheNextSourceWhenOneGoesSilentDuringItsSearch(long seed) {
        start(seed);
        setBankConnected(false);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        String key = writePayout();
        cluster.runFor(1_000);
        network.dropPackets(matchFrom(getWitness(Site.EAST), MessageCase.CHUNK_PAGE));
        awaitPromotionAfter(firstPrimary::destroy);
        cluster.runFor(100);
        getWitness(Site.EAST).cutPower();
        assertThat(measureSignOffMs()).isLessThan(1_700);
        assertRecoveredFrom(key, eastReplica);
    }

    @SeededTest
    void waitsForAWitnessWhosePagesAreSlow(long seed) {
        String key = startWithLastBodyOnEastWitness(seed);
        delayPackets(matchFrom(getWitness(Site.EAST), MessageCase.CHUNK_PAGE), 3_000);
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        assertRecoveredFrom(key, getWitness(Site.EAST));
    }

    @SeededTest
    void waitsForAWitnessWhoseEveryReplyIsSlow(long seed) {
        String key = startWithLastBodyOnEastWitness(seed);
        Machine east = getWitness(Site.EAST);
        PacketFilter pages = network.dropPackets(matchFrom(east, MessageCase.CHUNK_PAGE));
        firstPrimary.destroy();
        cluster.runFor(1_000);
        pages.remove();
        delayPackets(packet -> packet.source().equals(east.getName()), 1_500);
        awaitPromotionAfter(() -> {});
        awaitSignOff();
        assertRecoveredFrom(key, east);
    }

    @SeededTest
    void recoversAnEntryFromASilentWitnessThatAnswersAfterTheSignOff(long seed) {
        String key = startWithLastBodyOnEastWitness(seed);
        cutRegionsNodesApart();
        cluster.runFor(1_000);
        PacketFilter isolation = isolate(getWitness(Site.EAST));
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(measureSignOffMs()).isLessThan(1_200);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        isolation.remove();
        awaitGapStatus(key, GapStatus.RECOVERED);
    }

    @SeededTest
    void keepsTheLastCopyOfABodyWhenAFollowerFetchesItsChunkWithoutIt(long seed) {
        start(seed);
        setBankConnected(false);
        // Once the held pulls have expired, no batch follows the payout and fsyncs its commit mark.
        cluster.runFor(1_000);
        stallReplication();
        PayoutRequest request = createRequest();
        String key = request.getIdempotencyKey();
        List<Packet> acknowledgements = recordPackets(matchFrom(firstPrimary, MessageCase.WRITE_REPLY));
        sendWrite(createSession(), request);
        runUntil("the primary acknowledges the payout", () -> !acknowledgements.isEmpty());
        long position = cluster.getMonitor().getHistory(0).getCommittedPosition();
        getWitness(Site.EAST).destroy();
        // The power cut loses the commit mark, so the chunk is in the tail that the old primary fetches again.
        awaitPromotionAfter(firstPrimary::cutPower);
        awaitSignOff();
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        network.removeAllFilters();
        PacketFilter search = network.dropPackets(Scenario::isBodyRead);
        List<Packet> replies = recordPackets(matchTo(firstPrimary, MessageCase.FETCH_REPLY));
        firstPrimary.start();
        cluster.runFor(3_000);
        assertThat(replies)
                .flatExtracting(reply -> reply.envelope().getFetchReply().getChunksList())
                .anyMatch(chunk -> Protos.getLastPosition(chunk) == position && chunk.getBodiesMissing());
        search.remove();
        assertThat(awaitGapStatus(key, GapStatus.RECOVERED).getGapSource()).isEqualTo(firstPrimary.getName());
    }

    @SeededTest
    void searchesAFollowerAgainThatGetsBodiesFromALateReplyOfTheOldPrimary(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(1_000);
        network.dropPackets(packet -> packet.isReplication() && !packet.involves(eastReplica.getName()));
        PacketFilter lateReplies = network.holdPackets(
                packet -> matchTo(eastReplica, MessageCase.FETCH_REPLY).test(packet)
                        && packet.envelope().getFetchReply().getChunksList().stream()
                                .anyMatch(chunk -> !chunk.getBodies().isEmpty()));
        String key = writePayout();
        awaitMatch(lateReplies);
        List<Packet> heldReplies = lateReplies.removeAndTakePackets();
        network.dropPackets(matchFrom(standby, MessageCase.FETCH_REPLY));
        getWitness(Site.EAST).destroy();
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        heldReplies.forEach(network::route);
        assertThat(awaitGapStatus(key, GapStatus.RECOVERED).getGapSource()).isEqualTo(eastReplica.getName());
    }

    @SeededTest
    void asksTheProviderThroughAnotherGatewayWhenOneGoesSilent(long seed) {
        PacketFilter lookups = holdLookupOfUncertainPayout(seed);
        getMachine(lookups.removeAndTakePackets().getFirst().destination()).cutPower();
        assertThat(measureSignOffMs()).isLessThan(3_000);
    }

    @SeededTest
    void waitsForASlowLookupOfAGatewayThatAnswers(long seed) {
        PacketFilter lookups = holdLookupOfUncertainPayout(seed);
        // Without a bank connection it stops pulling, so only its answers show that it is alive.
        setBankConnected(false);
        cluster.runFor(OBSERVATION_MS);
        assertThat(lookups.getMatchCount()).isEqualTo(1);
        assertThat(getModel().areLedgersSignedOff()).isFalse();
        setBankConnected(true);
        lookups.remove();
        assertThat(measureSignOffMs()).isLessThan(1_000);
    }

    /** Fails over with an uncertain payout in the gap, and returns the filter that holds the new primary's lookup of it. */
    private PacketFilter holdLookupOfUncertainPayout(long seed) {
        start(seed);
        stallReplication();
        bank.setFaults(BankFaults.createLostRequests());
        awaitState(writePayout(), PayoutState.UNCERTAIN);
        bank.clearFaults();
        PacketFilter lookups = network.holdPackets(matchFrom(standby, MessageCase.RECEIPT_READ)
                .and(packet -> packet.envelope().getReceiptRead().hasLookup()));
        awaitPromotionAfter(firstPrimary::destroy);
        awaitMatch(lookups);
        return lookups;
    }

    /** Returns the key of an unsent payout whose body only the primary and the witness in east have. */
    private String startWithLastBodyOnEastWitness(long seed) {
        start(seed);
        setBankConnected(false);
        stallReplication();
        return writePayout();
    }

    private void cutRegionsNodesApart() {
        List<Machine> west = List.of(standby, westReplica);
        List<Machine> east = cluster.getNodes(0).stream()
                .filter(node -> !west.contains(node))
                .toList();
        network.dropPackets(SimulatedCluster.matchPartition(east, west));
    }

    private void delayPackets(Predicate<Packet> predicate, long delayMs) {
        Set<Packet> delayedPackets = Collections.newSetFromMap(new IdentityHashMap<>());
        network.dropPackets(packet -> predicate.test(packet) && !delayedPackets.contains(packet));
        network.addSendObserver(packet -> {
            if (predicate.test(packet)) {
                cluster.getWorld().scheduler().schedule(delayMs, () -> {
                    delayedPackets.add(packet);
                    network.route(packet);
                });
            }
        });
    }

    /** Returns the simulated time from now until the sign-off. */
    private long measureSignOffMs() {
        long startMs = cluster.getWorld().scheduler().getNowMs();
        awaitSignOff();
        return cluster.getWorld().scheduler().getNowMs() - startMs;
    }

    /** Verifies that {@code source} supplied the body of {@code key} before the sign-off. */
    private void assertRecoveredFrom(String key, Machine source) {
        assertThat(cluster.getMonitor().getHistory(0).getRecords())
                .filteredOn(record -> record.getEpoch() == getModel().getEpoch())
                .extracting(CommittedRecord::content)
                .filteredOn(content -> content.hasRecoveredBody()
                        || content.getLedgerUpdate().getStep() == LedgerUpdate.Step.SIGNED_OFF)
                .first()
                .extracting(
                        content -> content.getRecoveredBody().getIdempotencyKey(),
                        content -> content.getRecoveredBody().getSource())
                .containsExactly(key, source.getName());
    }
}
