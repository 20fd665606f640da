package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnpaidTotalsTest {
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void applyRun(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
        applyPayout("cancelled", "", 1);
        applyAction(OperatorAction.newBuilder().setCancelIdempotencyKey("cancelled"));
        applyDeclinedPayout("written-off", 10);
        applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey("written-off"));
        applyDeclinedPayout("reissued", 100);
        applyPayout(Reissues.deriveKey("reissued"), "reissued", 100);
        applyDeclinedPayout("replaced", 1_000);
        applyPayout("replacement", "replaced", 1_000);
        applyDeclinedPayout("owed", 10_000);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void sumsEachPayoutUnderOneReason() {
        StoredPayRun run = getRun(state);
        assertThat(run.getCancelledTotalsList()).map(Total::getAmountLow).containsExactly(1L);
        assertThat(run.getWrittenOffTotalsList()).map(Total::getAmountLow).containsExactly(10L);
        assertThat(run.getSupersededTotalsList()).map(Total::getAmountLow).containsExactly(1_100L);
    }

    @Test
    void derivesTheSameTotalsFromFormatVersion4() {
        StoredPayRun expected = getRun(state);
        store.write(state.freezeGeneration());
        StateLayout.convertRows(store, StateLayout.PAY_RUN_PREFIX, row -> {
            StoredPayRun.Builder run = Protos.parse(StoredPayRun.parser(), row.value()).toBuilder();
            run.clearCancelledTotals().clearWrittenOffTotals().clearSupersededTotals();
            return List.of(new Mutation(row.key(), run.build().toByteArray()));
        });
        // The second pass is that of a migration which a crash interrupted just before its header.
        for (int pass = 0; pass < 2; pass++) {
            byte[] header =
                    state.tables.header.clone().setFormatVersion(4).build().toByteArray();
            store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header)));
            assertThat(getRun(new ShardState(store, "cluster", 0))).isEqualTo(expected);
        }
    }

    @Test
    void listsOnlyTheReissueAmongTheActions() {
        assertThat(state.scanActions(0, 10))
                .map(StoredOperatorAction::getAction)
                .filteredOn(OperatorAction::hasReissueIdempotencyKey)
                .map(action -> action.getAttribution().getActor() + " " + action.getReissueIdempotencyKey())
                .containsExactly("alice reissued");
    }

    private static StoredPayRun getRun(ShardState state) {
        return requireNonNull(state.getPayRuns().findPayRun("run"));
    }

    private void applyDeclinedPayout(String key, long amountMinor) {
        applyPayout(key, "", amountMinor);
        applyReceipt(state, key, true);
    }

    private void applyPayout(String key, String replaces, long amountMinor) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(PayoutEvidence.newBuilder()
                                .setIdempotencyKey(key)
                                .setAccountId("account")
                                .setAmountMinor(amountMinor)
                                .setCurrency("USD")
                                .setPayRunId("run")
                                .setSubmittedBy("alice")
                                .setReplaces(replaces)));
    }

    private void applyAction(OperatorAction.Builder action) {
        action.setAttribution(Attribution.newBuilder().setActor("bob"));
        applyRecord(state, LogRecord.newBuilder().setOperatorAction(action));
    }
}
