package dev.payoutdb.server.node.state.ledger;

import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Blocker;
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
    public final StoredLedger.Builder row;
    public final TotalSet totals;

    Ledger(StoredLedger stored) {
        row = stored.toBuilder().clearTotals();
        totals = new TotalSet(stored.getTotalsList());
    }

    /** Returns whether this epoch may have started without committed records, because it was forced or its disks may have been old. */
    public boolean mayFollowLostRecords() {
        return isForced() || EpochStarts.assumesCurrentWitnesses(getStart());
    }

    public int getEpochId() {
        return row.getEpochId();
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
    public boolean mayHaveLostActions() {
        return isForced()
                || row.getWaivedProvidersCount() > 0
                || (getStart().getAssumption() == SealAssumption.EMPTY_WITNESS && getSupersedingEpoch() == 0);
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
        return countUnresolved(state -> PayoutLifecycle.isSubmittedOrPaid(state) || state == PayoutState.DECLINED);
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

    /** Returns what must happen before anyone can sign off. Unresolved entries do not block it. */
    public List<Blocker> getSignOffBlockers() {
        List<Blocker> blockers = new ArrayList<>();
        if (isSignedOff()) {
            return blockers;
        }
        if (!isPromoted()) {
            blockers.add(Blocker.GATEWAY_FENCE_PENDING);
        }
        if (!isReconciled()) {
            blockers.add(Blocker.RECONCILIATION_PENDING);
        }
        if (countOpenContradictions() > 0) {
            blockers.add(Blocker.CONTRADICTIONS_OPEN);
        }
        if (row.getNeedsKeys()) {
            blockers.add(Blocker.RECEIPT_KEYS_UNKNOWN);
        }
        if (hasOpenAssumption()) {
            blockers.add(
                    isAssumptionDisproved()
                            ? Blocker.RESTORE_EPOCH_PENDING
                            : EpochStarts.assumesCurrentWitnesses(getStart())
                                    ? Blocker.RESTORE_CHECK_PENDING
                                    : Blocker.FIRST_READ_PENDING);
        }
        if (isForced() && !isFenceConfirmed()) {
            blockers.add(Blocker.FENCE_CONFIRMATION_PENDING);
        }
        if (isForced() && !areReceiptsRead()) {
            blockers.add(Blocker.RECEIPT_READ_PENDING);
        }
        if (isForced() && !areClaimsRebuilt()) {
            blockers.add(Blocker.CLAIM_REBUILD_PENDING);
        }
        return blockers;
    }

    /** Returns a sentence for each of {@link #getSignOffBlockers}. */
    public List<String> describeSignOffBlockers() {
        return getSignOffBlockers().stream()
                .map(blocker -> blocker == Blocker.CONTRADICTIONS_OPEN
                        ? "Sources contradict each other in %d cases. An operator must review and settle the contradictions."
                                .formatted(countOpenContradictions())
                        : Blockers.describeBlocker(blocker))
                .toList();
    }

    public StoredLedger toStored() {
        return row.clone().addAllTotals(totals.toTotals()).build();
    }

    public static boolean isOfEarlierRules(@Nullable Ledger ledger) {
        return ledger != null && ledger.getStart().getRulesVersion() < 4;
    }
}
