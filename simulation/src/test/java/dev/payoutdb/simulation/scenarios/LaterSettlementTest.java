package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankCapabilities.ReceiptList;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.external.SettlementBehavior;
import dev.payoutdb.simulation.runtime.Packet;
import java.util.List;

/** A bank that accepts a payout first, and settles, declines or returns it later. */
class LaterSettlementTest extends ForcedScenario {
    private static final long SETTLEMENT_TIMEOUT_MS = 10_000;

    private void startWithLaterSettlement(long seed, ReceiptList receiptList, ClusterConfig config) {
        start(seed, config);
        bank.settleLater(SettlementBehavior.createManual(receiptList));
    }

    private String submitPayout(PayoutRequest request) {
        awaitState(write(createSession(), request), PayoutState.SUBMITTED);
        return request.getIdempotencyKey();
    }

    private ShardBackup createBackup() {
        cluster.runFor(3_000);
        return ShardBackup.create(cluster.getNodes(0).getLast());
    }

    private void startRestore(ShardBackup backup) {
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        runUntil("a restore epoch starts", () -> getNewestLedger().isForced());
    }

    private void finishRestore() {
        cluster.runFor(3_000);
        confirmAndSignOff();
    }

    private PrimaryStatus getPrimaryStatus() {
        return cluster.getPrimary(0).getNode().getStatus().getPrimaryStatus();
    }

    @SeededTest
    void refusesToCloseOrReplaceASubmittedPayout(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        String key = submitPayout(createRequest());
        StoredPayout submitted = readPayout(key);

        operator.resolve(submitted, PayoutState.CANCELLED);
        assertError(tryWrite(createSession(), Reissues.createRequest(submitted)), ErrorCode.INVALID_REQUEST);
        cluster.runFor(OBSERVATION_MS);

        assertThat(readPayout(key)).isEqualTo(submitted);
        assertThat(cluster.getPrimary(0).listConditionCodes()).isEmpty();
        bank.settlePayout(key);
        assertThat(awaitState(key, PayoutState.PAID).getBankDetails().getTrace().getSettlementDate())
                .isNotEmpty();
    }

    @SeededTest
    void pollsAChangingListForTheResult(long seed) {
        startWithLaterSettlement(
                seed,
                ReceiptList.CHANGING,
                new ClusterConfig().setDeclineProbability(1).set(Setting.RETURN_PERIOD_MS, 0));
        String key = submitPayout(createRequest());
        // Each read of the log repeats its last entry, which would show the result too.
        submitPayout(createRequest());
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(TIMEOUT_MS);
        bank.settlePayout(key);

        StoredPayout declined = awaitState(key, PayoutState.DECLINED);
        assertThat(declined.getConflictOpen()).isFalse();
        submitPayout(Reissues.createRequest(declined));
    }

    @SeededTest
    void signsOffAGapOfSubmittedPayoutsByItsDigests(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        bank.maskAccountNumbers();
        blockSecondPath();
        stallReplication();
        List<String> keys = List.of(submitPayout(createRequest()), submitPayout(createRequest()));
        bank.settlePayout(keys.getFirst());
        awaitState(keys.getFirst(), PayoutState.PAID);
        List<Packet> storeReads =
                recordPackets(packet -> packet.envelope().getReceiptRead().hasStoredAfterPosition()
                        && !packet.envelope().getReceiptRead().getDigestsOnly());

        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        network.removeAllFilters();

        assertThat(getNewestLedger().getKeys()).containsAll(keys);
        assertThat(getNewestLedger().getContradictions()).isEmpty();
        assertThat(storeReads).isEmpty();
        assertThat(readPayout(keys.getLast()).getState()).isEqualTo(PayoutState.SUBMITTED);
    }

    @SeededTest
    void rebuildsSubmittedAndSettledPayoutsAfterARestore(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        String earlierKey = submitPayout(createRequest());
        ShardBackup backup = createBackup();
        PayoutRequest open = createRequest();
        submitPayout(open);
        String settledKey = submitPayout(createRequest());
        List.of(earlierKey, settledKey).forEach(bank::settlePayout);

        startRestore(backup);
        ShardState state = cluster.getPrimary(0).getNode().getState();
        runUntil("the settled payout is rebuilt", () -> state.findPayoutView(settledKey) != null);
        runUntil("the ledger is reconciled", () -> state.getLedgers().areAllReconciled());
        assertThat(state.getPayout(settledKey).getState()).isEqualTo(PayoutState.PAID);
        finishRestore();
        assertThat(readPayout(earlierKey).getState()).isEqualTo(PayoutState.PAID);
        assertThat(readPayout(write(createSession(), open)).getState()).isEqualTo(PayoutState.SUBMITTED);
        bank.settlePayout(open.getIdempotencyKey());
        awaitState(open.getIdempotencyKey(), PayoutState.PAID);
    }

