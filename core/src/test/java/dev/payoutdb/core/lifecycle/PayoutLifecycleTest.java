package dev.payoutdb.core.lifecycle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.lifecycle.Decisions.Cancellation;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReturnedPayment;
import dev.payoutdb.core.proto.StoredPayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the lifecycle in every order of its events. */
class PayoutLifecycleTest {
    private static final int AMOUNT = 100;
    private static final Attribution OPERATOR =
            Attribution.newBuilder().setActor("operator").build();
    private static final PayoutEvent.Reading READING = new PayoutEvent.Reading(1, false, false);

    /** An entry of the bank's log, and the money that it moves to the worker. */
    record Entry(PayoutEvent event, int amount) {}

    /** A bank's log for one key. With {@code isClear}, it needs no operator if the worker nets nothing. */
    record BankLog(String name, boolean isClear, List<Entry> entries) {
        @Override
        public String toString() {
            return name;
        }
    }

    private static Entry createArrival(String receiptId, boolean isDeclined) {
        Receipt receipt = Receipt.newBuilder()
                .setReceiptId(receiptId)
                .setDeclined(isDeclined)
                .build();
        return new Entry(new PayoutEvent.Arrived(receipt, READING), isDeclined ? 0 : AMOUNT);
    }

    /** The money counts from the acceptance on, so {@link #createResult} adds none. */
    private static Entry createAcceptance(String receiptId) {
        return new Entry(
                new PayoutEvent.Arrived(
                        Receipt.newBuilder()
                                .setReceiptId(receiptId)
                                .setSubmitted(true)
                                .build(),
                        READING),
                AMOUNT);
    }

    private static Entry createResult(String receiptId, boolean isDeclined) {
        return new Entry(createArrival(receiptId, isDeclined).event(), isDeclined ? -AMOUNT : 0);
    }

    /** A negative {@code amount} goes back to the employer. */
    private static Entry createReturn(String receiptId, String returnedId, int amount) {
        PayoutReturn entry = PayoutReturn.newBuilder()
                .setReceiptId(receiptId)
                .setReturnedReceiptId(returnedId)
                .setPayment(ReturnedPayment.newBuilder()
                        .setAmountMinor(Math.abs(amount))
                        .setCurrency("USD"))
                .build();
        return new Entry(new PayoutEvent.Returned(entry, Math.abs(amount) == AMOUNT, READING), amount);
    }

    private static Entry createReturnWithoutEcho(String receiptId, String returnedId, int amount) {
        ConflictingReceipt conflict = ConflictingReceipt.newBuilder()
                .setReceiptId(receiptId)
                .setInvalidResult("result=returned")
                .setDeferredReturn(
                        PayoutReturn.newBuilder().setReceiptId(receiptId).setReturnedReceiptId(returnedId))
                .build();
        return new Entry(new PayoutEvent.Conflicted(conflict, READING), amount);
    }

    static List<BankLog> listBankLogs() {
        Entry paid = createArrival("p", false);
        Entry second = createArrival("p2", false);
        Entry declined = createArrival("x", true);
        Entry returned = createReturn("r", "p", -AMOUNT);
        Entry secondReturned = createReturn("r2", "p2", -AMOUNT);
        Entry bareReturn = createReturnWithoutEcho("r", "p", -AMOUNT);
        Entry dishonor = createReturn("d", "r", AMOUNT);
        Entry bareDishonor = createReturnWithoutEcho("d", "r", AMOUNT);
        Entry accepted = createAcceptance("p");
        Entry settled = createResult("p", false);
        Entry declinedLater = createResult("p", true);
        return List.of(
                new BankLog("acceptance", true, List.of(accepted)),
                new BankLog("settlement", true, List.of(accepted, settled)),
                new BankLog("decline after the acceptance", true, List.of(accepted, declinedLater)),
                new BankLog("return before the settlement", true, List.of(accepted, returned)),
                new BankLog("return after the settlement", true, List.of(accepted, settled, returned)),
                new BankLog("return without echo after the settlement", true, List.of(accepted, settled, bareReturn)),
                new BankLog("dishonor after the settlement", true, List.of(accepted, settled, returned, dishonor)),
                new BankLog(
                        "one of two acceptances declined",
                        true,
                        List.of(accepted, createAcceptance("p2"), declinedLater)),
                new BankLog("payment", true, List.of(paid)),
                new BankLog("decline", true, List.of(declined)),
                new BankLog("return", true, List.of(paid, returned)),
                new BankLog("return without echo", true, List.of(paid, bareReturn)),
                new BankLog("return with its payment's ID", true, List.of(paid, createReturn("p", "p", -AMOUNT))),
                new BankLog("partial return", true, List.of(paid, createReturn("r", "p", -1))),
                new BankLog(
                        "dishonor that names the payment, less a fee",
                        true,
                        List.of(paid, returned, createReturn("d", "p", AMOUNT - 1))),
                new BankLog("payment after a decline", true, List.of(declined, paid)),
                new BankLog("returned payment after a decline", true, List.of(declined, paid, returned)),
                new BankLog("one of two payments returned", true, List.of(paid, second, returned)),
                new BankLog("two payments returned", true, List.of(paid, second, returned, secondReturned)),
                new BankLog("dishonor", true, List.of(paid, returned, dishonor)),
                new BankLog("dishonor without echo", true, List.of(paid, returned, bareDishonor)),
                new BankLog("dishonor of a return without echo", true, List.of(paid, bareReturn, dishonor)),
                new BankLog("dishonor and return without echo", true, List.of(paid, bareReturn, bareDishonor)),
                new BankLog("dishonor after a decline", true, List.of(declined, paid, returned, dishonor)),
                new BankLog(
                        "dishonor of one of two returns",
                        true,
                        List.of(paid, second, returned, secondReturned, dishonor)),
                new BankLog(
                        "contested dishonor",
                        false,
                        List.of(paid, returned, dishonor, createReturn("c", "d", -AMOUNT))));
    }

