package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyOutcome;
import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static dev.payoutdb.server.node.state.TestRecords.loseAndResolve;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.lifecycle.WageRefusals;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultTransitionsTest {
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

    @Test
    void keepsAReturnThatPrecedesItsReceipt() {
        applyPayout(state, "key", "");
        long batchPosition = applyBatch(state, "key");
        applyReturn("receipt");
        StoredPayout returned = state.getPayout("key");
        applyReceipt(state, "key", false);
        applyOutcome(state, batchPosition, Disposition.CLOSED);
        applyReturn("receipt");
        assertThat(state.getPayout("key")).isEqualTo(returned);
        assertThat(returned.getState()).isEqualTo(PayoutState.DECLINED);
        assertThat(returned.getBankReturn().getCode()).isEqualTo("R02");
        assertThat(WageRefusals.findRefusal(returned)).isEmpty();
    }

    @Test
    void refusesToCancelUntilAMismatchedReceiptIsReturned() {
        applyPayout(state, "key", "");
        long batchPosition = applyBatch(state, "key");
        applyConflict("other");
        applyOutcome(state, batchPosition, Disposition.ABANDONED);
        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.UNCERTAIN);
        loseAndResolve(state, "key", PayoutState.CANCELLED);
        loseAndResolve(state, "key", PayoutState.DECLINED);
        assertThat(state.getPayout("key").getState()).isEqualTo(PayoutState.UNCERTAIN);
        applyReturn("other");
        loseAndResolve(state, "key", PayoutState.CANCELLED);
        assertThat(WageRefusals.findRefusal(state.getPayout("key"))).isEmpty();
    }

    @Test
    void stopsAReplacementWhenAMismatchedReceiptArrivesLate() {
        cancelAndReplace();
        applyConflict("other");
        assertThat(state.getPayout("replacement").getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(WageRefusals.findRefusal(state.getPayout("replacement"))).isPresent();
        assertThat(state.getHeader().getConflictCount()).isEqualTo(1);
    }

    @Test
    void owesAStoppedReplacementOnceItsOriginalIsReturned() {
        cancelAndReplace();
        applyReceipt(state, "key", false);
        assertThat(state.getOwedTotals()).isEmpty();
        applyReturn("receipt");
        assertThat(state.scanFailed(0, 10))
                .extracting(IndexEntry::idempotencyKey)
                .containsExactly("replacement");
        assertThat(WageRefusals.findRefusal(state.getPayout("replacement"))).isEmpty();
    }

    @Test
    void refusesAReplacementWhileOnlyOneOfTwoReceiptsIsReturned() {
        applyPayout(state, "key", "");
        applyReceipt(state, "key", false);
        applyConflict("second");
        applyReturn("receipt");
        assertThat(WageRefusals.findRefusal(state.getPayout("key")).orElseThrow())
                .contains("receipt_id=second");
        assertThat(state.getOwedTotals()).extracting(Total::getState).containsExactly(PayoutState.DECLINED);
    }

    @Test
    void owesAPayoutThatTheBankDeclinedAfterAnOperatorRecordedItAsPaid() {
        applyPayout(state, "key", "");
        loseAndResolve(state, "key", PayoutState.PAID);
        applyReceipt(state, "key", true);
        assertThat(state.getOwedTotals()).extracting(Total::getState).containsExactly(PayoutState.DECLINED);
        assertThat(state.getPayout("key").getConflictOpen()).isTrue();
    }

    private void cancelAndReplace() {
        applyPayout(state, "key", "");
        loseAndResolve(state, "key", PayoutState.CANCELLED);
        applyPayout(state, "replacement", "key");
    }

    private void applyConflict(String receiptId) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder()
                                .addConflicts(ConflictingReceipt.newBuilder()
                                        .setIdempotencyKey("key")
                                        .setReceiptId(receiptId))));
    }

    private void applyReturn(String returnedReceiptId) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayoutReturn(PayoutReturn.newBuilder()
                                .setIdempotencyKey("key")
                                .setReceiptId("return")
                                .setReturnedReceiptId(returnedReceiptId)
                                .setCode("R02")));
    }
}
