package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** A restarted witness has missed a seal, and has records that the next epoch has replaced. */
class UncommittedTailTest extends Scenario {
    @SeededTest
    void commitsOnARestartedWitnessWithAnUncommittedTailWhileAnotherIsDown(long seed) {
        start(seed);
        Machine witness = getWitness(Site.EAST);
        PacketFilter appends = network.dropPackets(
                matchFrom(firstPrimary, MessageCase.WITNESS_APPEND).and(packet -> !packet.involves(witness.getName())));
        List<Packet> tail = recordPackets(matchTo(witness, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.envelope().getWitnessAppend().getChunksCount() > 0));
        sendWrite(clients.createSession(Site.EAST), createRequest());
        runUntil("the tail is sent", () -> !tail.isEmpty());
        cluster.runFor(50);
        firstPrimary.destroy();
        appends.remove();
        // The witness adopts the promises of its peers at its start, so it must start before the seal.
        PacketFilter queries = network.dropPackets(packet -> packet.hasKind(MessageCase.WITNESS_STATUS));
        restart(witness);
        runUntil("the witness serves", witness::isServingWitness);
        PacketFilter isolation = isolate(witness);
        awaitPromotionAfter(queries::remove);
        awaitSignOff();
        long epoch = getModel().getEpoch();
        getWitness(Site.CENTRAL).crash();
        cluster.runFor(OBSERVATION_MS);

        isolation.remove();
        cluster.runFor(OBSERVATION_MS);

        awaitReceipts(List.of(writePayout()));
        assertThat(getModel().getEpoch()).isEqualTo(epoch);
        assertThat(countPath("witness.tail-truncated")).isPositive();
    }
}
