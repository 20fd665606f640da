package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of disks that are put back without a restore. */
class RollbackLimitsTest extends ForcedScenario {
    private static final long SEED = 1;

    @Test
    void acceptsWritesThroughARestartedRouter() {
        rollBackASwitchover(List.of());

        assertThat(tryWrite()).singleElement().isInstanceOf(Result.Success.class);
    }

    @Test
    @ExpectedToFail(value = "A router never lowers the epoch that it knows", withExceptions = AssertionError.class)
    void acceptsWritesThroughARouterThatKeptRunning() {
        runSetUp(() -> rollBackASwitchover(List.of(ProcessKind.ROUTER)));

        assertThat(tryWrite()).singleElement().isInstanceOf(Result.Success.class);
    }

    @Test
    void reportsAForkWithAHigherEpoch() {
        returnForkAfter(() -> awaitPromotionAfter(() -> operator.switchOver(0, standby.getName())));

        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("abandoned_history");
    }

    @Test
    @ExpectedToFail(
            value = "The node ignores witnesses that lack its forced epoch",
            withExceptions = AssertionError.class)
    void reportsAForkWithAForcedEpoch() {
        runSetUp(() -> returnForkAfter(() -> {
            cluster.getMachines(Site.EAST).forEach(Machine::crash);
            awaitPromotionAfter(() -> operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP));
            cluster.runFor(3_000);
            signOffWithoutResume(0);
        }));

        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("abandoned_history");
    }

    private void rollBackASwitchover(List<ProcessKind> runningKinds) {
        start(SEED);
        List<Machine> machines = cluster.findMachines(
                machine -> !runningKinds.contains(machine.getSpec().kind()));
        ClusterImage image = new ClusterImage(cluster, machines);
        startMachines(machines);
        awaitPromotionAfter(() -> operator.switchOver(0, standby.getName()));
        cluster.runFor(3_000);
        image.restoreDisks();
        startMachines(machines);
    }

    /** Puts back the disks from before {@code lostPromotion}, except that of {@code westReplica}, which then returns. */
    private void returnForkAfter(Runnable lostPromotion) {
        startWithOneRegion(SEED, 1);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        List<Machine> machines = cluster.getOtherMachines(List.of(westReplica));
        ClusterImage image = new ClusterImage(cluster, machines);
        startMachines(machines);
        lostPromotion.run();
        List<String> lostKeys = writePayouts(3);
        cluster.runFor(3_000);
        assertThat(lostKeys).allMatch(key -> westReplica.getNode().getState().findPayout(key) != null);
        westReplica.crash();
        image.restoreDisks();
        startMachines(machines);
        writePayouts(30);
        westReplica.start();
        cluster.runFor(TIMEOUT_MS);
    }

    private void startMachines(List<Machine> machines) {
        awaitPromotionAfter(() -> machines.forEach(Machine::start));
        awaitSignOff();
        cluster.runFor(OBSERVATION_MS);
    }

    private List<Result<WrittenPayout>> tryWrite() {
        List<Result<WrittenPayout>> results = sendWrite(createSession(), createRequest());
        runUntil("the write is answered", () -> !results.isEmpty());
        return results;
    }

    /** These runs end with a paused outbox, or with a broken promise. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
