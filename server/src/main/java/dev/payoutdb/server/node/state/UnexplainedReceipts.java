package dev.payoutdb.server.node.state;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.OtherSystems;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogProgress;
import dev.payoutdb.core.proto.ReceiptLogState;
import dev.payoutdb.core.proto.ReceiptLogStateOrBuilder;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredUnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceiptRow;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** The receipts that no batch explains, by key and in the order found, and how far the provider's log has been read. */
public final class UnexplainedReceipts {
    /** Bounds a row. One finding already stops its key, and {@code audit} lists every receipt. */
    private static final int MAX_ENTRIES_PER_KEY = 16;

    private static final int ENTRY_BYTES = 600;

    private final RowTable<UnexplainedReceiptRow, UnexplainedReceiptRow> rows;
    private final PositionTable<String> rowKeysBySequence;
    private final StateHeader.Builder header;

    UnexplainedReceipts(KeyValueStore store, char rowPrefix, char indexPrefix, StateHeader.Builder header) {
        this.header = header;
        rows = new RowTable<>(
                store,
                rowPrefix,
                new RowTable.Codec<>(
                        Function.identity(),
                        Function.identity(),
                        UnexplainedReceiptRow::toByteArray,
                        bytes -> Protos.parse(UnexplainedReceiptRow.parser(), bytes),
                        row -> row.getEntriesCount() * ENTRY_BYTES));
        rowKeysBySequence = new PositionTable<>(
                store,
                indexPrefix,
                key -> key.getBytes(StandardCharsets.UTF_8),
                bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    WriteBackTable getRowTable() {
        return rows;
    }

    WriteBackTable getIndexTable() {
        return rowKeysBySequence;
    }

    /** Returns the findings of {@code idempotencyKey}, oldest first. A shard without any reads nothing. */
    public List<UnexplainedReceipt> findByKey(String idempotencyKey) {
        return getState().getRowCount() == 0
                ? List.of()
                : readRow(idempotencyKey).getEntriesList().stream()
                        .map(StoredUnexplainedReceipt::getFinding)
                        .toList();
    }

    /** Returns whether a record of {@code finding} would add nothing. */
    public boolean contains(UnexplainedReceipt finding) {
        List<UnexplainedReceipt> stored = findByKey(getRowKey(finding));
        return stored.size() >= MAX_ENTRIES_PER_KEY
                || stored.stream()
                        .anyMatch(other -> isSameEntry(other.getReceipt(), finding.getReceipt())
                                && (isMatchedReturn(other) || !isMatchedReturn(finding)));
    }

    public static boolean isMatchedReturn(UnexplainedReceipt finding) {
        return finding.getKind() == UnexplainedReceipt.Kind.MATCHED_RETURN;
    }

    /** A bank may log a later result under the payment's own ID. The rules before version 4 dropped that. */
    private boolean isSameEntry(Receipt first, Receipt second) {
        return first.getReceiptId().equals(second.getReceiptId())
                && (header.getRulesVersion() < 4
                        || (first.getDeclined() == second.getDeclined()
                                && first.getSubmitted() == second.getSubmitted()
                                && first.getMayBeReturn() == second.getMayBeReturn()
                                && first.getUnknownResult().equals(second.getUnknownResult())
                                && first.getReturnedReceiptId().equals(second.getReturnedReceiptId())));
    }

    /** Returns the next findings that raised an alarm, and none only at the end. */
    public List<StoredUnexplainedReceipt> scanFindings(long afterSequence, int limit) {
        return rowKeysBySequence.scan(afterSequence, limit).entrySet().stream()
                .flatMap(indexEntry -> readRow(indexEntry.getValue()).getEntriesList().stream()
                        .filter(entry -> entry.getSequence() == indexEntry.getKey()))
                .toList();
    }

    /** Returns the wall-clock time of the last finding that raised an alarm. */
    public OptionalLong findLastAlarmTimeMs() {
        return scanFindings(Math.max(0, getState().getLastSequence() - 1), 1).stream()
                .mapToLong(StoredUnexplainedReceipt::getFoundAtMs)
                .max();
    }

    /** Returns the next keys that have findings, and fewer than {@code limit} only at the end. */
    public List<String> scanKeys(String afterKey, int limit) {
        return rows.scanKeys("", afterKey, limit);
    }

    /** Counts the findings that no operator has accepted. */
    public long countUnaccepted() {
        return getState().getLastSequence()
                - getState().getAcceptedSequence()
                - getState().getMatchedReturnCount();
    }

    /** Counts those of {@link #countUnaccepted} that are receipts of payouts, which the bank does not show. */
    public long countUnacceptedMissing() {
        return getState().getMissingCount();
    }

    private static boolean isMissing(UnexplainedReceipt finding) {
        return finding.getKind() == UnexplainedReceipt.Kind.MISSING;
    }

    /** Returns whether {@code idempotencyKey} is known to be used by someone else than this cluster. */
    public boolean isForeignKey(String idempotencyKey) {
        return belongsToOtherSystem(idempotencyKey)
                || findByKey(idempotencyKey).stream()
                        .anyMatch(finding -> finding.getKind() != UnexplainedReceipt.Kind.UNKNOWN_REPLACEMENT);
    }

    /** As {@link #isForeignKey}, but ignores returns, because the receipt of a lost payout can appear after its return. */
    public boolean hasForeignArrival(String idempotencyKey) {
        return belongsToOtherSystem(idempotencyKey)
                || findByKey(idempotencyKey).stream()
                        .anyMatch(finding -> finding.getKind() != UnexplainedReceipt.Kind.UNKNOWN_REPLACEMENT
                                && finding.getReceipt().getReturnedReceiptId().isEmpty());
    }

    public boolean belongsToOtherSystem(String idempotencyKey) {
        return getState().getOtherSystems().getKeyPrefixesList().stream().anyMatch(idempotencyKey::startsWith);
    }

    /** Returns how far the log of {@code provider} has been read, which is its start if it never was. */
    public ReceiptLogProgress getProgress(String provider) {
        return getState().getProgressList().stream()
                .filter(progress -> progress.getProvider().equals(provider))
                .findFirst()
                .orElseGet(() ->
                        ReceiptLogProgress.newBuilder().setProvider(provider).build());
    }

    /** Returns whether a provider's log has ever been read to its end. */
    public boolean hasReachedEnd() {
        return getState().getProgressList().stream().anyMatch(ReceiptLogProgress::getHasReachedEnd);
    }

    public ReceiptLogStateOrBuilder getState() {
        return header.getReceiptLogOrBuilder();
    }

    /** Stores {@code finding}, and returns whether it is new. */
    public boolean addFinding(UnexplainedReceipt finding, long timestampMs) {
        if (contains(finding)) {
            return false;
        }
        String rowKey = getRowKey(finding);
        UnexplainedReceiptRow row = readRow(rowKey);
        ReceiptLogState.Builder state = header.getReceiptLogBuilder();
        StoredUnexplainedReceipt.Builder entry =
                StoredUnexplainedReceipt.newBuilder().setFinding(finding).setFoundAtMs(timestampMs);
        if (raisesAlarm(finding, row)) {
            state.setLastSequence(state.getLastSequence() + 1);
            entry.setSequence(state.getLastSequence());
            rowKeysBySequence.insert(entry.getSequence(), rowKey);
            state.setMissingCount(state.getMissingCount() + (isMissing(finding) ? 1 : 0));
        }
        state.setRowCount(state.getRowCount() + (row.getEntriesCount() == 0 ? 1 : 0));
        int withdrawnIndex = Iterables.indexOf(
                row.getEntriesList(), other -> isSameEntry(other.getFinding().getReceipt(), finding.getReceipt()));
        if (withdrawnIndex < 0) {
            rows.add(rowKey, row.toBuilder().addEntries(entry).build());
        } else {
            StoredUnexplainedReceipt withdrawn = row.getEntries(withdrawnIndex);
            if (withdrawn.getSequence() > state.getAcceptedSequence()) {
                state.setMatchedReturnCount(state.getMatchedReturnCount() + 1);
            }
            rows.add(
                    rowKey,
                    row.toBuilder()
                            .setEntries(withdrawnIndex, withdrawn.toBuilder().setFinding(finding))
                            .build());
        }
        rows.pack(rowKey);
        return true;
    }

    /** A declared system's payment is expected. A result, a return or a replaced key belongs to another finding. */
    private boolean raisesAlarm(UnexplainedReceipt finding, UnexplainedReceiptRow row) {
        boolean isReturnOfFinding = row.getEntriesCount() > 0
                && !finding.getReceipt().getReturnedReceiptId().isEmpty();
        boolean isResultOfFinding = row.getEntriesList().stream()
                .map(entry -> entry.getFinding().getReceipt())
                .anyMatch(other ->
                        other.getReceiptId().equals(finding.getReceipt().getReceiptId())
                                && other.getSubmitted() != finding.getReceipt().getSubmitted());
        return !isReturnOfFinding
                && !isResultOfFinding
                && !isMatchedReturn(finding)
                && finding.getKind() != UnexplainedReceipt.Kind.UNKNOWN_REPLACEMENT
                && (isMissing(finding) || !belongsToOtherSystem(finding.getIdempotencyKey()));
    }

    public void acceptThrough(long sequence) {
        ReceiptLogState.Builder state = header.getReceiptLogBuilder();
        long endSequence = Math.clamp(sequence, state.getAcceptedSequence(), state.getLastSequence());
        if (endSequence == state.getLastSequence()) {
            state.clearMatchedReturnCount().clearMissingCount();
        }
        while (state.getMatchedReturnCount() + state.getMissingCount() > 0
                && state.getAcceptedSequence() < endSequence) {
            StoredUnexplainedReceipt next =
                    scanFindings(state.getAcceptedSequence(), 1).getFirst();
            state.setAcceptedSequence(next.getSequence())
                    .setMissingCount(state.getMissingCount() - (isMissing(next.getFinding()) ? 1 : 0))
                    .setMatchedReturnCount(
                            state.getMatchedReturnCount() - (isMatchedReturn(next.getFinding()) ? 1 : 0));
        }
        state.setAcceptedSequence(endSequence);
    }

    public void setOtherSystems(OtherSystems otherSystems) {
        header.getReceiptLogBuilder().setOtherSystems(otherSystems);
    }

    public void setProgress(ReceiptLogProgress progress) {
        ReceiptLogState.Builder state = header.getReceiptLogBuilder();
        int index = state.getProgressList().indexOf(getProgress(progress.getProvider()));
        if (index < 0) {
            state.addProgress(progress);
        } else {
            state.setProgress(index, progress);
        }
    }

    private UnexplainedReceiptRow readRow(String rowKey) {
        UnexplainedReceiptRow row = rows.find(rowKey);
        return row == null ? UnexplainedReceiptRow.getDefaultInstance() : row;
    }

    /** A finding that stops no key is stored behind a character that no idempotency key has. */
    private static String getRowKey(UnexplainedReceipt finding) {
        if (!finding.getIdempotencyKey().isEmpty()) {
            return finding.getIdempotencyKey();
        }
        Receipt receipt = finding.getReceipt();
        if (isMissing(finding)) {
            return "\1" + receipt.getIdempotencyKey();
        }
        return receipt.getKeylessOrdinal() == 0
                ? "\0" + receipt.getReceiptId()
                : "\0" + receipt.getKeylessProvider() + "\0" + receipt.getKeylessOrdinal();
    }
}
