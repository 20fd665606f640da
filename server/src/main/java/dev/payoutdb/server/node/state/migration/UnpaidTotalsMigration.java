package dev.payoutdb.server.node.state.migration;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.payrun.UnpaidTotals;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives each pay run's {@link UnpaidTotals} from the payouts' rows. */
final class UnpaidTotalsMigration {
    private UnpaidTotalsMigration() {}

    static void sumUnpaidPayouts(KeyValueStore store) {
        Map<String, UnpaidTotals> totalsByPayRun = new HashMap<>();
        StateLayout.convertRows(store, StateLayout.PAYOUT_PREFIX, row -> {
            StoredPayout payout = Protos.parse(StoredPayout.parser(), row.value());
            if (payout.getState() != PayoutState.PAID) {
                totalsByPayRun
                        .computeIfAbsent(
                                payout.getEvidence().getPayRunId(),
                                _ -> new UnpaidTotals(StoredPayRun.getDefaultInstance()))
                        .addPayout(payout.getEvidence(), PayoutSummary.create(payout), 1);
            }
            return List.of();
        });
        StateLayout.convertRows(store, StateLayout.PAY_RUN_PREFIX, row -> {
            UnpaidTotals totals =
                    totalsByPayRun.get(new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8));
            if (totals == null) {
                return List.of();
            }
            StoredPayRun.Builder run = Protos.parse(StoredPayRun.parser(), row.value()).toBuilder();
            return List.of(
                    new Mutation(row.key(), totals.writeTotals(run).build().toByteArray()));
        });
    }
}