    /** The states in which the bank's entries can find a payout. */
    private static List<PayoutLifecycle> listSentStates() {
        PayoutLifecycle sent = PayoutLifecycle.QUEUED.apply(new PayoutEvent.Batched(1, null, false));
        PayoutLifecycle uncertain = sent.apply(new PayoutEvent.Unanswered());
        return List.of(
                PayoutLifecycle.QUEUED,
                PayoutLifecycle.QUEUED.apply(new PayoutEvent.Cancelled(OPERATOR)),
                sent,
                uncertain,
                uncertain.apply(createResolution(PayoutState.PAID)),
                uncertain.apply(createResolution(PayoutState.DECLINED)),
                uncertain.apply(createResolution(PayoutState.CANCELLED)));
    }

    private static PayoutEvent createResolution(PayoutState result) {
        return new PayoutEvent.Resolved(new Decisions.Resolution(result, OPERATOR, ""), false);
    }

    private static PayoutLifecycle readEntries(PayoutLifecycle state, List<Entry> entries) {
        PayoutLifecycle next = state;
        for (Entry entry : entries) {
            next = next.apply(entry.event());
        }
        return next;
    }

    private static int sumAmounts(List<Entry> entries) {
        return entries.stream().mapToInt(Entry::amount).sum();
    }

    @ParameterizedTest
    @MethodSource("listBankLogs")
    void permitsAPaymentOnlyIfTheWorkerNetsNothing(BankLog log) {
        boolean isUnpaid = sumAmounts(log.entries()) == 0;
        for (PayoutLifecycle start : listSentStates()) {
            for (List<Entry> order : Collections2.permutations(log.entries())) {
                PayoutLifecycle state = readEntries(start, order);
                // Every recovery reads the log again, and an operator may end the alarm without reversing a receipt.
                PayoutLifecycle reread =
                        readEntries(state.apply(new PayoutEvent.ConflictSettled(OPERATOR, false)), log.entries());
                for (PayoutLifecycle checked : List.of(state, reread)) {
                    if (log.isClear() || !isUnpaid) {
                        assertThat(checked.getWageStatus().isPayable())
                                .as("%s after %s", checked, order)
                                .isEqualTo(isUnpaid);
                    }
                }
                assertThat(readEntries(reread, log.entries())).as("%s", order).isEqualTo(reread);
            }
            for (int count = 1; count <= log.entries().size(); count++) {
                List<Entry> prefix = log.entries().subList(0, count);
                assertThat(readEntries(start, prefix).getWageStatus().isPayable() && sumAmounts(prefix) != 0)
                        .as("%s", prefix)
                        .isFalse();
            }
        }
    }

    @Test
    void permitsAPaymentAfterAContestedDishonorOnceAnOperatorConfirmsIt() {
        PayoutLifecycle state =
                readEntries(PayoutLifecycle.QUEUED, listBankLogs().getLast().entries());

        assertThat(state.getWageStatus()).isEqualTo(WageStatus.DISPUTED);
        PayoutLifecycle settled = state.apply(new PayoutEvent.ConflictSettled(OPERATOR, true));
        assertThat(readEntries(settled, listBankLogs().getLast().entries()).getWageStatus())
                .isEqualTo(WageStatus.FAILED);
    }

