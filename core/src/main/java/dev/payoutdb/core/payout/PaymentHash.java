package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;

/**
 * The hash of what moves the money: key, account, amount, currency, bank numbers and {@code replaces}. A bank may
 * rewrite or omit the rest, such as the holder's name. The hash is stored, so its input must never change.
 */
public final class PaymentHash {
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(" -./");

    private PaymentHash() {}

    public static ByteString compute(PayoutRequest request) {
        Destination destination = request.getDestination();
        return RequestHash.compute(PayoutRequest.newBuilder()
                .setIdempotencyKey(request.getIdempotencyKey())
                .setAccountId(request.getAccountId())
                .setAmountMinor(request.getAmountMinor())
                .setCurrency(Ascii.toUpperCase(request.getCurrency()))
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber(normalizeBankNumber(destination.getRoutingNumber()))
                        .setAccountNumber(normalizeBankNumber(destination.getAccountNumber())))
                .setReplaces(request.getReplaces())
                .build()
                .toByteString());
    }

    /**
     * Returns whether {@code receipt} is for the payment that {@code evidence} describes.
     *
     * @param body the payout's body, or empty if it is lost. Evidence of format version 1 has no payment hash, so without
     *     a body only an exact echo matches it, or one whose origin tag names its request.
     */
    public static boolean matchesReceipt(PayoutEvidence evidence, ByteString body, Receipt receipt) {
        if (!receipt.getInvalidReason().isEmpty()) {
            return false;
        }
        if (receipt.getRequestHash().equals(evidence.getRequestHash())) {
            return true;
        }
        ByteString expected = getOrCompute(evidence.getPaymentHash(), body);
        if (expected.isEmpty()) {
            return OriginTag.parse(receipt.getOrigin())
                            .filter(tag -> tag.matchesRequestHash(evidence.getRequestHash()))
                            .isPresent()
                    && agreesWithEvidence(evidence, receipt);
        }
        return expected.equals(getOrCompute(receipt.getPaymentHash(), receipt.getBody()));
    }

    /**
     * Returns whether {@code receipt} can be neither matched nor refuted: {@code evidence} has no payment hash, {@code body} is
     * lost, and the receipt is no exact echo, but agrees with every field of the evidence.
     */
    public static boolean isUndecidable(PayoutEvidence evidence, ByteString body, Receipt receipt) {
        if (!evidence.getPaymentHash().isEmpty()
                || !body.isEmpty()
                || !receipt.getInvalidReason().isEmpty()
                || matchesReceipt(evidence, body, receipt)) {
            return false;
        }
        return receipt.getBody().isEmpty() || agreesWithEvidence(evidence, receipt);
    }

    private static boolean agreesWithEvidence(PayoutEvidence evidence, Receipt receipt) {
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        return echo.getAccountId().equals(evidence.getAccountId())
                && echo.getAmountMinor() == evidence.getAmountMinor()
                && Ascii.equalsIgnoreCase(echo.getCurrency(), evidence.getCurrency())
                && echo.getReplaces().equals(evidence.getReplaces());
    }

    private static ByteString getOrCompute(ByteString storedHash, ByteString body) {
        return storedHash.isEmpty() && !body.isEmpty()
                ? compute(Protos.parse(PayoutRequest.parser(), body))
                : storedHash;
    }

    /** Leading zeros stay, because they can distinguish two accounts. */
    static String normalizeBankNumber(String number) {
        return Ascii.toUpperCase(SEPARATORS.removeFrom(number));
    }
}
