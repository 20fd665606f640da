package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.lifecycle.Conflicts.Alarm;
import dev.payoutdb.core.lifecycle.Decisions.Cancellation;
import dev.payoutdb.core.lifecycle.Decisions.WriteOff;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import java.util.Locale;
import java.util.Optional;

/** The transitions of operators' and clients' requests. */
final class DecisionTransitions {
    private DecisionTransitions() {}

    static PayoutLifecycle apply(PayoutLifecycle state, PayoutEvent.DecisionEvent event) {
        return switch (event) {
            case PayoutEvent.Resolved(Decisions.Resolution resolution, boolean mayCloseUnsent) ->
                state.permitsResolution(resolution.state(), mayCloseUnsent) ? resolve(state, resolution) : state;
            case PayoutEvent.ConflictSettled settlement -> settleConflict(state, settlement);
            case PayoutEvent.Cancelled(Attribution requester) -> cancel(state, requester);
            case PayoutEvent.CancellationDeferred(Attribution requester) ->
                state.isOpen() && state.decisions().cancellation() instanceof Cancellation.None
                        ? state.withDecisions(state.decisions().withCancellation(new Cancellation.Deferred(requester)))
                        : state;
            case PayoutEvent.PayRunCancelled cancellation -> cancelWithPayRun(state, cancellation);
            case PayoutEvent.WrittenOff(Attribution operator) -> writeOff(state, operator);
        };
    }

    static boolean isResolvable(PayoutLifecycle state, PayoutState result, boolean mayCloseUnsent) {
        return state.getState() == PayoutState.UNCERTAIN
                || state.isOverdue()
                || (mayCloseUnsent && (state.isQueued() || state.isCancelledUnsent()))
                || (result == PayoutState.CANCELLED && state.isDeclinedWithoutReceipt());
    }

    static Optional<String> findResolutionRefusal(PayoutLifecycle state, PayoutState result, boolean mayCloseUnsent) {
        if (!isResolvable(state, result, mayCloseUnsent)) {
            return Optional.of(
                    "Only an uncertain payout, a submitted one whose result is overdue, or an unresolved one that is proven unsent, can be resolved. This one has state=%s."
                            .formatted(state.getState().name().toLowerCase(Locale.ROOT)));
        }
        // The conflict of a withheld key stays after the cancellation, so the payout is neither owed nor replaceable.
        boolean cancelsWithheldKey = result == PayoutState.CANCELLED
                && state.conflicts().receipts().stream().noneMatch(Conflicts::isIdentified);
        return result == PayoutState.PAID || cancelsWithheldKey
                ? Optional.empty()
                : state.conflicts().findPaying().map(WageRefusals::describePayingConflict);
    }

    private static PayoutLifecycle resolve(PayoutLifecycle state, Decisions.Resolution resolution) {
        // A recorded decline is too late for a cancellation of the pay run.
        Decisions decisions = state.decisions().resolution() == null
                ? state.decisions()
                : state.decisions().markTooLate();
        Cancellation cancellation = switch (decisions.cancellation()) {
            // The bank's confirmation is the proof that the cancellation lacked.
            case Cancellation.Deferred(Attribution requester)
            when resolution.state() == PayoutState.CANCELLED -> new Cancellation.ByKey(requester);
            case Cancellation.Deferred deferred -> deferred;
            // A lost batch had sent the payout, so a cancellation did not stop it.
            case Cancellation.None _, Cancellation.ByKey _, Cancellation.Indirect _ -> Cancellation.None.INSTANCE;
        };
        PayoutLifecycle closed = state.bank() instanceof BankResult.Submitted submitted
                ? state.withBank(new BankResult.Submitted(submitted.receiptId(), SettlementWait.RESOLVED))
                : state;
        return closed.withSend(
                        state.send() instanceof SendStatus.Stopped
                                ? SendStatus.Withheld.INSTANCE
                                : state.send().leaveOutbox())
                .withDecisions(decisions.withResolution(resolution).withCancellation(cancellation))
                .withAlarm(Alarm.NONE);
    }

    private static PayoutLifecycle settleConflict(PayoutLifecycle state, PayoutEvent.ConflictSettled settlement) {
        Conflicts settled = new Conflicts(state.conflicts().receipts(), Alarm.NONE, settlement.operator());
        if (!settlement.areReceiptsReversed()) {
            return state.withConflicts(settled);
        }
        PayoutLifecycle reversed = state.withConflicts(settled.reverseAll());
        return BankTransitions.isResolvedByReversedReceipt(reversed)
                ? reversed.withDecisions(reversed.decisions().withResolution(null))
                : reversed;
    }

    /**
     * A payout that is stopped already gets the cancellation too. Otherwise an unneeded replacement would be owed again after a
     * return of its original, and a corrected file would pay a wage that its pay run has stopped.
     */
    private static PayoutLifecycle cancel(PayoutLifecycle state, Attribution requester) {
        Decisions decisions = state.decisions();
        Decisions cancelled = decisions.withCancellation(new Cancellation.ByKey(requester));
        if (state.isQueued()) {
            return SendTransitions.stop(
                    decisions.cancellation() instanceof Cancellation.Deferred ? state : state.withDecisions(cancelled),
                    null);
        }
        boolean isNew = switch (decisions.cancellation()) {
            case Cancellation.None _, Cancellation.Deferred _ -> true;
            case Cancellation.Indirect _ -> decisions.writeOff() instanceof WriteOff.None;
            case Cancellation.ByKey _ -> false;
        };
        return state.isCancelledUnsent() && isNew ? state.withDecisions(cancelled) : state;
    }

    private static PayoutLifecycle cancelWithPayRun(PayoutLifecycle state, PayoutEvent.PayRunCancelled event) {
        Decisions decisions = state.decisions();
        // Release 0.4.0 accepted replacements of written-off payouts. Their wages are paid, and are not stopped ones.
        PayoutLifecycle marked = event.followsWriteOff()
                ? state.withDecisions(decisions.withWriteOff(new WriteOff.ByOperator(event.requester())))
                : state;
        if (state.isQueued()) {
            return SendTransitions.stop(marked, event.requester());
        }
        // Only a payout that went from undecided straight to cancelled is in the corrected file.
        boolean endsDebt = state.bank() instanceof BankResult.None
                && decisions.isResolvedAs(PayoutState.CANCELLED)
                && !decisions.wasTooLate()
                && state.conflicts().receipts().isEmpty()
                && state.getWageStatus() == WageStatus.FAILED;
        if (!endsDebt) {
            return state;
        }
        return event.followsWriteOff()
                ? marked
                : state.withDecisions(decisions.withWriteOff(new WriteOff.WithPayRun(event.requester())));
    }

    /** The shard applies a write-off to the named payout and to the last of its chain. */
    private static PayoutLifecycle writeOff(PayoutLifecycle state, Attribution operator) {
        PayoutLifecycle marked = state.withDecisions(state.decisions().withWriteOff(new WriteOff.ByOperator(operator)));
        return switch (state.getWageStatus()) {
            case FAILED, DISPUTED, CANCELLED, CANCELLED_DISPUTED -> state.permitsWriteOff() ? marked : state;
            case REPLACED -> marked;
            case PENDING -> state.isQueued() ? SendTransitions.stop(marked, operator) : state;
            // A withheld key can be uncertain beside its rebuilt replacement.
            case UNCERTAIN -> state.chain().replacedBy().isEmpty() ? state : marked;
            case SUBMITTED, PAID, PAID_EARLIER, WRITTEN_OFF -> state;
        };
    }
}
