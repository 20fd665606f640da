package dev.payoutdb.core.payout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The hash of what moves the money: key, account, amount, currency, bank numbers and {@code replaces}. A bank may
 * rewrite or omit the rest, such as the holder's name. The hash is stored, so its input must never change.
 */
public final class PaymentHash {
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(" -./").precomputed();

    /** Holds the amount, and the tags and lengths of the fields outside the destination. */
    private static final int MAX_OVERHEAD_BYTES = 48;

    private PaymentHash() {}

    /** Hashes the serialized {@code PayoutRequest} that has only those fields. Building that message would take longer than the hash. */
    public static ByteString compute(PayoutRequest request) {
        byte[] key = request.getIdempotencyKey().getBytes(UTF_8);
        byte[] accountId = request.getAccountId().getBytes(UTF_8);
        byte[] currency = Ascii.toUpperCase(request.getCurrency()).getBytes(UTF_8);
        byte[] routingNumber =
                normalizeBankNumber(request.getDestination().getRoutingNumber()).getBytes(UTF_8);
        byte[] accountNumber =
                normalizeBankNumber(request.getDestination().getAccountNumber()).getBytes(UTF_8);
        byte[] replaces = request.getReplaces().getBytes(UTF_8);
        int destinationSize = computeFieldSize(Destination.ROUTING_NUMBER_FIELD_NUMBER, routingNumber)
                + computeFieldSize(Destination.ACCOUNT_NUMBER_FIELD_NUMBER, accountNumber);
        byte[] body = new byte
                [MAX_OVERHEAD_BYTES
                        + key.length
                        + accountId.length
                        + currency.length
                        + destinationSize
                        + replaces.length];
        CodedOutputStream output = CodedOutputStream.newInstance(body);
        try {
            writeField(output, PayoutRequest.IDEMPOTENCY_KEY_FIELD_NUMBER, key);
            writeField(output, PayoutRequest.ACCOUNT_ID_FIELD_NUMBER, accountId);
            if (request.getAmountMinor() != 0) {
                output.writeUInt64(PayoutRequest.AMOUNT_MINOR_FIELD_NUMBER, request.getAmountMinor());
            }
            writeField(output, PayoutRequest.CURRENCY_FIELD_NUMBER, currency);
            output.writeTag(PayoutRequest.DESTINATION_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(destinationSize);
            writeField(output, Destination.ROUTING_NUMBER_FIELD_NUMBER, routingNumber);
            writeField(output, Destination.ACCOUNT_NUMBER_FIELD_NUMBER, accountNumber);
            writeField(output, PayoutRequest.REPLACES_FIELD_NUMBER, replaces);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode a payment in %d bytes".formatted(body.length), e);
        }
        return RequestHash.compute(body, output.getTotalBytesWritten());
    }

    private static int computeFieldSize(int fieldNumber, byte[] value) {
        return value.length == 0 ? 0 : CodedOutputStream.computeByteArraySize(fieldNumber, value);
    }

    private static void writeField(CodedOutputStream output, int fieldNumber, byte[] value) throws IOException {
        if (value.length > 0) {
            output.writeByteArray(fieldNumber, value);
        }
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
        return expected.equals(getOrCompute(receipt.getPaymentHash(), receipt.getBody()))
                || (receipt.hasMaskedEcho() && matchesMaskedReceipt(evidence, body, receipt));
    }

    /** A payout that has lost its body has no bank numbers to compare with the visible characters. */
    private static boolean matchesMaskedReceipt(PayoutEvidence evidence, ByteString body, Receipt receipt) {
        return body.isEmpty()
                ? agreesWithEvidence(evidence, receipt)
                : MaskedNumbers.matchesEcho(Protos.parse(PayoutRequest.parser(), body), receipt.getMaskedEcho());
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
