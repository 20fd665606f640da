package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.stream.Stream;

/** A primary whose log begins after the other region's position leaves no witness without the evidence in between. */
class WitnessRefillTest extends Scenario {
    @SeededTest
    void refillsTwoWitnessesThatAreReplacedInTurn(long seed) {
        start(seed, createEagerTrimming().set(Setting.PAGE_BYTES, 1));
        promoteReloadedReplicaWhileWestLags();

        replaceWitness(Site.WEST);
        replaceWitness(Site.CENTRAL);

        assertLossOfEastLosesNothing();
    }

    @SeededTest
    void refillsALaggingWitnessFromItsOwnEnd(long seed) {
        start(seed, createEagerTrimming());
        writePayout();
        cluster.runFor(1_000);
        PacketFilter lag = holdBackWitnessOnceWestLags(Site.WEST);
        promoteReloadedReplicaWhileWestLags();
        long resetCount = countPath("witness.log-reset");

        lag.remove();
        cluster.runFor(3_000);

        assertThat(countPath("witness.log-reset")).isEqualTo(resetCount);
        replaceWitness(Site.CENTRAL);
        assertLossOfEastLosesNothing();
    }

    @SeededTest
    void readmitsNoWitnessWhileTheOnlyCopyOfTheEvidenceIsUnreachable(long seed) {
        start(seed, createEagerTrimming());
        PacketFilter lag = holdBackWitnessOnceWestLags(Site.WEST);
        promoteReloadedReplicaWhileWestLags();
        PacketFilter isolation = isolate(getWitness(Site.EAST));
        lag.remove();
        List<Packet> readmissions = recordPackets(matchFrom(getWitness(Site.CENTRAL), MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getReadmitted()));

        replaceWitness(Site.CENTRAL);
        cluster.runFor(OBSERVATION_MS);

        assertThat(readmissions).isEmpty();
        isolation.remove();
        runUntil("the witness is readmitted", () -> !readmissions.isEmpty());
        cluster.runFor(3_000);
        assertLossOfEastLosesNothing();
    }

    @SeededTest
    void refillsWitnessesAfterTheNodesHaveTrimmedBeyondALaggingRegion(long seed) {
        start(seed, createEagerTrimming().set(Setting.NODE_MAX_LAG_POSITIONS, 4));
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);

        writePayouts(5);
        cluster.runFor(3_000);
        replaceWitness(Site.WEST);
        replaceWitness(Site.CENTRAL);
        List<Packet> trims = recordPackets(matchTo(eastReplica, MessageCase.FETCH_REPLY));
        cluster.runFor(1_000);

        assertThat(trims.getLast().envelope().getFetchReply().getTrimPosition())
                .isEqualTo(cluster.getMonitor().getHistory(0).getCommittedPosition() - 4);
        assertLossOfEastLosesNothing();
    }

    @SeededTest
    void skipsNoRecordsThatThePrimaryTrimsWhileItAsksTheOtherWitnesses(long seed) {
        start(
                seed,
                createEagerTrimming().set(Setting.NODE_MAX_LAG_POSITIONS, 4).set(Setting.STATE_GENERATION_BYTES, 1));
        writePayout();
        cluster.runFor(2_000);
        PacketFilter isolation = isolate(standby, westReplica);
        awaitPromotionAfter(() -> restart(firstPrimary));
        PacketFilter queries = network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_QUERY)
                .and(matchTo(getWitness(Site.CENTRAL), MessageCase.WITNESS_QUERY)));
        getWitness(Site.WEST).destroy();
        getWitness(Site.WEST).start();
        awaitMatch(queries);

        clients.createSession(Site.EAST)
                .writePayouts(Stream.generate(this::createRequest).limit(20).toList(), _ -> {});
        cluster.runFor(3_000);

        queries.remove();
        replaceWitness(Site.CENTRAL);
        stallReplication();
        isolation.remove();
        assertLossOfEastLosesNothing();
    }

    /** Drops the appends to a witness from the first record that west will not get. */
    private PacketFilter holdBackWitnessOnceWestLags(Site site) {
        int payoutCount = getModel().getPayouts().size() + 3;
        return network.dropPackets(matchTo(getWitness(site), MessageCase.WITNESS_APPEND)
                .and(_ -> getModel().getPayouts().size() > payoutCount));
    }

    private void replaceWitness(Site site) {
        getWitness(site).destroy();
        getWitness(site).start();
        cluster.runFor(5_000);
    }

    private void assertLossOfEastLosesNothing() {
        writePayout();
        cluster.runFor(1_000);
        List<String> keys = getModel().getPayouts().stream()
                .map(payout -> payout.getEvidence().getIdempotencyKey())
                .toList();

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));

        keys.forEach(this::readPayout);
    }
}
