package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankCapabilities.ReceiptList;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.SettlementBehavior;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank reports a failure, and another part of its evidence says that the worker may have the money. */
class DisputedFailureTest extends Scenario {
    private static final long SEED = 1;
    private static final long LAG_MS = 2_000;

    /** The final audit expects a log that only the clients' payouts have caused. The monitor still checks each step. */
    @Override
    @AfterEach
    void auditFinalState() {}

    private static ClusterConfig createConfig() {
        return new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS).set(Setting.RETURN_PERIOD_MS, 0);
    }

    private String writePaidPayout() {
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        return key;
    }

    private Receipt createKeylessReturn(String key, String code) {
        return BankProvider.createReturnWithoutEcho(
                "", "return", readPayout(key).getReceiptId(), code, true);
    }

    private void settleConflict(String key, boolean areReceiptsReversed) {
        OperatorAction.Builder settlement = OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder().setActor("operator").setReason("The bank has answered"))
                .setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey(key)
                        .setExpectedVersion(readPayout(key).getVersion())
                        .setReceiptsReversed(areReceiptsReversed));
        this.<Result<AdminReply>>awaitResult(onResult -> operator.requestAction(0, settlement, onResult));
    }

    private void assertDisputed(StoredPayout payout) {
        assertThat(PayoutOutcomes.getWageStatus(payout)).isEqualTo(WageStatus.DISPUTED);
        assertThat(payout.getConflictOpen()).isTrue();
        assertError(tryWrite(createSession(), Reissues.createRequest(payout)), ErrorCode.INVALID_REQUEST);
    }

    private void assertNeverSent(PayoutRequest replacement) {
        write(createSession(), replacement);
        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.findReceipt(replacement.getIdempotencyKey())).isNull();
        assertThat(readPayout(replacement.getReplaces()).getConflictOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"R24, true", "R68, true", "R71, true", "am05, true", "R24, false", "DUPL, false"})
    void disputesAReturnUntilAnOperatorHasAskedTheBank(String code, boolean hasEcho) {
        start(SEED, createConfig());
        String key = writePaidPayout();

        if (hasEcho) {
            bank.returnPayout(key, code);
        } else {
            bank.addLogEntry(createKeylessReturn(key, code));
        }

        assertDisputed(awaitState(key, PayoutState.DECLINED));
        settleConflict(key, true);
        cluster.runFor(TIMEOUT_MS);
        awaitState(write(createSession(), Reissues.createRequest(readPayout(key))), PayoutState.PAID);
        assertThat(readPayout(key).getConflictOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disputesADeclineAsADuplicate(boolean settlesLater) {
        start(SEED, createConfig().setDeclineProbability(1));
        PayoutRequest request = createRequest();
        String key = request.getIdempotencyKey();
        bank.setDeclineCode("AM05");
        if (settlesLater) {
            bank.settleLater(SettlementBehavior.createManual(ReceiptList.APPEND_ONLY));
            awaitState(write(createSession(), request), PayoutState.SUBMITTED);
            bank.settlePayout(key);
        } else {
            write(createSession(), request);
        }

        assertDisputed(awaitState(key, PayoutState.DECLINED));
    }

    @Test
    void sendsNoReplacementForAnotherSystemsPaymentThatWasReturnedAsADuplicate() {
        start(SEED, createConfig());
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        bank.returnPayout(request.getIdempotencyKey(), "R24");
        cluster.runFor(2 * TIMEOUT_MS);

        assertNeverSent(Reissues.createRequest(awaitState(write(createSession(), request), PayoutState.DECLINED)));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void disputesAReturnWhoseDishonorWithoutAKeyWasListedLongBefore(boolean hasEcho, boolean failsOver) {
        start(SEED, createConfig().setBankPageSize(10));
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        String receiptId = awaitState(key, PayoutState.PAID).getReceiptId();
        bank.addLogEntry(BankProvider.createReturnWithoutEcho("", "dishonor", "return", "", true));
        for (int round = 0; round < 3; round++) {
            writePayouts(30);
            cluster.runFor(TIMEOUT_MS);
        }
        if (failsOver) {
            awaitPromotionAfter(firstPrimary::crash);
            cluster.runFor(TIMEOUT_MS);
        }

        bank.addLogEntry(
                hasEcho
                        ? BankProvider.createReturn(request, "return", receiptId, "R01")
                        : createKeylessReturn(key, "R01"));

        assertDisputed(awaitState(key, PayoutState.DECLINED));
    }

    @Test
    void sendsNoReplacementIfTheReturnsPageHasAnUnreadDishonor() {
        start(SEED, createConfig().set(Setting.RECEIPT_LOG_INTERVAL_MS, 20_000));
        String key = writePaidPayout();
        bank.addLogEntry(createKeylessReturn(key, "R01"));
        PayoutRequest replacement = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));

        bank.addLogEntry(BankProvider.createDishonor(key, "dishonor", "R68"));

        assertNeverSent(replacement);
    }

    /** Returns the key of a declined payout, whose second receipt was paid and returned. */
    private String returnSecondReceipt() {
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        awaitState(key, PayoutState.DECLINED);
        bank.appendEvent(BankProvider.createReceipt(request, "second", false));
        bank.appendEvent(BankProvider.createReturn(request, "return", "second", "R01"));
        awaitPayout(
                key,
                payout -> payout.getConflictOpen()
                        && PayoutOutcomes.getWageStatus(payout).isPayable());
        settleConflict(key, false);
        return key;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsAReplacementOnlyWhileTheBankShowsTheReturnOfASecondReceipt(boolean isDeleted) {
        start(SEED, createConfig().setDeclineProbability(1));
        String key = returnSecondReceipt();
        PayoutRequest replacement = Reissues.createRequest(readPayout(key));

        if (isDeleted) {
            bank.deleteReturn(key);
            assertNeverSent(replacement);
        } else {
            awaitState(write(createSession(), replacement), PayoutState.DECLINED);
        }
    }

    @Test
    void findsTheDeletedReturnOfASecondReceiptWithoutAReplacement() {
        start(
                SEED,
                new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS).setDeclineProbability(1));
        String key = returnSecondReceipt();

        bank.deleteReturn(key);
        cluster.runFor(5 * TIMEOUT_MS);

        assertDisputed(readPayout(key));
    }

    @Test
    void disputesTheReturnOfASecondReceiptAfterADishonorWithoutAKey() {
        start(SEED, createConfig().setDeclineProbability(1));
        String key = returnSecondReceipt();
        bank.omitReturnsFromLookups();
        cluster.runFor(TIMEOUT_MS);

        bank.addLogEntry(BankProvider.createReturnWithoutEcho("", "dishonor", "return", "", true));
        cluster.runFor(TIMEOUT_MS);

        assertDisputed(readPayout(key));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoEmptyLookupForTheConfirmationOfADecline(boolean isOnlyLate) {
        start(SEED, createConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 10_000).setDeclineProbability(1));
        String key = writePayout();
        PayoutRequest replacement = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));

        bank.hideReceipts(key, isOnlyLate ? 6_000 : 10 * TIMEOUT_MS);
        String replacementKey = write(createSession(), replacement);
        cluster.runFor(5_000);
        assertThat(bank.findReceipt(replacementKey)).isNull();

        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.findReceipt(replacementKey) != null).isEqualTo(isOnlyLate);
        assertThat(readPayout(key).getConflictOpen()).isEqualTo(!isOnlyLate);
    }
}
