package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;
import java.util.List;

/**
 * The indexes that a listing reads. A primary follows the plan, and a router sizes an export's ranges by it.
 *
 * @param indexes together they have every match, under the position at which it is listed; empty if nothing matches
 */
public record ListingPlan(List<Index> indexes) {
    public enum Index {
        POSITIONS,
        PENDING,
        AWAITING_RECEIPT,
        SUBMITTED,
        FAILED,
        CONFLICTS,
        CANCELLED,
        DECLINED,
        PAY_RUN;

        /** Returns whether the index keeps settled payouts, and so grows with the history. */
        boolean hasSettledPayouts() {
            return this == POSITIONS || this == CANCELLED || this == DECLINED;
        }
    }

    public static ListingPlan createForShard(PayoutListing filter) {
        if (filter.getConflict()) {
            return new ListingPlan(List.of(Index.CONFLICTS));
        }
        if (filter.getOverdue()) {
            return new ListingPlan(List.of(Index.SUBMITTED));
        }
        Index stateIndex = filter.getRejected() ? Index.PENDING : selectIndex(filter.getState());
        if (!filter.getOwed() || !stateIndex.hasSettledPayouts()) {
            return new ListingPlan(List.of(stateIndex));
        }
        return new ListingPlan(
                filter.getState() == PayoutState.PAYOUT_STATE_UNSPECIFIED
                        ? List.of(Index.PENDING, Index.AWAITING_RECEIPT, Index.SUBMITTED, Index.FAILED)
                        : List.of(Index.FAILED));
    }

    /** Reads the pay run's own index, unless the shard's indexes by state, with {@code shardOwedCount} entries, are smaller. */
    public static ListingPlan createForPayRun(PayoutListing filter, StoredPayRun run, long shardOwedCount) {
        boolean mayMatch = (!filter.getConflict() || run.getConflictCount() > 0)
                && (filter.getOwed() ? run.getOwedTotalsList() : run.getTotalsList())
                        .stream().anyMatch(total -> matches(filter, total.getState(), filter.getGapStatus()));
        if (!mayMatch) {
            return new ListingPlan(List.of());
        }
        ListingPlan shardPlan = createForShard(filter);
        return shardPlan.indexes.stream().anyMatch(Index::hasSettledPayouts) || run.getPayoutCount() <= shardOwedCount
                ? new ListingPlan(List.of(Index.PAY_RUN))
                : shardPlan;
    }

    /** The ledger's totals tell in which states the matches are, also for a filter that names only a gap status. */
    public static ListingPlan createForLedger(PayoutListing filter, StoredLedger ledger) {
        // The indexes by state have commit positions. A payout that was committed before the gap is an entry under
        // the position of its recovered body, and a forced ledger gains entries after its end.
        boolean isListedByCommit = !EpochStarts.hasUnknownRange(ledger.getStart())
                && ledger.getBodySearchPosition() == ledger.getStart().getReplayPosition();
        List<Index> indexes = ledger.getTotalsList().stream()
                .filter(total -> total.getCount() > 0 && matches(filter, total.getState(), total.getGapStatus()))
                .map(total -> isListedByCommit ? selectIndex(total.getState()) : Index.POSITIONS)
                .distinct()
                .toList();
        return new ListingPlan(indexes.contains(Index.POSITIONS) ? List.of(Index.POSITIONS) : indexes);
    }

    public static boolean matches(PayoutListing filter, StoredPayoutOrBuilder payout) {
        return matches(filter, payout.getState(), payout.getGapStatus())
                && (filter.getPayRunId().isEmpty()
                        || filter.getPayRunId().equals(payout.getEvidence().getPayRunId()))
                && Employers.matchesFilter(payout.getEvidence().getIdempotencyKey(), filter.getEmployer())
                && payout.getCreatedAtMs() >= filter.getCreatedSinceMs()
                && payout.getCreatedAtMs() < getCreatedBeforeMs(filter)
                && (!filter.getOwed() || PayoutOutcomes.isOwed(payout))
                && (!filter.getOverdue() || payout.getSettlementWait() == SettlementWait.OVERDUE)
                && (!filter.getRejected() || Rejections.isRejected(payout))
                && (!filter.getConflict() || payout.getConflictOpen());
    }

    /** An operator reviews ledger entries, uncertain payouts and conflicts before a restored shard has read the bank's log. */
    public static boolean isNeededForRecovery(PayoutListing listing) {
        return listing.getLedgerEpoch() != 0 || listing.getState() == PayoutState.UNCERTAIN || listing.getConflict();
    }

    public static long getCreatedBeforeMs(PayoutListing filter) {
        return filter.hasCreatedBeforeMs() ? filter.getCreatedBeforeMs() : Long.MAX_VALUE;
    }

    public static boolean matches(PayoutListing filter, PayoutState state, GapStatus gapStatus) {
        return (filter.getState() == PayoutState.PAYOUT_STATE_UNSPECIFIED || filter.getState() == state)
                && (filter.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED || filter.getGapStatus() == gapStatus);
    }

    /** Returns about how many of the entries of {@code ledger} the listing reads. */
    public long estimateReadCount(StoredLedger ledger) {
        return ledger.getTotalsList().stream()
                .filter(total -> indexes.contains(Index.POSITIONS) || indexes.contains(selectIndex(total.getState())))
                .mapToLong(Total::getCount)
                .sum();
    }

    private static Index selectIndex(PayoutState state) {
        return switch (state) {
            case PENDING -> Index.PENDING;
            case UNCERTAIN -> Index.AWAITING_RECEIPT;
            case SUBMITTED -> Index.SUBMITTED;
            case CANCELLED -> Index.CANCELLED;
            case DECLINED -> Index.DECLINED;
            default -> Index.POSITIONS;
        };
    }
}
