package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.lifecycle.Decisions.Cancellation;
import dev.payoutdb.core.lifecycle.Decisions.WriteOff;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Optional;

/**
 * The state of one payout. Its parts are independent facts, and everything that clients see is derived from them. {@link #apply} is
 * the only transition. See journal/payout-lifecycle.md.
 */
public record PayoutLifecycle(
        SendStatus send, BankResult bank, Decisions decisions, Conflicts conflicts, ChainLink chain) {
    /** The state of an ordinary new payout. */
    public static final PayoutLifecycle QUEUED = new PayoutLifecycle(
            SendStatus.Queued.INSTANCE, BankResult.None.INSTANCE, Decisions.NONE, Conflicts.NONE, ChainLink.NONE);

    /** Decodes the row of any release. */
    public static PayoutLifecycle from(StoredPayoutOrBuilder row) {
        return LifecycleCodec.decode(row);
    }

    /**
     * Returns the state of a new payout. A replacement is stopped if its wage is no longer payable.
     *
     * @param isWithheld whether the bank may have it already
     * @param inherited the decisions about its original that also concern it
     */
    public static PayoutLifecycle create(boolean isWithheld, ChainLink chain, Decisions inherited) {
        boolean isNeeded =
                chain.earlierPayment() == EarlierPayment.NONE && inherited.writeOff() instanceof WriteOff.None;
        SendStatus unsent = isNeeded ? SendStatus.Queued.INSTANCE : SendStatus.Stopped.INSTANCE;
        return new PayoutLifecycle(
                isWithheld ? SendStatus.Withheld.INSTANCE : unsent,
                BankResult.None.INSTANCE,
                inherited,
                Conflicts.NONE,
                chain);
    }

    /** Returns the state after {@code event}. Every event is accepted in every state, and one that does not apply changes nothing. */
    public PayoutLifecycle apply(PayoutEvent event) {
        PayoutLifecycle next = switch (event) {
            case PayoutEvent.SendEvent sendEvent -> SendTransitions.apply(this, sendEvent);
            case PayoutEvent.BankEvent bankEvent -> BankTransitions.apply(this, bankEvent);
            case PayoutEvent.DecisionEvent decisionEvent -> DecisionTransitions.apply(this, decisionEvent);
            case PayoutEvent.ChainEvent chainEvent -> applyChainEvent(chainEvent);
        };
        // A corrected file omits a wage that may be paid, so that wage is owed again if it fails.
        boolean becomesTooLate = (mayWageBePaid() || next.mayWageBePaid())
                && (next.decisions.isClosableByPayRun() || isStoppedByPayRun())
                && !next.equals(this);
        return becomesTooLate ? next.withDecisions(next.decisions.markTooLate()) : next;
    }

    private PayoutLifecycle applyChainEvent(PayoutEvent.ChainEvent event) {
        return switch (event) {
            case PayoutEvent.Replaced(String key) -> withChain(new ChainLink(key, chain.earlierPayment()));
            case PayoutEvent.EarlierPaymentChanged(EarlierPayment payment) -> {
                PayoutLifecycle next = payment == chain.earlierPayment()
                        ? this
                        : withChain(new ChainLink(chain.replacedBy(), payment));
                yield payment != EarlierPayment.NONE && isQueued() ? next.withSend(SendStatus.Stopped.INSTANCE) : next;
            }
            case PayoutEvent.ChainPaymentsChanged(boolean isPaidTwice) ->
                conflicts.alarm() == Conflicts.Alarm.RECEIPT
                        ? this
                        : withAlarm(isPaidTwice ? Conflicts.Alarm.CHAIN : Conflicts.Alarm.NONE);
        };
    }

    /** Returns the bank's result, or else the operator's resolution, or else the send status. */
    public PayoutState getState() {
        return switch (bank) {
            case BankResult.Submitted _ -> isResolvedWithoutResult() ? getStateWithoutReceipt() : PayoutState.SUBMITTED;
            case BankResult.Paid _ -> PayoutState.PAID;
            case BankResult.Declined _, BankResult.Returned _ -> PayoutState.DECLINED;
            case BankResult.None _ -> getStateWithoutReceipt();
        };
    }

    private PayoutState getStateWithoutReceipt() {
        Decisions.Resolution resolution = decisions.resolution();
        if (resolution != null) {
            return resolution.state();
        }
        return switch (send) {
            case SendStatus.Queued _, SendStatus.InBatch _ -> PayoutState.PENDING;
            case SendStatus.MaybeSent _, SendStatus.Withheld _ -> PayoutState.UNCERTAIN;
            case SendStatus.Stopped _ -> PayoutState.CANCELLED;
        };
    }

    public WageStatus getWageStatus() {
        return switch (getState()) {
            case PENDING -> WageStatus.PENDING;
            case UNCERTAIN -> WageStatus.UNCERTAIN;
            case SUBMITTED -> WageStatus.SUBMITTED;
            case PAID -> WageStatus.PAID;
            case DECLINED, CANCELLED -> classifyFailure();
            case PAYOUT_STATE_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalStateException("The resolution has no final state: " + decisions.resolution());
        };
    }

    private WageStatus classifyFailure() {
        if (!chain.replacedBy().isEmpty()) {
            return WageStatus.REPLACED;
        }
        if (chain.earlierPayment() == EarlierPayment.PAID) {
            return WageStatus.PAID_EARLIER;
        }
        if (decisions.writeOff() instanceof WriteOff.ByOperator) {
            return WageStatus.WRITTEN_OFF;
        }
        boolean isDisputed = mayWageBePaid() || isDeclinedWithoutReceipt();
        if (decisions.endsDebt() || isCancelledWithheldKey()) {
            return isDisputed ? WageStatus.CANCELLED_DISPUTED : WageStatus.CANCELLED;
        }
        return isDisputed ? WageStatus.DISPUTED : WageStatus.FAILED;
    }

    /** An operator cancels a withheld key because a later payout of its chain has reached the bank. */
    private boolean isCancelledWithheldKey() {
        return decisions.isResolvedAs(PayoutState.CANCELLED)
                && conflicts
                        .findPaying()
                        .filter(conflict -> !Conflicts.isIdentified(conflict))
                        .isPresent();
    }

    /** Returns whether the wage is payable, and only the cancellation of its pay run has withdrawn it. */
    public boolean isStoppedByPayRun() {
        return getWageStatus() == WageStatus.CANCELLED && !(decisions.cancellation() instanceof Cancellation.ByKey);
    }

    /** A wage that was cancelled on request is not owed, but only its write-off forbids a replacement. */
    public boolean permitsWriteOff() {
        return switch (getWageStatus()) {
            case FAILED, DISPUTED, CANCELLED -> true;
            // The cancellation of a withheld key needs no write-off, because its chain goes on elsewhere.
            case CANCELLED_DISPUTED -> decisions.endsDebt();
            case PENDING, UNCERTAIN, SUBMITTED, PAID, PAID_EARLIER, REPLACED, WRITTEN_OFF -> false;
        };
    }

    /** Returns whether a settlement would end an alarm, or reverse a conflicting receipt. */
    public boolean permitsSettlement(boolean areReceiptsReversed) {
        return conflicts.isOpen()
                || (areReceiptsReversed && conflicts.findPaying().isPresent());
    }

    /** Returns whether {@code event} would change this state. */
    public boolean isChangedBy(PayoutEvent event) {
        return !apply(event).equals(this);
    }

    /** Returns whether the payout is submitted or paid, or a conflicting receipt may have moved money under its key. */
    public boolean mayBePaid() {
        return isSubmittedOrPaid(getState()) || conflicts.findPaying().isPresent();
    }

    /** Returns whether a payout in {@code state} gives the worker the money, unless the bank reports a failure. */
    public static boolean isSubmittedOrPaid(PayoutState state) {
        return state == PayoutState.SUBMITTED || state == PayoutState.PAID;
    }

    /** Returns whether the payout is submitted, and its result is overdue. */
    public boolean isOverdue() {
        return bank instanceof BankResult.Submitted submitted && submitted.settlementWait() == SettlementWait.OVERDUE;
    }

    /** Returns whether an operator's record stands in for the bank's result. A later acceptance overrides that record. */
    private boolean isResolvedWithoutResult() {
        return bank instanceof BankResult.Submitted submitted
                ? submitted.settlementWait() == SettlementWait.RESOLVED
                : bank instanceof BankResult.None && decisions.resolution() != null;
    }

    private boolean mayWageBePaid() {
        return chain.earlierPayment() != EarlierPayment.NONE || mayBePaid();
    }

    /** Returns whether neither the bank, an operator nor a cancellation has given the payout a result. */
    public boolean isOpen() {
        return !hasResult() && !(send instanceof SendStatus.Stopped);
    }

    boolean hasResult() {
        return !(bank instanceof BankResult.None) || decisions.resolution() != null;
    }

    /** Returns whether the payout is pending and proven unsent. */
    public boolean isQueued() {
        return send instanceof SendStatus.Queued;
    }

    /** Returns whether the payout was stopped before it was sent, and has no receipt. */
    public boolean isCancelledUnsent() {
        return send instanceof SendStatus.Stopped && !hasResult();
    }

    /** Returns whether only an operator's record says that the payout is declined. */
    public boolean isDeclinedWithoutReceipt() {
        return isResolvedWithoutResult() && decisions.isResolvedAs(PayoutState.DECLINED);
    }

    /** Returns whether the payout had been closed with another result than that of its receipt. */
    public boolean hasLateReceipt() {
        if (decisions.resolution() == null && !(send instanceof SendStatus.Stopped)) {
            return false;
        }
        return switch (bank) {
            case BankResult.None _ -> false;
            case BankResult.Submitted _ -> !isResolvedWithoutResult() && getStateWithoutReceipt() != PayoutState.PAID;
            case BankResult.Paid _, BankResult.Returned _ -> getStateWithoutReceipt() != PayoutState.PAID;
            case BankResult.Declined _ -> getStateWithoutReceipt() != PayoutState.DECLINED;
        };
    }

    /** Returns whether {@code receiptId} is the payout's receipt or one of its conflicting receipts. */
    public boolean hasReceipt(String receiptId) {
        return bank.getReceiptId().equals(receiptId) || conflicts.hasReceipt(receiptId);
    }

    /** Returns whether {@code conflict} would add nothing. A return implies its receipt, whatever that turns out to say. */
    public boolean isRecorded(ConflictingReceipt conflict) {
        return conflicts.findEntryIndex(conflict) >= 0
                || (Conflicts.isArrival(conflict)
                        && bank instanceof BankResult.Returned returned
                        && returned.receiptId().equals(conflict.getReceiptId()));
    }

    /** Returns whether {@link #findResolutionRefusal} finds none, without formatting it for the many payouts that have a result. */
    public boolean permitsResolution(PayoutState result, boolean mayCloseUnsent) {
        return DecisionTransitions.isResolvable(this, result, mayCloseUnsent)
                && findResolutionRefusal(result, mayCloseUnsent).isEmpty();
    }

    /** Returns why an operator may not record {@code result}. {@code mayCloseUnsent} is as in {@link PayoutEvent.Resolved}. */
    public Optional<String> findResolutionRefusal(PayoutState result, boolean mayCloseUnsent) {
        return DecisionTransitions.findResolutionRefusal(this, result, mayCloseUnsent);
    }

    /** Returns whether this state differs from {@code earlier} in more than its batch, which clients do not see. */
    public boolean hasVisibleChangeSince(PayoutLifecycle earlier) {
        return getState() != earlier.getState() || !withSend(earlier.send).equals(earlier);
    }

    PayoutLifecycle withSend(SendStatus newSend) {
        return newSend.equals(send) ? this : new PayoutLifecycle(newSend, bank, decisions, conflicts, chain);
    }

    PayoutLifecycle withBank(BankResult newBank) {
        return new PayoutLifecycle(send.leaveOutbox(), newBank, decisions, conflicts, chain);
    }

    PayoutLifecycle withDecisions(Decisions newDecisions) {
        return new PayoutLifecycle(send, bank, newDecisions, conflicts, chain);
    }

    PayoutLifecycle withConflicts(Conflicts newConflicts) {
        return newConflicts.equals(conflicts) ? this : new PayoutLifecycle(send, bank, decisions, newConflicts, chain);
    }

    PayoutLifecycle withAlarm(Conflicts.Alarm alarm) {
        return withConflicts(conflicts.withAlarm(alarm));
    }

    PayoutLifecycle withChain(ChainLink newChain) {
        return new PayoutLifecycle(send, bank, decisions, conflicts, newChain);
    }
}
