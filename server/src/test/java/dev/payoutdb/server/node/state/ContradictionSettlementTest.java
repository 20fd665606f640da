package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.WithheldKeys;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ledger of epoch 1 has two contradictions. */
class ContradictionSettlementTest {
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openLedger(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
        applyRecord(state, LogRecord.newBuilder().setEpochStart(EpochStart.getDefaultInstance()));
        addContradiction("first");
        addContradiction("second");
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void keepsAContradictionOpenThatTheOperatorHasNotReviewed() {
        settleContradictions(1);
        assertThat(countOpenContradictions()).isEqualTo(1);
    }

    @Test
    void settlesNoFutureContradiction() {
        settleContradictions(10);
        addContradiction("third");
        assertThat(countOpenContradictions()).isEqualTo(1);
    }

    @Test
    void reopensNothingForADelayedAction() {
        settleContradictions(2);
        settleContradictions(1);
        assertThat(countOpenContradictions()).isZero();
    }

    @Test
    void acceptsNoStatementThatPrecedesAContradiction() {
        addContradiction(Contradiction.newBuilder().setNeedsKeys(true).setWithheldAccountId("w1"));
        settleWithStatement(2);
        assertThat(state.getLedgers().isAccountWithheld("w1")).isTrue();
        settleContradictions(3);
        assertThat(getSignOffBlockers()).contains("withhold_keys");
        settleWithStatement(3);
        assertThat(state.getLedgers().isAccountWithheld("w1")).isFalse();
        assertThat(getSignOffBlockers()).doesNotContain("withhold_keys");
    }

    private String getSignOffBlockers() {
        return String.join(" ", state.getLedgers().getOpen().getFirst().describeSignOffBlockers());
    }

    private void addContradiction(String key) {
        addContradiction(Contradiction.newBuilder().setIdempotencyKey(key));
    }

    private void addContradiction(Contradiction.Builder contradiction) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setLedgerUpdate(
                                LedgerUpdate.newBuilder().setLedgerEpoch(1).setContradiction(contradiction)));
    }

    private void settleWithStatement(long reviewedCount) {
        applySettlement(
                OperatorAction.newBuilder()
                        .setWithholdKeys(WithheldKeys.getDefaultInstance())
                        .addReleaseAccountIds("w1"),
                reviewedCount);
    }

    private void settleContradictions(long reviewedCount) {
        applySettlement(OperatorAction.newBuilder(), reviewedCount);
    }

    private void applySettlement(OperatorAction.Builder action, long reviewedCount) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOperatorAction(action.setSettleContradictionsLedgerEpoch(1)
                                .setReviewedContradictionCount(reviewedCount)));
    }

    private long countOpenContradictions() {
        return state.getLedgers().getOpen().getFirst().countOpenContradictions();
    }
}
