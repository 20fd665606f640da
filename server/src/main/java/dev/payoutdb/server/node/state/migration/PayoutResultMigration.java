package dev.payoutdb.server.node.state.migration;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.ChainLink;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Separates the bank's result from an operator's record in the rows of format version 1, and derives the totals and the
 * indexes of the payouts that are owed or have a conflict.
 */
public final class PayoutResultMigration {
    private final KeyValueStore store;
    private final StateHeader.Builder header;
    private final TotalSet owedTotals = new TotalSet(List.of());

    private PayoutResultMigration(KeyValueStore store, StateHeader.Builder header) {
        this.store = store;
        this.header = header;
    }

    static void migrateResults(KeyValueStore store, StateHeader.Builder header) {
        PayoutResultMigration migration = new PayoutResultMigration(store, header);
        StateLayout.convertRows(
                store,
                StateLayout.ACTION_PREFIX,
                row -> migration.convertResolution(
                        Protos.parse(StoredOperatorAction.parser(), row.value()).getAction()));
        StateLayout.convertRows(
                store,
                StateLayout.PAYOUT_PREFIX,
                row -> migration.indexPayout(Protos.parse(StoredPayout.parser(), row.value())));
        header.addAllOwedTotals(migration.owedTotals.toTotals());
    }

    /** Copies the state that an operator recorded from the action log, because a late receipt may have overwritten it. */
    private List<Mutation> convertResolution(OperatorAction action) {
        Resolution resolution = action.getResolve();
        StoredPayout payout = action.hasResolve() ? findPayout(store, resolution.getIdempotencyKey()) : null;
        if (payout == null
                || payout.getResolvedState() != PayoutState.PAYOUT_STATE_UNSPECIFIED
                || !payout.hasResolvedBy()
                || !payout.getResolvedBy().equals(action.getAttribution())
                || !payout.getBankConfirmation().equals(resolution.getBankConfirmation())) {
            return List.of();
        }
        PayoutState recorded = payout.getLateReceipt() ? resolution.getState() : payout.getState();
        StoredPayout.Builder converted = payout.toBuilder().setResolvedState(recorded);
        List<Mutation> mutations = new ArrayList<>();
        if (payout.getLateReceipt() && recorded != PayoutState.CANCELLED) {
            // Version 1 kept the operator's state, although the receipt had the other result.
            converted.setState(payout.getState() == PayoutState.PAID ? PayoutState.DECLINED : PayoutState.PAID);
            mutations.addAll(moveInTotals(payout, converted.getState()));
        }
        converted.setConflictOpen(
                payout.getLateReceipt() && (recorded == PayoutState.PAID || converted.getState() == PayoutState.PAID));
        mutations.add(createMutation(converted.build()));
        // The next action may concern the same account or ledger, so this is written at once, and atomically.
        store.write(mutations);
        return List.of();
    }

    private List<Mutation> moveInTotals(StoredPayout payout, PayoutState newState) {
        BiFunction<List<Total>, GapStatus, List<Total>> mover = (stored, gapStatus) -> {
            TotalSet totals = new TotalSet(stored);
            totals.add(payout.getEvidence(), payout.getState(), gapStatus, -1);
            totals.add(payout.getEvidence(), newState, gapStatus, 1);
            return totals.toTotals();
        };
        byte[] accountKey = RowTable.encodeKey(
                StateLayout.ACCOUNT_PREFIX, payout.getEvidence().getAccountId());
        StoredAccount account = Protos.parse(StoredAccount.parser(), requireNonNull(store.get(accountKey)));
        List<Total> accountTotals = mover.apply(account.getTotalsList(), GapStatus.GAP_STATUS_UNSPECIFIED);
        List<Mutation> mutations = new ArrayList<>();
        mutations.add(new Mutation(
                accountKey,
                account.toBuilder()
                        .clearTotals()
                        .addAllTotals(accountTotals)
                        .build()
                        .toByteArray()));
        for (LedgerMembership membership : payout.getLedgersList()) {
            byte[] ledgerKey = PositionTable.encodeKey((byte) StateLayout.LEDGER_PREFIX, membership.getLedgerEpoch());
            StoredLedger ledger = Protos.parse(StoredLedger.parser(), requireNonNull(store.get(ledgerKey)));
            List<Total> ledgerTotals = mover.apply(ledger.getTotalsList(), payout.getGapStatus());
            mutations.add(new Mutation(
                    ledgerKey,
                    ledger.toBuilder()
                            .clearTotals()
                            .addAllTotals(ledgerTotals)
                            .build()
                            .toByteArray()));
        }
        return mutations;
    }

    private List<Mutation> indexPayout(StoredPayout stored) {
        List<Mutation> mutations = new ArrayList<>();
        StoredPayout payout = stored;
        if (PayoutRules.classifyEarlierPayment(stored.getEvidence(), key -> findPayout(store, key))
                != ChainLink.EarlierPayment.NONE) {
            payout = stored.toBuilder().setReplacesPaidPayout(true).build();
            mutations.add(createMutation(payout));
        }
        PayoutSummary summary = PayoutSummary.create(payout);
        summary.addIfOwed(owedTotals, payout.getEvidence(), 1);
        if (summary.needsReplacement()) {
            mutations.add(createIndexEntry(StateLayout.FAILED_PREFIX, payout));
        }
        if (summary.hasOpenConflict()) {
            mutations.add(createIndexEntry(StateLayout.CONFLICT_PREFIX, payout));
            header.setConflictCount(header.getConflictCount() + 1);
        }
        return mutations;
    }

    static @Nullable StoredPayout findPayout(KeyValueStore store, String idempotencyKey) {
        byte[] stored = store.get(RowTable.encodeKey(StateLayout.PAYOUT_PREFIX, idempotencyKey));
        return stored == null ? null : Protos.parse(StoredPayout.parser(), stored);
    }

    public static Mutation createMutation(StoredPayout payout) {
        return new Mutation(
                RowTable.encodeKey(
                        StateLayout.PAYOUT_PREFIX, payout.getEvidence().getIdempotencyKey()),
                payout.toByteArray());
    }

    static Mutation createIndexEntry(char prefix, StoredPayout payout) {
        return new Mutation(
                PositionTable.encodeKey((byte) prefix, payout.getCommitPosition()),
                payout.getEvidence().getIdempotencyKeyBytes().toByteArray());
    }

    /** Derives {@code replaces_disputed_payout}, which the rows of format version 3 lack. */
    static void markDisputedChains(KeyValueStore store) {
        StateLayout.convertRows(store, StateLayout.PAYOUT_PREFIX, row -> {
            StoredPayout payout = Protos.parse(StoredPayout.parser(), row.value());
            return payout.getReplacesPaidPayout()
                            && PayoutRules.classifyEarlierPayment(payout.getEvidence(), key -> findPayout(store, key))
                                    == ChainLink.EarlierPayment.DISPUTED
                    ? List.of(createMutation(
                            payout.toBuilder().setReplacesDisputedPayout(true).build()))
                    : List.of();
        });
    }
}
