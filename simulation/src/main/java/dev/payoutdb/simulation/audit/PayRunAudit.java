package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.IndexEntry;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.history.PayoutChange;
import dev.payoutdb.simulation.history.ShardHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recomputes a node's pay run totals, owed totals and their indexes from the payouts that the primary lists. */
final class PayRunAudit {
    private PayRunAudit() {}

    static Set<String> computeOwedKeys(List<StoredPayout> payouts, ShardHistory history) {
        Map<String, StoredPayout> payoutsByKey = payouts.stream()
                .collect(Collectors.toMap(payout -> payout.getEvidence().getIdempotencyKey(), payout -> payout));
        List<PayoutChange> changes = history.listPayoutChanges();
        return payouts.stream()
                .filter(payout -> isOwed(payout, payoutsByKey, history, changes))
                .map(payout -> payout.getEvidence().getIdempotencyKey())
                .collect(Collectors.toSet());
    }

    static void verifyAggregates(ShardState state, List<StoredPayout> payouts, Set<String> owedKeys) {
        verifyOwedTotals(state.getOwedTotals(), payouts, owedKeys);
        verifyIndex(state.scanConflicts(0, Integer.MAX_VALUE), payouts.stream().filter(StoredPayout::getConflictOpen));
        verifyIndex(
                state.scanFailed(0, Integer.MAX_VALUE),
                payouts.stream()
                        .filter(payout -> !isOpen(payout)
                                && owedKeys.contains(payout.getEvidence().getIdempotencyKey())));
        Map<String, List<StoredPayout>> payoutsByRun = payouts.stream()
                .filter(payout -> !payout.getEvidence().getPayRunId().isEmpty())
                .collect(Collectors.groupingBy(
                        payout -> payout.getEvidence().getPayRunId(), TreeMap::new, Collectors.toList()));
        payoutsByRun.forEach((payRunId, lines) -> {
            StoredPayRun run = requireNonNull(state.getPayRuns().findPayRun(payRunId), payRunId);
            LedgerAudit.verifyTotals(run.getTotalsList(), lines, _ -> GapStatus.GAP_STATUS_UNSPECIFIED);
            verifyOwedTotals(run.getOwedTotalsList(), lines, owedKeys);
            verifyIndex(state.getPayRuns().scanPayouts(payRunId, 0, Integer.MAX_VALUE), lines.stream());
        });
    }

    private static void verifyOwedTotals(List<Total> totals, List<StoredPayout> payouts, Set<String> owedKeys) {
        LedgerAudit.verifyTotals(
                totals,
                payouts.stream()
                        .filter(payout -> owedKeys.contains(payout.getEvidence().getIdempotencyKey()))
                        .toList(),
                payout -> payout.getGapStatus() == GapStatus.UNRESOLVED
                        ? GapStatus.UNRESOLVED
                        : GapStatus.GAP_STATUS_UNSPECIFIED);
    }

    private static void verifyIndex(List<IndexEntry> entries, Stream<StoredPayout> payouts) {
        List<IndexEntry> expected = payouts.map(payout -> new IndexEntry(
                        payout.getCommitPosition(), payout.getEvidence().getIdempotencyKey()))
                .toList();
        verify(entries.equals(expected), "wrong-index", "Expected %s, got %s", expected, entries);
    }

    private static boolean isOpen(StoredPayout payout) {
        return payout.getState() == PayoutState.PENDING || payout.getState() == PayoutState.UNCERTAIN;
    }

    private static boolean isOwed(
            StoredPayout payout,
            Map<String, StoredPayout> payoutsByKey,
            ShardHistory history,
            List<PayoutChange> changes) {
        if (isOpen(payout)) {
            return true;
        }
        Set<String> chainKeys = new HashSet<>();
        for (StoredPayout member = payout;
                member != null;
                member = payoutsByKey.get(member.getEvidence().getReplaces())) {
            if (member.getState() == PayoutState.PAID) {
                return false;
            }
            chainKeys.add(member.getEvidence().getIdempotencyKey());
        }
        boolean isCancelledWithheldKey = payout.getResolvedState() == PayoutState.CANCELLED
                && payout.getConflictingReceiptsList().stream()
                        .anyMatch(receipt -> receipt.getReceiptId().equals("unidentified") && !receipt.getReversed());
        String key = payout.getEvidence().getIdempotencyKey();
        return !isCancelledWithheldKey
                && payout.getReplacedBy().isEmpty()
                && (!payout.hasCancelledBy() || wasRunCancellationTooLate(key, chainKeys, history, changes))
                && !payout.hasWrittenOffBy();
    }

    /**
     * Returns whether its pay run cancelled the payout {@code key}, and one of {@code chainKeys} may have been paid then or
     * later. It must not read {@code cancellation_superseded} or {@code cancelled_by_key}, with which the nodes decide this.
     */
    private static boolean wasRunCancellationTooLate(
            String key, Set<String> chainKeys, ShardHistory history, List<PayoutChange> changes) {
        Set<String> paidKeys = new HashSet<>();
        boolean isCancelled = false;
        for (PayoutChange change : changes) {
            if (!chainKeys.contains(change.idempotencyKey())) {
                continue;
            }
            if (change.mayBePaid()) {
                paidKeys.add(change.idempotencyKey());
            } else {
                paidKeys.remove(change.idempotencyKey());
            }
            if (!isCancelled
                    && change.hasCancelledBy()
                    && change.idempotencyKey().equals(key)) {
                if (history.getRecord(change.position())
                        .content()
                        .getOperatorAction()
                        .hasCancelIdempotencyKey()) {
                    return false;
                }
                isCancelled = true;
            }
            if (isCancelled && !paidKeys.isEmpty()) {
                return true;
            }
        }
        verify(isCancelled, "unobserved-cancellation", "No committed record has set cancelled_by of key=%s", key);
        return false;
    }
}
