package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The west witness restarts while the third site is down, and after the west coordinator has restarted. */
class WitnessRestartTest extends Scenario {
    @SeededTest
    void commitsAgainAfterAnOrderlyRestart(long seed) {
        start(seed);
        loseCentralAndRestartCoordinator();

        stopWestWitness();
        getWitness(Site.WEST).start();

        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void reportsNoReadmissionWhileARestartedWitnessRefusesTheGrant(long seed) {
        start(seed);
        writePayout();
        Machine witness = getWitness(Site.WEST);
        PacketFilter confirmations = network.dropPackets(matchTo(witness, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.envelope().getWitnessAppend().getKnownIncarnation() != 0));
        List<Packet> refusals = recordPackets(matchFrom(witness, MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getResult()
                        == WitnessAppendReply.Result.UNCONFIRMED_GRANT));

        restart(witness);
        runUntil("the witness refuses the grant", () -> !refusals.isEmpty());
        cluster.runFor(100);

        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getWitnessesList())
                .filteredOn(PeerHealth::getReadmitted)
                .extracting(PeerHealth::getName)
                .hasSize(2)
                .doesNotContain(witness.getName());
        confirmations.remove();
    }

    @SeededTest
    void keepsAPromiseThatOnlyItsFinalPromisesHold(long seed) {
        start(seed);
        Machine witness = getWitness(Site.WEST);
        Machine coordinator = getMachine("coordinator-west");
        Machine.DiskImage witnessDisk = witness.copyDisk();
        Machine.DiskImage coordinatorDisk = coordinator.copyDisk();
        awaitPromotionAfter(() -> isolate(cluster.getMachines(Site.EAST)));
        String key = writePayout();
        cluster.getMachines(Site.CENTRAL).forEach(Machine::crash);
        standby.crash();
        westReplica.crash();
        coordinator.restoreDisk(coordinatorDisk);
        network.removeAllFilters();
        network.dropPackets(packet -> packet.involves(witness.getName())
                && getMachine(packet.source()).getSpec().shard() == 0);
        coordinator.start();
        cluster.runFor(1_000);

        stopWestWitness();
        witness.restoreDisk(witnessDisk);
        witness.start();
        runUntil("the witness serves", witness::isServingWitness);
        network.removeAllFilters();

        assertRefused(tryWriteOnce(clients.createSession(Site.EAST), createRequest()));
        cluster.healAll();
        readPayout(key);
    }

    @SeededTest
    void namesTheMissingWitnessAfterACrashAndServesOnceItsSiteIsDeclaredLost(long seed) {
        start(seed);
        loseCentralAndRestartCoordinator();
        Machine witness = getWitness(Site.WEST);
        stopWestWitness();
        witness.start();
        runUntil("the witness serves", witness::isServingWitness);

        restart(witness);
        cluster.runFor(OBSERVATION_MS);

        assertThat(witness.isServingWitness()).isFalse();
        assertThat(witness.listConditionCodes()).contains("witness_awaits_peer");
        operator.declareSite(Site.CENTRAL, true);
        awaitReceipts(List.of(writePayout()));
    }

    /** In both runs the witness gets the same answers. In one, serving would let a deposed primary commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsAfterACrashBecauseItCannotRuleOutAForgottenEpoch(boolean hasForgottenEpoch) {
        start(2);
        Machine witness = getWitness(Site.WEST);
        Machine coordinator = getMachine("coordinator-west");
        Machine.DiskImage witnessDisk = witness.copyDisk();
        Machine.DiskImage coordinatorDisk = coordinator.copyDisk();
        if (hasForgottenEpoch) {
            awaitPromotionAfter(() -> isolate(cluster.getMachines(Site.EAST)));
        }
        String key = writePayout();
        cluster.getMachines(Site.CENTRAL).forEach(Machine::crash);
        standby.crash();
        westReplica.crash();
        coordinator.restoreDisk(coordinatorDisk);
        witness.restoreDisk(witnessDisk);
        network.removeAllFilters();
        List<Packet> answers = recordPackets(packet -> packet.destination().equals(witness.getName()));

        coordinator.start();
        witness.start();
        cluster.runFor(TIMEOUT_MS);

        assertThat(answers.stream()
                        .map(Packet::envelope)
                        .flatMap(answer -> Stream.concat(
                                answer.getPromiseReply().getPromisesMap().values().stream(),
                                answer.getCoordinatorReply().getShardsMap().values().stream()
                                        .map(ShardRecord::getGrant))))
                .isNotEmpty()
                .allMatch(grant -> grant.getEpoch() == 1);
        assertRefused(tryWriteOnce(clients.createSession(Site.EAST), createRequest()));
        assertThat(witness.listConditions())
                .filteredOn(condition -> condition.getCode().equals("witness_awaits_peer"))
                .singleElement()
                .extracting(Condition::getRemedy)
                .asString()
                .contains("Start witness-central", "payoutdb site declare-lost central");
        cluster.healAll();
        readPayout(key);
    }

    private void loseCentralAndRestartCoordinator() {
        cluster.getMachines(Site.CENTRAL).forEach(Machine::crash);
        restart(getMachine("coordinator-west"));
        cluster.runFor(2_000);
    }

    private void stopWestWitness() {
        getWitness(Site.WEST).stopInOrder(() -> {});
        runUntil("the witness stops", getWitness(Site.WEST)::isShutDown);
    }
}
