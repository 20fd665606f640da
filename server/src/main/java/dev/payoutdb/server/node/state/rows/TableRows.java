package dev.payoutdb.server.node.state.rows;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Int64Value;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.HoldRelease;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.version.VersionGate;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.StateTables;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerRanges;
import dev.payoutdb.server.node.state.ledger.RecentTotals;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.Account;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.KeyIndex;
import dev.payoutdb.server.node.state.store.RecordStamp;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.TotalSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;

/** Writes rows to the tables of a key-value store. */
public final class TableRows implements ShardRows {

    /** Behind a longer backlog, a new payout will probably be written before it is sent. The collector would copy it twice until then. */
    private static final int MAX_SHORT_BACKLOG = 24_000;

    private final ShardState state;

    /** The rows that are unlikely to change soon, and are packed as soon as no rule holds them. */
    private final List<PayoutEvidence> finishedPayouts = new ArrayList<>();

    private boolean hasLongBacklog;

    public TableRows(ShardState state) {
        this.state = state;
    }

    @Override
    public void insertPayout(PayoutRow payout, boolean linksReplacement, RecordStamp stamp) {

        StateTables tables = state.tables;
        PayoutEvidence evidence = payout.getEvidence();
        Account account = tables.accounts.findForUpdate(evidence.getAccountId());
        if (account == null) {
            account = tables.accounts.add(evidence.getAccountId(), new Account());
        }
        payout.setCommit(stamp, account.addPayout(payout.getKeyBytes(), evidence, payout.getState(), stamp));
        payout.setVersion(stamp);
        openForUpdate(payout);
        tables.header.setPayoutCount(tables.header.getPayoutCount() + 1);
        countIfUnclaimed(payout, 1);
        tables.positions.append(stamp.position(), payout.getKeyBytes());
        PayRunRows.linkPayout(state, payout, linksReplacement);
        updateAggregates(PayoutSummary.ABSENT, payout, stamp);
        if (hasLongBacklog || state.isHeld(payout)) {
            finishedPayouts.add(evidence);
        }
    }

    @Override
    public void updatePayout(
            StoredPayoutOrBuilder current, RecordStamp stamp, FeedPolicy feed, Consumer<StoredPayout.Builder> change) {
        PayoutRow payout = openForUpdate(current);
        PayoutSummary before = payout.getSummary();
        int bodyBytes = payout.getBody().size();
        countIfUnclaimed(payout, -1);
        payout.editFields(change);
        state.tables.payouts.addDirtyBytes(Math.max(0, payout.getBody().size() - bodyBytes));
        countIfUnclaimed(payout, 1);
        addVersion(payout, before, stamp, feed);
    }

    @Override
    public void updateLifecycle(
            StoredPayoutOrBuilder current, RecordStamp stamp, FeedPolicy feed, PayoutLifecycle next) {
        PayoutRow payout = openForUpdate(current);
        PayoutSummary before = payout.getSummary();
        payout.setLifecycle(next);
        addVersion(payout, before, stamp, feed);
    }

    private void addVersion(PayoutRow payout, PayoutSummary before, RecordStamp stamp, FeedPolicy feed) {
        payout.setVersion(stamp);
        FeedEntry entry = feed.selectEntry(before, payout);
        if (entry != FeedEntry.NONE && payout.getChangePosition() != stamp.position()) {
            state.tables.changes.recordUpdate(payout.getKeyBytes(), stamp.position());
            if (entry == FeedEntry.SUPERSEDING) {
                payout.setChangePosition(stamp.position());
            }
        }
        PayoutEvidence evidence = payout.getEvidence();
        requireNonNull(state.tables.accounts.findForUpdate(evidence.getAccountId()), "A payout has no account")
                .movePayout(evidence, before.state(), payout.getState(), stamp);
        updateAggregates(before, payout, stamp);
        // An unresolved entry is about to change again, even if it has its receipt.
        if (!payout.getReceiptId().isEmpty() && !payout.getBody().isEmpty() && payout.getLedgersCount() == 0) {
            finishedPayouts.add(evidence);
        }
    }

    @Override
    public void forEachPayout(List<String> idempotencyKeys, boolean changesAccounts, ObjIntConsumer<PayoutRow> action) {
        for (int start = 0; start < idempotencyKeys.size(); start += GROUP_SIZE) {
            List<String> keys = new ArrayList<>(
                    idempotencyKeys.subList(start, Math.min(idempotencyKeys.size(), start + GROUP_SIZE)));
            touchPayouts(keys, changesAccounts);
            for (int index = 0; index < keys.size(); index++) {
                action.accept(state.getPayoutView(keys.get(index)), start + index);
            }
            packFinishedRows();
        }
    }

