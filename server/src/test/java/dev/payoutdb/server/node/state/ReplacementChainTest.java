package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyOutcome;
import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** "second" replaces "first", an operator has cancelled both, and "third" replaces "second". */
class ReplacementChainTest {
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void cancelTwoPayouts(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
        applyPayout(state, "first", "");
        loseAndCancel("first");
        applyPayout(state, "second", "first");
        loseAndCancel("second");
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void cancelsAReplacementThatCommitsAfterTheFirstPayoutsReceipt() {
        applyReceipt(state, "first", false);
        applyPayout(state, "third", "second");
        assertThat(state.getPayout("third").getState()).isEqualTo(PayoutState.CANCELLED);
    }

    @Test
    void cancelsAReplacementWhoseBatchIsAbandonedAfterTheFirstPayoutsReceipt() {
        applyPayout(state, "third", "second");
        long batchPosition = applyBatch(state, "third");
        applyReceipt(state, "first", false);
        applyOutcome(state, batchPosition, Disposition.ABANDONED);
        assertThat(state.getPayout("third").getState()).isEqualTo(PayoutState.CANCELLED);
    }

    @Test
    void keepsAReplacementIfTheFirstPayoutWasDeclined() {
        applyReceipt(state, "first", true);
        applyPayout(state, "third", "second");
        applyOutcome(state, applyBatch(state, "third"), Disposition.ABANDONED);
        assertThat(PayoutRules.isSendable(state.getPayout("third"))).isTrue();
    }

    @Test
    void reopensTheConflictWhenAReplacementOfAPaidPayoutIsResolvedAsPaid() {
        applyPayout(state, "third", "second");
        applyOutcome(state, applyBatch(state, "third"), Disposition.CLOSED);
        applyReceipt(state, "first", false);
        TestRecords.applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOperatorAction(OperatorAction.newBuilder()
                                .setSettleConflict(ConflictSettlement.newBuilder()
                                        .setIdempotencyKey("first")
                                        .setExpectedVersion(
                                                state.getPayout("first").getVersion()))));
        assertThat(state.getHeader().getConflictCount()).isZero();

        TestRecords.loseAndResolve(state, "third", PayoutState.PAID);

        assertThat(state.getPayout("third").getState()).isEqualTo(PayoutState.PAID);
        assertThat(state.getPayout("first").getConflictOpen()).isTrue();
    }

    private void loseAndCancel(String key) {
        TestRecords.loseAndResolve(state, key, PayoutState.CANCELLED);
        assertThat(state.getPayout(key).getState()).isEqualTo(PayoutState.CANCELLED);
    }
}
