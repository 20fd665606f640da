package dev.payoutdb.server.node.state.transitions;

import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayRunAdoption;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.RequestRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;

/**
 * Applies the records that withdraw payouts. Whether a payout is still unsent is decided here, in log order, so either
 * its cancellation or its batch takes effect.
 */
final class CancellationTransitions {
    private static final int SCAN_LIMIT = 1_000;

    private final ShardState state;
    private final ShardRows rows;
    private final PayoutUpdater updater;

    CancellationTransitions(ShardState state, PayoutUpdater updater) {
        this.state = state;
        rows = updater.getRows();
        this.updater = updater;
    }

    void cancelPayRun(String payRunId, Attribution requester, RecordStamp stamp) {
        state.getPayRuns().cancelPayRun(payRunId, requester);
        state.getPayRuns().recordCancellationPosition(payRunId, stamp.position());
    }

    void cancelPayout(String idempotencyKey, Attribution requester, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(idempotencyKey);
        RequestRules.createCancellation(state, payout, requester)
                .ifPresent(event -> updater.applyEvent(payout, event, stamp));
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
        boolean followsWriteOff = PayoutRules.hasPredecessor(
                payout.getEvidence(), state::findPayoutView, PayoutOutcomes::isWrittenOffByOperator);
        if ((followsWriteOff || !state.defersCancellations())
                && (!PayoutRules.isProvenUnsent(payout) || state.isCancellable(payout))) {
            updater.applyEvent(payout, new PayoutEvent.PayRunCancelled(requester, followsWriteOff), stamp);
        }
    }

    /**
     * The rules before version 4 reported a member of an open batch as too late, and stopped it if the batch was unsent. Its row then
     * equals one that was reported as stopped. Only the corrected file shows whether its wage is paid, so an operator must review it.
     */
    void openConflictsOfEarlierStops(RecordStamp stamp) {
        if (state.getLedgers().getAll().stream().noneMatch(Ledger::isOfEarlierRules)) {
            return;
        }
        for (List<IndexEntry> page = scanCancelled(0);
                !page.isEmpty();
                page = scanCancelled(page.getLast().position())) {
            page.stream()
                    .map(entry -> state.getPayoutView(entry.idempotencyKey()))
                    .filter(this::mayHaveBeenReportedAsTooLate)
                    .forEach(payout -> updater.update(payout, stamp, row -> row.setConflictOpen(true)));
        }
    }

    private List<IndexEntry> scanCancelled(long afterPosition) {
        return state.getHistoryIndexes().scanState(PayoutState.CANCELLED, afterPosition, SCAN_LIMIT);
    }

    /** A payout that followed the cancellation was never in a batch. */
    private boolean mayHaveBeenReportedAsTooLate(StoredPayoutOrBuilder payout) {
        PayoutLifecycle lifecycle = PayoutLifecycle.from(payout);
        StoredPayRun run = state.getPayRuns().findPayRun(payout.getEvidence().getPayRunId());
        return run != null
                && payout.getCommitPosition() < run.getCancellationPosition()
                && Ledger.isOfEarlierRules(state.getLedgers().find(payout.getVersionEpoch()))
                && lifecycle.isCancelledUnsent()
                && lifecycle.isStoppedByPayRun();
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
            if (requester != null && PayoutRules.isProvenUnsent(payout)) {
                stopWithPayRun(payout, requester, stamp);
            }
        }
    }

    /** A write-off concerns the wage, so it also closes the last payout of the chain. */
    void writeOffPayout(String idempotencyKey, Attribution operator, RecordStamp stamp) {
        if (ReplacementRules.permitsWriteOff(state, state.getPayoutView(idempotencyKey))) {
            PayoutEvent writeOff = new PayoutEvent.WrittenOff(operator);
            updater.applyEvent(state.getPayoutView(idempotencyKey), writeOff, stamp);
            updater.applyEvent(
                    ReplacementRules.getLastOfChain(state, state.getPayoutView(idempotencyKey)), writeOff, stamp);
        }
    }
}