    private static List<PayoutEvent> listEvents() {
        return List.of(
                new PayoutEvent.Batched(1, null, false),
                new PayoutEvent.Batched(1, OPERATOR, false),
                new PayoutEvent.Batched(1, null, true),
                new PayoutEvent.Unanswered(),
                new PayoutEvent.ProvenUnsent(1, null),
                new PayoutEvent.ProvenUnsent(1, OPERATOR),
                new PayoutEvent.ProvenUnsent(2, null),
                new PayoutEvent.Contradicted(),
                createArrival("p", false).event(),
                createAcceptance("p").event(),
                createArrival("p", true).event(),
                new PayoutEvent.ResultOverdue(),
                createArrival("x", true).event(),
                createReturn("r", "p", -AMOUNT).event(),
                new PayoutEvent.Conflicted(
                        ConflictingReceipt.newBuilder()
                                .setReceiptId(Conflicts.UNIDENTIFIED_RECEIPT_ID)
                                .build(),
                        READING),
                new PayoutEvent.WithheldKeyExplained(),
                createResolution(PayoutState.PAID),
                createResolution(PayoutState.DECLINED),
                new PayoutEvent.Resolved(new Decisions.Resolution(PayoutState.CANCELLED, OPERATOR, ""), true),
                new PayoutEvent.ConflictSettled(OPERATOR, false),
                new PayoutEvent.ConflictSettled(OPERATOR, true),
                new PayoutEvent.Cancelled(OPERATOR),
                new PayoutEvent.CancellationDeferred(OPERATOR),
                new PayoutEvent.PayRunCancelled(OPERATOR, false),
                new PayoutEvent.WrittenOff(OPERATOR),
                new PayoutEvent.Replaced("replacement"),
                new PayoutEvent.EarlierPaymentChanged(EarlierPayment.NONE),
                new PayoutEvent.EarlierPaymentChanged(EarlierPayment.PAID),
                new PayoutEvent.ChainPaymentsChanged(true));
    }

    /** Visits every state that any sequence of the events reaches. */
    @Test
    void keepsItsInvariantsInEveryReachableState() {
        List<PayoutEvent> events = listEvents();
        Map<PayoutLifecycle, StoredPayout> rowsByState = new HashMap<>(Map.of(
                PayoutLifecycle.QUEUED,
                StoredPayout.newBuilder().setState(PayoutState.PENDING).build()));
        Deque<PayoutLifecycle> unvisited = new ArrayDeque<>(rowsByState.keySet());
        Set<WageStatus> statuses = EnumSet.noneOf(WageStatus.class);
        while (!unvisited.isEmpty()) {
            PayoutLifecycle state = unvisited.removeFirst();
            statuses.add(state.getWageStatus());
            for (PayoutEvent event : events) {
                PayoutLifecycle next = state.apply(event);
                assertThat(findViolation(state, event, next))
                        .as("%s on %s gives %s", event, state, next)
                        .isEmpty();
                if (!rowsByState.containsKey(next)) {
                    StoredPayout.Builder row = requireNonNull(rowsByState.get(state)).toBuilder();
                    LifecycleCodec.encode(state, next, row);
                    assertThat(PayoutLifecycle.from(row))
                            .as("%s on %s", event, state)
                            .isEqualTo(next);
                    rowsByState.put(next, row.build());
                    unvisited.addLast(next);
                }
            }
        }
        assertThat(statuses).containsExactly(WageStatus.values());
    }

    private static String findViolation(PayoutLifecycle state, PayoutEvent event, PayoutLifecycle next) {
        boolean entersBatch =
                next.send() instanceof SendStatus.InBatch && !(state.send() instanceof SendStatus.InBatch);
        if (entersBatch && !(state.isQueued() && state.decisions().cancellation() instanceof Cancellation.None)) {
            return "It is sent although it is not queued, or is cancelled";
        }
        if (next.isQueued()
                && !state.isQueued()
                && !(event instanceof PayoutEvent.ProvenUnsent proof
                        && proof.batchPosition() == state.send().getBatchPosition())) {
            return "It returns to the outbox without a proof about its batch";
        }
        if (next.isQueued()
                && !(next.getState() == PayoutState.PENDING
                        && next.conflicts().receipts().isEmpty()
                        && next.chain().earlierPayment() == EarlierPayment.NONE)) {
            return "It is queued beside a result, a conflict or an earlier payment";
        }
        if (next.isCancelledUnsent()
                && !state.isCancelledUnsent()
                && !state.isQueued()
                && !(event instanceof PayoutEvent.ProvenUnsent)) {
            return "It is stopped although it may be sent";
        }
        if (!(state.bank() instanceof BankResult.None)
                && !next.bank().equals(state.bank())
                && !(state.bank() instanceof BankResult.Submitted
                        && next.bank().getReceiptId().equals(state.bank().getReceiptId()))
                && !(state.bank() instanceof BankResult.Paid && next.bank() instanceof BankResult.Returned)) {
            return "The bank's result is not final";
        }
        if (state.decisions().writeOff() instanceof Decisions.WriteOff.ByOperator
                && next.getWageStatus().isPayable()) {
            return "A written-off wage is payable";
        }
        if (state.getState() == PayoutState.SUBMITTED
                && next.getState() != PayoutState.SUBMITTED
                && !(event instanceof PayoutEvent.BankEvent)
                && !(event instanceof PayoutEvent.Resolved && state.isOverdue())) {
            return "A submitted payout is closed, although the bank's result is neither known nor overdue";
        }
        if (state.decisions().wasTooLate() && next.isStoppedByPayRun()) {
            return "A wage that was too late counts as stopped";
        }
        return "";
    }
}
