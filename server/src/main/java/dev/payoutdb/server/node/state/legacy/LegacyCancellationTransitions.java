package dev.payoutdb.server.node.state.legacy;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayRunAdoption;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Applies the records that withdraw payouts. Whether a payout is still unsent is decided here, in log order, so either
 * its cancellation or its batch takes effect.
 */
final class LegacyCancellationTransitions {
    private static final int SCAN_LIMIT = 1_000;

    private final ShardState state;
    private final LegacyShardRules rules;
    private final ShardRows rows;
    private final LegacyPayoutUpdater updater;

    LegacyCancellationTransitions(ShardState state, LegacyPayoutUpdater updater) {
        this.state = state;
        rules = new LegacyShardRules(state);
        rows = updater.getRows();
        this.updater = updater;
    }

    void cancelPayRun(String payRunId, Attribution requester, RecordStamp stamp) {
        state.getPayRuns().cancelPayRun(payRunId, requester);
        if (rules.usesRulesOfVersion5()) {
            state.getPayRuns().recordCancellationPosition(payRunId, stamp.position());
        }
    }

    /** Derives {@code cancellation_position}, which the rules before version 5 lack. */
    void deriveCancellationPositions() {
        readCancellationPositions().forEach(state.getPayRuns()::recordCancellationPosition);
    }

    void cancelPayout(String idempotencyKey, Attribution requester, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(idempotencyKey);
        if (rules.isCancellable(payout) && rules.defersCancellations()) {
            updater.update(payout, stamp, row -> row.setDeferredCancellation(requester));
        } else if (rules.isCancellable(payout)) {
            updater.update(
                    payout,
                    stamp,
                    row -> markCancelled(
                            row.setCancelledByKey(rules.usesRulesOfVersion4()).clearCancellationSuperseded(),
                            requester));
        } else if ((rules.usesRulesOfVersion4()
                        && LegacyPayoutRules.isCancelledUnsent(payout)
                        && !payout.hasCancelledBy())
                || (rules.usesRulesOfVersion5() && LegacyPayoutRules.isCancelledOnlyByPayRun(payout))) {
            // A replacement that was stopped automatically would be owed again after a return of its original,
            // and a corrected file would pay a payout that only its pay run has cancelled.
            updater.update(
                    payout,
                    stamp,
                    row -> row.setCancelledBy(requester).setCancelledByKey(true).clearCancellationSuperseded());
        }
    }

    /**
     * Derives the flags that the rules before version 4 lack. Their sweeps copied the pay run's attribution, and their
     * cancellations reported uncertain payouts as too late.
     */
    void markEarlierCancellations(RecordStamp stamp) {
        Map<String, Long> positionsByRunId = readCancellationPositions();
        Consumer<StoredPayoutOrBuilder> marker = payout -> markEarlierCancellation(payout, positionsByRunId, stamp);
        visitPayouts(after -> state.getHistoryIndexes().scanState(PayoutState.CANCELLED, after, SCAN_LIMIT), marker);
        visitPayouts(after -> state.scanAwaitingReceipt(after, SCAN_LIMIT), marker);
    }

    /** The cancellations before version 4 reported the members of open batches as too late, so these stay owed if they are unsent. */
    void markEarlierBatchMembers(RecordStamp stamp) {
        for (StoredBatch batch : state.getOpenBatches().values()) {
            for (String key : batch.getBatch().getIdempotencyKeysList()) {
                StoredPayoutOrBuilder payout = state.getPayoutView(key);
                if ((payout.getState() == PayoutState.PENDING || payout.getState() == PayoutState.UNCERTAIN)
                        && state.getPayRuns().findCancellation(payout.getEvidence()) != null) {
                    rows.updatePayoutWithoutVersion(payout, stamp, row -> row.setCancellationSuperseded(true));
                }
            }
        }
    }

    /** Returns the position of each cancelled pay run's first cancellation. */
    private Map<String, Long> readCancellationPositions() {
        Map<String, Long> positionsByRunId = new HashMap<>();
        long afterPosition = 0;
        Collection<StoredOperatorAction> page;
        do {
            page = state.scanActions(afterPosition, SCAN_LIMIT);
            for (StoredOperatorAction stored : page) {
                afterPosition = stored.getPosition();
                if (stored.getAction().hasCancelPayRunId()) {
                    positionsByRunId.putIfAbsent(stored.getAction().getCancelPayRunId(), afterPosition);
                }
            }
        } while (!page.isEmpty());
        return positionsByRunId;
    }

    private void visitPayouts(LongFunction<List<IndexEntry>> scanAfter, Consumer<StoredPayoutOrBuilder> visitor) {
        for (List<IndexEntry> entries = scanAfter.apply(0);
                !entries.isEmpty();
                entries = scanAfter.apply(entries.getLast().position())) {
            entries.forEach(entry -> visitor.accept(state.getPayoutView(entry.idempotencyKey())));
        }
    }

