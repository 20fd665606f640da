package dev.payoutdb.server.node.state.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The salvaged payouts, by key and in log order, and the pay runs that their sources show as cancelled. */
public final class SalvageTable {
    /** No idempotency key begins with it. */
    private static final String PAY_RUN_MARKER = "\0";

    private final RowTable<SalvageRow, SalvageRow> rows;
    private final PositionTable<String> keysByPosition;

    public SalvageTable(KeyValueStore store) {
        rows = new RowTable<>(store, StateLayout.SALVAGE_PREFIX, RowTable.Codec.createForMessage(SalvageRow.parser()));
        keysByPosition = StateLayout.createKeyTable(store, StateLayout.SALVAGE_INDEX_PREFIX);
    }

    public List<WriteBackTable> getTables() {
        return List.of(rows, keysByPosition);
    }

    /** Returns whether both move the same money. A payout that is rebuilt from its receipt may have another request hash. */
    public static boolean isSamePayment(PayoutEvidence first, PayoutEvidence second) {
        return first.getRequestHash().equals(second.getRequestHash())
                || (!first.getPaymentHash().isEmpty() && first.getPaymentHash().equals(second.getPaymentHash()));
    }

    public List<SalvageRow.Entry> listEntries(String idempotencyKey) {
        return requireNonNullElse(rows.find(idempotencyKey), SalvageRow.getDefaultInstance())
                .getEntriesList();
    }

    /** Returns the entry with the key and the payment of {@code evidence}. */
    public Optional<SalvageRow.Entry> findEntry(PayoutEvidence evidence) {
        return listEntries(evidence.getIdempotencyKey()).stream()
                .filter(entry -> isSamePayment(entry.getPayout().getEvidence(), evidence))
                .findFirst();
    }

    /** Returns the next entries in log order, and none only at the end. */
    public List<SalvageRow.Entry> scanEntries(long afterPosition, long throughPosition, int limit) {
        return keysByPosition
                .scan(afterPosition, Math.min(throughPosition, Long.MAX_VALUE - 1), limit)
                .entrySet()
                .stream()
                .flatMap(index ->
                        listEntries(index.getValue()).stream().filter(entry -> entry.getPosition() == index.getKey()))
                .toList();
    }

    /** Adds {@code entry}, or replaces the one with its position. */
    public void putEntry(SalvageRow.Entry entry) {
        String key = entry.getPayout().getEvidence().getIdempotencyKey();
        List<SalvageRow.Entry> entries = new ArrayList<>(listEntries(key));
        if (!entries.removeIf(other -> other.getPosition() == entry.getPosition())) {
            keysByPosition.insert(entry.getPosition(), key);
        }
        rows.addPacked(
                key,
                SalvageRow.newBuilder().addAllEntries(entries).addEntries(entry).build());
    }

    public boolean isPayRunCancelled(String payRunId) {
        return !payRunId.isEmpty() && rows.find(PAY_RUN_MARKER + payRunId) != null;
    }

    public void markPayRunCancelled(String payRunId) {
        rows.addPacked(
                PAY_RUN_MARKER + payRunId,
                SalvageRow.newBuilder()
                        .addEntries(SalvageRow.Entry.getDefaultInstance())
                        .build());
    }
}
