package dev.payoutdb.simulation.history;

import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.SealAssumption;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;

/** What the committed log says about the ledger of one promotion. */
public final class LedgerModel {
    private final CommittedRecord start;
    private final Set<String> keys;
    private final Set<Contradiction> contradictions = new HashSet<>();
    private boolean hasOpenContradiction;
    private boolean needsKeys;
    private boolean signedOff;
    final Set<LedgerUpdate.Step> steps = EnumSet.noneOf(LedgerUpdate.Step.class);
    boolean fenceConfirmed;
    boolean waivesBank;

    /** Whether a later forced ledger has taken over the reading of the receipts. */
    boolean superseded;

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

    /** Returns the keys whose payout record lies in the gap, or whose recovered body lies in its part without bodies. */
    public Set<String> getKeys() {
        return keys;
    }

    public boolean isFenceConfirmed() {
        return fenceConfirmed;
    }

    /** Returns whether every step before the sign-off is complete. Contradictions may still block it. */
    public boolean isReadyForSignOff() {
        return steps.contains(LedgerUpdate.Step.PROMOTED)
                && steps.contains(LedgerUpdate.Step.RECONCILED)
                && !hasOpenAssumption()
                && (!isForced()
                        || (fenceConfirmed
                                && steps.contains(LedgerUpdate.Step.RECEIPTS_READ)
                                && steps.contains(LedgerUpdate.Step.CLAIMS_REBUILT)));
    }

    /** Returns the contradictions that were committed before the sign-off. */
    public Set<Contradiction> getContradictions() {
        return contradictions;
    }

    void addContradiction(Contradiction contradiction) {
        if (!signedOff && contradictions.add(contradiction)) {
            hasOpenContradiction = true;
            needsKeys |= contradiction.getIdempotencyKey().isEmpty();
        }
    }

    void settleContradictions(OperatorAction action) {
        if (action.getReviewedContradictionCount() >= contradictions.size()) {
            hasOpenContradiction = false;
            needsKeys &= !action.hasWithholdKeys();
        }
    }

    void signOffIfReady() {
        signedOff |= isReadyForSignOff() && !hasOpenContradiction && !needsKeys;
    }

    public boolean isSignedOff() {
        return signedOff;
    }

    public boolean isForced() {
        return getStart().getCause() == PromotionCause.FORCED_FAILOVER
                || getStart().getCause() == PromotionCause.RESTORE;
    }

    boolean isAssumptionSuperseded() {
        return superseded && getStart().getAssumption() != SealAssumption.NO_ASSUMPTION;
    }

    /** Returns whether the epoch start's assumption still waits for the bank's log. */
    public boolean hasOpenAssumption() {
        return getStart().getAssumption() != SealAssumption.NO_ASSUMPTION
                && !superseded
                && !steps.contains(LedgerUpdate.Step.RECEIPTS_READ);
    }

    /** Returns whether only an operator may sign this ledger off, under either policy. */
    public boolean needsOperator() {
        return isForced() || waivesBank || (getStart().getAssumption() == SealAssumption.EMPTY_WITNESS && !superseded);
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
