package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Histories;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.faults.Rehearsal;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;

/** No process uses any part of another history's data. */
class HistoryIdTest extends Scenario {
    @SeededTest
    void promotesAnotherNodeThanAStandbyWithARehearsalsDisk(long seed) {
        start(seed);
        List<String> keys = writePayouts(3);
        installRehearsalDisk(seed, standby);
        LogPoint applied = standby.getNode().getState().getApplied();
        List<Packet> fetches = recordPackets(matchTo(standby, MessageCase.FETCH_REPLY));

        awaitPromotionAfter(firstPrimary::crash);

        keys.forEach(this::readPayout);
        assertThat(cluster.getPrimary(0)).isNotSameAs(standby);
        assertThat(fetches).isEmpty();
        assertThat(standby.getNode().getState().getApplied()).isEqualTo(applied);
    }

    @SeededTest
    void answersNoTokenReadFromARehearsalsDisk(long seed) {
        start(seed);
        Session session = createSession();
        String key = write(session, createRequest());
        installRehearsalDisk(seed, standby);
        cluster.getNodes(0).stream().filter(node -> !node.equals(standby)).forEach(Machine::crash);
        cluster.runFor(3_000);

        assertRefused(tryRead(session, key, NO_BUDGET));
    }

    @SeededTest
    void takesNoDelayedMessageOfAnEarlierDiskForAConfirmation(long seed) {
        start(seed);
        Session session = createSession();
        String key = write(session, createRequest());
        Rehearsal rehearsal = new Rehearsal(seed, cluster);
        Machine central = getWitness(Site.CENTRAL);
        Machine west = getWitness(Site.WEST);
        standby.installForeignDisk(rehearsal.copyDisk(standby.getName()));
        standby.start();
        central.installForeignDisk(rehearsal.copyDisk(central.getName()));
        central.start();
        cluster.runFor(2_000);
        List<Packet> statuses = recordPackets(
                matchFrom(central, MessageCase.WITNESS_STATUS).and(matchTo(standby, MessageCase.WITNESS_STATUS)));
        runUntil("the foreign witness answers", () -> !statuses.isEmpty());
        Packet delayed = statuses.getFirst();
        central.replaceIfForeign();
        cluster.runFor(3_000);
        west.installForeignDisk(rehearsal.copyDisk(west.getName()));
        west.start();
        network.dropPackets(matchFrom(central, MessageCase.WITNESS_STATUS).and(packet -> !packet.equals(delayed)));
        cluster.runFor(2_000);
        cluster.getNodes(0).stream().filter(node -> !node.equals(standby)).forEach(Machine::crash);
        cluster.runFor(3_000);

        network.route(delayed);
        cluster.runFor(100);

        assertRefused(tryRead(session, key, NO_BUDGET));
    }

    @SeededTest
    void sealsWithoutAWitnessThatHasARehearsalsDisk(long seed) {
        start(seed);
        stallReplication();
        List<String> keys = writePayouts(3);
        installRehearsalDisk(seed, getWitness(Site.WEST));

        awaitPromotionAfter(firstPrimary::destroy);

        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void adoptsNoHistoryFromAnEpochStartThatWasNeverCommitted(long seed) {
        createCluster(seed, new ClusterConfig());
        Machine witness = getWitness(Site.EAST);
        cluster.healAll();
        network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)
                .and(packet -> !packet.destination().equals(witness.getName())));
        List<Packet> replies = recordPackets(matchFrom(witness, MessageCase.WITNESS_APPEND_REPLY));
        runUntil("one witness has the first epoch start", () -> !replies.isEmpty());
        List<Packet> appends = recordPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND));
        cluster.runFor(500);

        assertThat(replies).allMatch(reply -> Histories.isEmpty(reply.envelope().getHistory()));
        assertThat(appends)
                .isNotEmpty()
                .allMatch(append -> Histories.isEmpty(append.envelope().getHistory()));
        awaitPromotionAfter(firstPrimary::crash);
    }

    @SeededTest
    void startsNoHistoryUntilEveryNodeIsEmpty(long seed) {
        createCluster(seed, new ClusterConfig());
        cluster.healAll();
        installRehearsalDisk(seed, westReplica);

        cluster.runFor(40_000);
        assertThat(getModel().getEpoch()).isZero();

        awaitPromotionAfter(westReplica::replaceIfForeign);
    }

    @SeededTest
    void appendsNoFirstEpochStartToARehearsalsDisk(long seed) {
        createCluster(seed, new ClusterConfig());
        Machine witness = getWitness(Site.WEST);
        List<Packet> appends = recordPackets(matchTo(witness, MessageCase.WITNESS_APPEND));
        cluster.healAll();
        cluster.runFor(2_000);
        installRehearsalDisk(seed, witness);
        List<Packet> replies = recordPackets(matchFrom(witness, MessageCase.WITNESS_APPEND_REPLY));

        network.route(appends.getFirst());
        cluster.runFor(500);

        assertThat(appends.getFirst().envelope().getHistory()).isEqualTo(Histories.EMPTY);
        assertThat(replies).isEmpty();
    }

    @SeededTest
    void answersNoChunkPageOfAnotherHistory(long seed) {
        start(seed);
        String key = writePayout();
        Machine witness = getWitness(Site.CENTRAL);
        PacketFilter pages = network.holdPackets(matchTo(witness, MessageCase.CHUNK_PAGE));
        cluster.runFor(200);
        flipBit(witness, key);
        witness.verifyJournal();
        awaitMatch(pages);
        installRehearsalDisk(seed, witness);
        List<Packet> statuses = recordPackets(matchTo(getWitness(Site.EAST), MessageCase.WITNESS_STATUS));

        pages.remove();
        cluster.runFor(500);

        assertThat(statuses).isEmpty();
    }

    @SeededTest
    void copiesNoUnconfirmedHistoryToAnEmptyNode(long seed) {
        createCluster(seed, new ClusterConfig());
        List<Packet> fetches = recordPackets(matchFrom(westReplica, MessageCase.FETCH));
        cluster.healAll();
        cluster.runFor(2_000);
        installRehearsalDisk(seed, standby);
        PacketFilter partition =
                network.dropPackets(packet -> packet.destination().equals(westReplica.getName())
                        && !packet.source().equals(standby.getName()));
        westReplica.destroy();
        cluster.runFor(200);
        westReplica.start();
        List<Packet> replies = recordPackets(matchFrom(standby, MessageCase.FETCH_REPLY));

        network.route(new Packet(
                westReplica.getName(), standby.getName(), fetches.getFirst().envelope()));
        cluster.runFor(1_000);

        assertThat(replies).anyMatch(reply -> reply.envelope().getFetchReply().getChunksCount() > 0);
        assertThat(westReplica.getNode().getState().getApplied().getPosition()).isZero();
        partition.remove();
        runUntil(
                "the empty node has copied the primary's log",
                () -> westReplica.getNode().getState().getApplied().getPosition() > 0);
    }

    private void installRehearsalDisk(long seed, Machine machine) {
        machine.installForeignDisk(new Rehearsal(seed, cluster).copyDisk(machine.getName()));
        machine.start();
        cluster.runFor(2_000);
    }
}
