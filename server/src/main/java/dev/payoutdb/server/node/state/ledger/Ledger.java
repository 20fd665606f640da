package dev.payoutdb.server.node.state.ledger;

import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.server.node.state.store.TotalSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The gap ledger of one promotion: the range {@code (replay_position, end_position]} of the log, with its totals. Only the
 * records of the log change it.
 */
public final class Ledger {
    /** Is part of every refusal that a possible restore causes, so that {@code payoutdb pay} can wait for its end. */
    public static final String POSSIBLE_RESTORE_CAUSE =
            "After a restart of its witnesses, the shard first waits for the bank's lag bound, 5 minutes by default, and reads the receipt log. That needs a gateway that reaches the bank, and no operator.";

    /** As {@link #POSSIBLE_RESTORE_CAUSE}, for the first read of a new shard. */
    public static final String FIRST_READ_CAUSE =
            "The provider's receipt log has not been read to its end yet. That needs a gateway that reaches the bank, and no operator.";

    public final StoredLedger.Builder row;
    public final TotalSet totals;

    Ledger(StoredLedger stored) {
        row = stored.toBuilder().clearTotals();
        totals = new TotalSet(stored.getTotalsList());
    }

    /** Returns the epoch that the promotion started, which identifies the ledger in its shard. */
    public long getEpoch() {
        return row.getNewEpoch();
    }

    public EpochStart getStart() {
        return row.getStart();
    }

    public long getEndPosition() {
        return row.getEndPosition();
    }

    /** Returns the position of the epoch start. */
    long getStartPosition() {
        return getEndPosition() + 1;
    }

    /** Returns the end of the part of the gap that the new primary had with its bodies. */
    public long getWholeThroughPosition() {
        return EpochStarts.getWholeThroughPosition(getStart());
    }

    public long getBodySearchPosition() {
        return row.getBodySearchPosition();
    }

    public long getLastBodyPosition() {
        return row.getLastBodyPosition();
    }

    /** Returns whether the ledger has an unknown range, after a forced failover or a restore. */
    public boolean isForced() {
        return EpochStarts.hasUnknownRange(getStart());
    }

    /**
     * Returns whether acknowledged orders may be missing before the epoch start. An empty witness proves nothing, and neither
     * does a clean receipt log.
     */
    public boolean mayHaveLostOrders() {
        return isForced() || (getStart().getAssumption() == SealAssumption.EMPTY_WITNESS && getSupersedingEpoch() == 0);
    }

    /** Returns whether the epoch start has an assumption that the provider's log has not confirmed, or has disproved. */
    public boolean hasOpenAssumption() {
        return getStart().getAssumption() != SealAssumption.NO_ASSUMPTION
                && !areReceiptsRead()
                && getSupersedingEpoch() == 0;
    }

    public boolean isAssumptionDisproved() {
        return !row.getRestoreReason().isEmpty();
    }

    /** Returns the later forced ledger that took over the check of the assumption, or 0. */
    public long getSupersedingEpoch() {
        return row.getSupersedingEpoch();
    }

    public boolean isEmpty() {
        return totals.count((_, _) -> true) == 0;
    }

    public boolean isPromoted() {
        return row.getPromotedAtMs() != 0;
    }

    public boolean isReconciled() {
        return row.getReconciledAtMs() != 0;
    }

    public boolean isSignedOff() {
        return row.getSignedOffAtMs() != 0;
    }

    public boolean isCompared() {
        return row.hasComparison();
    }

    public boolean isFenceConfirmed() {
        return row.hasFenceConfirmedBy();
    }

    public boolean areReceiptsRead() {
        return row.getReceiptsRead();
    }

    public boolean areClaimsRebuilt() {
        return row.getClaimsRebuilt();
    }

    public long countUnresolved() {
        return countUnresolved(_ -> true);
    }

    /** Counts the entries that a receipt could reconstruct. */
    public long countUnresolvedSettled() {
        return countUnresolved(state -> state == PayoutState.PAID || state == PayoutState.DECLINED);
    }

    private long countUnresolved(Predicate<PayoutState> stateFilter) {
        return totals.count((state, gapStatus) -> gapStatus == GapStatus.UNRESOLVED && stateFilter.test(state));
    }

    /** A ledger of the rules before version 4 shows such a receipt only among its listed contradictions. */
    boolean mayHaveUnidentifiedReceipt() {
        return isOfEarlierRules(this)
                ? (row.getContradictionCount() > row.getContradictionsCount()
                        || row.getContradictionsList().stream().anyMatch(Contradiction::getNeedsKeys))
                : row.getHasUnidentifiedReceipt();
    }

    public long getContradictionCount() {
        return row.getContradictionCount();
    }

    public long countOpenContradictions() {
        return row.getContradictionCount() - row.getSettledContradictionCount();
    }

    /** Explains what must happen before anyone can sign off. Unresolved entries do not block it. */
    public List<String> getSignOffBlockers() {
        List<String> blockers = new ArrayList<>();
        if (isSignedOff()) {
            return blockers;
        }
        if (!isPromoted()) {
            blockers.add("The gateways are not fenced yet.");
        }
        if (!isReconciled()) {
            blockers.add("The cross-check of logs and receipts is still running.");
        }
        long contradictionCount = countOpenContradictions();
        if (contradictionCount > 0) {
            blockers.add(
                    "Sources contradict each other in %d cases. An operator must review and settle the contradictions."
                            .formatted(contradictionCount));
        }
        if (row.getNeedsKeys()) {
            blockers.add(
                    "An invalid receipt does not tell which payout it is for or replaces. Ask the bank, and settle the contradictions with those keys in withhold_keys.");
        }
        if (hasOpenAssumption()) {
            blockers.add(
                    isAssumptionDisproved()
                            ? "The shard's data is older than the provider's receipt log. A restore epoch is about to start."
                            : EpochStarts.assumesCurrentWitnesses(getStart())
                                    ? POSSIBLE_RESTORE_CAUSE
                                    : FIRST_READ_CAUSE);
        }
        if (isForced() && !isFenceConfirmed()) {
            blockers.add(
                    "An operator must confirm that the old gateways are stopped or their bank credentials revoked, and that the bank holds no unprocessed request from them.");
        }
        if (isForced() && !areReceiptsRead()) {
            blockers.add("The provider's receipt log has not been read since the operator's confirmation.");
        }
        if (isForced() && !areClaimsRebuilt()) {
            blockers.add("The key claims are not rebuilt from all shards yet.");
        }
        return blockers;
    }

    public StoredLedger toStored() {
        return row.clone().addAllTotals(totals.toTotals()).build();
    }

    public static boolean isOfEarlierRules(@Nullable Ledger ledger) {
        return ledger != null && ledger.getStart().getRulesVersion() < 4;
    }
}