    @SeededTest
    void neverReissuesToTheMaskedNumberOfARebuiltPayout(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        bank.maskAccountNumbers();
        ShardBackup backup = createBackup();
        PayoutRequest lost = createRequest();
        String key = submitPayout(lost);

        startRestore(backup);
        finishRestore();

        Destination destination = lost.getDestination();
        PayoutRequest other = MaskedNumbers.replaceNumbers(
                lost, destination.getRoutingNumber(), destination.getAccountNumber() + "7");
        assertThat(tryWrite(createSession(), other)).isInstanceOf(Result.Failure.class);
        write(createSession(), lost);
        bank.returnPayout(key, "R06");
        StoredPayout returned = awaitState(key, PayoutState.DECLINED);
        assertThat(returned.getConflictOpen()).isFalse();
        assertThat(returned.getReissueRefusal()).contains("masks its bank numbers");
    }

    @SeededTest
    void permitsAResolutionOnceTheResultIsOverdue(long seed) {
        startWithLaterSettlement(
                seed,
                ReceiptList.APPEND_ONLY,
                new ClusterConfig().set(Setting.SETTLEMENT_TIMEOUT_MS, SETTLEMENT_TIMEOUT_MS));
        String key = submitPayout(createRequest());
        long submittedAtMs = readPayout(key).getUpdatedAtMs();
        awaitPromotionAfter(firstPrimary::crash);

        StoredPayout overdue = awaitPayout(key, payout -> payout.getSettlementWait() == SettlementWait.OVERDUE);
        assertThat(overdue.getUpdatedAtMs() - submittedAtMs).isGreaterThanOrEqualTo(SETTLEMENT_TIMEOUT_MS);
        assertThat(getPrimaryStatus().getOverdueCount()).isEqualTo(1);

        operator.resolve(overdue, PayoutState.CANCELLED);
        submitPayout(Reissues.createRequest(awaitState(key, PayoutState.CANCELLED)));
        assertThat(getPrimaryStatus().getOverdueCount()).isZero();

        bank.settlePayout(key);
        assertThat(awaitState(key, PayoutState.PAID).getConflictOpen()).isTrue();
    }

    @SeededTest
    void holdsAReplacementWhileTheAdapterCannotConfirmAnEarlierPayoutOfItsChain(long seed) {
        startWithLaterSettlement(
                seed,
                ReceiptList.APPEND_ONLY,
                new ClusterConfig().set(Setting.SETTLEMENT_TIMEOUT_MS, SETTLEMENT_TIMEOUT_MS));
        String key = submitPayout(createRequest());
        operator.resolve(
                awaitPayout(key, payout -> payout.getSettlementWait() == SettlementWait.OVERDUE),
                PayoutState.CANCELLED);
        bank.setConfirmsResults(false);
        String linkKey = write(createSession(), Reissues.createRequest(awaitState(key, PayoutState.CANCELLED)));
        operator.cancelPayout(0, linkKey);

        String lastKey = write(createSession(), Reissues.createRequest(awaitState(linkKey, PayoutState.CANCELLED)));

        cluster.runFor(15_000);
        submitPayout(createRequest());
        assertThat(bank.findReceipt(lastKey)).isNull();
        assertThat(firstPrimary.listConditionCodes()).contains("replacements_unconfirmed");
        bank.setConfirmsResults(true);
        awaitState(lastKey, PayoutState.SUBMITTED);
        assertThat(firstPrimary.listConditionCodes()).doesNotContain("replacements_unconfirmed");
    }

    @SeededTest
    void stopsTheReplacementOfAPayoutThatTheBankAcceptsLate(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        String key = writePayout();
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        PayoutRequest replacement = Reissues.createRequest(awaitState(key, PayoutState.CANCELLED));

        writeWhilePaused(() -> {
            write(createSession(), replacement);
            return awaitState(key, PayoutState.SUBMITTED);
        });

        awaitState(replacement.getIdempotencyKey(), PayoutState.CANCELLED);
        assertThat(readPayout(key).getConflictOpen()).isTrue();
    }

