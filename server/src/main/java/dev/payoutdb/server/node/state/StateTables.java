package dev.payoutdb.server.node.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.Int64Value;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.server.node.state.ledger.SalvageTable;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payrun.HomeTable;
import dev.payoutdb.server.node.state.payrun.ManifestTable;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import dev.payoutdb.server.node.state.store.Account;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.node.state.store.HistoryIndexes;
import dev.payoutdb.server.node.state.store.KeyIndex;
import dev.payoutdb.server.node.state.store.PositionIndex;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.List;
import java.util.function.Function;

/** The tables of a shard's state. */
public final class StateTables {
    // Estimates of the heap that a changed row takes, with its key and without a body.
    private static final int ACCOUNT_BYTES = 200;
    private static final int CLAIM_BYTES = 150;
    private static final int PAYOUT_BYTES = 600;

    public final RowTable<Account, byte[]> accounts;
    public final RowTable<String, String> claims;
    public final RowTable<PayoutRow, byte[]> payouts;
    public final PositionIndex positions;

    /** The keys of pending payouts, by commit position. */
    public final KeyIndex pending;
    /** The keys of held payouts, by commit position. {@link #pending} omits them. */
    public final KeyIndex held;
    /** The pay runs of the holds that have a held payout, by the hold's ID. */
    public final KeyIndex holds;

    /** The keys of payouts for which a receipt may still appear, by commit position. */
    public final KeyIndex awaitingReceipt;

    /** The keys of submitted payouts, by commit position. */
    public final KeyIndex submitted;

    /** The keys of failed payouts that need a replacement, by commit position. */
    public final KeyIndex failed;

    /** The keys of payouts with an open conflict, by commit position. */
    public final KeyIndex conflicts;

    public final ChangeIndex changes;
    public final HistoryIndexes historyIndexes;
    public final PayRunTable payRuns;
    public final ManifestTable manifests;
    public final HomeTable home;
    public final TotalSet owedTotals;
    public final SalvageTable salvage;
    public final PositionTable<StoredBatch> batches;
    final PositionTable<StoredLedger> ledgers;
    public final PositionTable<StoredOperatorAction> actions;
    final UnexplainedReceipts unexplainedReceipts;

    /** The rebuilt payouts with an origin that nobody has submitted again, by the hash of their pay run. */
    public final RowTable<Int64Value, Int64Value> unclaimedCounts;

    public final StateHeader.Builder header;

    private final List<WriteBackTable> tables;

