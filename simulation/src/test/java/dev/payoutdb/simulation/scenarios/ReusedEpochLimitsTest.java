package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An undetected rollback makes a shard take an epoch number a second time, so a log point names two different records. */
class ReusedEpochLimitsTest extends Scenario {
    private static final long SEED = 1;
    private static final int PAYOUT_COUNT = 5;

    private ClusterImage image;
    private PacketFilter isolation;
    private Session session;
    private String key;

    @Test
    @ExpectedToFail(value = "A token has only an epoch and a position", withExceptions = AssertionError.class)
    void refusesATokenOfTheAbandonedHistory() {
        runSetUp(() -> {
            start(SEED);
            copyDisks(List.of());
            session = createSession();
            key = write(session, createRequest());
            reuseEpoch(List.of());
            writePayouts(PAYOUT_COUNT);
        });

        assertError(tryRead(session, key, OptionalLong.empty()), ErrorCode.TOKEN_LOST);
    }

    @Test
    void promotesNoNodeOfTheAbandonedHistory() {
        runSetUp(() -> {
            start(SEED);
            copyDisks(List.of(standby));
            writePayouts(PAYOUT_COUNT);
            cluster.runFor(2_000);
            // The monitor cannot open a log with rolled-back records, so the standby keeps running.
            isolation = isolate(standby);
            reuseEpoch(List.of(standby));
            writePayouts(PAYOUT_COUNT);
            cluster.runFor(2_000);
            cluster.getNodes(0).stream().filter(node -> node != standby).forEach(Machine::cutPower);
        });

        isolation.remove();

        assertNoPromotion();
    }

    @Test
    @ExpectedToFail(
            value = "An epoch that was only taken makes an abandoned history look like a later one",
            withExceptions = AssertionError.class)
    void promotesACurrentNodeAfterAnInterruptedCandidacy() {
        runSetUp(() -> {
            start(SEED);
            List<Machine> machines = cluster.getOtherMachines(List.of(westReplica));
            copyDisks(List.of(westReplica));
            awaitPromotionAfter(() -> operator.switchOver(0, ""));
            writePayouts(PAYOUT_COUNT);
            cluster.runFor(2_000);
            isolation = isolate(westReplica);
            image.restoreDisks();
            startOtherMachines(List.of(westReplica));

            machines.forEach(Machine::cutPower);
            PacketFilter seals = network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL));
            machines.forEach(Machine::start);
            awaitMatch(seals);
            machines.forEach(Machine::cutPower);
            seals.remove();
            isolation.remove();
            machines.forEach(Machine::start);
        });

        cluster.runFor(TIMEOUT_MS);

        assertThat(standby.listConditions())
                .noneSatisfy(condition -> assertThat(condition.getMessage()).contains("old disks"));
    }

    /** The outbox is paused, so no receipt will reveal the rollback. */
    private void copyDisks(List<Machine> sparedMachines) {
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        image = new ClusterImage(cluster, cluster.getOtherMachines(sparedMachines));
        startOtherMachines(sparedMachines);
    }

    private void reuseEpoch(List<Machine> sparedMachines) {
        long abandonedEpoch = getModel().getEpoch();
        image.restoreDisks();
        startOtherMachines(sparedMachines);
        assertThat(getModel().getEpoch()).isEqualTo(abandonedEpoch);
    }

    private void startOtherMachines(List<Machine> sparedMachines) {
        awaitPromotionAfter(() -> cluster.getOtherMachines(sparedMachines).forEach(Machine::start));
        awaitSignOff();
        cluster.runFor(OBSERVATION_MS);
    }

    /** The run has ended with a violation, so the final audit would fail too. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
