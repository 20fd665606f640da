package dev.payoutdb.core.payout;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MaskedEcho;
import dev.payoutdb.core.proto.PayoutRequest;

/** Compares bank numbers with an echo in which asterisks stand for hidden characters. No payout is accepted with an asterisk there. */
public final class MaskedNumbers {
    /** The echo of a number of which the bank shows nothing. */
    public static final String HIDDEN_NUMBER = "****";

    private static final char MASK = '*';

    private MaskedNumbers() {}

    /** A listing asks this of each failed payout, so only a {@code body} with an asterisk is parsed. */
    public static boolean isMasked(ByteString body) {
        return Bytes.contains(body.toByteArray(), (byte) MASK)
                && isMasked(Protos.parse(PayoutRequest.parser(), body).getDestination());
    }

    public static boolean isMasked(Destination destination) {
        return destination.getAccountNumber().indexOf(MASK) >= 0
                || destination.getRoutingNumber().indexOf(MASK) >= 0;
    }

    /** Returns whether {@code echo} is that of {@code request}, as far as it shows the bank numbers. */
    public static boolean matchesEcho(PayoutRequest request, PayoutRequest echo) {
        return matchesEcho(request, createEcho(echo));
    }

    public static boolean matchesEcho(PayoutRequest request, MaskedEcho echo) {
        Destination destination = request.getDestination();
        return matchesNumber(destination.getRoutingNumber(), echo.getRoutingNumber())
                && matchesNumber(destination.getAccountNumber(), echo.getAccountNumber())
                && PaymentHash.compute(replaceNumbers(request, echo.getRoutingNumber(), echo.getAccountNumber()))
                        .equals(echo.getPaymentHash());
    }

    public static MaskedEcho createEcho(PayoutRequest echo) {
        return MaskedEcho.newBuilder()
                .setRoutingNumber(echo.getDestination().getRoutingNumber())
                .setAccountNumber(echo.getDestination().getAccountNumber())
                .setPaymentHash(PaymentHash.compute(echo))
                .build();
    }

    public static PayoutRequest replaceNumbers(PayoutRequest request, String routingNumber, String accountNumber) {
        return request.toBuilder()
                .setDestination(request.getDestination().toBuilder()
                        .setRoutingNumber(routingNumber)
                        .setAccountNumber(accountNumber))
                .build();
    }

    /** The count of the asterisks says nothing about the number's length. */
    private static boolean matchesNumber(String number, String echo) {
        String actual = PaymentHash.normalizeBankNumber(number);
        String pattern = PaymentHash.normalizeBankNumber(echo);
        int maskIndex = pattern.indexOf(MASK);
        if (maskIndex < 0) {
            return actual.equals(pattern);
        }
        String suffix = CharMatcher.is(MASK).trimLeadingFrom(pattern.substring(maskIndex));
        return actual.length() >= maskIndex + suffix.length()
                && actual.startsWith(pattern.substring(0, maskIndex))
                && actual.endsWith(suffix);
    }
}