    private void touchPayouts(List<String> idempotencyKeys, boolean touchesAccounts) {
        List<PayoutRow> payouts = new ArrayList<>(idempotencyKeys.size());
        state.tables.payouts.touchRows(idempotencyKeys, payouts);
        if (touchesAccounts) {
            touchAccounts(PayoutRow.touchRows(payouts));
            PayoutRow.touchRecordBytes(payouts);
        } else {
            PayoutRow.touchFields(payouts);
        }
    }

    @Override
    public void prepareInsertions(List<PayoutRow> payouts) {
        packFinishedRows();
        hasLongBacklog = getHeader().getPendingCount() > MAX_SHORT_BACKLOG
                && getHeader().getPendingCount() - countBatchMembers() > MAX_SHORT_BACKLOG;
        touchAccounts(PayoutRow.touchRows(payouts));
    }

    private long countBatchMembers() {
        return state.openBatches.values().stream()
                .mapToLong(batch -> batch.getBatch().getIdempotencyKeysCount())
                .sum();
    }

    private void touchAccounts(List<String> accountIds) {
        List<Account> accounts = new ArrayList<>(accountIds.size());
        state.tables.accounts.touchRows(accountIds, accounts);
        Account.touchRows(accounts);
    }

    @Override
    public void finishChunk(LogChunk chunk) {
        packFinishedRows();
        state.getListeners().forEach(listener -> listener.onChunkApplied(chunk));
    }

    @Override
    public long getDirtyBytes() {
        return state.tables.getDirtyBytes();
    }

    private void packFinishedRows() {
        for (PayoutEvidence evidence : finishedPayouts) {
            state.tables.payouts.pack(evidence.getIdempotencyKey());
            state.tables.accounts.pack(evidence.getAccountId());
            state.tables.payRuns.packIfFinished(evidence.getPayRunId());
        }
        finishedPayouts.clear();
    }

    @Override
    public void releaseHold(HoldRelease.Part release, RecordStamp stamp) {
        List<PayoutRow> payouts = new ArrayList<>(release.getIdempotencyKeysCount());
        for (String key : release.getIdempotencyKeysList()) {
            PayoutRow payout = state.getPayoutView(key);
            if (payout.getEvidence().getHold().getId() == release.getHoldId() && state.isHeld(payout)) {
                HoldRows.countHeldPayout(state.tables, payout, -1);
                updateIndex(state.tables.pending, 1, payout);
                payouts.add(payout);
            }
        }
        HoldRows.advanceRelease(state.tables, release, stamp);
        getHeader().setPendingCount(getHeader().getPendingCount() + payouts.size());
        boolean addsVersions = VersionGate.VERSIONED_RELEASE.isOpen(getHeader().getRulesVersion());
        for (PayoutRow payout : payouts) {
            if (addsVersions) {
                addVersion(openForUpdate(payout), payout.getSummary(), stamp, (_, _) -> FeedEntry.ADDITIONAL);
                finishedPayouts.add(payout.getEvidence());
            } else {
                notifyListeners(payout, stamp);
            }
        }
    }

    @Override
    public void markResentAfterBound(StoredPayoutOrBuilder current) {
        openForUpdate(current).editFields(row -> row.setResentAfterBound(true));
    }

    @Override
    public void markResubmitted(StoredPayoutOrBuilder current) {
        countIfUnclaimed(current, -1);
        openForUpdate(current).editFields(row -> row.setResubmitted(true));
    }

    private void countIfUnclaimed(StoredPayoutOrBuilder payout, int change) {
        if (PayoutRules.isKnownOnlyFromReceipt(payout)
                && !Ledger.isOfEarlierRules(state.ledgers.find(payout.getCommitEpoch()))
                && !isPayRunImplied(payout)) {
            StateHeader.Builder header = state.tables.header;
            OriginTag.parse(payout.getEvidence().getOrigin())
                    .map(OriginTag::payRunHash)
                    .ifPresentOrElse(
                            hash -> state.tables.unclaimedCounts.add(
                                    hash, Int64Value.of(state.countUnclaimedPayouts(hash) + change)),
                            () -> header.setUnclaimedRebuiltCount(header.getUnclaimedRebuiltCount() + change));
        }
    }

