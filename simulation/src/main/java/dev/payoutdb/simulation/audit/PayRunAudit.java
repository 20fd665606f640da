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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recomputes a node's pay run totals, owed totals and their indexes from the payouts that the primary lists. */
final class PayRunAudit {
    private PayRunAudit() {}

    static void verifyAggregates(ShardState state, List<StoredPayout> payouts) {
        Map<String, StoredPayout> payoutsByKey = payouts.stream()
                .collect(Collectors.toMap(payout -> payout.getEvidence().getIdempotencyKey(), payout -> payout));
        verifyOwedTotals(state.getOwedTotals(), payouts, payoutsByKey);
        verifyIndex(state.scanConflicts(0, Integer.MAX_VALUE), payouts.stream().filter(StoredPayout::getConflictOpen));
        verifyIndex(
                state.scanFailed(0, Integer.MAX_VALUE),
                payouts.stream().filter(payout -> !isOpen(payout) && isOwed(payout, payoutsByKey)));
        Map<String, List<StoredPayout>> payoutsByRun = payouts.stream()
                .filter(payout -> !payout.getEvidence().getPayRunId().isEmpty())
                .collect(Collectors.groupingBy(
                        payout -> payout.getEvidence().getPayRunId(), TreeMap::new, Collectors.toList()));
        payoutsByRun.forEach((payRunId, lines) -> {
            StoredPayRun run = requireNonNull(state.getPayRuns().findPayRun(payRunId), payRunId);
            LedgerAudit.verifyTotals(run.getTotalsList(), lines, _ -> GapStatus.GAP_STATUS_UNSPECIFIED);
            verifyOwedTotals(run.getOwedTotalsList(), lines, payoutsByKey);
            verifyIndex(state.getPayRuns().scanPayouts(payRunId, 0, Integer.MAX_VALUE), lines.stream());
        });
    }

    private static void verifyOwedTotals(
            List<Total> totals, List<StoredPayout> payouts, Map<String, StoredPayout> payoutsByKey) {
        LedgerAudit.verifyTotals(
                totals,
                payouts.stream().filter(payout -> isOwed(payout, payoutsByKey)).toList(),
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

    private static boolean isOwed(StoredPayout payout, Map<String, StoredPayout> payoutsByKey) {
        if (isOpen(payout)) {
            return true;
        }
        boolean hadPayment = false;
        boolean isLastChangedByReturn = false;
        for (StoredPayout member = payout;
                member != null;
                member = payoutsByKey.get(member.getEvidence().getReplaces())) {
            if (member.getState() == PayoutState.PAID) {
                return false;
            }
            isLastChangedByReturn |=
                    member.hasBankReturn() && member.getBankReturn().getRecordedAtMs() == payout.getUpdatedAtMs();
            hadPayment |= member.hasBankReturn()
                    || member.getConflictingReceiptsList().stream().anyMatch(receipt -> !receipt.getDeclined());
        }
        boolean isCancelledWithheldKey = payout.getResolvedState() == PayoutState.CANCELLED
                && payout.getConflictingReceiptsList().stream()
                        .anyMatch(receipt -> receipt.getReceiptId().equals("unidentified") && !receipt.getReversed());
        boolean wasTooLate = (isLastChangedByReturn || (hadPayment && payout.getCancellationSuperseded()))
                && !payout.getCancelledByKey();
        return !isCancelledWithheldKey
                && payout.getReplacedBy().isEmpty()
                && (!payout.hasCancelledBy() || wasTooLate)
                && !payout.hasWrittenOffBy();
    }
}
