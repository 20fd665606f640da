package dev.payoutdb.server.node.state.legacy;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.StoredReturn;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Applies the records that say what became of a payout's money: the bank's receipts and returns, and operators' records.
 * The bank's result decides the state. An operator's record stays beside it.
 */
final class LegacyResultTransitions {
    private static final int MAX_CONFLICTING_RECEIPTS = 8;

    private final ShardState state;
    private final LegacyShardRules rules;
    private final LegacyPayoutUpdater updater;
    private final LegacyReplacementTransitions replacements;

    LegacyResultTransitions(ShardState state, LegacyPayoutUpdater updater) {
        this.state = state;
        rules = new LegacyShardRules(state);
        this.updater = updater;
        replacements = new LegacyReplacementTransitions(state, updater);
    }

    void applyReceipt(Receipt receipt, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(receipt.getIdempotencyKey());
        if (!payout.getReceiptId().isEmpty()) {
            String explanation = LegacyPayoutRules.explainSecondReceipt(
                    payout.getReceiptId(), LegacyPayoutRules.isDeclinedOnArrival(payout), receipt);
            if (explanation != null && rules.usesRulesOfVersion4()) {
                applyConflict(LegacyPayoutRules.create(receipt, explanation), stamp);
            }
            return;
        }
        PayoutState result = receipt.getDeclined() ? PayoutState.DECLINED : PayoutState.PAID;
        boolean isClosed = payout.hasResolvedBy()
                || payout.hasCancelledBy()
                || (rules.usesRulesOfVersion5() && LegacyPayoutRules.isCancelledUnsent(payout));
        boolean isLate = isClosed && payout.getState() != result;
        boolean opensConflict = isLate && (result == PayoutState.PAID || payout.getState() == PayoutState.PAID);
        List<PayoutReturn> deferredReturns = listDeferredReturns(payout, receipt.getReceiptId());
        updateResult(payout, stamp, row -> {
            row.setState(result).setReceiptId(receipt.getReceiptId()).setLateReceipt(isLate);
            if (receipt.getDeclined()) {
                row.setDeclineCode(receipt.getCode());
            }
            // An earlier reading of the same receipt was damaged.
            int index = LegacyPayoutRules.findConflictIndex(row, receipt.getReceiptId());
            if (index >= 0) {
                row.removeConflictingReceipts(index);
            }
            boolean isSecondPayment = rules.usesRulesOfVersion4()
                    && result == PayoutState.PAID
                    && LegacyPayoutRules.listIdentifiedConflicts(row).stream().anyMatch(LegacyPayoutRules::isPaying);
            row.setConflictOpen(opensConflict
                    || isSecondPayment
                    || (row.getConflictOpen() && row.getConflictingReceiptsCount() > 0));
        });
        deferredReturns.forEach(returned -> applyReturn(returned, stamp));
    }

    /** A return without an echo is a conflict only while the payout lacks the returned receipt. */
    void applyConflict(ConflictingReceipt conflict, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(conflict.getIdempotencyKey());
        if (!conflict.hasDeferredReturn()) {
            List<PayoutReturn> deferredReturns = listDeferredReturns(payout, conflict.getReceiptId());
            addConflict(conflict, stamp);
            deferredReturns.forEach(returned -> applyReturn(returned, stamp));
        } else if (LegacyPayoutRules.hasReceipt(
                payout, conflict.getDeferredReturn().getReturnedReceiptId())) {
            applyReturn(conflict.getDeferredReturn(), stamp);
        } else {
            addConflict(conflict, stamp);
        }
    }

    private static List<PayoutReturn> listDeferredReturns(StoredPayoutOrBuilder payout, String returnedReceiptId) {
        return payout.getConflictingReceiptsCount() == 0
                ? List.of()
                : payout.getConflictingReceiptsList().stream()
                        .filter(ConflictingReceipt::hasDeferredReturn)
                        .map(ConflictingReceipt::getDeferredReturn)
                        .filter(returned -> returned.getReturnedReceiptId().equals(returnedReceiptId))
                        .toList();
    }

