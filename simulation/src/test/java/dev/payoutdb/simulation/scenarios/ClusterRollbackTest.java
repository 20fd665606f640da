package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import java.util.List;
import java.util.stream.IntStream;

/** All disks are rolled back, and only the shard that is not the home has a receipt that reveals it. */
class ClusterRollbackTest extends HoldScenario {
    private static final String PAID_RUN_ID = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "january-" + number)
            .filter(runId -> SHARD_MAP.getClaimShard(BOB.deriveKey(runId)) == OTHER_SHARD)
            .findFirst()
            .orElseThrow();

    @SeededTest
    void restoresAShardThatHasLostOnlyACancellation(long seed) {
        rollBackCancellation(seed);

        startMachines(cluster.getMachines(), 20_000);

        assertRestoredWithoutPayment();
    }

    @SeededTest
    void waitsForADetectingShardThatStartsLater(long seed) {
        rollBackCancellation(seed);
        startMachines(listMachinesWithoutOtherShard(), 30_000);

        startMachines(cluster.getNodes(OTHER_SHARD), 20_000);

        assertRestoredWithoutPayment();
    }

    @SeededTest
    void voidsTheReleaseTimeIfTheDetectingShardStartsAfterTheTimeout(long seed) {
        rollBackCancellation(seed);
        startMachines(listMachinesWithoutOtherShard(), 75_000);
        startMachines(cluster.getNodes(OTHER_SHARD), 20_000);

        confirmAndSignOff(OTHER_SHARD);
        cluster.runFor(10_000);

        assertThat(isNewestLedgerForced(HOME_SHARD)).isFalse();
        assertPaymentCount(0, ANN);
        cancelRun("wrong");
    }

    @SeededTest
    void needsNoOperatorForAPowerCutAfterTheRestore(long seed) {
        rollBackCancellation(seed);
        startMachines(cluster.getMachines(), 20_000);
        assertRestoredWithoutPayment();

        cluster.getMachines().forEach(Machine::cutPower);
        startMachines(cluster.getMachines(), 20_000);

        assertThat(cluster.getShards()).noneMatch(this::isNewestLedgerForced);
        pay(declareRun("february"), CYD);
        assertPaymentCount(1, CYD);
    }

    @SeededTest
    void sendsAfterAPowerCutFromWhichAnotherShardDoesNotReturn(long seed) {
        startPayroll(seed);
        cluster.runFor(3_000);
        cluster.getMachines().forEach(Machine::cutPower);

        startMachines(listMachinesWithoutOtherShard(), 75_000);

        String key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "wage-" + number)
                .filter(candidate -> SHARD_MAP.getClaimShard(candidate) == HOME_SHARD)
                .findFirst()
                .orElseThrow();
        awaitReceipts(List.of(write(createSession(), ANN.createRow("", key).request())));
        startMachines(cluster.getNodes(OTHER_SHARD), 20_000);
    }

    /** The disks have a scheduled run, whose time has come. They lack its cancellation, and a payment of the other shard. */
    private void rollBackCancellation(long seed) {
        startPayroll(seed);
        payAt("wrong", createSchedule(3 * MINUTE_MS), ANN);
        cluster.runFor(3_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        startMachines(cluster.getMachines(), 20_000);
        cancelRun("wrong");
        payWithoutRun();
        cluster.runFor(3 * MINUTE_MS);
        image.restoreDisks();
    }

    private void payWithoutRun() {
        runClient(createClient(declareRun(""), List.of(BOB.createRow("", BOB.deriveKey(PAID_RUN_ID)))));
        awaitState(BOB.deriveKey(PAID_RUN_ID), PayoutState.PAID);
    }

    private void assertRestoredWithoutPayment() {
        assertThat(cluster.getShards()).allMatch(this::isNewestLedgerForced);
        confirmAndSignOff();
        cancelRun("wrong");
        setOutboxesPaused(false);
        assertPaymentCount(0, ANN);
    }

    private List<Machine> listMachinesWithoutOtherShard() {
        return cluster.getOtherMachines(cluster.getNodes(OTHER_SHARD));
    }

    private void startMachines(List<Machine> machines, long durationMs) {
        machines.forEach(Machine::start);
        cluster.runFor(durationMs);
    }

    private boolean isNewestLedgerForced(int shard) {
        return cluster.getModel(shard).getLedgers().lastEntry().getValue().isForced();
    }
}
