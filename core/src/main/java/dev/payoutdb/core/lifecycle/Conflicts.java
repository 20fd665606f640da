package dev.payoutdb.core.lifecycle;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.ReversingReturn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the bank's log that a payout's result does not explain.
 *
 * @param settledBy the last review
 */
public record Conflicts(
        List<ConflictingReceipt> receipts,
        Alarm alarm,
        @Nullable Attribution settledBy) {
    public static final Conflicts NONE = new Conflicts(List.of(), Alarm.NONE, null);

    /** The ID of the conflicting receipt of a withheld key. */
    public static final String UNIDENTIFIED_RECEIPT_ID = "unidentified";

    /** The {@code invalid_result} of an invalid entry that says paid or declined. */
    public static final String ARRIVAL_RESULT = "arrival";

    /** The {@code unknown_result} of the dishonor of a return. Only the worker's bank knows who has the money then. */
    public static final String DISHONORED_RESULT = "dishonored";

    /** What an operator has yet to review. */
    public enum Alarm {
        NONE,
        /** Only that the chain of replacements has several payments. */
        CHAIN,
        /** A receipt that conflicts with the payout, or with the way it was closed. */
        RECEIPT
    }

    /** Returns whether {@code conflict} may have left money with the worker. */
    public static boolean isPaying(ConflictingReceipt conflict) {
        return !conflict.getDeclined() && !conflict.getReversed();
    }

    public static boolean isIdentified(ConflictingReceipt conflict) {
        return !conflict.getReceiptId().equals(UNIDENTIFIED_RECEIPT_ID);
    }

    public boolean isOpen() {
        return alarm != Alarm.NONE;
    }

    public Optional<ConflictingReceipt> findPaying() {
        return receipts.isEmpty()
                ? Optional.empty()
                : receipts.stream().filter(Conflicts::isPaying).findFirst();
    }

    public boolean hasReceipt(String receiptId) {
        return findIndex(receiptId) >= 0;
    }

    /** Returns the index of {@code receiptId}, or -1. */
    int findIndex(String receiptId) {
        return Iterables.indexOf(receipts, conflict -> conflict.getReceiptId().equals(receiptId));
    }

    /** Returns the index of the entry of {@code conflict}, or -1. A bank may reuse an ID for a later result. */
    public int findEntryIndex(ConflictingReceipt conflict) {
        return Iterables.indexOf(receipts, stored -> isSameEntry(stored, conflict));
    }

    private static boolean isSameEntry(ConflictingReceipt stored, ConflictingReceipt conflict) {
        if (!stored.getReceiptId().equals(conflict.getReceiptId())) {
            return false;
        }
        if (!conflict.getInvalidResult().isEmpty()) {
            // Releases before 0.5.0 stored no result.
            return conflict.getInvalidResult().equals(ARRIVAL_RESULT)
                    || conflict.getInvalidResult().equals(stored.getInvalidResult())
                    || (stored.getInvalidResult().isEmpty()
                            && stored.getExplanation().contains(" is invalid: "));
        }
        return stored.getDeclined() == conflict.getDeclined()
                && isArrival(stored)
                && (!hasAmount(stored) || !hasAmount(conflict) || stored.getAmountMinor() == conflict.getAmountMinor());
    }

    static boolean isArrival(ConflictingReceipt conflict) {
        return conflict.getInvalidResult().isEmpty()
                || conflict.getInvalidResult().equals(ARRIVAL_RESULT);
    }

    /** Returns false for a receipt that was unreadable, or was read without its body. */
    static boolean hasAmount(ConflictingReceipt conflict) {
        return !conflict.getCurrency().isEmpty();
    }

    /** Returns whether {@code receiptId} is that of a return which waits for another receipt. */
    boolean isDeferredReturn(String receiptId) {
        return receipts.stream()
                .anyMatch(conflict -> conflict.getReceiptId().equals(receiptId)
                        && conflict.hasDeferredReturn()
                        && !conflict.getDeferredReturn().getReturnedReceiptId().equals(receiptId));
    }

    /** Returns the returns that wait for {@code returnedReceiptId}. */
    List<PayoutReturn> listDeferredReturns(String returnedReceiptId) {
        return receipts.isEmpty()
                ? List.of()
                : receipts.stream()
                        .filter(ConflictingReceipt::hasDeferredReturn)
                        .map(ConflictingReceipt::getDeferredReturn)
                        .filter(returned -> returned.getReturnedReceiptId().equals(returnedReceiptId))
                        .toList();
    }

    Conflicts withAlarm(Alarm newAlarm) {
        return newAlarm == alarm ? this : new Conflicts(receipts, newAlarm, settledBy);
    }

    Conflicts withReceipts(List<ConflictingReceipt> newReceipts) {
        return new Conflicts(List.copyOf(newReceipts), alarm, settledBy);
    }

    Conflicts add(ConflictingReceipt conflict) {
        List<ConflictingReceipt> changed = new ArrayList<>(receipts);
        changed.add(conflict.toBuilder().clearIdempotencyKey().build());
        return withReceipts(changed).withAlarm(Alarm.RECEIPT);
    }

    Conflicts replace(int index, ConflictingReceipt conflict) {
        List<ConflictingReceipt> changed = new ArrayList<>(receipts);
        changed.set(index, conflict);
        return withReceipts(changed);
    }

    Conflicts remove(int index) {
        List<ConflictingReceipt> changed = new ArrayList<>(receipts);
        changed.remove(index);
        return withReceipts(changed);
    }

    /** Records an operator's statement that no conflicting receipt has left money with the worker. */
    Conflicts reverseAll() {
        return withReceipts(receipts.stream()
                .map(conflict -> conflict.toBuilder().setReversed(true).build())
                .toList());
    }

    /** A receipt that is reversed already keeps its evidence. */
    Conflicts reverseByReturn(Predicate<ConflictingReceipt> filter, PayoutReturn entry) {
        return withReceipts(receipts.stream()
                .map(conflict -> filter.test(conflict) && !conflict.getReversed()
                        ? conflict.toBuilder()
                                .setReversed(true)
                                .setReversingReturn(ReversingReturn.newBuilder()
                                        .setReceiptId(entry.getReceiptId())
                                        .setLogCursor(entry.getLogCursor()))
                                .build()
                        : conflict)
                .toList());
    }
}
