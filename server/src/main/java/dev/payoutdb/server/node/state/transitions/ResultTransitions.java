package dev.payoutdb.server.node.state.transitions;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.RequestRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PaymentDetails;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.RecordStamp;

/** Applies the records that say what became of a payout's money, and passes their effect on to the rest of its wage. */
final class ResultTransitions {
    private final ShardState state;
    private final PayoutUpdater updater;
    private final ReplacementTransitions replacements;

    ResultTransitions(ShardState state, PayoutUpdater updater) {
        this.state = state;
        this.updater = updater;
        replacements = new ReplacementTransitions(state, updater);
    }

    void applyReceipt(Receipt receipt, RecordStamp stamp) {
        applyReceipt(state.getPayoutView(receipt.getIdempotencyKey()), receipt, stamp);
    }

    /** Changes the object {@code payout}, which is the receipt's present row. */
    void applyReceipt(StoredPayoutOrBuilder payout, Receipt receipt, RecordStamp stamp) {
        if (receipt.hasTrace() || receipt.hasChangeNotice()) {
            PaymentDetails.findUpdate(payout, receipt)
                    .ifPresent(details -> updater.update(payout, stamp, row -> row.setBankDetails(details)));
        }
        if (!receipt.hasChangeNotice()) {
            applyResult(payout, new PayoutEvent.Arrived(receipt, createReading(payout, stamp)), stamp);
        }
    }

    void markOverdue(String idempotencyKey, RecordStamp stamp) {
        applyResult(state.getPayoutView(idempotencyKey), new PayoutEvent.ResultOverdue(), stamp);
    }

    void applyConflict(ConflictingReceipt conflict, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(conflict.getIdempotencyKey());
        applyResult(payout, new PayoutEvent.Conflicted(conflict, createReading(payout, stamp)), stamp);
    }

    void applyReturn(PayoutReturn returned, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(returned.getIdempotencyKey());
        applyResult(
                payout,
                new PayoutEvent.Returned(
                        returned, PayoutReturns.matchesPayout(returned, payout), createReading(payout, stamp)),
                stamp);
    }

    private PayoutEvent.Reading createReading(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        return new PayoutEvent.Reading(
                stamp.timestampMs(),
                ReplacementRules.isOfEarlierRules(state, payout),
                Ledger.isOfEarlierRules(state.getLedgers().find(payout.getVersionEpoch())));
    }

    /** Removes the conflict that {@code payout} has because an operator withheld its key. */
    void removeUnidentifiedConflict(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        applyResult(payout, new PayoutEvent.WithheldKeyExplained(), stamp);
    }

    void applyResolution(Resolution resolution, Attribution operator, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(resolution.getIdempotencyKey());
        if (RequestRules.permitsResolution(state, payout, resolution)) {
            applyResult(payout, RequestRules.createResolution(state, payout, resolution, operator), stamp);
        }
    }

    void applySettlement(ConflictSettlement settlement, Attribution operator, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(settlement.getIdempotencyKey());
        if (state.getVersion(payout) == settlement.getExpectedVersion()) {
            PayoutEvent event = new PayoutEvent.ConflictSettled(operator, settlement.getReceiptsReversed());
            replacements.updateSuccessors(
                    updater.applyEvent(payout, event, stamp).after().chain().replacedBy(), stamp);
            replacements.closeConflictsUnlessPaidTwice(settlement.getIdempotencyKey(), stamp);
        }
    }

    /** Applies {@code event}, stops the payouts that would pay the wage again, and reports a second payment of its chain. */
    private void applyResult(StoredPayoutOrBuilder payout, PayoutEvent event, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        PayoutUpdater.Transition transition = updater.applyEvent(payout, event, stamp);
        PayoutLifecycle before = transition.before();
        PayoutLifecycle after = transition.after();
        if (before.isCancelledUnsent()
                && before.getWageStatus() == WageStatus.CANCELLED
                && PayoutLifecycle.isSubmittedOrPaid(after.getState())) {
            withholdLaterPayouts(evidence, after.bank().getReceiptId(), stamp);
        }
        if ((evidence.getReplaces().isEmpty() && after.chain().replacedBy().isEmpty()) || !transition.hasChanged()) {
            return;
        }
        replacements.updateSuccessors(after.chain().replacedBy(), stamp);
        // Only a settlement ends the alarm of a chain that is still paid twice.
        boolean hasBecomePaid = !PayoutLifecycle.isSubmittedOrPaid(before.getState())
                && PayoutLifecycle.isSubmittedOrPaid(after.getState());
        if (!after.conflicts().isOpen() && (before.conflicts().isOpen() || hasBecomePaid)) {
            replacements.openConflictIfPaidTwice(evidence.getIdempotencyKey(), stamp);
        }
        // A return can be applied after the receipt of the replacement that followed it.
        replacements.closeConflictsUnlessPaidTwice(evidence.getIdempotencyKey(), stamp);
    }

    /**
     * Another system has paid a wage whose cancellation was confirmed, as at a new bank. Any later payout of the account that names
     * no original may be its correction, so an operator decides about those that are unsent.
     */
    private void withholdLaterPayouts(PayoutEvidence cancelled, String receiptId, RecordStamp stamp) {
        StoredAccount account = requireNonNull(state.findAccount(cancelled.getAccountId()));
        long pendingCount = account.getTotalsList().stream()
                .filter(total -> total.getState() == PayoutState.PENDING)
                .mapToLong(Total::getCount)
                .sum();
        ConflictingReceipt.Builder conflict = ConflictingReceipt.newBuilder()
                .setReceiptId(receiptId)
                .setExplanation(
                        "receipt_id=%s has paid the cancelled payout %s of this account, whose wage this payout may pay again."
                                .formatted(receiptId, cancelled.getIdempotencyKey()));
        String key = account.getNewestKey();
        while (pendingCount > 0 && !key.equals(cancelled.getIdempotencyKey())) {
            StoredPayoutOrBuilder later = state.getPayoutView(key);
            String previousKey = later.getPreviousKey();
            pendingCount -= later.getState() == PayoutState.PENDING ? 1 : 0;
            if (PayoutRules.isProvenUnsent(later)
                    && later.getEvidence().getReplaces().isEmpty()) {
                applyConflict(conflict.setIdempotencyKey(key).build(), stamp);
            }
            key = previousKey;
        }
    }
}
