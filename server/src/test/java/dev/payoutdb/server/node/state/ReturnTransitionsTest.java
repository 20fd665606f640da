package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static dev.payoutdb.server.node.state.TestRecords.loseAndResolve;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.payoutdb.core.lifecycle.WageRefusals;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReturnTransitionsTest {
    private static final long WAGE = 100;

    private enum Event {
        PAYOUT,
        RECEIPT,
        RETURN,
        REPEATED_RETURN,
        UNREADABLE_RECEIPT
    }

    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, WAGE, WAGE + 1})
    void permitsAReplacementOnlyAfterAWholeReturnInEveryOrder(long returnedAmount) {
        for (List<Event> order : Collections2.permutations(List.of(Event.values()))) {
            String key = order.toString();
            for (Event event : order) {
                switch (event) {
                    case PAYOUT -> applyPayout(key);
                    case RECEIPT -> applyEntry(createReceipt(key, WAGE));
                    case RETURN, REPEATED_RETURN -> applyEntry(createReturn(key, returnedAmount));
                    case UNREADABLE_RECEIPT -> applyUnreadableReceipt(key);
                }
                StoredPayout payout = state.findPayout(key);
                if (payout != null && returnedAmount != WAGE) {
                    assertThat(WageRefusals.findRefusal(payout)).as(key).isPresent();
                }
            }
            StoredPayout payout = state.getPayout(key);
            if (returnedAmount == WAGE) {
                assertThat(WageRefusals.findRefusal(payout)).as(key).isEmpty();
                assertThat(PayoutOutcomes.isOwed(payout)).as(key).isTrue();
            } else {
                assertThat(payout.getState()).as(key).isEqualTo(PayoutState.PAID);
                assertThat(payout.getConflictOpen()).as(key).isTrue();
            }
        }
    }

    @Test
    void refusesToCancelAfterAPartialReturnWithoutItsReceipt() {
        applyPayout("key");
        applyEntry(createReturn("key", 1));
        loseAndResolve(state, "key", PayoutState.CANCELLED);
        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @ParameterizedTest
    @CsvSource({"1, PAID", "100, PAID", "250, DECLINED"})
    void owesAResolvedPayoutOnlyIfItsConflictingReceiptIsWhollyReturned(long returnedAmount, PayoutState expected) {
        resolveAsPaidByAConflictingReceipt();

        applyEntry(createReturn("key", returnedAmount));
        applyEntry(createReturn("key", returnedAmount));

        StoredPayout payout = state.getPayout("key");
        assertThat(payout.getState()).isEqualTo(expected);
        assertThat(payout.getConflictOpen()).isEqualTo(expected == PayoutState.PAID);
        assertThat(PayoutOutcomes.isOwed(payout)).isEqualTo(expected == PayoutState.DECLINED);
        assertThat(WageRefusals.findRefusal(state.getPayout("key")).isPresent())
                .isEqualTo(expected == PayoutState.PAID);
    }

    @Test
    void reopensAResolvedPayoutWhoseReceiptAnOperatorRecordsAsReversed() {
        resolveAsPaidByAConflictingReceipt();

        settleConflict(true);

        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @Test
    void appliesAnEarlierReturnThatHasItsPaymentsReceiptId() {
        applyEntry(createReceipt("key", WAGE));
        applyEntry(createReturn("key", WAGE).toBuilder().setReceiptId("receipt").build());
        applyPayout("key");
        assertThat(state.getPayout("key").hasBankReturn()).isTrue();
    }

    @Test
    void repairsTheReturnsThatEarlierRulesRecordedWrongly() {
        TestRecords.setRulesVersion(state, 3);
        applyEntry(createReturn("finding", 1));
        applyPayout("finding");
        TestRecords.applyPayout(state, "replacement", "finding");
        applyPayout("conflict");
        applyEntry(createReturn("conflict", 1));
        applyConflict(createReturn("conflict", 1));
        applyEntry(createReturn("whole", WAGE));
        applyPayout("whole");
        resolveAsPaidByAConflictingReceipt();
        applyEntry(createReturn("key", 250));
        applyPayout("reversed");
        applyConflict(createReceipt("reversed", 250));
        applyEntry(createReturn("reversed", 1));
        loseAndResolve(state, "reversed", PayoutState.CANCELLED);
        assertThat(WageRefusals.findRefusal(state.getPayout("reversed"))).isEmpty();
        List<String> keys = List.of("finding", "replacement", "conflict", "whole", "key");
        assertThat(keys)
                .map(key -> state.getPayout(key).getState().name())
                .containsExactly("DECLINED", "PENDING", "DECLINED", "DECLINED", "PAID");

        applyFirstRecordsOfNewRules();

        assertThat(keys)
                .map(key -> state.getPayout(key).getState().name())
                .containsExactly("PAID", "CANCELLED", "PAID", "DECLINED", "PAID");
        assertThat(state.getHeader().getConflictCount()).isEqualTo(4);
        assertThat(WageRefusals.findRefusal(state.getPayout("reversed"))).isPresent();

        applyEntry(createReturn("key", 250));
        applyEntry(createReturn("reversed", 1));
        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.DECLINED);
        assertThat(WageRefusals.findRefusal(state.getPayout("reversed"))).isPresent();
    }

    @Test
    void revokesAReversalOfEarlierRulesAlthoughItsConflictWasReviewed() {
        TestRecords.setRulesVersion(state, 3);
        applyPayout("key");
        applyConflict(createReceipt("key", 250));
        settleConflict(false);
        applyEntry(createReturn("key", 1));
        loseAndResolve(state, "key", PayoutState.CANCELLED);
        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isEmpty();

        applyFirstRecordsOfNewRules();

        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isPresent();
        assertThat(state.getPayout("key").getConflictOpen()).isTrue();
        settleConflict(true);
        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isEmpty();
    }

    @Test
    void appliesAReturnAgainThatEarlierRulesLeftOnAnUnsentResolvedPayout() {
        TestRecords.setRulesVersion(state, 3);
        applyRecord(state, LogRecord.newBuilder().setEpochStart(EpochStart.getDefaultInstance()));
        applyPayout("key");
        applyConflict(createReceipt("key", 250));
        loseAndResolve(state, "key", PayoutState.PAID);
        applyEntry(createReturn("key", 250));
        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.PAID);

        for (int index = 0; index < 2; index++) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setEpochStart(EpochStart.newBuilder()
                                    .setReplayPosition(state.getApplied().getPosition())
                                    .setRulesVersion(ShardState.RULES_VERSION)));
        }
        applyEntry(createReturn("key", 250));

        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.DECLINED);
        assertThat(state.getLedgers().getAll())
                .map(ledger -> state.getLedgers().followsEarlierRules(ledger))
                .containsExactly(false, true, false);
    }

    @Test
    void opensAConflictOnceForASecondReturnOfThePayment() {
        applyPayout("key");
        applyEntry(createReceipt("key", WAGE));
        Receipt first = createReturn("key", WAGE);
        Receipt second = first.toBuilder().setReceiptId("dishonor").build();

        List.of(first, second).forEach(this::applyEntry);

        assertThat(state.getPayout("key").getConflictOpen()).isTrue();
        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isPresent();
        settleConflict(true);
        List.of(first, second).forEach(this::applyEntry);
        assertThat(state.getPayout("key").getConflictOpen()).isFalse();
        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isEmpty();
    }

    @Test
    void opensAConflictOnceForEachResultUnderAReviewedReceiptId() {
        applyPayout("key");
        Receipt invalid = BankProvider.createInvalidReceipt("key", "receipt", false, "result is unknown");
        List<Receipt> entries = List.of(
                createReceipt("key", 250).toBuilder().setDeclined(true).build(),
                createReceipt("key", 250),
                createReceipt("key", 300),
                invalid.toBuilder().setUnknownResult("under_review").build(),
                invalid.toBuilder().setUnknownResult("reversed").build());
        for (int index = 0; index < entries.size(); index++) {
            applyConflict(entries.get(index));
            assertThat(state.getPayout("key").getConflictOpen()).isTrue();
            settleConflict(false);

            entries.subList(0, index + 1).forEach(this::applyConflict);
            assertThat(state.getPayout("key").getConflictOpen()).isFalse();
        }
    }

    @Test
    void refusesToReissueAReturnedWageThatAnEarlierReleaseMayHaveRepaid() {
        TestRecords.setRulesVersion(state, 3);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setEpochStart(EpochStart.newBuilder()
                                .setHistory(History.newBuilder().setId(7))));
        resolveAsPaidByAConflictingReceipt();
        applyEntry(createReturn("key", 250));
        applyPayout("repayment");

        TestRecords.setRulesVersion(state, ShardState.RULES_VERSION);
        applyEntry(createReturn("key", 250));

        StoredPayout returned = state.getPayout("key");
        assertThat(returned.getState()).isEqualTo(PayoutState.DECLINED);
        assertThat(ReplacementRules.findRefusal(state, returned, Reissues.deriveKey("key")))
                .isPresent();
        assertThat(ReplacementRules.findRefusal(state, returned, "reviewed")).isEmpty();
    }

    @Test
    void reversesEveryResultUnderTheReturnedReceiptId() {
        applyPayout("key");
        applyConflict(BankProvider.createInvalidReceipt("key", "receipt", false, "result is unknown"));
        applyConflict(createReceipt("key", 250));
        loseAndResolve(state, "key", PayoutState.PAID);

        applyEntry(createReturn("key", 250));

        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"second, false, true", "second, true, false", "receipt, false, false"})
    void opensAConflictForASecondPaymentAfterAReviewedOne(
            String receiptId, boolean isDeclined, boolean expectsConflict) {
        applyPayout("key");
        TestRecords.applyBatch(state, "key");
        applyConflict(createReceipt("key", 250));
        settleConflict(false);

        applyEntry(BankProvider.createReceipt(createRequest("key", WAGE), receiptId, isDeclined));

        assertThat(state.getPayout("key").getConflictOpen()).isEqualTo(expectsConflict);
    }

    private void applyFirstRecordsOfNewRules() {
        TestRecords.setRulesVersion(state, ShardState.RULES_VERSION);
        applyRecord(state, LogRecord.newBuilder().setEpochStart(EpochStart.getDefaultInstance()));
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setLedgerUpdate(LedgerUpdate.newBuilder()
                                .setLedgerEpoch(state.getApplied().getEpoch())
                                .setStep(LedgerUpdate.Step.PROMOTED)));
    }

    private void settleConflict(boolean receiptsReversed) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOperatorAction(OperatorAction.newBuilder()
                                .setSettleConflict(ConflictSettlement.newBuilder()
                                        .setIdempotencyKey("key")
                                        .setExpectedVersion(
                                                state.getPayout("key").getVersion())
                                        .setReceiptsReversed(receiptsReversed))));
    }

    private void resolveAsPaidByAConflictingReceipt() {
        applyPayout("key");
        TestRecords.applyBatch(state, "key");
        applyConflict(createReceipt("key", 250));
        loseAndResolve(state, "key", PayoutState.PAID);
    }

    private static PayoutRequest createRequest(String key, long amountMinor) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(key)
                .setAccountId("account")
                .setAmountMinor(amountMinor)
                .setCurrency("USD")
                .build();
    }

    private static Receipt createReceipt(String key, long amountMinor) {
        return BankProvider.createReceipt(createRequest(key, amountMinor), "receipt", false);
    }

    private static Receipt createReturn(String key, long amountMinor) {
        return BankProvider.createReturn(createRequest(key, amountMinor), "return", "receipt", "R06");
    }

    private void applyPayout(String key) {
        PayoutRequest request = createRequest(key, WAGE);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(PayoutEvidence.newBuilder()
                                .setIdempotencyKey(key)
                                .setAccountId(request.getAccountId())
                                .setAmountMinor(WAGE)
                                .setCurrency(request.getCurrency())
                                .setRequestHash(RequestHash.compute(request.toByteString()))
                                .setPaymentHash(PaymentHash.compute(request))));
    }

    /** Applies the record that a primary appends for a readable {@code entry} of the bank's log. */
    private void applyEntry(Receipt entry) {
        LogRecord.Builder record = LogRecord.newBuilder();
        if (state.findPayout(entry.getIdempotencyKey()) == null) {
            record.setUnexplainedReceipt(UnexplainedReceipt.newBuilder()
                    .setIdempotencyKey(entry.getIdempotencyKey())
                    .setKind(UnexplainedReceipt.Kind.UNKNOWN_KEY)
                    .setAccountId("account")
                    .setReceipt(entry.toBuilder().clearBody()));
        } else if (entry.getReturnedReceiptId().isEmpty()) {
            record.setOutcome(BatchOutcome.newBuilder().addReceipts(entry));
        } else {
            record.setPayoutReturn(PayoutReturns.create(entry));
        }
        applyRecord(state, record);
    }

    /** A primary attaches an unreadable copy of a receipt only to a payout that lacks the receipt. */
    private void applyUnreadableReceipt(String key) {
        StoredPayout payout = state.findPayout(key);
        if (payout != null && payout.getReceiptId().isEmpty()) {
            applyConflict(BankProvider.createInvalidReceipt(key, "receipt", false, "amount_minor is required"));
        }
    }

    private void applyConflict(Receipt receipt) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder().addConflicts(ReceiptConflicts.createMismatch(receipt))));
    }
}
