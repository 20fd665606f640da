package dev.payoutdb.server.node.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/** The layout of a shard's state in the key-value store. */
final class StateTables {
    static final int FORMAT_VERSION = 4;

    /** Sorts after every table, so that it completes a snapshot. */
    static final byte[] HEADER_KEY = {'z'};

    static final char ACCOUNT_PREFIX = 'a';
    static final char CLAIM_PREFIX = 'c';
    static final char CONFLICT_PREFIX = 'd';
    static final char FAILED_PREFIX = 'f';
    static final char LEDGER_PREFIX = 'l';
    static final char PAYOUT_PREFIX = 'p';
    static final char MANIFEST_KEY_PREFIX = 'k';
    static final char MANIFEST_PREFIX = 'm';
    static final char PAY_RUN_PREFIX = 'r';
    static final char ACTION_PREFIX = 'x';
    static final char POSITION_INDEX_PREFIX = 'i';
    static final char CHANGE_INDEX_PREFIX = 'g';
    static final char CANCELLED_PREFIX = 'e';
    static final char DECLINED_PREFIX = 'h';
    static final char CREATION_TIME_PREFIX = 't';

    // Estimates of the heap that a changed row takes, with its key and without a body.
    private static final int ACCOUNT_BYTES = 200;
    private static final int CLAIM_BYTES = 150;
    private static final int PAYOUT_BYTES = 600;

    final RowTable<Account, byte[]> accounts;
    final RowTable<String, String> claims;
    final RowTable<StoredPayout.Builder, StoredPayout> payouts;
    final PositionIndex positions;

    /** The keys of pending payouts, by commit position. */
    final KeyIndex pending;

    /** The keys of payouts for which a receipt may still appear, by commit position. */
    final KeyIndex awaitingReceipt;

    /** The keys of failed payouts that need a replacement, by commit position. */
    final KeyIndex failed;

    /** The keys of payouts with an open conflict, by commit position. */
    final KeyIndex conflicts;

    final ChangeIndex changes;
    final HistoryIndexes historyIndexes;
    final PayRunTable payRuns;
    final ManifestTable manifests;
    final TotalSet owedTotals;
    final PositionTable<StoredBatch> batches;
    final PositionTable<StoredLedger> ledgers;
    final PositionTable<StoredOperatorAction> actions;
    final UnexplainedReceipts unexplainedReceipts;
    final StateHeader.Builder header;

    private final List<WriteBackTable> tables;

    StateTables(KeyValueStore store, String clusterId, int shard) {
        accounts = new RowTable<>(
                store,
                ACCOUNT_PREFIX,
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
                CLAIM_PREFIX,
                new RowTable.Codec<>(
                        Function.identity(),
                        Function.identity(),
                        StateTables::encodeString,
                        StateTables::decodeString,
                        _ -> CLAIM_BYTES));
        positions = new PositionIndex(store, POSITION_INDEX_PREFIX);
        ledgers = new PositionTable<>(
                store, LEDGER_PREFIX, StoredLedger::toByteArray, bytes -> Protos.parse(StoredLedger.parser(), bytes));
        pending = new KeyIndex(createKeyTable(store, 'o'));
        payouts = new RowTable<>(
                store,
                PAYOUT_PREFIX,
                new RowTable.Codec<>(
                        StoredPayout.Builder::build,
                        StoredPayout::toBuilder,
                        StoredPayout::toByteArray,
                        bytes -> Protos.parse(StoredPayout.parser(), bytes),
                        payout -> PAYOUT_BYTES
                                + payout.getBody().size()
                                + payout.getWithheldBody().size()));
        awaitingReceipt = new KeyIndex(createKeyTable(store, 'u'));
        actions = new PositionTable<>(
                store,
                ACTION_PREFIX,
                StoredOperatorAction::toByteArray,
                bytes -> Protos.parse(StoredOperatorAction.parser(), bytes));

        header = readHeader(store, clusterId, shard);
        owedTotals = new TotalSet(header.getOwedTotalsList());
        header.clearOwedTotals();
        unexplainedReceipts = new UnexplainedReceipts(store, 'v', 'w', header);
        failed = new KeyIndex(createKeyTable(store, FAILED_PREFIX));
        conflicts = new KeyIndex(createKeyTable(store, CONFLICT_PREFIX));
        changes = new ChangeIndex(positions, new PositionIndex(store, CHANGE_INDEX_PREFIX));
        historyIndexes = new HistoryIndexes(store);
        manifests = new ManifestTable(store, MANIFEST_KEY_PREFIX, MANIFEST_PREFIX);
        payRuns = new PayRunTable(store, PAY_RUN_PREFIX, 's', 'j');
        tables = Lists.newArrayList(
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
        tables.addAll(historyIndexes.getTables());
        tables.addAll(manifests.getTables());
        tables.addAll(payRuns.getTables());
    }

    /** Returns a table of idempotency keys by position. */
    static PositionTable<String> createKeyTable(KeyValueStore store, char prefix) {
        return new PositionTable<>(store, prefix, StateTables::encodeString, StateTables::decodeString);
    }

    private static StateHeader.Builder readHeader(KeyValueStore store, String clusterId, int shard) {
        byte[] stored = store.get(HEADER_KEY);
        if (stored == null) {
            return StateHeader.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setClusterId(clusterId)
                    .setShard(shard);
        }
        StateHeader header = Protos.parse(StateHeader.parser(), stored);
        checkState(
                header.getFormatVersion() == FORMAT_VERSION,
                "The state has format_version=%s, and this release reads %s",
                header.getFormatVersion(),
                FORMAT_VERSION);
        checkState(
                header.getClusterId().equals(clusterId) && header.getShard() == shard,
                "The state belongs to cluster_id=%s shard=%s, not to cluster_id=%s shard=%s",
                header.getClusterId(),
                header.getShard(),
                clusterId,
                shard);
        return header.toBuilder();
    }

    long getDirtyBytes() {
        long byteCount = 0;
        for (WriteBackTable table : tables) {
            byteCount += table.getDirtyBytes();
        }
        return byteCount;
    }

    void dropFrozenGeneration() {
        tables.forEach(WriteBackTable::dropFrozenGeneration);
    }

    /** Freezes all changes, and returns them. They are encoded as they are iterated, on any thread. */
    Iterable<Mutation> freezeGeneration() {
        List<Iterable<Mutation>> generations =
                tables.stream().map(WriteBackTable::freezeGeneration).toList();
        Mutation frozenHeader = new Mutation(
                HEADER_KEY,
                header.clone().addAllOwedTotals(owedTotals.toTotals()).build().toByteArray());
        return Iterables.concat(Iterables.concat(generations), List.of(frozenHeader));
    }

    private static byte[] encodeString(String value) {
        return value.getBytes(StandardCharsets.UTF_8);
    }

    private static String decodeString(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
