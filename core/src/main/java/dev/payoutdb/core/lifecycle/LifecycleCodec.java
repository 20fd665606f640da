package dev.payoutdb.core.lifecycle;

import dev.payoutdb.core.lifecycle.ChainLink.EarlierPayment;
import dev.payoutdb.core.lifecycle.Conflicts.Alarm;
import dev.payoutdb.core.lifecycle.Decisions.Cancellation;
import dev.payoutdb.core.lifecycle.Decisions.WriteOff;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.List;

/** Converts between a {@link PayoutLifecycle} and the fields of a row. Every release's rows have these fields, so none is rewritten. */
public final class LifecycleCodec {
    private LifecycleCodec() {}

    static PayoutLifecycle decode(StoredPayoutOrBuilder row) {
        return new PayoutLifecycle(
                decodeSendStatus(row),
                decodeBankResult(row),
                decodeDecisions(row),
                decodeConflicts(row),
                decodeChainLink(row));
    }

    private static SendStatus decodeSendStatus(StoredPayoutOrBuilder row) {
        long batchPosition = row.getBatchPosition();
        if (row.getState() == PayoutState.PENDING) {
            return batchPosition == 0 ? SendStatus.Queued.INSTANCE : new SendStatus.InBatch(batchPosition);
        }
        if (!row.hasResolvedBy()
                && (row.getState() == PayoutState.CANCELLED || row.hasCancelledBy() || row.getLateReceipt())) {
            return SendStatus.Stopped.INSTANCE;
        }
        return batchPosition == 0 ? SendStatus.Withheld.INSTANCE : new SendStatus.MaybeSent(batchPosition);
    }

    private static BankResult decodeBankResult(StoredPayoutOrBuilder row) {
        if (row.getSettlementWait() != SettlementWait.NOT_OVERDUE) {
            return new BankResult.Submitted(row.getReceiptId(), row.getSettlementWait());
        }
        if (row.hasResolvedBy() && row.getReceiptId().isEmpty()) {
            return BankResult.None.INSTANCE;
        }
        return switch (row.getState()) {
            case SUBMITTED -> new BankResult.Submitted(row.getReceiptId(), SettlementWait.NOT_OVERDUE);
            case PAID -> new BankResult.Paid(row.getReceiptId());
            case DECLINED ->
                row.hasBankReturn()
                        ? new BankResult.Returned(row.getReceiptId(), row.getBankReturn())
                        : new BankResult.Declined(row.getReceiptId(), row.getDeclineCode());
            case PENDING, UNCERTAIN, CANCELLED, PAYOUT_STATE_UNSPECIFIED, UNRECOGNIZED -> BankResult.None.INSTANCE;
        };
    }

    private static Decisions decodeDecisions(StoredPayoutOrBuilder row) {
        Decisions.Resolution resolution = row.hasResolvedBy()
                ? new Decisions.Resolution(
                        row.getReceiptId().isEmpty() ? row.getState() : row.getResolvedState(),
                        row.getResolvedBy(),
                        row.getBankConfirmation())
                : null;
        Cancellation cancellation = decodeCancellation(row);
        WriteOff writeOff = decodeWriteOff(row);
        boolean wasTooLate = row.getCancellationSuperseded() || row.getResolvedAgain();
        return resolution == null
                        && cancellation == Cancellation.None.INSTANCE
                        && writeOff == WriteOff.None.INSTANCE
                        && !wasTooLate
                ? Decisions.NONE
                : new Decisions(resolution, cancellation, writeOff, wasTooLate);
    }

    private static Cancellation decodeCancellation(StoredPayoutOrBuilder row) {
        if (row.hasCancelledBy()) {
            return row.getCancelledByKey()
                    ? new Cancellation.ByKey(row.getCancelledBy())
                    : new Cancellation.Indirect(row.getCancelledBy());
        }
        return row.hasDeferredCancellation()
                ? new Cancellation.Deferred(row.getDeferredCancellation())
                : Cancellation.None.INSTANCE;
    }

    private static WriteOff decodeWriteOff(StoredPayoutOrBuilder row) {
        if (!row.hasWrittenOffBy()) {
            return WriteOff.None.INSTANCE;
        }
        return row.getWrittenOffWithPayRun()
                ? new WriteOff.WithPayRun(row.getWrittenOffBy())
                : new WriteOff.ByOperator(row.getWrittenOffBy());
    }

    private static Conflicts decodeConflicts(StoredPayoutOrBuilder row) {
        if (row.getConflictingReceiptsCount() == 0 && !row.getConflictOpen() && !row.hasConflictSettledBy()) {
            return Conflicts.NONE;
        }
        Alarm openAlarm = row.getConflictOnlyFromChain() ? Alarm.CHAIN : Alarm.RECEIPT;
        return new Conflicts(
                List.copyOf(row.getConflictingReceiptsList()),
                row.getConflictOpen() ? openAlarm : Alarm.NONE,
                row.hasConflictSettledBy() ? row.getConflictSettledBy() : null);
    }