    @SeededTest
    void recordsANotificationOfChangeWithoutChangingTheState(long seed) {
        start(seed);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        Receipt notice = BankProvider.createChangeNotice(key, "notice-1", "C01", "5550109999");

        bank.appendEvent(notice);
        bank.appendEvent(notice);

        awaitPayout(key, StoredPayout::hasBankDetails);
        cluster.runFor(OBSERVATION_MS);
        StoredPayout payout = readPayout(key);
        assertThat(payout.getBankDetails().getChangeNoticesList()).containsExactly(notice.getChangeNotice());
        assertThat(payout.getState()).isEqualTo(PayoutState.PAID);
        assertThat(payout.getConflictOpen()).isFalse();
    }

    @SeededTest
    void refusesAReplacementAfterADishonorThatOvertakesItsReturn(long seed) {
        startWithLaterSettlement(seed, ReceiptList.APPEND_ONLY, new ClusterConfig());
        String key = submitPayout(createRequest());

        bank.appendEvent(BankProvider.createDishonor(key, "dishonor-1", "R68"));
        bank.returnPayout(key, "R06");

        StoredPayout returned = awaitState(key, PayoutState.DECLINED);
        assertThat(returned.getConflictingReceiptsList())
                .extracting(ConflictingReceipt::getDishonorCode)
                .containsExactly("R68");
        assertError(tryWrite(createSession(), Reissues.createRequest(returned)), ErrorCode.INVALID_REQUEST);
    }

    @SeededTest
    void sendsNothingToABankThatDeclaresTooLittleEvidence(long seed) {
        start(seed);
        bank.declareCapabilities(
                new BankCapabilities(ReceiptList.APPEND_ONLY, false, BankCapabilities.FULL.echoedFields()));
        cluster.runFor(OBSERVATION_MS);

        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);

        assertThat(bank.getReceipts()).isEmpty();
        assertThat(cluster.getMachines(ProcessKind.GATEWAY))
                .allMatch(gateway -> gateway.listConditionCodes().contains("bank_unsupported"));
        bank.declareCapabilities(BankCapabilities.FULL);
        cluster.runFor(TIMEOUT_MS);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void pausesTheOutboxIfTheLogLacksTheAcceptedPayouts(long seed) {
        start(seed);
        awaitState(writePayout(), PayoutState.PAID);
        bank.settleLater(SettlementBehavior.createManual(ReceiptList.APPEND_ONLY));
        bank.hideUnsettledPayouts();

        String key = submitPayout(createRequest());

        runUntil("the outbox is paused", () -> getPrimaryStatus().getOutboxPaused());
        bank.settlePayout(key);
        awaitState(key, PayoutState.PAID);
        bank.settleLater(new SettlementBehavior(ReceiptList.APPEND_ONLY, 1, false));
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void countsTheSettlementTimeoutFromTheAcceptanceDespiteNotifications(long seed) {
        long timeoutMs = 60_000;
        startWithLaterSettlement(
                seed, ReceiptList.APPEND_ONLY, new ClusterConfig().set(Setting.SETTLEMENT_TIMEOUT_MS, timeoutMs));
        String key = submitPayout(createRequest());

        for (String code : List.of("C01", "C02")) {
            cluster.runFor(timeoutMs / 3);
            bank.appendEvent(BankProvider.createChangeNotice(key, "notice-" + code, code, "5550109999"));
        }
        cluster.runFor(timeoutMs / 3);

        awaitPayout(key, payout -> payout.getSettlementWait() == SettlementWait.OVERDUE);
        bank.settlePayout(key);
    }

    @SeededTest
    void reportsAnOverdueResultAlthoughTheWallClockWasSetBack(long seed) {
        startWithLaterSettlement(
                seed,
                ReceiptList.APPEND_ONLY,
                new ClusterConfig().set(Setting.SETTLEMENT_TIMEOUT_MS, SETTLEMENT_TIMEOUT_MS));
        String key = submitPayout(createRequest());

        firstPrimary.getLoop().stepWallClock(-3_600_000);
        cluster.runFor(SETTLEMENT_TIMEOUT_MS);

        awaitPayout(key, payout -> payout.getSettlementWait() == SettlementWait.OVERDUE);
        bank.settlePayout(key);
    }
}
