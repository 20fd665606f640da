package dev.payoutdb.server.node.state.transitions;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.DetachedReplacements;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.StateTables;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.Account;
import dev.payoutdb.server.node.state.store.KeyIndex;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The one path by which a payout's row changes. It keeps the account, the ledgers and the indexes in step. */
final class PayoutUpdater {

    private final ShardState state;
    private final List<PayoutEvidence> finishedPayouts = new ArrayList<>();

    PayoutUpdater(ShardState state) {
        this.state = state;
    }

    void insert(StoredPayout.Builder payout, RecordStamp stamp) {
        StateTables tables = state.tables;
        PayoutEvidence evidence = payout.getEvidence();
        if (state.ledgers.isWithheld(evidence.getIdempotencyKey())
                && !state.ledgers.isOfFormatVersion1(payout.setCommitEpoch(stamp.epoch()))) {
            DetachedReplacements.findReplacementKey(state, evidence).ifPresent(payout::setReplacedBy);
        }
        Account account = tables.accounts.findForUpdate(evidence.getAccountId());
        if (account == null) {
            account = tables.accounts.add(evidence.getAccountId(), new Account());
        }
        payout.setCommitEpoch(stamp.epoch())
                .setCommitPosition(stamp.position())
                .setCreatedAtMs(stamp.timestampMs())
                .setPreviousKey(account.getNewestKey());
        setVersion(payout, stamp);
        account.addPayout(evidence, payout.getState(), stamp);
        tables.payouts.add(evidence.getIdempotencyKey(), payout);
        tables.header.setPayoutCount(tables.header.getPayoutCount() + 1);
        countIfUnclaimed(payout, 1);
        tables.positions.append(stamp.position(), evidence.getIdempotencyKey());
        PayRunRows.linkPayout(state, payout, state.usesRulesOfVersion4());
        updateAggregates(PayoutSummary.ABSENT, payout, stamp);
    }

    /** Applies {@code change} to fields that clients see, which gives the payout and its account a new version. */
    void update(StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        StoredPayout.Builder payout = openForUpdate(current);
        PayoutSummary before = PayoutSummary.create(payout);
        boolean wasOwed = before.isOwed() && (state.usesRulesOfVersion4() || !PayoutOutcomes.isDisputed(payout));
        boolean wasPaid = mayWageBePaid(payout);
        countIfUnclaimed(payout, -1);
        change.accept(payout);
        countIfUnclaimed(payout, 1);
        if ((wasPaid || mayWageBePaid(payout))
                && state.usesRulesOfVersion4()
                && (before.isStopped() || isClosableByPayRun(payout))) {
            // A wage that was too late is left out of the corrected file, so it is owed again if it fails.
            payout.setCancellationSuperseded(true);
            if (payout.getWrittenOffWithPayRun()) {
                payout.clearWrittenOffBy().clearWrittenOffWithPayRun();
            }
        }
        setVersion(payout, stamp);
        // A failover changes no payout's result, and must not pay for an entry for each payout of its gap.
        if (before.gapStatus() == payout.getGapStatus() && before.ledgerCount() == payout.getLedgersCount()) {
            // If a forced failover loses this change, readers return only to the payouts that are owed. And nodes
            // migrated
            // from format version 1 at different positions, so they have different entries for its payouts.
            boolean supersedesEntries = wasOwed && !state.ledgers.isOfFormatVersion1(payout);
            state.tables.changes.recordUpdate(payout, stamp.position(), supersedesEntries);
        } else if (before.gapStatus() == GapStatus.UNRESOLVED
                && payout.getGapStatus() != GapStatus.UNRESOLVED
                && state.usesRulesOfVersion4()) {
            // A reader may hold the row without its body.
            state.tables.changes.recordUpdate(payout, stamp.position(), false);
        }

        PayoutEvidence evidence = payout.getEvidence();
        requireNonNull(state.tables.accounts.findForUpdate(evidence.getAccountId()), "A payout has no account")
                .movePayout(evidence, before.state(), payout.getState(), stamp);
        state.tables.payouts.addDirtyBytes(Math.max(0, payout.getBody().size() - before.bodyBytes()));
        updateAggregates(before, payout, stamp);
        // An unresolved entry is about to change again, even if it has its receipt.
        if (!payout.getReceiptId().isEmpty() && !payout.getBody().isEmpty() && payout.getLedgersCount() == 0) {
            finishedPayouts.add(evidence);
        }
    }

    private static boolean mayWageBePaid(StoredPayoutOrBuilder payout) {
        return payout.getReplacesPaidPayout() || PayoutOutcomes.mayBePaid(payout);
    }

    /** Returns whether the cancellation of its pay run has closed {@code payout}, or one that a restore has lost could. */
    private boolean isClosableByPayRun(StoredPayoutOrBuilder payout) {
        return payout.hasCancelledBy()
                ? (!payout.getCancelledByKey() && state.tables.payRuns.findCancellation(payout.getEvidence()) != null)
                : payout.hasResolvedBy();
    }

