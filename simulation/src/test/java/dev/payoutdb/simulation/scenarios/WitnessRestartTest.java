package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail(
            value = "A crashed witness waits for the third site or for an operator",
            withExceptions = AssertionError.class)
    void commitsAgainAfterACrashWithoutAnOperator() {
        start(2);
        loseCentralAndRestartCoordinator();

        restart(getWitness(Site.WEST));

        assertThat(tryWrite(createSession(), createRequest())).isInstanceOf(Result.Success.class);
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
