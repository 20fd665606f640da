package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What the audit compares of a payout or a receipt.
 *
 * @param state a payout's state, or a receipt's result
 * @param receiptId empty if a payout has none
 * @param isOperatorResolved whether an operator has closed the payout
 * @param invalidReason empty, except for an invalid receipt
 * @param isReturn whether the receipt is a return, or the payout has recorded one
 * @param replacedBy the key of the payout's replacement, or empty
 * @param needsOperator whether the payout is owed, and nothing will pay it without a human
 * @param providerIndex the bank whose log has the receipt, because a receipt ID is unique only there; 0 for a payout
 * @param returnedReceiptId the receipt that a return names, or empty
 */
record AuditRecord(
        boolean isReceipt,
        String key,
        String accountId,
        long amountMinor,
        String currency,
        PayoutState state,
        String receiptId,
        boolean isOperatorResolved,
        String invalidReason,
        boolean isReturn,
        String replacedBy,
        boolean needsOperator,
        boolean hasConflict,
        int providerIndex,
        String returnedReceiptId) {
    private static final PayoutState[] STATES = PayoutState.values();

    static final SpillFile.Codec<AuditRecord> CODEC = new SpillFile.Codec<>() {
        @Override
        @SuppressWarnings("EnumOrdinal") // The file does not outlive the process.
        public void write(DataOutput output, AuditRecord record) throws IOException {
            output.writeBoolean(record.isReceipt());
            output.writeUTF(record.key());
            output.writeUTF(record.accountId());
            output.writeLong(record.amountMinor());
            output.writeUTF(record.currency());
            output.writeByte(record.state().ordinal());
            output.writeUTF(record.receiptId());
            output.writeBoolean(record.isOperatorResolved());
            output.writeUTF(record.invalidReason());
            output.writeBoolean(record.isReturn());
            output.writeUTF(record.replacedBy());
            output.writeBoolean(record.needsOperator());
            output.writeBoolean(record.hasConflict());
            output.writeShort(record.providerIndex());
            output.writeUTF(record.returnedReceiptId());
        }

        @Override
        public AuditRecord read(DataInput input) throws IOException {
            return new AuditRecord(
                    input.readBoolean(),
                    input.readUTF(),
                    input.readUTF(),
                    input.readLong(),
                    input.readUTF(),
                    STATES[input.readByte()],
                    input.readUTF(),
                    input.readBoolean(),
                    input.readUTF(),
                    input.readBoolean(),
                    input.readUTF(),
                    input.readBoolean(),
                    input.readBoolean(),
                    input.readShort(),
                    input.readUTF());
        }
    };

    static AuditRecord fromPayout(Payout payout) {
        return new AuditRecord(
                false,
                payout.idempotencyKey(),
                payout.accountId(),
                payout.amountMinor(),
                payout.currency(),
                payout.state(),
                requireNonNullElse(payout.receiptId(), ""),
                payout.resolution() != null,
                "",
                payout.bankReturn() != null,
                requireNonNullElse(payout.replacedBy(), ""),
                needsOperator(payout),
                payout.conflict(),
                0,
                "");
    }

    private static boolean needsOperator(Payout payout) {
        return switch (payout.state()) {
            case PENDING -> payout.owed() && payout.destination() == null;
            case SUBMITTED -> payout.overdue();
            case UNCERTAIN, PAID, DECLINED, CANCELLED -> payout.owed();
        };
    }

    static AuditRecord fromReceipt(BankEntry receipt, int providerIndex) {
        return new AuditRecord(
                true,
                receipt.idempotencyKey(),
                receipt.accountId(),
                receipt.amountMinor(),
                receipt.currency(),
                receipt.result(),
                receipt.receiptId(),
                false,
                receipt.invalidReason(),
                receipt.isReturn(),
                "",
                false,
                false,
                providerIndex,
                receipt.returnedReceiptId());
    }

    /** Returns whether this receipt and {@code other} have the same ID and payment, whatever their results. */
    boolean isSameArrival(AuditRecord other) {
        return providerIndex == other.providerIndex
                && receiptId.equals(other.receiptId)
                && accountId.equals(other.accountId)
                && amountMinor == other.amountMinor
                && currency.equals(other.currency);
    }

    /** Returns whether this return names {@code receipt}. */
    boolean namesReceipt(AuditRecord receipt) {
        return providerIndex == receipt.providerIndex && returnedReceiptId.equals(receipt.receiptId);
    }

    /** Returns whether this return and {@code other} are two readings of one entry. */
    boolean isSameReturn(AuditRecord other) {
        return providerIndex == other.providerIndex
                && receiptId.equals(other.receiptId)
                && returnedReceiptId.equals(other.returnedReceiptId);
    }

    boolean hasUnknownAmount() {
        return amountMinor == BankEntry.UNKNOWN_AMOUNT;
    }

    boolean isClosedUnpaid() {
        return state == PayoutState.DECLINED || state == PayoutState.CANCELLED;
    }

    boolean isValid() {
        return invalidReason.isEmpty();
    }

    String formatAmount() {
        return Text.formatAmount(amountMinor, currency) + " " + currency;
    }
}
