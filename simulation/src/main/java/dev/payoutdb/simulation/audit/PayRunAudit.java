package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.simulation.history.PayoutChange;
import dev.payoutdb.simulation.history.ShardHistory;
import java.util.ArrayList;
import java.util.HashMap;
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
        verifyIndex(
                state.scanSubmitted(0, Integer.MAX_VALUE),
                payouts.stream().filter(payout -> payout.getState() == PayoutState.SUBMITTED));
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
        return payout.getState() == PayoutState.PENDING
                || payout.getState() == PayoutState.SUBMITTED
                || payout.getState() == PayoutState.UNCERTAIN;
    }

    private static boolean isOwed(
            StoredPayout payout,
            Map<String, StoredPayout> payoutsByKey,
            ShardHistory history,
            List<PayoutChange> changes) {
        if (isOpen(payout)) {
            return true;
        }
        List<String> chainKeys = new ArrayList<>();
        for (StoredPayout member = payout;
                member != null;
                member = payoutsByKey.get(member.getEvidence().getReplaces())) {
            if (member.getState() == PayoutState.PAID) {
                return false;
            }
            chainKeys.addFirst(member.getEvidence().getIdempotencyKey());
        }
        boolean isCancelledWithheldKey = payout.getResolvedState() == PayoutState.CANCELLED
                && payout.getConflictingReceiptsList().stream()
                        .anyMatch(receipt -> receipt.getReceiptId().equals("unidentified") && !receipt.getReversed());
        return !isCancelledWithheldKey
                && payout.getReplacedBy().isEmpty()
                && (!payout.hasCancelledBy() || wasRunCancellationTooLate(chainKeys, history, changes))
                && !payout.hasWrittenOffBy();
    }

    /**
     * Returns whether a cancellation of its pay run, also a lost one, may have been too late for the last of {@code chainKeys},
     * which are ordered oldest first. That holds for a payout if it or a predecessor may have been paid when its run cancelled it
     * or an operator resolved it, or later. A possibly repeated replacement in the same run inherits that, and a cancellation by
     * key ends it. It must not read {@code cancellation_superseded} or {@code cancelled_by_key}, with which the nodes decide this.
     */
    private static boolean wasRunCancellationTooLate(
            List<String> chainKeys, ShardHistory history, List<PayoutChange> changes) {
        Map<String, PayoutChange> rowsByKey = new HashMap<>();
        Set<String> tooLateKeys = new HashSet<>();
        Set<String> keysCancelledByKey = new HashSet<>();
        for (PayoutChange change : changes) {
            String key = change.idempotencyKey();
            int index = chainKeys.indexOf(key);
            if (index < 0) {
                continue;
            }
            PayoutChange previous = rowsByKey.put(key, change);
            PayoutChange original = index == 0 ? null : rowsByKey.get(chainKeys.get(index - 1));
            if (previous == null
                    && original != null
                    && tooLateKeys.contains(original.idempotencyKey())
                    && original.payRunId().equals(change.payRunId())
                    && history.getModel().mayRepeatLostPayout(key)) {
                tooLateKeys.add(key);
            }
            if (change.hasCancelledBy()
                    && history.getRecord(change.position())
                            .content()
                            .getOperatorAction()
                            .hasCancelIdempotencyKey()) {
                keysCancelledByKey.add(key);
            }
            chainKeys.stream()
                    .flatMap(chainKey -> Stream.ofNullable(rowsByKey.get(chainKey)))
                    .dropWhile(row -> !row.mayBePaid())
                    .filter(row -> row.hasCancelledBy() || row.hasResolvedBy())
                    .forEach(row -> tooLateKeys.add(row.idempotencyKey()));
            tooLateKeys.removeAll(keysCancelledByKey);
        }
        String lastKey = chainKeys.getLast();
        PayoutChange last = rowsByKey.get(lastKey);
        verify(
                last != null && last.hasCancelledBy(),
                "unobserved-cancellation",
                "No committed record has set cancelled_by of key=%s",
                lastKey);
        return tooLateKeys.contains(lastKey);
    }
}