    private void addConflict(ConflictingReceipt received, RecordStamp stamp) {
        boolean comparesResults = rules.usesRulesOfVersion4();
        ConflictingReceipt conflict = comparesResults
                ? received
                : received.toBuilder().clearInvalidResult().build();
        StoredPayoutOrBuilder payout = state.getPayoutView(conflict.getIdempotencyKey());
        int index = comparesResults
                ? LegacyPayoutRules.findEntryIndex(payout, conflict)
                : LegacyPayoutRules.findConflictIndex(payout, conflict.getReceiptId());
        if (index >= 0
                && payout.getConflictingReceipts(index).getCurrency().isEmpty()
                && !conflict.getCurrency().isEmpty()) {
            // A gateway's report has no amounts, and the lookup that follows it has.
            ConflictingReceipt.Builder completed = payout.getConflictingReceipts(index).toBuilder()
                    .setAmountMinor(conflict.getAmountMinor())
                    .setCurrency(conflict.getCurrency());
            updater.update(payout, stamp, row -> row.setConflictingReceipts(index, completed));
        }
        if (comparesResults
                ? LegacyPayoutRules.isRecorded(payout, conflict)
                : LegacyPayoutRules.isConflictRecorded(payout, conflict.getReceiptId())) {
            return;
        }
        boolean isFull = payout.getConflictingReceiptsCount() >= MAX_CONFLICTING_RECEIPTS;
        if (isFull
                && (conflict.getDeclined()
                        || conflict.getReversed()
                        || LegacyPayoutRules.findPayingConflict(payout).isPresent())) {
            return;
        }
        updateResult(payout, stamp, row -> {
            if (isFull) {
                row.removeConflictingReceipts(0);
            }
            row.addConflictingReceipts(conflict.toBuilder().clearIdempotencyKey())
                    .setConflictOpen(true);
            if (row.getState() == PayoutState.PENDING) {
                row.setState(PayoutState.UNCERTAIN);
            }
        });
    }

    /** Removes the conflict that {@code payout} has because an operator withheld its key. */
    void removeUnidentifiedConflict(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        List<ConflictingReceipt> identified = LegacyPayoutRules.listIdentifiedConflicts(payout);
        if (identified.size() < payout.getConflictingReceiptsCount()) {
            updateResult(
                    payout,
                    stamp,
                    row -> row.clearConflictingReceipts()
                            .addAllConflictingReceipts(identified)
                            .setConflictOpen(row.getConflictOpen() && (!identified.isEmpty() || row.getLateReceipt())));
        }
    }

    /** Only a return of all the money of a receipt undoes that receipt. Any other is a conflict. */
    void applyReturn(PayoutReturn returned, RecordStamp stamp) {
        String key = returned.getIdempotencyKey();
        if (!rules.usesRulesOfVersion4()) {
            applyWholeReturn(
                    returned,
                    LegacyPayoutRules.findConflictIndex(state.getPayoutView(key), returned.getReturnedReceiptId()),
                    stamp);
            return;
        }
        removeInvalidReading(returned, stamp);
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        int payingIndex = Iterables.indexOf(
                payout.getConflictingReceiptsList(),
                conflict -> conflict.getReceiptId().equals(returned.getReturnedReceiptId())
                        && !conflict.getDeclined()
                        && !conflict.getCurrency().isEmpty());
        int index = payingIndex >= 0
                ? payingIndex
                : LegacyPayoutRules.findConflictIndex(payout, returned.getReturnedReceiptId());
        // A conflict without an amount, or with the payout's own receipt ID, stands for a receipt that could not be
        // read.
        boolean isOfOtherPayment = index >= 0
                && !payout.getConflictingReceipts(index).getCurrency().isEmpty()
                && (payout.hasBankReturn() || !payout.getReceiptId().equals(returned.getReturnedReceiptId()));
        if (isOfOtherPayment
                ? !LegacyPayoutRules.matchesConflict(returned, payout.getConflictingReceipts(index))
                : !PayoutReturns.matchesPayout(returned, payout)) {
            applyPartialReturn(returned, stamp);
            return;
        }
        boolean isOfOwnReceipt = !isOfOtherPayment
                && (payout.getReceiptId().isEmpty() || payout.getReceiptId().equals(returned.getReturnedReceiptId()));
        if (index >= 0) {
            // An operator may have resolved the payout after the reversal. Earlier rules left the same row without
            // that.
            boolean wasReversed = payout.getConflictingReceipts(index).getReversed()
                    && !Ledger.isOfEarlierRules(state.getLedgers().find(payout.getVersionEpoch()));
            for (int other = 0; other < payout.getConflictingReceiptsCount(); other++) {
                // The unreadable results under the same ID concern the same money.
                ConflictingReceipt conflict = payout.getConflictingReceipts(other);
                if (other == index
                        || (conflict.getReceiptId().equals(returned.getReturnedReceiptId())
                                && conflict.getCurrency().isEmpty())) {
                    applyWholeReturn(returned, other, stamp);
                }
            }
            // The operator's resolution has identified that receipt as the payout's payment.
            isOfOwnReceipt |= !wasReversed && isResolvedByReversedReceipt(state.getPayoutView(key));
        }
        if (index < 0 || isOfOwnReceipt) {
            applyWholeReturn(returned, -1, stamp);
        }
    }

