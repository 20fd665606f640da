package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReturnedPayment;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;

/** Builds the log's record of a return, and decides whether all the money of its receipt came back. */
public final class PayoutReturns {
    private PayoutReturns() {}

    public static PayoutReturn create(Receipt returned) {
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), returned.getBody());
        PayoutReturn record = create(returned, echo.getAmountMinor(), echo.getCurrency());
        return returned.getLacksAmount() ? record.toBuilder().clearPayment().build() : record;
    }

    public static PayoutReturn create(UnexplainedReceipt finding) {
        return create(finding.getReceipt(), finding.getAmountMinor(), finding.getCurrency()).toBuilder()
                .setIdempotencyKey(finding.getIdempotencyKey())
                .build();
    }

    private static PayoutReturn create(Receipt returned, long amountMinor, String currency) {
        ReturnedPayment.Builder payment = ReturnedPayment.newBuilder();
        if (returned.hasMaskedEcho()) {
            payment.setMaskedEcho(returned.getMaskedEcho());
        }
        return PayoutReturn.newBuilder()
                .setIdempotencyKey(returned.getIdempotencyKey())
                .setReceiptId(returned.getReceiptId())
                .setReturnedReceiptId(returned.getReturnedReceiptId())
                .setCode(returned.getCode())
                .setLogCursor(returned.getLogCursor())
                .setPayment(payment.setRequestHash(returned.getRequestHash())
                        .setPaymentHash(returned.getPaymentHash())
                        .setAmountMinor(amountMinor)
                        .setCurrency(currency))
                .build();
    }

    /** Returns whether {@code receiptId} is the payout's receipt or one of its conflicting receipts. */
    public static boolean hasReceipt(StoredPayoutOrBuilder payout, String receiptId) {
        return PayoutLifecycle.from(payout).hasReceipt(receiptId);
    }

    /** Returns whether {@code entry} is a return that only the ID of its receipt connects with a payout. */
    public static boolean isKeyless(Receipt entry) {
        return entry.getIdempotencyKey().isEmpty()
                && !entry.getReturnedReceiptId().isEmpty();
    }

    /** Returns whether {@code returned} echoes the payment of {@code payout}. */
    public static boolean matchesPayout(PayoutReturn returned, StoredPayoutOrBuilder payout) {
        ReturnedPayment payment = returned.getPayment();
        Receipt.Builder echo =
                Receipt.newBuilder().setRequestHash(payment.getRequestHash()).setPaymentHash(payment.getPaymentHash());
        if (payment.hasMaskedEcho()) {
            echo.setMaskedEcho(payment.getMaskedEcho());
        }
        return !returned.hasPayment()
                || PaymentHash.matchesReceipt(payout.getEvidence(), payout.getBody(), echo.build());
    }
}