    /** A reissue names no pay run, so only its original needs a claim. The rules before version 5 counted both. */
    private boolean isPayRunImplied(StoredPayoutOrBuilder rebuilt) {
        PayoutEvidence evidence = rebuilt.getEvidence();
        Ledger ledger = state.ledgers.find(rebuilt.getCommitEpoch());
        StoredPayoutOrBuilder original = state.findReplacedPayout(evidence);
        return ledger != null
                && ledger.getStart().getRulesVersion() >= 5
                && original != null
                && original.getCommitPosition() < rebuilt.getCommitPosition()
                && Reissues.isReissue(evidence.getIdempotencyKey(), evidence.getReplaces());
    }

    @Override
    public void updatePayoutWithoutVersion(
            StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        PayoutRow payout = openForUpdate(current);
        PayoutSummary before = payout.getSummary();
        payout.editFields(change);
        updateAggregates(before, payout, stamp);
    }

    @Override
    public void updateLifecycleWithoutVersion(StoredPayoutOrBuilder current, RecordStamp stamp, PayoutLifecycle next) {
        PayoutRow payout = openForUpdate(current);
        PayoutSummary before = payout.getSummary();
        payout.setLifecycle(next);
        updateAggregates(before, payout, stamp);
    }

    /** Returns the mutable row of {@code current}, which must be the payout's present row. */
    @CanIgnoreReturnValue
    private PayoutRow openForUpdate(StoredPayoutOrBuilder current) {
        PayoutRow row = (PayoutRow) current;
        return row.markOpen() ? state.tables.payouts.add(row.getEvidence().getIdempotencyKey(), row) : row;
    }

    private void updateAggregates(PayoutSummary before, PayoutRow payout, RecordStamp stamp) {
        PayoutSummary after = payout.getSummary();
        if (!after.equals(before)) {
            updateTotals(before, after, payout);
            updateIndexes(before, after, payout);
        }
        notifyListeners(payout, stamp);
    }

    private void notifyListeners(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        for (RowListener listener : state.getRowListeners()) {
            listener.onPayoutChanged(payout, stamp.position());
        }
    }

    private void updateTotals(PayoutSummary before, PayoutSummary after, PayoutRow payout) {
        state.ledgers.movePayout(payout, before, after);
        before.addIfOwed(state.tables.owedTotals, payout.getEvidence(), -1);
        after.addIfOwed(state.tables.owedTotals, payout.getEvidence(), 1);
        state.tables.payRuns.movePayout(payout, before, after);
        PayRunRows.recordPaidChange(
                state, payout, after.computeChange(before, summary -> summary.state() == PayoutState.PAID));
    }

    private void updateIndexes(PayoutSummary before, PayoutSummary after, PayoutRow payout) {
        StateTables tables = state.tables;
        int pendingChange = after.computeChange(before, summary -> summary.state() == PayoutState.PENDING);
        if (pendingChange != 0 && payout.getEvidence().hasHold() && state.isUnreleased(payout)) {
            HoldRows.countHeldPayout(tables, payout, pendingChange);
            pendingChange = 0;
        }
        int conflictChange = after.computeChange(before, PayoutSummary::hasOpenConflict);
        updateIndex(tables.pending, pendingChange, payout);
        updateIndex(tables.awaitingReceipt, after.computeChange(before, PayoutSummary::isAwaitingReceipt), payout);
        updateIndex(
                tables.submitted,
                after.computeChange(before, summary -> summary.state() == PayoutState.SUBMITTED),
                payout);
        updateIndex(tables.failed, after.computeChange(before, PayoutSummary::needsReplacement), payout);
        tables.historyIndexes.movePayout(payout, before.state());
        updateIndex(tables.conflicts, conflictChange, payout);
        StateHeader.Builder header = tables.header;
        header.setPendingCount(header.getPendingCount() + pendingChange);
        header.setConflictCount(header.getConflictCount() + conflictChange);
        header.setUncertainCount(header.getUncertainCount()
                + after.computeChange(before, summary -> summary.state() == PayoutState.UNCERTAIN));
        header.setUnresolvedCount(
                header.getUnresolvedCount() + after.computeChange(before, PayoutSummary::isOpenUnresolved));
        header.setOverdueCount(header.getOverdueCount() + after.computeChange(before, PayoutSummary::isOverdue));
        header.setRejectedCount(header.getRejectedCount() + after.computeChange(before, PayoutSummary::isRejected));
        header.setLateReceiptCount(
                header.getLateReceiptCount() + after.computeChange(before, PayoutSummary::hasLateReceipt));
    }

