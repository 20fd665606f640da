package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.external.SettlementBehavior;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank's log is out of order, lacks a receipt, or changes an entry. The bank fails a test at a key's second arrival. */
class BankLogCheckTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final long LAG_MS = 20_000;

    /** Covers the lag bound, the gateway's cache and the scans that the check waits for. */
    private static final long CHECK_MS = LAG_MS + 10_000;

    private static ClusterConfig createConfig() {
        return new ClusterConfig()
                .set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS)
                .set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000)
                .setBankPageSize(2);
    }

    private List<String> payPayouts(int count) {
        List<String> keys = writePayouts(count);
        keys.forEach(key -> awaitState(key, PayoutState.PAID));
        return keys;
    }

    /** Leaves the stable cursor behind several pages. */
    private List<String> payEarlierPayouts() {
        List<String> keys = payPayouts(7);
        cluster.runFor(3 * CHECK_MS);
        return keys;
    }

    private void proveOrder() {
        payEarlierPayouts();
        payEarlierPayouts();
        assertThat(isOrderProven()).isTrue();
    }

    private UnexplainedReceipts getFindings() {
        return cluster.getPrimary(0).getNode().getState().getUnexplainedReceipts();
    }

    private boolean isOrderProven() {
        return getFindings()
                .getProgress(cluster.getTopology().getProvider().id())
                .getIsOrderProven();
    }

    private List<String> listMissingKeys() {
        return getFindings().scanFindings(0, 100).stream()
                .map(stored -> stored.getFinding().getReceipt().getIdempotencyKey())
                .toList();
    }

    private List<String> listConditionCodes() {
        return cluster.getPrimary(0).listConditionCodes();
    }

    /** Restores a backup that has some payouts as pending, which the bank has paid since. */
    private void payAndRestore(Runnable changeBank) {
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(7);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        setBankConnected(true);
        awaitReceipts(keys);
        changeBank.run();

        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);
        confirmAndSignOff(0);

        keys.forEach(key -> assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID));
    }

    @SeededTest
    void findsEveryPaymentOfADescendingLogInARestore(long seed) {
        start(seed, createConfig());
        bank.listNewestFirst();
        payEarlierPayouts();

        payAndRestore(() -> {});
    }

    @Test
    void findsEveryPaymentInARestoreIfTheLogWasReversedAfterItsProof() {
        start(SEED, createConfig());
        proveOrder();

        payAndRestore(bank::listNewestFirst);
    }

    @SeededTest
    void detectsRolledBackDisksInADescendingLog(long seed) {
        start(seed, createConfig());
        bank.listNewestFirst();
        payEarlierPayouts();
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(LAG_MS);
        List<String> keys = payPayouts(3);

        image.restoreDisks();
        cluster.healAll();

        runUntil("a restore epoch starts", () -> getNewestLedger().getStart().getCause() == PromotionCause.RESTORE);
        confirmAndSignOff(0);
        assertThat(getNewestLedger().getKeys()).containsAll(keys);
    }

    @Test
    void readsOnlyTheNewPartOfALogOfProvenOrderInARestore() {
        start(SEED, createConfig());
        proveOrder();
        List<Packet> readsFromStart = recordPackets(
                packet -> packet.envelope().getReceiptRead().getScan().getIncludeClaimedKeys()
                        && packet.envelope().getReceiptRead().getCursor().isEmpty());

        payAndRestore(() -> {});

        assertThat(readsFromStart).isEmpty();
    }

    /** Later payouts shift the first one's receipt behind the cursor, as if the log had grown at its end. */
    @Test
    void provesNoOrderOfADescendingLogWithOffsetCursors() {
        start(SEED, createConfig());
        payEarlierPayouts();
        bank.listNewestFirstByOffset();
        cluster.runFor(CHECK_MS);
        payPayouts(1);
        cluster.runFor(LAG_MS / 2);
        payPayouts(20);

        cluster.tryRunUntil(this::isOrderProven, CHECK_MS);

        assertThat(isOrderProven()).isFalse();
    }

    @Test
    void reportsADescendingLogAndFindsItsReturns() {
        start(SEED, createConfig());
        bank.listNewestFirst();
        String returnedKey = payEarlierPayouts().getFirst();

        List<String> keys = payPayouts(3);
        bank.returnPayout(returnedKey, "R02");
        cluster.runFor(2 * CHECK_MS);

        assertThat(listConditionCodes()).contains("receipts_missing");
        assertThat(listMissingKeys()).containsAll(keys);
        assertThat(isOrderProven()).isFalse();
        awaitPayout(returnedKey, StoredPayout::hasBankReturn);
    }

    @Test
    void resendsNoPayoutWhoseAlteredKeyADescendingLogHides() {
        start(SEED, createConfig().set(Setting.PROVIDER_REQUEST_BOUND_MS, 5_000));
        bank.listNewestFirst();
        payEarlierPayouts();
        // An open alarm would stop the resend by itself.
        operator.acceptReceipts(0, Long.MAX_VALUE);
        cluster.runFor(1_000);
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        bank.addForeignReceipt(request.toBuilder().setIdempotencyKey("altered").build());

        cluster.runFor(3 * CHECK_MS);

        assertThat(bank.findReceipt(key)).isNull();
        assertThat(listConditionCodes()).contains("unexplained_receipts");
    }

    @Test
    void reportsAnUnloggedReceiptWhosePayoutChangesWithinTheLagBound() {
        start(SEED, createConfig().set(Setting.SETTLEMENT_TIMEOUT_MS, 2_000));
        proveOrder();
        PayoutRequest request = createRequest();
        bank.omitFromLog(request.getIdempotencyKey());
        bank.settleLater(SettlementBehavior.createManual(BankCapabilities.ReceiptList.APPEND_ONLY));
        String key = write(createSession(), request);
        awaitState(key, PayoutState.SUBMITTED);
        bank.settlePayout(key);
        bank.returnPayout(key, "R06");
        StoredPayout returned = awaitState(key, PayoutState.DECLINED);
        cluster.runFor(LAG_MS / 4);
        new Cancellations(cluster, operator).writeOffPayout(returned.getEvidence());

        cluster.runFor(3 * CHECK_MS);

        assertThat(listMissingKeys()).containsExactly(key);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsExactlyTheReceiptThatTheLogLacks(boolean failsOver) {
        start(SEED, createConfig());
        proveOrder();
        List<PayoutRequest> requests =
                IntStream.range(0, 5).mapToObj(_ -> createRequest()).toList();
        String unloggedKey = requests.get(2).getIdempotencyKey();
        bank.omitFromLog(unloggedKey);
        requests.forEach(request -> awaitState(write(createSession(), request), PayoutState.PAID));
        if (failsOver) {
            cluster.runFor(3_000);
            awaitPromotionAfter(firstPrimary::destroy);
        }
        cluster.runFor(LAG_MS / 2);
        assertThat(listMissingKeys()).isEmpty();

        cluster.runFor(2 * CHECK_MS);

        assertThat(listMissingKeys()).containsExactly(unloggedKey);
        assertThat(listConditionCodes()).contains("receipts_missing").doesNotContain("unexplained_receipts");
        assertThat(readPayout(unloggedKey).getConflictOpen()).isFalse();
        payEarlierPayouts();
        assertThat(isOrderProven()).isFalse();

        operator.acceptReceipts(0, 1);
        payEarlierPayouts();
        assertThat(listConditionCodes()).doesNotContain("receipts_missing");
        assertThat(isOrderProven()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {LAG_MS, LAG_MS + 12_000})
    void reportsOnlyALagBeyondTheBound(long hiddenMs) {
        start(SEED, createConfig());
        proveOrder();
        PayoutRequest request = createRequest();
        bank.hideReceipts(request.getIdempotencyKey(), hiddenMs);
        awaitState(write(createSession(), request), PayoutState.PAID);
        payPayouts(5);

        cluster.runFor(3 * CHECK_MS);

        assertThat(listMissingKeys()).hasSize(hiddenMs > LAG_MS ? 1 : 0);
    }

    @Test
    void rereadsTheReceiptsOfManyStateGenerationsInOneLookup() {
        start(SEED, createConfig().set(Setting.STATE_WRITE_INTERVAL_MS, 20));
        List<String> keys = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            keys.addAll(payPayouts(1));
        }
        cluster.runFor(CHECK_MS);

        bank.changeEntries(
                keys.getLast(), receipt -> receipt.toBuilder().setDeclined(true).build());
        cluster.runFor(2 * CHECK_MS);

        assertThat(readPayout(keys.getLast()).getConflictOpen()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"paid", "declined"})
    void opensAConflictForAnUnreadableCopyOnlyIfItHasAnotherResult(String result) {
        start(SEED, createConfig());
        String key = payEarlierPayouts().get(3);

        bank.changeEntries(
                key,
                receipt ->
                        BankProvider.createInvalidReceipt(key, receipt.getReceiptId(), false, "account_id is required")
                                .toBuilder()
                                .setMayBeReturn(false)
                                .setArrivalResult(result)
                                .build());
        cluster.runFor(2 * CHECK_MS);

        assertThat(readPayout(key).getConflictOpen()).isEqualTo(result.equals("declined"));
    }

    @Test
    void reportsAReturnThatTheBankDeletes() {
        start(SEED, createConfig());
        String key = returnPayment(true);
        Receipt payment = bank.findReceipt(key);

        bank.changeEntries(key, _ -> payment);
        cluster.runFor(3 * CHECK_MS);

        assertThat(readPayout(key).getConflictOpen() || listMissingKeys().contains(key))
                .isTrue();
    }

    /** Returns the key of a returned payout, whose return is on a late page of the log. */
    private String returnPayment(boolean lookupsListReturns) {
        if (!lookupsListReturns) {
            bank.omitReturnsFromLookups();
        }
        String key = payEarlierPayouts().get(3);
        bank.returnPayout(key, "R06");
        awaitState(key, PayoutState.DECLINED);
        cluster.runFor(CHECK_MS);
        return key;
    }

    private String reissuePayout(String key) {
        return write(createSession(), Reissues.createRequest(readPayout(key)));
    }

    /** Without the rereading, only the replacement makes the shard ask the bank. */
    private void startWithoutRereading() {
        start(SEED, createConfig().set(Setting.RETURN_PERIOD_MS, 0));
    }

    private void assertReplacementIsStopped(String key, String replacementKey) {
        cluster.runFor(2 * CHECK_MS);
        assertThat(bank.findReceipt(replacementKey)).isNull();
        assertThat(readPayout(key).getConflictOpen()).isTrue();
        assertThat(readPayout(replacementKey).getState()).isNotEqualTo(PayoutState.PENDING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoReplacementForADeletedReturn(boolean lookupsListReturns) {
        startWithoutRereading();
        String key = returnPayment(lookupsListReturns);

        bank.deleteReturn(key);

        assertReplacementIsStopped(key, reissuePayout(key));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void looksUpTheReturnOfATrialPayoutAgainBeforeItsSend(boolean isDeleted) {
        startWithoutRereading();
        String key = returnPayment(true);
        bank.throttleSubmissions();
        writePayout();
        cluster.runFor(6_000);
        writePayout();
        cluster.runFor(1_000);
        bank.clearFaults();
        String replacementKey = reissuePayout(key);
        awaitState(replacementKey, PayoutState.UNCERTAIN);

        if (isDeleted) {
            bank.deleteReturn(key);
            assertReplacementIsStopped(key, replacementKey);
        } else {
            awaitReceipts(List.of(replacementKey));
        }
    }

    @Test
    void datesAConfirmationByItsLookupAndNotByItsAnswer() {
        startWithoutRereading();
        String key = returnPayment(true);
        bank.setReadLatencyMs(12_000);
        String replacementKey = reissuePayout(key);
        cluster.runFor(2 * CHECK_MS);
        assertThat(bank.findReceipt(replacementKey)).isNull();

        bank.setReadLatencyMs(0);

        awaitReceipts(List.of(replacementKey));
    }

    @Test
    void confirmsAReturnWhileARetiredBankDoesNotAnswer() {
        startWithoutRereading();
        String retiredKey = returnPayment(true);
        ProviderSpec provider = new ProviderSpec("second", List.of(), List.of("bank"));
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(TopologyEdits.setProvider(cluster.getTopology(), provider)));
        cluster.runFor(CHECK_MS);
        String key = returnPayment(true);
        PacketFilter reads = network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getProvidersList().contains("bank"));
        String delayedKey = reissuePayout(retiredKey);

        String replacementKey = reissuePayout(key);

        cluster.runUntil("the replacement is sent", 2_000, () -> bank.findReceipt(replacementKey) != null);
        assertThat(bank.findReceipt(delayedKey)).isNull();
        reads.remove();
        cluster.runFor(4 * CHECK_MS);
        awaitReceipts(List.of(delayedKey));
    }

    @SeededTest
    void sendsNoReplacementThatWaitedForAFailoverWhileItsReturnWasDeleted(long seed) {
        start(seed, createConfig().set(Setting.RETURN_PERIOD_MS, 0));
        String key = returnPayment(seed % 2 == 0);
        bank.deleteReturn(key);
        PayoutRequest replacement = Reissues.createRequest(readPayout(key));

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            sendWrite(createSession(), replacement);
        });

        cluster.runFor(2 * CHECK_MS);
        assertThat(bank.findReceipt(replacement.getIdempotencyKey())).isNull();
    }

    @Test
    void paysTheWageOnceAnOperatorHasConfirmedThatADeletedReturnStands() {
        start(SEED, createConfig());
        String key = returnPayment(false);
        bank.deleteReturn(key);
        String replacementKey = reissuePayout(key);
        assertReplacementIsStopped(key, replacementKey);

        OperatorAction.Builder settlement = OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder().setActor("operator").setReason("The return stands"))
                .setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey(key)
                        .setExpectedVersion(readPayout(key).getVersion())
                        .setReceiptsReversed(true));
        this.<Result<AdminReply>>awaitResult(onResult -> operator.requestAction(0, settlement, onResult));
        cluster.runFor(CHECK_MS);

        awaitState(reissuePayout(replacementKey), PayoutState.PAID);
        assertThat(readPayout(key).getConflictOpen()).isFalse();
    }

    @Test
    void sendsNoSecondReplacementIfTheFirstReturnOfItsChainIsDeleted() {
        startWithoutRereading();
        String key = returnPayment(false);
        String replacementKey = reissuePayout(key);
        awaitState(replacementKey, PayoutState.PAID);
        bank.returnPayout(replacementKey, "R06");
        awaitState(replacementKey, PayoutState.DECLINED);

        bank.deleteReturn(key);

        assertReplacementIsStopped(key, reissuePayout(replacementKey));
    }

    @Test
    void sendsNoReplacementForADeclineThatTheBankHasChanged() {
        start(SEED, createConfig().set(Setting.RETURN_PERIOD_MS, 0).setDeclineProbability(1));
        String key = writePayout();
        awaitState(key, PayoutState.DECLINED);
        cluster.runFor(3 * CHECK_MS);

        bank.changeEntries(
                key, receipt -> receipt.toBuilder().setDeclined(false).build());

        assertReplacementIsStopped(key, reissuePayout(key));
    }

    @Test
    void holdsOnlyTheReplacementWhileLookupsFail() {
        startWithoutRereading();
        String key = returnPayment(true);
        bank.overrideLookups(new BankProvider.ReadResult.Failed("HTTP status 500"));

        String replacementKey = reissuePayout(key);

        payPayouts(1);
        cluster.runFor(CHECK_MS);
        assertThat(bank.findReceipt(replacementKey)).isNull();
        bank.overrideLookups(null);
        awaitState(replacementKey, PayoutState.PAID);
    }

    @Test
    void confirmsAReturnThatLookupsOmitFromItsOwnPage() {
        start(SEED, createConfig());
        proveOrder();
        String key = returnPayment(false);
        List<Packet> readsFromStart =
                recordPackets(packet -> packet.envelope().getReceiptRead().hasScan()
                        && packet.envelope().getReceiptRead().getCursor().isEmpty());

        cluster.runFor(2 * CHECK_MS);
        awaitState(reissuePayout(key), PayoutState.PAID);

        assertThat(readPayout(key).getConflictOpen()).isFalse();
        assertThat(readsFromStart).isEmpty();
    }

    @Test
    void reportsAnOldEntryThatTheBankDeletes() {
        start(SEED, createConfig());
        String key = payEarlierPayouts().get(3);

        bank.hideReceipts(key, Integer.MAX_VALUE);
        cluster.runFor(3 * CHECK_MS);

        assertThat(listMissingKeys()).containsExactly(key);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensAConflictForAnEntryThatChangesWithinTheReturnPeriod(boolean isWithinPeriod) {
        start(SEED, createConfig().set(Setting.RETURN_PERIOD_MS, (isWithinPeriod ? 10 : 2) * CHECK_MS));
        String key = payEarlierPayouts().stream()
                .filter(paidKey -> bank.getReceipts().indexOf(bank.findReceipt(paidKey)) == 1)
                .findFirst()
                .orElseThrow();

        bank.changeEntries(key, receipt -> receipt.toBuilder().setDeclined(true).build());
        cluster.runFor(CHECK_MS);

        StoredPayout payout = readPayout(key);
        assertThat(payout.getConflictOpen()).isEqualTo(isWithinPeriod);
        assertThat(payout.getState()).isEqualTo(PayoutState.PAID);
    }
}