    StateTables(KeyValueStore store, String clusterId, int shard) {
        accounts = new RowTable<>(
                store,
                StateLayout.ACCOUNT_PREFIX,
                new RowTable.Codec<>(
                        Account::encodeRow,
                        Account::decodeRow,
                        Function.identity(),
                        Function.identity(),
                        _ -> ACCOUNT_BYTES));
        batches = new PositionTable<>(
                store, 'b', StoredBatch::toByteArray, bytes -> Protos.parse(StoredBatch.parser(), bytes));
        claims = new RowTable<>(
                store,
                StateLayout.CLAIM_PREFIX,
                new RowTable.Codec<>(
                        Function.identity(),
                        Function.identity(),
                        StateLayout::encodeString,
                        StateLayout::decodeString,
                        _ -> CLAIM_BYTES));
        positions = new PositionIndex(store, StateLayout.POSITION_INDEX_PREFIX);
        ledgers = new PositionTable<>(
                store,
                StateLayout.LEDGER_PREFIX,
                StoredLedger::toByteArray,
                bytes -> Protos.parse(StoredLedger.parser(), bytes));
        pending = new KeyIndex(StateLayout.createKeyTable(store, 'o'));
        payouts = new RowTable<>(
                store,
                StateLayout.PAYOUT_PREFIX,
                new RowTable.Codec<>(
                        PayoutRow::encodeRow,
                        PayoutRow::decodeRow,
                        Function.identity(),
                        Function.identity(),
                        payout -> PAYOUT_BYTES
                                + payout.getBody().size()
                                + payout.getWithheldBody().size()));
        awaitingReceipt = new KeyIndex(StateLayout.createKeyTable(store, 'u'));
        actions = new PositionTable<>(
                store,
                StateLayout.ACTION_PREFIX,
                StoredOperatorAction::toByteArray,
                bytes -> Protos.parse(StoredOperatorAction.parser(), bytes));

        header = readHeader(store, clusterId, shard);
        owedTotals = new TotalSet(header.getOwedTotalsList());
        header.clearOwedTotals();
        unexplainedReceipts = new UnexplainedReceipts(store, 'v', 'w', header);
        failed = new KeyIndex(StateLayout.createKeyTable(store, StateLayout.FAILED_PREFIX));
        conflicts = new KeyIndex(StateLayout.createKeyTable(store, StateLayout.CONFLICT_PREFIX));
        changes = new ChangeIndex(positions, new PositionIndex(store, StateLayout.CHANGE_INDEX_PREFIX));
        historyIndexes = new HistoryIndexes(store);
        manifests = new ManifestTable(store, StateLayout.MANIFEST_KEY_PREFIX, StateLayout.MANIFEST_PREFIX);
        payRuns = new PayRunTable(store, StateLayout.PAY_RUN_PREFIX, 's', 'j');
        unclaimedCounts = new RowTable<>(
                store, StateLayout.UNCLAIMED_COUNT_PREFIX, RowTable.Codec.createForMessage(Int64Value.parser()));
        tables = Lists.newArrayList(
                unclaimedCounts,
                failed.getTable(),
                conflicts.getTable(),
                changes.getTable(),
                accounts,
                batches,
                claims,
                positions,
                ledgers,
                pending.getTable(),
                payouts,
                awaitingReceipt.getTable(),
                unexplainedReceipts.getRowTable(),
                unexplainedReceipts.getIndexTable(),
                actions);
        salvage = new SalvageTable(store);
        tables.addAll(salvage.getTables());
        tables.addAll(historyIndexes.getTables());
        home = new HomeTable(store);
        tables.add(home);
        held = new KeyIndex(StateLayout.createKeyTable(store, StateLayout.HELD_PREFIX));
        holds = new KeyIndex(StateLayout.createKeyTable(store, StateLayout.HOLD_PREFIX));
        submitted = new KeyIndex(StateLayout.createKeyTable(store, StateLayout.SUBMITTED_PREFIX));
        tables.addAll(List.of(held, holds, submitted));
        tables.addAll(manifests.getTables());
        tables.addAll(payRuns.getTables());
    }

    private static StateHeader.Builder readHeader(KeyValueStore store, String clusterId, int shard) {
        byte[] stored = store.get(StateLayout.HEADER_KEY);
        if (stored == null) {
            return StateHeader.newBuilder()
                    .setFormatVersion(StateLayout.FORMAT_VERSION)
                    .setClusterId(clusterId)
                    .setShard(shard);
        }
        StateHeader header = Protos.parse(StateHeader.parser(), stored);
        checkState(
                header.getFormatVersion() == StateLayout.FORMAT_VERSION,
                "The state has format_version=%s, and this release reads %s",
                header.getFormatVersion(),
                StateLayout.FORMAT_VERSION);
        checkState(
                header.getClusterId().equals(clusterId) && header.getShard() == shard,
                "The state belongs to cluster_id=%s shard=%s, not to cluster_id=%s shard=%s",
                header.getClusterId(),
                header.getShard(),
                clusterId,
                shard);
        return header.toBuilder();
    }

    public long getDirtyBytes() {
        long byteCount = 0;
        for (WriteBackTable table : tables) {
            byteCount += table.getDirtyBytes();
        }
        return byteCount;
    }

    public void dropFrozenGeneration() {
        tables.forEach(WriteBackTable::dropFrozenGeneration);
    }

    /** Freezes all changes, and returns them. They are encoded as they are iterated, on any thread. */
    Iterable<Mutation> freezeGeneration() {
        List<Iterable<Mutation>> generations =
                tables.stream().map(WriteBackTable::freezeGeneration).toList();
        Mutation frozenHeader = new Mutation(
                StateLayout.HEADER_KEY,
                header.clone().addAllOwedTotals(owedTotals.toTotals()).build().toByteArray());
        return Iterables.concat(Iterables.concat(generations), List.of(frozenHeader));
    }
}