    private static ChainLink decodeChainLink(StoredPayoutOrBuilder row) {
        if (!row.getReplacesPaidPayout()) {
            return row.getReplacedBy().isEmpty()
                    ? ChainLink.NONE
                    : new ChainLink(row.getReplacedBy(), EarlierPayment.NONE);
        }
        return new ChainLink(
                row.getReplacedBy(), row.getReplacesDisputedPayout() ? EarlierPayment.DISPUTED : EarlierPayment.PAID);
    }

    /** Returns whether {@code state}, {@code batch_position} and {@code receipt_id} are the only fields that {@code lifecycle} sets. */
    public static boolean needsOnlyCommonFields(PayoutLifecycle lifecycle) {
        boolean isResultCommon = switch (lifecycle.bank()) {
            case BankResult.None _, BankResult.Paid _ -> true;
            case BankResult.Submitted _ -> !lifecycle.isOverdue();
            case BankResult.Declined _, BankResult.Returned _ -> false;
        };
        return isResultCommon
                && lifecycle.decisions().equals(Decisions.NONE)
                && lifecycle.conflicts().equals(Conflicts.NONE)
                && lifecycle.chain().equals(ChainLink.NONE)
                && !lifecycle.hasLateReceipt();
    }

    /** Writes {@code next} to {@code row}, whose present state is {@code current}. */
    public static void encode(PayoutLifecycle current, PayoutLifecycle next, StoredPayout.Builder row) {
        row.setState(next.getState())
                .setBatchPosition(next.send().getBatchPosition())
                .setLateReceipt(next.hasLateReceipt());
        if (!next.bank().equals(current.bank())) {
            encodeBankResult(next.bank(), row);
        }
        if (!next.decisions().equals(current.decisions())) {
            encodeDecisions(next.decisions(), row);
        }
        if (!next.conflicts().equals(current.conflicts())) {
            encodeConflicts(next.conflicts(), row);
        }
        if (!next.chain().equals(current.chain())) {
            row.setReplacedBy(next.chain().replacedBy())
                    .setReplacesPaidPayout(next.chain().earlierPayment() != EarlierPayment.NONE)
                    .setReplacesDisputedPayout(next.chain().earlierPayment() == EarlierPayment.DISPUTED);
        }
    }

    private static void encodeBankResult(BankResult bank, StoredPayout.Builder row) {
        row.setReceiptId(bank.getReceiptId())
                .clearDeclineCode()
                .clearBankReturn()
                .clearSettlementWait();
        switch (bank) {
            case BankResult.None _, BankResult.Paid _ -> {}
            case BankResult.Submitted submitted -> row.setSettlementWait(submitted.settlementWait());
            case BankResult.Declined declined -> row.setDeclineCode(declined.code());
            case BankResult.Returned returned -> row.setBankReturn(returned.entry());
        }
    }

    private static void encodeDecisions(Decisions decisions, StoredPayout.Builder row) {
        Decisions.Resolution resolution = decisions.resolution();
        if (resolution == null) {
            row.clearResolvedState().clearResolvedBy().clearBankConfirmation();
        } else {
            row.setResolvedState(resolution.state())
                    .setResolvedBy(resolution.operator())
                    .setBankConfirmation(resolution.bankConfirmation());
        }
        row.clearCancelledBy().clearCancelledByKey().clearDeferredCancellation();
        switch (decisions.cancellation()) {
            case Cancellation.None _ -> {}
            case Cancellation.Deferred(Attribution requester) -> row.setDeferredCancellation(requester);
            case Cancellation.ByKey(Attribution requester) ->
                row.setCancelledBy(requester).setCancelledByKey(true);
            case Cancellation.Indirect(Attribution requester) -> row.setCancelledBy(requester);
        }
        row.clearWrittenOffBy().clearWrittenOffWithPayRun();
        switch (decisions.writeOff()) {
            case WriteOff.None _ -> {}
            case WriteOff.ByOperator(Attribution operator) -> row.setWrittenOffBy(operator);
            case WriteOff.WithPayRun(Attribution requester) ->
                row.setWrittenOffBy(requester).setWrittenOffWithPayRun(true);
        }
        row.setCancellationSuperseded(decisions.wasTooLate()).clearResolvedAgain();
    }

    private static void encodeConflicts(Conflicts conflicts, StoredPayout.Builder row) {
        row.clearConflictingReceipts()
                .addAllConflictingReceipts(conflicts.receipts())
                .setConflictOpen(conflicts.isOpen())
                .setConflictOnlyFromChain(conflicts.alarm() == Alarm.CHAIN)
                .clearConflictSettledBy();
        if (conflicts.settledBy() != null) {
            row.setConflictSettledBy(conflicts.settledBy());
        }
    }
}
