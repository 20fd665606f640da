package dev.payoutdb.server.node.state.migration;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.payrun.ManifestTable;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the totals, counts and indexes of the payouts that are owed, withdrawn or in conflict from the payouts' rows, and the
 * sums of keys that show whether a run covers its manifest. It
 * follows the steps that convert those rows.
 */
final class AggregateMigration {
    private static final class Aggregates {
        final TotalSet owedTotals = new TotalSet(List.of());
        long conflictCount;
        long withdrawnCount;
        long stoppedCount;
        long duplicatePaymentCount;
        final StoredPayRun.Builder hashSums = StoredPayRun.newBuilder();

        void addPayout(StoredPayout payout, PayoutSummary summary) {
            summary.addIfOwed(owedTotals, payout.getEvidence(), 1);
            conflictCount += summary.hasOpenConflict() ? 1 : 0;
            withdrawnCount += summary.isWithdrawn() ? 1 : 0;
            stoppedCount += summary.isStopped() ? 1 : 0;
            PayRunTable.addKeyHash(hashSums, payout.getEvidence());
        }
    }

    private final Aggregates shardAggregates = new Aggregates();
    private final Map<String, Aggregates> aggregatesByPayRun = new HashMap<>();

    private AggregateMigration() {}

    static void recomputeAggregates(KeyValueStore store, StateHeader.Builder header) {
        AggregateMigration migration = new AggregateMigration();
        for (char prefix : List.of(StateLayout.FAILED_PREFIX, StateLayout.CONFLICT_PREFIX)) {
            StateLayout.convertRows(store, prefix, row -> List.of(new Mutation(row.key(), null)));
        }
        StateLayout.convertRows(
                store,
                StateLayout.PAYOUT_PREFIX,
                row -> migration.indexPayout(store, Protos.parse(StoredPayout.parser(), row.value())));
        StateLayout.convertRows(store, StateLayout.PAY_RUN_PREFIX, migration::convertPayRun);
        ManifestTable.countStoredKeys(store);
        header.clearOwedTotals()
                .addAllOwedTotals(migration.shardAggregates.owedTotals.toTotals())
                .setConflictCount(migration.shardAggregates.conflictCount);
    }

    private List<Mutation> indexPayout(KeyValueStore store, StoredPayout payout) {
        PayoutSummary summary = PayoutSummary.create(payout);
        shardAggregates.addPayout(payout, summary);
        Aggregates runAggregates =
                aggregatesByPayRun.computeIfAbsent(payout.getEvidence().getPayRunId(), _ -> new Aggregates());
        runAggregates.addPayout(payout, summary);
        if (payout.getState() == PayoutState.PAID
                && PayoutRules.hasPaidPredecessor(payout, key -> PayoutResultMigration.findPayout(store, key))) {
            runAggregates.duplicatePaymentCount++;
        }
        List<Mutation> mutations = new ArrayList<>();
        if (summary.needsReplacement()) {
            mutations.add(PayoutResultMigration.createIndexEntry(StateLayout.FAILED_PREFIX, payout));
        }
        if (summary.hasOpenConflict()) {
            mutations.add(PayoutResultMigration.createIndexEntry(StateLayout.CONFLICT_PREFIX, payout));
        }
        return mutations;
    }

    private List<Mutation> convertPayRun(Row row) {
        String payRunId = new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8);
        Aggregates aggregates = aggregatesByPayRun.getOrDefault(payRunId, new Aggregates());
        StoredPayRun converted = Protos.parse(StoredPayRun.parser(), row.value()).toBuilder()
                .clearOwedTotals()
                .addAllOwedTotals(aggregates.owedTotals.toTotals())
                .setConflictCount(aggregates.conflictCount)
                .setWithdrawnCount(aggregates.withdrawnCount)
                .setDuplicatePaymentCount(aggregates.duplicatePaymentCount)
                .setStoppedCount(aggregates.stoppedCount)
                .setOriginalKeyHashSum(aggregates.hashSums.getOriginalKeyHashSum())
                .setReplacementKeyHashSum(aggregates.hashSums.getReplacementKeyHashSum())
                .build();
        return List.of(new Mutation(row.key(), converted.toByteArray()));
    }
}
