package dev.payoutdb.core.lifecycle;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.payoutdb.core.lifecycle.Conflicts.Alarm;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredReturn;
import java.util.List;

/**
 * The transitions of the bank's log, whose entries may be read in any order and any number of times. Only the return of all the
 * money of a known payment undoes that payment. Every other entry is a conflict.
 */
final class BankTransitions {
    private static final int MAX_CONFLICTING_RECEIPTS = 8;

    private BankTransitions() {}

    static PayoutLifecycle apply(PayoutLifecycle state, PayoutEvent.BankEvent event) {
        // After a change, the shard counts the chain's payments again.
        PayoutLifecycle base = state.conflicts().alarm() == Alarm.CHAIN ? state.withAlarm(Alarm.NONE) : state;
        PayoutLifecycle next = switch (event) {
            case PayoutEvent.Arrived(Receipt receipt, PayoutEvent.Reading reading) ->
                applyReceipt(base, receipt, reading);
            case PayoutEvent.Conflicted(ConflictingReceipt conflict, PayoutEvent.Reading reading) ->
                applyConflict(base, conflict, reading);
            case PayoutEvent.Returned(PayoutReturn entry, boolean matchesPayout, PayoutEvent.Reading reading) ->
                applyReturn(base, entry, matchesPayout, reading);
            case PayoutEvent.ResultOverdue _ ->
                base.bank() instanceof BankResult.Submitted(String receiptId, SettlementWait wait)
                                && wait == SettlementWait.NOT_OVERDUE
                        ? base.withBank(new BankResult.Submitted(receiptId, SettlementWait.OVERDUE))
                        : base;
            case PayoutEvent.WithheldKeyExplained _ ->
                retainConflicts(
                        base,
                        base.conflicts().receipts().stream()
                                .filter(Conflicts::isIdentified)
                                .toList());
        };
        return next.equals(base) ? state : next;
    }

    private static PayoutLifecycle applyReceipt(PayoutLifecycle state, Receipt receipt, PayoutEvent.Reading reading) {
        String receiptId = receipt.getReceiptId();
        if (!state.bank().isAdvancedBy(receipt)) {
            return state.bank()
                    .explainConflict(receipt)
                    .map(explanation -> applyConflict(
                            state,
                            createConflict(receiptId, explanation)
                                    .setDeclined(receipt.getDeclined())
                                    .build(),
                            reading))
                    .orElse(state);
        }
        PayoutLifecycle next = state.withBank(BankResult.from(receipt));
        boolean isPaid = !receipt.getDeclined();
        boolean contradictsClosure =
                next.hasLateReceipt() && (isPaid || state.decisions().isResolvedAs(PayoutState.PAID));
        Conflicts conflicts = state.conflicts();
        if (conflicts.receipts().isEmpty()) {
            return next.withAlarm(contradictsClosure ? Alarm.RECEIPT : Alarm.NONE);
        }
        // A conflict with the same ID is an earlier, damaged reading.
        int index = conflicts.findIndex(receiptId);
        Conflicts others = index < 0 ? conflicts : conflicts.remove(index);
        boolean isSecondPayment = isPaid
                && others.receipts().stream().filter(Conflicts::isIdentified).anyMatch(Conflicts::isPaying);
        boolean isOpen = contradictsClosure
                || isSecondPayment
                || (others.isOpen() && !others.receipts().isEmpty());
        return applyDeferredReturns(
                next.withConflicts(others.withAlarm(isOpen ? Alarm.RECEIPT : Alarm.NONE)),
                conflicts.listDeferredReturns(receiptId),
                reading);
    }

    private static PayoutLifecycle applyConflict(
            PayoutLifecycle state, ConflictingReceipt conflict, PayoutEvent.Reading reading) {
        if (!conflict.hasDeferredReturn()) {
            return applyDeferredReturns(
                    addConflict(state, conflict),
                    state.conflicts().listDeferredReturns(conflict.getReceiptId()),
                    reading);
        }
        PayoutReturn entry = conflict.getDeferredReturn();
        return state.hasReceipt(entry.getReturnedReceiptId())
                ? applyReturn(state, entry, true, reading)
                : addConflict(state, conflict);
    }

