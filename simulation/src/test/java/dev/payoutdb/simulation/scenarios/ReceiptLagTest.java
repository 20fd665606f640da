package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.List;

/** A bank whose log shows receipts late. The bank itself fails a test at a key's second arrival. */
class ReceiptLagTest extends ForcedScenario {
    private static final long LAG_MS = 25_000;
    private static final BankFaults LAGGING_LOG = new BankFaults(0, 0, 0, 0, 0, 1, LAG_MS);

    private static ClusterConfig createConfig() {
        return new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS);
    }

    private String writeUnsentPayout() {
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(3_000);
        return key;
    }

    /** Lets the history that is about to be lost pay {@code key}. */
    private void payWithLaggingReceipt(String key) {
        bank.setFaults(LAGGING_LOG);
        setBankConnected(true);
        awaitReceipts(List.of(key));
        bank.clearFaults();
    }

    private void finishRecoveryAtOnce(String key) {
        confirmAndSignOff(0);
        // The resume has the log read again, but only the payouts that were pending during the pause wait for that.
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
        operator.setOutboxPaused(0, false);
        cluster.runFor(OBSERVATION_MS);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void readsTheLogAgainAfterTheLagBoundInAForcedFailover(long seed) {
        start(seed, createConfig().setOneRegionWitnesses());
        String key = writeUnsentPayout();
        stallReplication();
        payWithLaggingReceipt(key);
        loseEast();
        forceFailover();

        finishRecoveryAtOnce(key);
    }

    @SeededTest
    void verifiesNoRefusalByALaterRequestThatTheBankDoesNotShowYet(long seed) {
        start(seed, createConfig());
        bank.setLagBoundMs(LAG_MS);
        bank.setFaults(new BankFaults(0, 0, 0, 0, 0, 1, LAG_MS, 0, 1));
        String key = writePayout();
        runUntil("the bank refuses falsely", () -> countPath("bank.refusal-after-acceptance") > 0);
        bank.clearFaults();
        // The first lookup fixes its control keys, so it must precede the later request.
        cluster.runFor(5_000);

        awaitState(writePayout(), PayoutState.PAID);

        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void readsTheLogAgainAfterTheLagBoundInARestore(long seed) {
        start(seed, createConfig());
        String key = writeUnsentPayout();
        ShardBackup backup = ShardBackup.create(westReplica);
        payWithLaggingReceipt(key);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);

        finishRecoveryAtOnce(key);
    }

    @SeededTest
    void detectsRolledBackDisksByAReceiptThatAppearsLate(long seed) {
        start(seed, createConfig());
        String key = writeUnsentPayout();
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        setBankConnected(true);
        bank.setFaults(LAGGING_LOG);
        cluster.runUntil("the bank receives the payout", 2 * TIMEOUT_MS, () -> bank.findReceipt(key) != null);
        image.restoreDisks();
        cluster.healAll();

        cluster.runUntil(
                "a restore epoch starts",
                2 * TIMEOUT_MS,
                () -> getNewestLedger().getStart().getCause() == PromotionCause.RESTORE);
        cluster.runFor(3_000);
        finishRecoveryAtOnce(key);
    }

    @SeededTest
    void sendsAfterAPowerCutOnceASilentRetiredBankIsRemoved(long seed) {
        start(seed);
        setProvider(new ProviderSpec("second", List.of(), List.of("bank")));
        String key = writeUnsentPayout();
        network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getProvidersList().contains("bank"));
        restartAfterPowerCut();
        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("receipt_log_unread");

        setProvider(new ProviderSpec("second"));

        awaitReceipts(List.of(key));
    }

    @SeededTest
    void letsEitherTheCancellationOrTheBatchWinAtTheEndOfTheLagWait(long seed) {
        start(seed, createConfig());
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(200);
        restartAfterPowerCut();
        cluster.runFor(LAG_MS - 1_000);

        for (String key : keys) {
            operator.cancelPayout(0, key);
            cluster.runFor(10);
        }

        for (String key : keys) {
            StoredPayout payout = awaitPayout(key, row -> row.getState() != PayoutState.PENDING);
            assertThat(payout.getState())
                    .isEqualTo(bank.findReceipt(key) == null ? PayoutState.CANCELLED : PayoutState.PAID);
        }
    }

    private void setProvider(ProviderSpec provider) {
        Topology topology = TopologyEdits.setProvider(cluster.getTopology(), provider);
        cluster.getMachines().forEach(machine -> machine.setTopology(topology));
        cluster.runFor(OBSERVATION_MS);
    }

    private void restartAfterPowerCut() {
        cluster.getMachines().forEach(Machine::cutPower);
        setBankConnected(true);
        awaitPromotionAfter(() -> cluster.getMachines().forEach(Machine::start));
    }

    @SeededTest
    void waitsForNoLagBoundInAFailoverWithAConnectedBank(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 3_600_000));
        awaitReceipts(List.of(writePayout()));

        awaitPromotionAfter(firstPrimary::destroy);

        awaitReceipts(List.of(writePayout()));
        assertThat(getModel().areLedgersSignedOff()).isTrue();
    }

    @SeededTest
    void waitsForNoLagBoundInANewClusterOrAnOrdinaryFailover(long seed) {
        // The bank is disconnected for over 5 s, which must not count as a long outage.
        start(
                seed,
                new ClusterConfig()
                        .set(Setting.RECEIPT_LAG_BOUND_MS, 3_600_000)
                        .set(Setting.MIN_BANK_OUTAGE_MS, 10_000));
        String key = writeUnsentPayout();

        awaitPromotionAfter(firstPrimary::destroy);
        setBankConnected(true);

        awaitReceipts(List.of(key));
        assertThat(getModel().areLedgersSignedOff()).isTrue();
    }
}
