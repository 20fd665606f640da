package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At a bank that echoes origins, a receipt tells whether this cluster sent it, and for which request and pay run. */
class OriginTagTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final long LAG_MS = 20_000;

    /** With {@code isTrue}, the bank does what it states. */
    private void startWithStatedEcho(long seed, boolean isTrue) {
        createCluster(seed, new ClusterConfig());
        bank.stateOriginEcho(isTrue);
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
    }

    private ShardBackup createBackup() {
        cluster.runFor(3_000);
        return ShardBackup.create(westReplica);
    }

    private void restoreBackup(ShardBackup backup) {
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);
        confirmAndSignOff(0);
    }

    private String payPayout() {
        String key = writePayout();
        awaitReceipts(List.of(key));
        return key;
    }

    private void setTopology(Topology topology) {
        cluster.getMachines().forEach(machine -> machine.setTopology(topology));
    }

    @SeededTest
    void rebuildsOnlyItsOwnPayoutsAfterARestoreHasLostADeclaration(long seed) {
        startWithStatedEcho(seed, true);
        ShardBackup backup = createBackup();
        PayoutRequest foreign = createRequest();
        operator.declareOtherSystems(0, List.of(foreign.getIdempotencyKey()));
        cluster.runFor(1_000);
        bank.addForeignReceipt(foreign);
        bank.addForeignReceipt(
                createRequest().toBuilder().setOrigin("0".repeat(36)).build());
        String key = payPayout();

        restoreBackup(backup);

        assertThat(getNewestLedger().getKeys()).containsExactly(key);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("unexplained_receipts");
        awaitState(write(createSession(), foreign), PayoutState.PAID);
    }

    @Test
    void rebuildsThePayoutsFromBeforeTheBankStatedItsEcho() {
        start(SEED, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS));
        ShardBackup backup = createBackup();
        String key = payPayout();
        bank.stateOriginEcho(true);
        // The restore's first scan sees the statement, and only its second sees the receipt.
        bank.hideReceipts(key, LAG_MS);

        restoreBackup(backup);

        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @Test
    void rebuildsEveryPayoutOfABankWhoseStatementIsFalse() {
        startWithStatedEcho(SEED, false);
        payPayout();
        cluster.runFor(TIMEOUT_MS);
        ShardBackup backup = createBackup();
        String key = payPayout();

        restoreBackup(backup);

        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @Test
    void replaysExactlyTheRequestOfARebuiltPayout() {
        startWithStatedEcho(SEED, true);
        ShardBackup backup = createBackup();
        PayoutRequest request =
                createRequest().toBuilder().setReference("Wages").build();
        String key = write(createSession(), request);
        awaitReceipts(List.of(key));
        PayoutRequest echo = request.toBuilder().setReference("PPD 0042").build();
        bank.changeEntries(
                key, receipt -> receipt.toBuilder().setBody(echo.toByteString()).build());
        restoreBackup(backup);
        assertThat(countUnclaimedPayouts("")).isOne();
        assertThat(countUnclaimedPayouts("another-run")).isZero();

        assertError(
                tryWrite(
                        createSession(),
                        request.toBuilder().setReference("PPD 0042 of June").build()),
                ErrorCode.IDEMPOTENCY_CONFLICT);
        assertThat(tryWrite(createSession(), request)).isInstanceOf(Result.Success.class);
        assertThat(countUnclaimedPayouts("")).isZero();
    }

    private long countUnclaimedPayouts(String payRunId) {
        return cluster.getPrimary(0).getNode().getState().countUnclaimedPayouts(OriginTag.hashPayRun(payRunId));
    }

    @Test
    void startsNoRestoreAfterAChangeOfBankDuringAFullStop() {
        createCluster(SEED, new ClusterConfig());
        bank.stateOriginEcho(true);
        setTopology(TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second")));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        bank.addForeignReceipt(createRequest());
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
        String key = write(createSession(), request);

        cluster.getMachines().forEach(Machine::cutPower);
        setTopology(TopologyEdits.setProvider(
                cluster.getTopology(), new ProviderSpec("bank", List.of(), List.of("second"))));
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();

        assertThat(getNewestLedger().getStart().getCause()).isNotEqualTo(PromotionCause.RESTORE);
        resumeOutbox(0);
        awaitState(key, PayoutState.PAID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsNoRestoreForAnotherSystemsEarlyReturn(boolean isReturnFirst) {
        startWithStatedEcho(SEED, true);
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);

        cluster.getMachines().forEach(Machine::cutPower);
        bank.addForeignReceipt(request);
        bank.returnPayout(key, "R02");
        bank.hideReceiptsExceptReturns(key, isReturnFirst ? OBSERVATION_MS : 0);
        cluster.healAll();
        cluster.runFor(TIMEOUT_MS);

        assertThat(getNewestLedger().getStart().getCause()).isNotEqualTo(PromotionCause.RESTORE);
        resumeOutbox(0);
        awaitState(key, PayoutState.DECLINED);
    }

    @SeededTest
    void detectsRolledBackDisksByItsOwnTag(long seed) {
        startWithStatedEcho(seed, true);
        cluster.runFor(3_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        String key = payPayout();

        image.restoreDisks();
        cluster.healAll();

        runUntil("a restore epoch starts", () -> getNewestLedger().getStart().getCause() == PromotionCause.RESTORE);
        confirmAndSignOff(0);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }
}