    private void markEarlierCancellation(
            StoredPayoutOrBuilder payout, Map<String, Long> positionsByRunId, RecordStamp stamp) {
        Attribution runCancellation = state.getPayRuns().findCancellation(payout.getEvidence());
        long cancellationPosition =
                positionsByRunId.getOrDefault(payout.getEvidence().getPayRunId(), 0L);
        if (payout.hasCancelledBy() && !payout.getCancelledBy().equals(runCancellation)) {
            rows.updatePayoutWithoutVersion(payout, stamp, row -> row.setCancelledByKey(true));
        } else if (runCancellation != null && wasReportedAsTooLate(payout, cancellationPosition)) {
            rows.updatePayoutWithoutVersion(payout, stamp, row -> row.setCancellationSuperseded(true));
        }
    }

    /** The rules before version 4 also accepted, and stopped, a later replacement of a declined or returned payout. */
    private boolean wasReportedAsTooLate(StoredPayoutOrBuilder payout, long cancellationPosition) {
        if (!payout.hasCancelledBy()) {
            return payout.getState() != PayoutState.CANCELLED || payout.getVersion() >= cancellationPosition;
        }
        StoredPayoutOrBuilder member = payout;
        while (member != null && member.getCommitPosition() > cancellationPosition && member.hasCancelledBy()) {
            member = state.findReplacedPayout(member.getEvidence());
        }
        return member != null && member.getState() == PayoutState.DECLINED && !member.hasWrittenOffBy();
    }

    void applySweep(PayRunSweep sweep, RecordStamp stamp) {
        for (String key : sweep.getIdempotencyKeysList()) {
            Attribution requester =
                    state.getPayRuns().findCancellation(state.getPayoutView(key).getEvidence());
            if (requester != null) {
                stopWithPayRun(state.getPayoutView(key), requester, stamp);
            }
        }
    }

    private void stopWithPayRun(StoredPayoutOrBuilder payout, Attribution requester, RecordStamp stamp) {
        // Release 0.4.0 accepted replacements of written-off payouts. Their wages are paid, and must not count as
        // stopped.
        boolean followsWriteOff = rules.usesRulesOfVersion4()
                && LegacyPayoutRules.hasPredecessor(
                        payout.getEvidence(), state::findPayoutView, StoredPayoutOrBuilder::hasWrittenOffBy);
        if (rules.defersCancellations() && !followsWriteOff) {
            return;
        }
        if (rules.isCancellable(payout)) {
            updater.update(
                    payout,
                    stamp,
                    row -> markCancelled(followsWriteOff ? row.setWrittenOffBy(requester) : row, requester));
        } else if (rules.usesRulesOfVersion4() && LegacyPayoutRules.isWrittenOffBySweep(payout)) {
            updater.update(
                    payout, stamp, row -> row.setWrittenOffBy(requester).setWrittenOffWithPayRun(!followsWriteOff));
        }
    }

    /** Puts payouts into their pay run, whose cancellation then covers and counts them. */
    void applyAdoption(PayRunAdoption adoption, RecordStamp stamp) {
        adoption.getResubmittedKeysList().forEach(key -> rows.markResubmitted(state.getPayoutView(key)));
        PayRunTable payRuns = state.getPayRuns();
        for (String key : adoption.getIdempotencyKeysList()) {
            if (!state.isPayRunUnknown(state.getPayoutView(key))) {
                continue;
            }
            updater.update(
                    state.getPayoutView(key),
                    stamp,
                    row -> row.setEvidence(row.getEvidence().toBuilder().setPayRunId(adoption.getPayRunId())));
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            PayoutEvidence evidence = payout.getEvidence();
            rows.addToPayRun(payout);
            Attribution requester = payRuns.findCancellation(evidence);
            if (requester != null && LegacyPayoutRules.isProvenUnsent(payout)) {
                stopWithPayRun(payout, requester, stamp);
            }
        }
    }

    void writeOffPayout(String idempotencyKey, Attribution operator, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(idempotencyKey);
        if (rules.usesRulesOfVersion4()
                ? rules.permitsWriteOff(payout)
                : LegacyPayoutRules.needsReplacement(payout) && !LegacyPayoutRules.isDisputed(payout)) {
            updater.update(payout, stamp, row -> markWrittenOff(row, operator));
            StoredPayoutOrBuilder last = ReplacementRules.getLastOfChain(state, state.getPayoutView(idempotencyKey));
            if (last.getState() == PayoutState.PENDING) {
                updater.update(last, stamp, row -> markCancelled(markWrittenOff(row, operator), operator));
            } else if (!LegacyPayoutRules.isWrittenOffByOperator(last)) {
                updater.update(last, stamp, row -> markWrittenOff(row, operator));
            }
        }
    }

    private static StoredPayout.Builder markWrittenOff(StoredPayout.Builder row, Attribution operator) {
        return row.setWrittenOffBy(operator).clearWrittenOffWithPayRun();
    }

    static void markCancelled(StoredPayout.Builder row, Attribution requester) {
        row.setState(PayoutState.CANCELLED).setCancelledBy(requester).setBatchPosition(0);
        if (row.hasDeferredCancellation()) {
            row.setCancelledBy(row.getDeferredCancellation())
                    .setCancelledByKey(true)
                    .clearCancellationSuperseded()
                    .clearDeferredCancellation();
        }
    }
}
