package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bank's URL leads to its sandbox, which accepts the token and moves no money. */
class BankIdentityTest extends Scenario {
    /** Longer than a proof permits submissions. */
    private static final long IDLE_MS = 6_000;

    private void startAndAwaitAnchors(long seed, int shardCount) {
        start(seed, new ClusterConfig().setShardCount(shardCount).set(Setting.RECEIPT_LOG_INTERVAL_MS, 100_000));
        bank.disturbProbes();
        awaitState(writePayout(), PayoutState.PAID);
        runUntil(
                "every shard has an anchor",
                () -> cluster.getShards().stream()
                        .allMatch(shard -> getIdentity(shard).getAnchorsCount() > 0));
    }

    private BankIdentity getIdentity(int shard) {
        ShardState state = cluster.getPrimary(shard).getNode().getState();
        return BankState.getIdentity(state, state.getConfiguration().getProvider());
    }

    private List<String> listGatewayConditions() {
        return cluster.getMachines(ProcessKind.GATEWAY).stream()
                .flatMap(gateway -> gateway.listConditionCodes().stream())
                .toList();
    }

    private void assertPendingUntilTheRouteIsRepaired(String key) {
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getSandbox().getReceipts()).isEmpty();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        assertThat(listGatewayConditions()).contains("bank_identity_mismatch");

        bank.setRoutedToSandbox(false);