    /** Removes the conflict without an amount that stands for an earlier, invalid reading of {@code returned}. */
    private void removeInvalidReading(PayoutReturn returned, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(returned.getIdempotencyKey());
        int index = LegacyPayoutRules.findConflictIndex(payout, returned.getReceiptId());
        if (index >= 0
                && payout.getConflictingReceipts(index).getCurrency().isEmpty()
                && !returned.getReceiptId().equals(returned.getReturnedReceiptId())) {
            updateResult(
                    payout,
                    stamp,
                    row -> row.removeConflictingReceipts(index)
                            .setConflictOpen(row.getConflictOpen()
                                    && (row.getLateReceipt() || row.getConflictingReceiptsCount() > 0)));
        }
    }

    private void applyPartialReturn(PayoutReturn returned, RecordStamp stamp) {
        String key = returned.getIdempotencyKey();
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        String explanation = "receipt_id=%s returns receipt_id=%s with another amount or other content."
                .formatted(returned.getReceiptId(), returned.getReturnedReceiptId());
        ConflictingReceipt.Builder conflict =
                ConflictingReceipt.newBuilder().setIdempotencyKey(key).setExplanation(explanation);
        if (!payout.getReceiptId().equals(returned.getReturnedReceiptId())) {
            // The return implies its receipt, whose other money stays paid. That receipt replaces this conflict.
            applyConflict(conflict.setReceiptId(returned.getReturnedReceiptId()).build(), stamp);
        } else if (payout.hasBankReturn()
                && payout.getBankReturn().getReceiptId().equals(returned.getReceiptId())) {
            // Earlier rules took this return for a whole one.
            updateResult(
                    payout,
                    stamp,
                    row -> row.setState(PayoutState.PAID).clearBankReturn().setConflictOpen(true));
        }
        applyConflict(
                conflict.setReceiptId(returned.getReceiptId())
                        .setDeclined(true)
                        .setAmountMinor(returned.getPayment().getAmountMinor())
                        .setCurrency(returned.getPayment().getCurrency())
                        .build(),
                stamp);
    }

    /** Makes a payout uncertain again that an operator resolved as paid, once none of its receipts has left money with the worker. */
    void reopenIfResolvedByReversedReceipt(String idempotencyKey, boolean opensConflict, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(idempotencyKey);
        if (isResolvedByReversedReceipt(payout)) {
            updateResult(
                    payout,
                    stamp,
                    row -> row.setState(PayoutState.UNCERTAIN)
                            .clearResolvedState()
                            .clearResolvedBy()
                            .clearBankConfirmation()
                            .setConflictOpen(opensConflict));
        }
    }

    /**
     * Opens a conflict for the receipts that earlier rules marked as reversed after a return of any amount. Reading that return
     * again, or an operator's settlement, reverses them again.
     */
    void revokeUncheckedReversals(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        if (payout.getConflictingReceiptsList().stream()
                .anyMatch(conflict -> conflict.getReversed() && !conflict.getDeclined())) {
            updateResult(payout, stamp, row -> {
                for (int index = 0; index < row.getConflictingReceiptsCount(); index++) {
                    row.setConflictingReceipts(
                            index, row.getConflictingReceipts(index).toBuilder().clearReversed());
                }
                row.setConflictOpen(true);
            });
        }
    }

    private static boolean isResolvedByReversedReceipt(StoredPayoutOrBuilder payout) {
        return payout.getState() == PayoutState.PAID
                && payout.getReceiptId().isEmpty()
                && LegacyPayoutRules.findPayingConflict(payout).isEmpty()
                && payout.getConflictingReceiptsList().stream()
                        .anyMatch(conflict -> conflict.getReversed() && !conflict.getDeclined());
    }

