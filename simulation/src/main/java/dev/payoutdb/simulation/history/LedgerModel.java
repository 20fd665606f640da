package dev.payoutdb.simulation.history;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.PromotionCause;
import java.util.EnumSet;
import java.util.Set;

/** What the committed log says about the ledger of one promotion. */
public final class LedgerModel {
    private final CommittedRecord start;
    private final Set<String> keys;
    private boolean signedOff;
    final Set<LedgerUpdate.Step> steps = EnumSet.noneOf(LedgerUpdate.Step.class);
    boolean fenceConfirmed;

    LedgerModel(CommittedRecord start, Set<String> keys) {
        this.start = start;
        this.keys = keys;
    }

    public long getEpoch() {
        return start.getEpoch();
    }

    public EpochStart getStart() {
        return start.content().getEpochStart();
    }

    public long getEndPosition() {
        return start.position() - 1;
    }

    /** Returns the keys whose payout record or recovered body lies in the gap. */
    public Set<String> getKeys() {
        return keys;
    }

    public boolean isFenceConfirmed() {
        return fenceConfirmed;
    }

    public boolean isReadyForSignOff() {
        return steps.contains(LedgerUpdate.Step.PROMOTED)
                && steps.contains(LedgerUpdate.Step.RECONCILED)
                && (!isForced()
                        || (fenceConfirmed
                                && steps.contains(LedgerUpdate.Step.RECEIPTS_READ)
                                && steps.contains(LedgerUpdate.Step.CLAIMS_REBUILT)));
    }

    void signOffIfReady() {
        signedOff |= isReadyForSignOff();
    }

    public boolean isSignedOff() {
        return signedOff;
    }

    public boolean isForced() {
        return getStart().getCause() == PromotionCause.FORCED_FAILOVER;
    }

    /** Returns whether the manual policy lets this ledger be signed off without an operator. */
    boolean isExemptFromManualSignOff() {
        return keys.isEmpty()
                && switch (getStart().getCause()) {
                    case NEW_CLUSTER, RESTART, SWITCHOVER -> true;
                    default -> false;
                };
    }
}