    /** Packs the rows that are unlikely to change again. The caller must hold no mutable row. */
    void packFinishedPayouts() {
        for (PayoutEvidence evidence : finishedPayouts) {
            state.tables.payouts.pack(evidence.getIdempotencyKey());
            state.tables.accounts.pack(evidence.getAccountId());
        }
        finishedPayouts.clear();
    }

    /** Moves a payout into a batch, or out of one with {@code batchPosition} 0. Clients see no change. */
    void setBatchPosition(StoredPayoutOrBuilder current, long batchPosition, RecordStamp stamp) {
        StoredPayout.Builder payout = openForUpdate(current);
        PayoutSummary before = PayoutSummary.create(payout);
        updateAggregates(before, payout.setBatchPosition(batchPosition), stamp);
    }

    /** Sets a field that clients do not see, and so keeps the version. */
    void markResentAfterBound(StoredPayoutOrBuilder current) {
        openForUpdate(current).setResentAfterBound(true);
    }

    /** Sets a field that clients do not see, and so keeps the version. */
    void markResubmitted(StoredPayoutOrBuilder current) {
        countIfUnclaimed(current, -1);
        openForUpdate(current).setResubmitted(true);
    }

    private void countIfUnclaimed(StoredPayoutOrBuilder payout, int change) {
        if (PayoutRules.isKnownOnlyFromReceipt(payout)
                && !Ledger.isOfEarlierRules(state.ledgers.find(payout.getCommitEpoch()))
                && !isPayRunImplied(payout)) {
            StateHeader.Builder header = state.tables.header;
            header.setUnclaimedRebuiltCount(header.getUnclaimedRebuiltCount() + change);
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

    /** Applies {@code change} to fields that a migration sets without a new version, on which all nodes must agree. */
    void updateWithoutVersion(StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        StoredPayout.Builder payout = openForUpdate(current);
        PayoutSummary before = PayoutSummary.create(payout);
        change.accept(payout);
        updateAggregates(before, payout, stamp);
    }

    /** Lists {@code payout}, whose pay run is cancelled, in its account's row, so that later payouts cannot hide it from a corrected file. */
    void addCancelledRunKey(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        requireNonNull(state.tables.accounts.findForUpdate(evidence.getAccountId()), "A payout has no account")
                .addCancelledRunKey(evidence.getIdempotencyKey());
        state.tables.accounts.pack(evidence.getAccountId());
        state.getListeners().forEach(listener -> listener.onAccountChanged(evidence.getAccountId(), stamp.position()));
        notifyListeners(payout, stamp);
    }

    /** Returns the mutable row of {@code current}, which must be the payout's present row. */
    private StoredPayout.Builder openForUpdate(StoredPayoutOrBuilder current) {
        return current instanceof StoredPayout clean
                ? state.tables.payouts.add(clean.getEvidence().getIdempotencyKey(), clean.toBuilder())
                : (StoredPayout.Builder) current;
    }

    private static void setVersion(StoredPayout.Builder payout, RecordStamp stamp) {
        payout.setVersionEpoch(stamp.epoch())
                .setVersion(stamp.position())
                .setUpdatedAtMs(Math.max(payout.getUpdatedAtMs(), stamp.timestampMs()));
    }

    private void updateAggregates(PayoutSummary before, StoredPayout.Builder payout, RecordStamp stamp) {
        PayoutSummary after = PayoutSummary.create(payout);
        if (!after.equals(before)) {
            updateTotals(before, after, payout);
            updateIndexes(before, after, payout);
        }
        notifyListeners(payout, stamp);
    }

    private void notifyListeners(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        for (StateListener listener : state.getListeners()) {
            listener.onPayoutChanged(payout, stamp.position());
        }
    }

    private void updateTotals(PayoutSummary before, PayoutSummary after, StoredPayout.Builder payout) {
        state.ledgers.movePayout(payout, before, after);
        before.addIfOwed(state.tables.owedTotals, payout.getEvidence(), -1);
        after.addIfOwed(state.tables.owedTotals, payout.getEvidence(), 1);
        state.tables.payRuns.movePayout(payout, before, after);
        PayRunRows.recordPaidChange(
                state, payout, after.computeChange(before, summary -> summary.state() == PayoutState.PAID));
    }

    private void updateIndexes(PayoutSummary before, PayoutSummary after, StoredPayout.Builder payout) {
        StateTables tables = state.tables;
        int pendingChange = after.computeChange(before, summary -> summary.state() == PayoutState.PENDING);
        int conflictChange = after.computeChange(before, PayoutSummary::hasOpenConflict);
        updateIndex(tables.pending, pendingChange, payout);
        updateIndex(tables.awaitingReceipt, after.computeChange(before, PayoutSummary::isAwaitingReceipt), payout);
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
}