    /** Reverses the conflicting receipt at {@code index}, or with -1 the receipt that {@code returned} names. */
    private void applyWholeReturn(PayoutReturn returned, int index, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(returned.getIdempotencyKey());
        String receiptId = returned.getReturnedReceiptId();
        if (index >= 0) {
            if (!payout.getConflictingReceipts(index).getReversed()) {
                updateResult(payout, stamp, row -> markReversed(row, index));
            }
        } else if (!payout.getReceiptId().isEmpty() && !payout.getReceiptId().equals(receiptId)) {
            applyConflict(
                    ConflictingReceipt.newBuilder()
                            .setIdempotencyKey(returned.getIdempotencyKey())
                            .setReceiptId(receiptId)
                            .setReversed(true)
                            .setExplanation("receipt_id=%s returns receipt_id=%s, which is not this payout's receipt."
                                    .formatted(returned.getReceiptId(), receiptId))
                            .build(),
                    stamp);
        } else if (payout.getReceiptId().isEmpty() || payout.getState() == PayoutState.PAID) {
            updateResult(
                    payout,
                    stamp,
                    row -> row.setState(PayoutState.DECLINED)
                            .setReceiptId(receiptId)
                            .setBankReturn(StoredReturn.newBuilder()
                                    .setReceiptId(returned.getReceiptId())
                                    .setCode(returned.getCode())
                                    .setRecordedAtMs(stamp.timestampMs())
                                    .setRecordedAfterUpgrade(rules.usesRulesOfVersion4()
                                            && ReplacementRules.isOfEarlierRules(state, row))));
        }
    }

    void applyResolution(Resolution resolution, Attribution operator, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(resolution.getIdempotencyKey());
        if (rules.permitsResolution(payout, resolution)) {
            updateResult(payout, stamp, row -> {
                if (LegacyPayoutRules.isCancelledUnsent(row)) {
                    // A lost batch had sent the payout, so its pay run's cancellation did not stop it.
                    row.clearCancelledBy();
                }
                row.setResolvedAgain(rules.usesRulesOfVersion4() && row.hasResolvedBy())
                        .setState(resolution.getState())
                        .setResolvedState(resolution.getState())
                        .setResolvedBy(operator)
                        .setBankConfirmation(resolution.getBankConfirmation())
                        .setConflictOpen(false);
            });
        }
    }

    void applySettlement(ConflictSettlement settlement, Attribution operator, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(settlement.getIdempotencyKey());
        if (rules.getVersion(payout) == settlement.getExpectedVersion()) {
            updateWithSuccessors(payout, stamp, row -> {
                row.setConflictOpen(false).clearConflictOnlyFromChain().setConflictSettledBy(operator);
                if (settlement.getReceiptsReversed()) {
                    IntStream.range(0, row.getConflictingReceiptsCount()).forEach(index -> markReversed(row, index));
                }
            });
            if (settlement.getReceiptsReversed() && rules.usesRulesOfVersion4()) {
                reopenIfResolvedByReversedReceipt(settlement.getIdempotencyKey(), false, stamp);
            }
        }
    }

    private static void markReversed(StoredPayout.Builder row, int index) {
        row.setConflictingReceipts(
                index, row.getConflictingReceipts(index).toBuilder().setReversed(true));
    }

    /** Applies {@code change}, stops the payout's unsent replacement if it may now be paid, and reports a second payment of its chain. */
    private void updateResult(StoredPayoutOrBuilder payout, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        boolean wasPaid = payout.getState() == PayoutState.PAID;
        boolean wasConflictOpen = payout.getConflictOpen();
        updateWithSuccessors(payout, stamp, row -> {
            LegacyReplacementTransitions.clearChainConflict(row);
            change.accept(row);
        });
        if (payout.getEvidence().getReplaces().isEmpty()
                && payout.getReplacedBy().isEmpty()) {
            return;
        }
        StoredPayoutOrBuilder updated = state.getPayoutView(payout.getEvidence().getIdempotencyKey());
        // Only a settlement ends the alarm of a chain that is still paid twice.
        if (!updated.getConflictOpen() && (wasConflictOpen || (!wasPaid && updated.getState() == PayoutState.PAID))) {
            replacements.openConflictIfPaidTwice(updated, stamp);
        }
        // A return can be applied after the receipt of the replacement that followed it.
        replacements.closeConflictsUnlessPaidTwice(updated, stamp);
    }

    private void updateWithSuccessors(
            StoredPayoutOrBuilder payout, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        updater.update(payout, stamp, change);
        replacements.updateSuccessors(payout, stamp);
    }
}
