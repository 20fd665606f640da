package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.loseAndResolve;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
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

class PayoutResultMigrationTest {
    private static final List<String> KEYS =
            List.of("pending", "declined", "cancelled", "overruled", "late", "replacement");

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
    void givesTheStateThatApplyingTheSameLogGives() {
        KEYS.subList(0, 5).forEach(key -> applyPayout(state, key, ""));
        applyReceipt(state, "declined", true);
        loseAndResolve(state, "cancelled", PayoutState.CANCELLED);
        loseAndResolve(state, "late", PayoutState.CANCELLED);
        applyPayout(state, "replacement", "late");
        applyReceipt(state, "late", false);
        loseAndResolve(state, "overruled", PayoutState.DECLINED);
        List<Total> version1Totals =
                requireNonNull(state.findAccount("account")).getTotalsList();
        applyReceipt(state, "overruled", false);
        List<Object> expected = describeState(state);
        assertThat(state.getOwedTotals())
                .extracting(Total::getState)
                .containsExactly(PayoutState.PENDING, PayoutState.DECLINED, PayoutState.CANCELLED);
        assertThat(state.getHeader().getConflictCount()).isEqualTo(2);

        store.write(state.freezeGeneration());
        convertRowsToVersion1(version1Totals);
        // The second pass is that of a migration which a crash interrupted just before its header.
        for (int pass = 0; pass < 2; pass++) {
            StateHeader header = state.tables
                    .header
                    .clone()
                    .setFormatVersion(1)
                    .clearConflictCount()
                    .build();
            store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header.toByteArray())));
            assertThat(describeState(new ShardState(store, "cluster", 0))).isEqualTo(expected);
        }
    }

    private void convertRowsToVersion1(List<Total> accountTotals) {
        for (char prefix : List.of(StateLayout.FAILED_PREFIX, StateLayout.CONFLICT_PREFIX)) {
            StateLayout.convertRows(store, prefix, row -> List.of(new Mutation(row.key(), null)));
        }
        StoredAccount account = requireNonNull(state.findAccount("account")).toBuilder()
                .clearTotals()
                .addAllTotals(accountTotals)
                .build();
        StateLayout.convertRows(
                store, StateLayout.ACCOUNT_PREFIX, row -> List.of(new Mutation(row.key(), account.toByteArray())));
        StateLayout.convertRows(store, StateLayout.PAYOUT_PREFIX, row -> {
            StoredPayout.Builder payout = Protos.parse(StoredPayout.parser(), row.value()).toBuilder();
            if (payout.getResolvedState() == PayoutState.DECLINED) {
                payout.setState(PayoutState.DECLINED);
            }
            return List.of(new Mutation(
                    row.key(),
                    payout.clearResolvedState()
                            .clearConflictOpen()
                            .clearReplacesPaidPayout()
                            .build()
                            .toByteArray()));
        });
    }

    private static List<Object> describeState(ShardState state) {
        return List.of(
                KEYS.stream().map(state::getPayout).toList(),
                requireNonNull(state.findAccount("account")),
                state.getOwedTotals(),
                state.scanFailed(0, 10),
                state.scanConflicts(0, 10),
                state.getHeader().getConflictCount());
    }
}
