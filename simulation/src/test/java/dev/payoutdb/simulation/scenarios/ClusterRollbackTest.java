package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** All disks are rolled back, and only the shard that is not the home has a receipt that reveals it. */
class ClusterRollbackTest extends HoldScenario {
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

        String key = findName("wage-", name -> SHARD_MAP.getClaimShard(name) == HOME_SHARD);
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
        payOnOtherShard();
        cluster.runFor(3 * MINUTE_MS);
        image.restoreDisks();
    }

    /** The employer's home is the other shard too, so the home shard of the scheduled run finds no lost file. */
    private void payOnOtherShard() {
        String employer = findName("acme", name -> SHARD_MAP.getHomeShard(name) == OTHER_SHARD);
        String prefix = Employers.getPrefix(employer);
        String accountId = findName(prefix + "bob", name -> SHARD_MAP.getAccountShard(name) == OTHER_SHARD);
        String key = findName(prefix + "wage", name -> SHARD_MAP.getClaimShard(name) == OTHER_SHARD);
        payRows(List.of(BOB.withAccountId(accountId).createRow(prefix + "january", key)));
        awaitState(key, PayoutState.PAID);
    }

    private static String findName(String prefix, Predicate<String> isSuitable) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + number)
                .filter(isSuitable)
                .findFirst()
                .orElseThrow();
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