    /** A return is deferred only if it has no echo, or echoes the payout. */
    private static PayoutLifecycle applyDeferredReturns(
            PayoutLifecycle state, List<PayoutReturn> entries, PayoutEvent.Reading reading) {
        PayoutLifecycle next = state;
        for (PayoutReturn entry : entries) {
            next = applyReturn(next, entry, true, reading);
        }
        return next;
    }

    private static PayoutLifecycle addConflict(PayoutLifecycle state, ConflictingReceipt conflict) {
        Conflicts conflicts = state.conflicts();
        int index = conflicts.findEntryIndex(conflict);
        if (index >= 0 && !Conflicts.hasAmount(conflicts.receipts().get(index)) && Conflicts.hasAmount(conflict)) {
            // A gateway's report has no amounts, and the lookup that follows it has.
            return state.withConflicts(conflicts.replace(
                    index,
                    conflicts.receipts().get(index).toBuilder()
                            .setAmountMinor(conflict.getAmountMinor())
                            .setCurrency(conflict.getCurrency())
                            .build()));
        }
        boolean isFull = conflicts.receipts().size() >= MAX_CONFLICTING_RECEIPTS;
        if (state.isRecorded(conflict)
                || (isFull
                        && (!Conflicts.isPaying(conflict)
                                || conflicts.findPaying().isPresent()))) {
            return state;
        }
        return state.withSend(state.send().leaveOutbox())
                .withConflicts((isFull ? conflicts.remove(0) : conflicts).add(conflict));
    }

    /** The alarm ends with the last conflicting receipt, unless the payout's own receipt has raised it too. */
    private static PayoutLifecycle retainConflicts(PayoutLifecycle state, List<ConflictingReceipt> retained) {
        if (retained.size() == state.conflicts().receipts().size()) {
            return state;
        }
        PayoutLifecycle next = state.withConflicts(state.conflicts().withReceipts(retained));
        return retained.isEmpty() && !state.hasLateReceipt() ? next.withAlarm(Alarm.NONE) : next;
    }

    private static PayoutLifecycle applyReturn(
            PayoutLifecycle current, PayoutReturn entry, boolean matchesPayout, PayoutEvent.Reading reading) {
        String returnedId = entry.getReturnedReceiptId();
        if (current.bank() instanceof BankResult.Returned known
                && known.receiptId().equals(entry.getReceiptId())
                && !returnedId.equals(entry.getReceiptId())) {
            // The dishonor of this return was read first, and was taken for the return of a payment.
            String explanation = "receipt_id=%s was returned by receipt_id=%s, which receipt_id=%s has returned."
                    .formatted(returnedId, entry.getReceiptId(), known.entry().getReceiptId());
            return addConflict(current, createConflict(returnedId, explanation).build());
        }
        if (isSecondReturn(current, entry)) {
            return addConflict(current, createSecondReturn(entry.getReceiptId(), returnedId));
        }
        boolean namesUnknownEntry = !(current.bank() instanceof BankResult.None) && !current.hasReceipt(returnedId);
        if (matchesPayout && (namesUnknownEntry || isReturn(current, returnedId))) {
            return deferReturn(current, entry);
        }
        PayoutLifecycle state = removeEarlierReading(current, entry);
        int index = findReturnedConflict(state.conflicts(), returnedId);
        ConflictingReceipt conflict =
                index < 0 ? null : state.conflicts().receipts().get(index);
        // A conflict without an amount, or with the payout's own receipt ID, stands for an unreadable receipt.
        boolean isOfOtherPayment = conflict != null
                && Conflicts.hasAmount(conflict)
                && (state.bank() instanceof BankResult.Returned
                        || !state.bank().getReceiptId().equals(returnedId));
        boolean isWhole = isOfOtherPayment ? matchesAmount(entry, requireNonNull(conflict)) : matchesPayout;
        if (!isWhole) {
            return applyPartialReturn(state, entry, reading);
        }
        if (conflict == null) {
            return returnOwnPayment(state, entry, reading);
        }
        // The unreadable results under the same ID concern the same money.
        PayoutLifecycle reversed = state.withConflicts(state.conflicts()
                .reverseByReturn(
                        other -> other.equals(conflict)
                                || (other.getReceiptId().equals(returnedId) && !Conflicts.hasAmount(other)),
                        entry));
        // An operator may have resolved the payout after the reversal. Releases before 0.5.0 left the same row without
        // that.
        boolean wasReversed = conflict.getReversed() && !reading.isVersionOfEarlierRules();
        boolean isOwnPayment = !isOfOtherPayment || (!wasReversed && isResolvedByReversedReceipt(reversed));
        return isOwnPayment ? returnOwnPayment(reversed, entry, reading) : reversed;
    }

