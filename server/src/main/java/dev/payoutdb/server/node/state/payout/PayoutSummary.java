package dev.payoutdb.server.node.state.payout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.store.TotalSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.Predicate;

/** The properties of a payout's row on which the indexes, the counters and the totals depend. */
public record PayoutSummary(
        PayoutState state,
        GapStatus gapStatus,
        int ledgerCount,
        boolean isAwaitingReceipt,
        boolean isOpenUnresolved,
        boolean hasLateReceipt,
        boolean isRejected,
        boolean isOverdue,
        boolean hasOpenConflict,
        boolean isReplaced,
        WageStatus wageStatus,
        CancellationGroup cancellationGroup) {
    public static final PayoutSummary ABSENT = new PayoutSummary(
            PayoutState.PAYOUT_STATE_UNSPECIFIED,
            GapStatus.GAP_STATUS_UNSPECIFIED,
            0,
            false,
            false,
            false,
            false,
            false,
            false,
            false,
            // A status that no total or index counts.
            WageStatus.PAID,
            CancellationGroup.SUPERSEDED);

    private static final Map<PayoutState, PayoutSummary> ORDINARY_SUMMARIES = new EnumMap<>(Maps.toMap(
            EnumSet.complementOf(EnumSet.of(PayoutState.UNRECOGNIZED)),
            state -> create(StoredPayout.newBuilder().setState(state))));

    /** Returns the summary that all rows in {@code state} share, unless they {@linkplain PayoutRow#hasRareFields have rare fields}. */
    static PayoutSummary getOrdinary(PayoutState state) {
        return requireNonNull(ORDINARY_SUMMARIES.get(state));
    }

    public static PayoutSummary create(StoredPayoutOrBuilder payout) {
        return create(payout, PayoutLifecycle.from(payout));
    }

    static PayoutSummary create(StoredPayoutOrBuilder payout, PayoutLifecycle lifecycle) {
        return new PayoutSummary(
                payout.getState(),
                payout.getGapStatus(),
                payout.getLedgersCount(),
                PayoutRules.isAwaitingReceipt(payout),
                payout.getGapStatus() == GapStatus.UNRESOLVED && !payout.hasResolvedBy() && !payout.hasCancelledBy(),
                payout.getLateReceipt(),
                Rejections.isRejected(payout),
                lifecycle.isOverdue(),
                payout.getConflictOpen(),
                !payout.getReplacedBy().isEmpty(),
                lifecycle.getWageStatus(),
                CancellationGroup.classify(lifecycle));
    }

    public boolean isOwed() {
        return wageStatus.isOwed();
    }

    public boolean needsReplacement() {
        return wageStatus.needsReplacement();
    }

    public boolean isWithdrawn() {
        return wageStatus.isWithdrawn();
    }

    public boolean isStopped() {
        return cancellationGroup == CancellationGroup.STOPPED;
    }

    public boolean isCancelledEarlier() {
        return cancellationGroup == CancellationGroup.CANCELLED_EARLIER;
    }

    /** Returns 1 if {@code condition} became true since {@code before}, -1 if it became false, and otherwise 0. */
    public int computeChange(PayoutSummary before, Predicate<PayoutSummary> condition) {
        return Boolean.compare(condition.test(this), condition.test(before));
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) the payout, if it is owed. */
    public void addIfOwed(TotalSet owedTotals, PayoutEvidence payout, int sign) {
        if (isOwed()) {
            owedTotals.add(
                    payout,
                    state,
                    gapStatus == GapStatus.UNRESOLVED ? gapStatus : GapStatus.GAP_STATUS_UNSPECIFIED,
                    sign);
        }
    }
}