    private static void updateIndex(KeyIndex index, int change, StoredPayoutOrBuilder payout) {
        if (change > 0) {
            index.insert(payout.getCommitPosition(), payout.getEvidence().getIdempotencyKey());
        } else if (change < 0) {
            index.delete(payout.getCommitPosition());
        }
    }

    @Override
    public StateHeader.Builder getHeader() {
        return state.tables.header;
    }

    @Override
    public void insertClaim(String idempotencyKey, String accountId, RecordStamp stamp) {
        state.tables.claims.addPacked(idempotencyKey, accountId);
        for (RowListener listener : state.getRowListeners()) {
            listener.onClaimAdded(idempotencyKey, accountId, stamp.position());
        }
    }

    @Override
    public void addToPayRun(StoredPayoutOrBuilder payout) {
        state.tables.payRuns.adoptPayout(payout);
        PayRunRows.linkPayout(state, payout, true);
    }

    @Override
    public void addPosition(long position, String idempotencyKey) {
        state.tables.positions.append(position, StateLayout.encodeString(idempotencyKey));
    }

    @Override
    public void insertBatch(long position, StoredBatch batch) {
        state.openBatches.put(position, batch);
        state.tables.batches.insert(position, batch);
        state.getListeners().forEach(listener -> listener.onBatchOpened(position));
    }

    @Override
    public List<String> updateBatch(long position, UnaryOperator<StoredBatch.Builder> change) {
        StoredBatch batch = state.openBatches.get(position);
        if (batch == null) {
            return List.of();
        }
        StoredBatch changed = change.apply(batch.toBuilder()).build();
        state.openBatches.put(position, changed);
        state.tables.batches.put(position, changed);
        state.getListeners().forEach(listener -> listener.onBatchUpdated(position, changed));
        return batch.getBatch().getIdempotencyKeysList();
    }

    @Override
    public List<String> closeBatch(BatchOutcome outcome, List<PayoutRow> answered, RecordStamp stamp) {
        long batchPosition = outcome.getBatchPosition();
        StoredBatch batch = state.openBatches.remove(batchPosition);
        if (batch == null) {
            return List.of();
        }
        state.tables.batches.delete(batchPosition);
        for (StateListener listener : state.getListeners()) {
            listener.onBatchClosed(batch.getBatch(), outcome, answered, stamp.position());
        }
        return batch.getBatch().getIdempotencyKeysList();
    }

    @Override
    public void insertAction(OperatorAction action, RecordStamp stamp) {
        state.tables.actions.put(
                stamp.position(),
                StoredOperatorAction.newBuilder()
                        .setAction(action)
                        .setPosition(stamp.position())
                        .setTimestampMs(stamp.timestampMs())
                        .build());
    }

    /** Reads rows only where {@link RecentTotals} has no bucket that fits: at the ends of the range, and before this node's start. */
    @Override
    public long sumWholeRange(Ledger ledger, long afterPosition, int rowLimit) {
        long endPosition = ledger.getWholeThroughPosition();
        long position = afterPosition;
        int rowCount = 0;
        while (position < endPosition && rowCount < rowLimit) {
            long bucketEnd = Math.min(RecentTotals.getBucketEnd(position + 1), ledger.getEndPosition());
            TotalSet bucket = state.ledgers.recentTotals.findTotals(position + 1);
            if (bucket != null && position == RecentTotals.getBucketEnd(position) && bucketEnd <= endPosition) {
                ledger.totals.addAll(bucket);
            } else {
                rowCount += sumRows(ledger, position, Math.min(bucketEnd, endPosition));
            }
            position = Math.min(bucketEnd, endPosition);
        }
        return position;
    }

    /** Adds the payouts of {@code (afterPosition, endPosition]} to the totals, and returns the number of rows read. */
    private int sumRows(Ledger ledger, long afterPosition, long endPosition) {
        int rowCount = 0;
        List<IndexEntry> entries = state.scanPositions(afterPosition, endPosition, RecentTotals.BUCKET_POSITIONS);
        while (!entries.isEmpty()) {
            for (IndexEntry entry : entries) {
                StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
                if (payout.getCommitPosition() == entry.position()) {
                    ledger.totals.add(
                            payout.getEvidence(),
                            payout.getState(),
                            LedgerRanges.getEntryStatus(payout.getGapStatus()),
                            1);
                }
            }
            rowCount += entries.size();
            entries = state.scanPositions(entries.getLast().position(), endPosition, RecentTotals.BUCKET_POSITIONS);
        }
        return rowCount;
    }
}