    /** Returns whether another entry has returned the only payment that {@code entry} names. A dishonor may name the payment. */
    private static boolean isSecondReturn(PayoutLifecycle state, PayoutReturn entry) {
        String returnedId = entry.getReturnedReceiptId();
        return state.bank() instanceof BankResult.Returned known
                && known.receiptId().equals(returnedId)
                && !known.entry().getReceiptId().equals(entry.getReceiptId())
                && !known.entry().getReceiptId().equals(returnedId)
                && !entry.getReceiptId().equals(returnedId)
                && state.conflicts().receipts().stream()
                        .noneMatch(conflict -> conflict.getReceiptId().equals(returnedId)
                                && (Conflicts.hasAmount(conflict) || !conflict.getReversed()));
    }

    /** Returns whether {@code receiptId} is known as the ID of a return, and not also as that of its payment. */
    private static boolean isReturn(PayoutLifecycle state, String receiptId) {
        return state.conflicts().isDeferredReturn(receiptId)
                || (state.bank() instanceof BankResult.Returned known
                        && known.entry().getReceiptId().equals(receiptId)
                        && !known.receiptId().equals(receiptId));
    }

    /**
     * An entry that returns no known payment may return a return, as a dishonor does, and so pay the worker again. It counts as a
     * payment until the payout has the receipt that it names.
     */
    private static PayoutLifecycle deferReturn(PayoutLifecycle state, PayoutReturn entry) {
        if (state.conflicts().listDeferredReturns(entry.getReturnedReceiptId()).stream()
                .anyMatch(deferred -> deferred.getReceiptId().equals(entry.getReceiptId()))) {
            return state;
        }
        String explanation =
                "receipt_id=%s returns receipt_id=%s, which is no known payment of this payout. If that is a return, the worker has the money again."
                        .formatted(entry.getReceiptId(), entry.getReturnedReceiptId());
        return addConflict(
                removeEarlierReading(state, entry),
                createConflict(entry.getReceiptId(), explanation)
                        .setDeferredReturn(entry)
                        .build());
    }

    /** Removes the conflict without an amount that stands for an invalid or deferred reading of {@code entry}. */
    private static PayoutLifecycle removeEarlierReading(PayoutLifecycle state, PayoutReturn entry) {
        Conflicts conflicts = state.conflicts();
        int index = conflicts.findIndex(entry.getReceiptId());
        return index >= 0
                        && !Conflicts.hasAmount(conflicts.receipts().get(index))
                        && !entry.getReceiptId().equals(entry.getReturnedReceiptId())
                ? retainConflicts(state, conflicts.remove(index).receipts())
                : state;
    }

    /** Returns the index of the conflict with {@code receiptId}, preferably one with a payment's amount, or -1. */
    private static int findReturnedConflict(Conflicts conflicts, String receiptId) {
        int index = Iterables.indexOf(
                conflicts.receipts(),
                conflict -> conflict.getReceiptId().equals(receiptId)
                        && !conflict.getDeclined()
                        && Conflicts.hasAmount(conflict));
        return index >= 0 ? index : conflicts.findIndex(receiptId);
    }

    private static boolean matchesAmount(PayoutReturn entry, ConflictingReceipt conflict) {
        return !entry.hasPayment()
                || (entry.getPayment().getAmountMinor() == conflict.getAmountMinor()
                        && Ascii.equalsIgnoreCase(entry.getPayment().getCurrency(), conflict.getCurrency()));
    }

