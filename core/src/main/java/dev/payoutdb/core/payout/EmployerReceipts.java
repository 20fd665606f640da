package dev.payoutdb.core.payout;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;

/** Converts the receipt of a payment that was made under an employer's own IDs, as by an earlier system, to the stored IDs. */
public final class EmployerReceipts {
    private EmployerReceipts() {}

    /** Returns whether {@code id} is a key or an account ID without an employer's prefix. */
    public static boolean lacksPrefix(String id) {
        return !id.isEmpty() && Employers.parseEmployer(id).equals(Employers.DEFAULT);
    }

    /** Returns the receipt that the bank would have issued for the stored IDs of {@code employer}. Without a body, it matches no payout. */
    public static Receipt addPrefix(Receipt receipt, String employer) {
        Receipt.Builder prefixed = receipt.toBuilder()
                .setIdempotencyKey(addPrefix(receipt.getIdempotencyKey(), employer))
                .setLacksEmployerPrefix(true)
                .clearIsForeign()
                .clearOrigin()
                .clearRequestHash()
                .clearPaymentHash()
                .clearMaskedEcho();
        if (receipt.getBody().isEmpty()) {
            return prefixed.build();
        }
        PayoutRequest payment = selectPayment(Protos.parse(PayoutRequest.parser(), receipt.getBody()));
        PayoutRequest echo = payment.toBuilder()
                .setIdempotencyKey(addPrefix(payment.getIdempotencyKey(), employer))
                .setAccountId(addPrefix(payment.getAccountId(), employer))
                .setReplaces(addPrefix(payment.getReplaces(), employer))
                .build();
        if (MaskedNumbers.isMasked(echo.getDestination())) {
            prefixed.setMaskedEcho(MaskedNumbers.createEcho(echo));
        }
        ByteString body = echo.toByteString();
        return prefixed.setBody(body)
                .setRequestHash(RequestHash.compute(body))
                .setPaymentHash(PaymentHash.compute(echo))
                .build();
    }

    private static String addPrefix(String id, String employer) {
        return lacksPrefix(id) ? Employers.toStoredId(employer, id) : id;
    }

    /** Returns the fields of {@code echo} that {@link PaymentHash} covers. */
    public static PayoutRequest selectPayment(PayoutRequest echo) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(echo.getIdempotencyKey())
                .setAccountId(echo.getAccountId())
                .setAmountMinor(echo.getAmountMinor())
                .setCurrency(echo.getCurrency())
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber(echo.getDestination().getRoutingNumber())
                        .setAccountNumber(echo.getDestination().getAccountNumber()))
                .setReplaces(echo.getReplaces())
                .build();
    }
}
