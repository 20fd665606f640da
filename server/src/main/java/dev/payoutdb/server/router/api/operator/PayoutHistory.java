package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Derives a payout's events from its row and from records that exist for other reasons, so that no payout stores a history. */
final class PayoutHistory {
    /** @param timeMs is 0 if the time is not stored */
    record Event(String kind, long timeMs, Attribution attribution, String detail) {}

    private final StoredPayout payout;
    private final List<StoredOperatorAction> actions;
    private final List<Event> events = new ArrayList<>();

    private PayoutHistory(StoredPayout payout, List<StoredOperatorAction> actions) {
        this.payout = payout;
        this.actions = actions;
    }

    static boolean hasOperatorAction(StoredPayout payout) {
        return payout.hasCancelledBy()
                || payout.hasResolvedBy()
                || payout.hasWrittenOffBy()
                || payout.hasConflictSettledBy();
    }

    /**
     * Returns the events by time. One without a time follows the event that usually precedes it.
     *
     * @param actions name the payout or its run
     */
    static List<Event> listEvents(
            StoredPayout payout,
            StoredRunHold.Release release,
            List<StoredOperatorAction> actions,
            Optional<StoredPayout> replacement) {
        PayoutHistory history = new PayoutHistory(payout, actions);
        history.addCreation("created", payout, payout.getEvidence().getReplaces());
        history.addHoldEvents(release);
        history.addBankEvents();
        history.addOperatorEvents();
        replacement.ifPresent(found -> history.addCreation("replaced", found, payout.getReplacedBy()));
        history.dateLastChange();
        return history.sortEvents();
    }

    private void addCreation(String kind, StoredPayout created, String otherKey) {
        events.add(new Event(
                kind,
                created.getCreatedAtMs(),
                Attribution.newBuilder()
                        .setActor(created.getEvidence().getSubmittedBy())
                        .build(),
                otherKey));
    }

    private void addEvent(String kind, long timeMs, String detail) {
        events.add(new Event(kind, timeMs, Attribution.getDefaultInstance(), detail));
    }

    /** Neither concerns a payout that was cancelled before it. */
    private void addHoldEvents(StoredRunHold.Release release) {
        long cancelledAtMs = payout.hasCancelledBy()
                ? findTimeMs(payout.getCancelledBy(), PayoutHistory::isCancellation)
                : Long.MAX_VALUE;
        StoredRunHold.Approval approval = release.getApproval();
        if (release.hasApproval() && approval.getApprovedAtMs() < cancelledAtMs) {
            events.add(new Event("approved", approval.getApprovedAtMs(), approval.getApprovedBy(), ""));
        }
        if (release.getReleasedAtMs() != 0 && release.getReleasedAtMs() < cancelledAtMs && !payout.getIsHeld()) {
            addEvent("released", release.getReleasedAtMs(), "");
        }
    }

    private static boolean isCancellation(OperatorAction action) {
        return action.hasCancelIdempotencyKey() || action.hasCancelPayRunId();
    }

    private void addBankEvents() {
        if (payout.hasRejection()) {
            addEvent(
                    "rejected",
                    payout.getRejection().getFirstRejectedAtMs(),
                    payout.getRejection().getError());
        }
        if (!payout.getReceiptId().isEmpty()) {
            addEvent(
                    payout.hasBankReturn() ? "paid" : JsonValues.getLabel(payout.getState()), 0, payout.getReceiptId());
        } else if (payout.getState() == PayoutState.UNCERTAIN) {
            addEvent("uncertain", 0, "");
        }
        if (payout.hasBankReturn()) {
            addEvent(
                    "returned",
                    payout.getBankReturn().getRecordedAtMs(),
                    payout.getBankReturn().getCode());
        }
        payout.getConflictingReceiptsList().forEach(receipt -> addEvent("conflict", 0, receipt.getReceiptId()));
    }

    private void addOperatorEvents() {
        addAction("cancelled", payout.getCancelledBy(), "", PayoutHistory::isCancellation);
        addAction(
                "resolved",
                payout.getResolvedBy(),
                JsonValues.getLabel(payout.getResolvedState()),
                OperatorAction::hasResolve);
        addAction("conflict_settled", payout.getConflictSettledBy(), "", OperatorAction::hasSettleConflict);
        addAction(
                "written_off",
                payout.getWrittenOffBy(),
                "",
                action -> action.hasWriteOffIdempotencyKey() || action.hasCancelPayRunId());
    }

    private void addAction(String kind, Attribution attribution, String detail, Predicate<OperatorAction> isOfKind) {
        if (!attribution.getActor().isEmpty()) {
            events.add(new Event(kind, findTimeMs(attribution, isOfKind), attribution, detail));
        }
    }

    /** Returns 0 if no action matches. */
    private long findTimeMs(Attribution attribution, Predicate<OperatorAction> isOfKind) {
        return actions.stream()
                .filter(stored -> isOfKind.test(stored.getAction())
                        && stored.getAction().getAttribution().equals(attribution))
                .mapToLong(StoredOperatorAction::getTimestampMs)
                .findFirst()
                .orElse(0);
    }

    /** The row has the time of only its last change. A ledger, a notice, an expired wait and a late receipt change it without an event. */
    private void dateLastChange() {
        Event last = events.getLast();
        if (last.timeMs() == 0
                && events.stream().filter(event -> event.timeMs() == 0).count() == 1
                && payout.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED
                && payout.getBankDetails().getChangeNoticesCount() == 0
                && payout.getSettlementWait() != SettlementWait.OVERDUE
                && !payout.getLateReceipt()
                && !payout.getConflictOpen()) {
            events.set(
                    events.size() - 1,
                    new Event(last.kind(), payout.getUpdatedAtMs(), last.attribution(), last.detail()));
        }
    }

    /** A hold's times are from another shard's clock, so they never move behind the bank's events. */
    private List<Event> sortEvents() {
        long[] sortTimesMs = new long[events.size()];
        for (int index = 0; index < events.size(); index++) {
            Event event = events.get(index);
            boolean keepsOrder = event.timeMs() == 0
                    || event.kind().equals("approved")
                    || event.kind().equals("released");
            sortTimesMs[index] = keepsOrder && index > 0 ? sortTimesMs[index - 1] : event.timeMs();
        }
        return IntStream.range(0, events.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> sortTimesMs[index]))
                .map(events::get)
                .toList();
    }
}