    /** A return implies its receipt if the payout has none. */
    private static PayoutLifecycle returnOwnPayment(
            PayoutLifecycle state, PayoutReturn entry, PayoutEvent.Reading reading) {
        boolean isReturnable = switch (state.bank()) {
            case BankResult.None _ -> true;
            case BankResult.Submitted _, BankResult.Paid _ ->
                state.bank().getReceiptId().equals(entry.getReturnedReceiptId());
            case BankResult.Declined _, BankResult.Returned _ -> false;
        };
        return isReturnable
                ? markSecondReturns(state, entry)
                        .withBank(new BankResult.Returned(
                                entry.getReturnedReceiptId(),
                                StoredReturn.newBuilder()
                                        .setReceiptId(entry.getReceiptId())
                                        .setCode(entry.getCode())
                                        .setLogCursor(entry.getLogCursor())
                                        .setRecordedAtMs(reading.timestampMs())
                                        .setRecordedAfterUpgrade(reading.isPayoutOfEarlierRules())
                                        .build()))
                : state;
    }

    /** The partial returns of the payment that {@code wholeReturn} names are second returns, whichever was read first. */
    private static PayoutLifecycle markSecondReturns(PayoutLifecycle state, PayoutReturn wholeReturn) {
        String returnedId = wholeReturn.getReturnedReceiptId();
        Conflicts conflicts = state.conflicts();
        for (int index = 0; index < conflicts.receipts().size(); index++) {
            ConflictingReceipt conflict = conflicts.receipts().get(index);
            String receiptId = conflict.getReceiptId();
            if (!receiptId.equals(wholeReturn.getReceiptId())
                    && conflict.getPartlyReturnedReceiptId().equals(returnedId)) {
                conflicts = conflicts
                        .replace(index, createSecondReturn(receiptId, returnedId))
                        .withAlarm(Alarm.RECEIPT);
            }
        }
        return state.withConflicts(conflicts);
    }

    private static ConflictingReceipt createSecondReturn(String receiptId, String returnedId) {
        return createConflict(
                        receiptId,
                        "receipt_id=%s is a second return of receipt_id=%s. If it undoes the first, the worker has the money again."
                                .formatted(receiptId, returnedId))
                .build();
    }

    private static PayoutLifecycle applyPartialReturn(
            PayoutLifecycle state, PayoutReturn entry, PayoutEvent.Reading reading) {
        String returnedId = entry.getReturnedReceiptId();
        String explanation = "receipt_id=%s returns receipt_id=%s with another amount or other content."
                .formatted(entry.getReceiptId(), returnedId);
        PayoutLifecycle next = state;
        if (!state.bank().getReceiptId().equals(returnedId)) {
            // The return implies its receipt, whose other money stays paid. That receipt replaces this conflict.
            next = applyConflict(state, createConflict(returnedId, explanation).build(), reading);
        } else if (state.bank() instanceof BankResult.Returned known
                && known.entry().getReceiptId().equals(entry.getReceiptId())) {
            // A release before 0.5.0 took this return for a whole one.
            next = state.withBank(new BankResult.Paid(returnedId)).withAlarm(Alarm.RECEIPT);
        }
        return applyConflict(
                next,
                createConflict(entry.getReceiptId(), explanation)
                        .setDeclined(true)
                        .setPartlyReturnedReceiptId(returnedId)
                        .setAmountMinor(entry.getPayment().getAmountMinor())
                        .setCurrency(entry.getPayment().getCurrency())
                        .build(),
                reading);
    }

    /** Returns whether an operator resolved the payout as paid, and none of its receipts has left money with the worker. */
    static boolean isResolvedByReversedReceipt(PayoutLifecycle state) {
        return state.bank() instanceof BankResult.None
                && state.decisions().isResolvedAs(PayoutState.PAID)
                && state.conflicts().findPaying().isEmpty()
                && state.conflicts().receipts().stream()
                        .anyMatch(conflict -> conflict.getReversed() && !conflict.getDeclined());
    }

    private static ConflictingReceipt.Builder createConflict(String receiptId, String explanation) {
        return ConflictingReceipt.newBuilder().setReceiptId(receiptId).setExplanation(explanation);
    }
}