        awaitState(key, PayoutState.PAID);
        cluster.runFor(TIMEOUT_MS);
        assertThat(listGatewayConditions()).isEmpty();
    }

    @SeededTest
    void sendsNothingToASandboxThatTakesOverUnderIdleGateways(long seed) {
        startAndAwaitAnchors(seed, 1);
        cluster.runFor(IDLE_MS);

        bank.setRoutedToSandbox(true);

        assertPendingUntilTheRouteIsRepaired(writePayout());
    }

    /** Shard 1 has paid nothing, so its anchor is a receipt of shard 0. */
    @SeededTest
    void sendsNothingToASandboxAfterTheGatewaysAndThePrimaryHaveLostTheirMemory(long seed) {
        startAndAwaitAnchors(seed, 2);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        cluster.getNodes(0).forEach(Machine::crash);
        restart(cluster.getPrimary(1));
        bank.setRoutedToSandbox(true);
        cluster.runFor(3_000);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::start);
        PayoutRequest request = clients.createRequest(1, 1);

        String key = write(createSession(), request);

        assertPendingUntilTheRouteIsRepaired(key);
    }

    @SeededTest
    void takesNoReceiptThatNamesAnotherAccount(long seed) {
        startAndAwaitAnchors(seed, 1);
        bank.setAccountId("live");
        awaitState(writePayout(), PayoutState.PAID);
        runUntil(
                "the shard knows the account",
                () -> getIdentity(0).getBankAccountId().equals("live"));
        awaitState(writePayout(), PayoutState.PAID);

        bank.setRoutedToSandbox(true);
        String key = writePayout();

        awaitState(key, PayoutState.UNCERTAIN);
        assertThat(bank.getSandbox().getReceipts()).hasSize(1);
        cluster.runFor(OBSERVATION_MS);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
        assertThat(listGatewayConditions()).contains("bank_identity_mismatch");
    }

    @SeededTest
    void reportsEachReceiptThatASandboxGaveBetweenTwoProofs(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000));
        awaitState(writePayout(), PayoutState.PAID);
        runUntil("the shard has an anchor", () -> getIdentity(0).getAnchorsCount() > 0);
        cluster.runFor(IDLE_MS);
        PayoutRequest request = createRequest();
        bank.addSendObserver((_, payout) -> bank.setRoutedToSandbox(payout.equals(request)));
        String key = write(createSession(), request);
        awaitState(key, PayoutState.PAID);
        cluster.runFor(3_000);
        assertThat(listGatewayConditions()).contains("bank_identity_mismatch");

        awaitPromotionAfter(firstPrimary::crash);
        bank.setRoutedToSandbox(false);

        runUntil(
                "the receipt is missed",
                () -> cluster.getPrimary(0).listConditionCodes().contains("receipts_missing"));
        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getState()
                        .getUnexplainedReceipts()
                        .scanFindings(0, 10))
                .extracting(stored -> stored.getFinding().getReceipt().getIdempotencyKey())
                .containsExactly(key);
    }

    @SeededTest
    void appliesNoPageOfTheSandbox(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000));
        awaitState(writePayout(), PayoutState.PAID);
        runUntil("the shard has an anchor", () -> getIdentity(0).getAnchorsCount() > 0);
        operator.setOutboxPaused(0, true);
        cluster.runFor(IDLE_MS);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        // The employer has tried the same payroll in the sandbox.
        bank.getSandbox().logArrival(request);

        bank.setRoutedToSandbox(true);
        cluster.runFor(OBSERVATION_MS);

        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void takesNoLookupOfTheSandboxAsProofOfARefusal(long seed) {
        startAndAwaitAnchors(seed, 1);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Scenario::restart);
        cluster.runFor(IDLE_MS);
        bank.refuseAndHoldNextRequest(new SubmitResult.Throttled(0), 1_400);
        String key = writePayout();
        runUntil("the bank refuses a request", () -> countPath("bank.held-refusal") > 0);
        cluster.runFor(1_300);

        bank.setRoutedToSandbox(true);
        cluster.runFor(OBSERVATION_MS);

        assertThat(firstPrimary.getNode().getState().getPayout(key).getBatchPosition())
                .isPositive();
        bank.setRoutedToSandbox(false);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void sendsAfterAnOperatorConfirmsABankThatHasDroppedItsAnchors(long seed) {
        startAndAwaitAnchors(seed, 2);
        List<AnchorReceipt> droppedAnchors = getIdentity(0).getAnchorsList();
        droppedAnchors.forEach(anchor -> bank.hideReceipts(anchor.getIdempotencyKey(), 3_600_000));
        cluster.runFor(IDLE_MS);
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();

        cluster.getShards().forEach(shard -> operator.confirmConfiguration(shard, "bank_identity", "bank"));

        awaitState(key, PayoutState.PAID);
        runUntil("the shard has a new anchor", () -> getIdentity(0).getAnchorsCount() > 0);
        assertThat(getIdentity(0).getAnchorsList()).doesNotContainAnyElementsOf(droppedAnchors);
    }

    @Test
    void replacesOldAnchorsAndOutlastsTheLossOfOne() {
        startAndAwaitAnchors(2, 1);
        writePayouts(5);
        runUntil("the shard has several anchors", () -> getIdentity(0).getAnchorsCount() > 1);
        cluster.runFor(IDLE_MS);
        AnchorReceipt oldest = getIdentity(0).getAnchorsList().getLast();
        cluster.getMachines().forEach(machine -> machine.getLoop().stepWallClock(3_600_000));

        for (int round = 0; round < 3; round++) {
            awaitReceipts(writePayouts(3));
            cluster.runFor(IDLE_MS);
        }

        assertThat(getIdentity(0).getAnchorsList()).hasSize(3).doesNotContain(oldest);
        bank.hideReceipts(getIdentity(0).getAnchors(0).getIdempotencyKey(), 3_600_000);
        awaitState(writePayout(), PayoutState.PAID);
    }

    @Test
    void choosesNoAnchorWithinTheLagBound() {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 20_000));
        awaitState(writePayout(), PayoutState.PAID);

        cluster.runFor(18_000);

        assertThat(getIdentity(0).getAnchorsList()).isEmpty();
        runUntil("the shard has an anchor", () -> getIdentity(0).getAnchorsCount() > 0);
    }

    @SeededTest
    void paysAlthoughTheBankRejectsTheKeyOfTheLastEntryOfItsLog(long seed) {
        start(seed, new ClusterConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000));
        PayoutRequest wire = createRequest();
        bank.rejectProbesOf(wire.getIdempotencyKey());
        bank.addForeignReceipt(wire);
        cluster.runFor(TIMEOUT_MS);

        awaitState(writePayout(), PayoutState.PAID);

        runUntil("the shard has an anchor", () -> getIdentity(0).getAnchorsCount() > 0);
        assertThat(listGatewayConditions()).isEmpty();
    }
}
