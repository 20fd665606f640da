package dev.payoutdb.server.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the plain entries of a bank's reply straight into their serialized form, in a third of the time that {@link ProviderJson}
 * takes. An entry is plain if it is paid or submitted, has each field of a payment once and no unknown one, and needs no unescaping or
 * normalization. This class decides nothing about any other entry. See journal/plain-json.md.
 */
final class PlainReceiptReader {
    // The indexes of NAMES.
    private static final int KEY = 0;
    private static final int ACCOUNT_ID = 1;
    private static final int AMOUNT = 2;
    private static final int CURRENCY = 3;
    private static final int DESTINATION = 4;
    private static final int ROUTING_NUMBER = 5;
    private static final int ACCOUNT_NUMBER = 6;
    private static final int HOLDER_NAME = 7;
    private static final int REFERENCE = 8;
    private static final int ORIGIN = 9;
    private static final int RECEIPT_ID = 10;
    private static final int RESULT = 11;
    private static final int TRACE_NUMBER = 12;
    private static final int SETTLEMENT_DATE = 13;

    private static final byte[][] NAMES = Stream.of(
                    "idempotency_key",
                    "account_id",
                    "amount_minor",
                    "currency",
                    "destination",
                    "routing_number",
                    "account_number",
                    "holder_name",
                    "reference",
                    OriginTag.JSON_FIELD,
                    "receipt_id",
                    "result",
                    "trace_number",
                    "settlement_date",
                    "received_at")
            .map(name -> ('"' + name + '"').getBytes(US_ASCII))
            .toArray(byte[][]::new);

    // Sets of fields, with one bit for each index.
    private static final int DESTINATION_FIELDS = 1 << ROUTING_NUMBER | 1 << ACCOUNT_NUMBER | 1 << HOLDER_NAME;
    private static final int ENTRY_FIELDS = ((1 << NAMES.length) - 1) & ~DESTINATION_FIELDS;
    private static final int REQUIRED_FIELDS = ((1 << REFERENCE) - 1) | 1 << RECEIPT_ID | 1 << RESULT;
    private static final int UNICODE_FIELDS = 1 << HOLDER_NAME | 1 << REFERENCE;

    private static final byte[] PAID = "paid".getBytes(US_ASCII);
    private static final byte[] SUBMITTED = "submitted".getBytes(US_ASCII);
    private static final int MAX_AMOUNT_DIGITS = 18;
    private static final int MAX_ORIGIN_BYTES = 36;
    private static final int MAX_TEXT_BYTES = 1_000;

    private final byte[] json;
    private final int[] offsets = new int[NAMES.length];
    private final int[] lengths = new int[NAMES.length];
    /** By field, the one that last followed it. A bank writes all entries in one order. */
    private final int[] nextFields = new int[NAMES.length];

    private final byte[] message = new byte[NAMES.length * MAX_TEXT_BYTES];
    private int messageLength;
    private int position;
    private int lastField;
    private int presentFields;
    private long amountMinor;

    PlainReceiptReader(byte[] json, int position) {
        this.json = json;
        this.position = position;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int newPosition) {
        position = newPosition;
    }

    /** Skips whitespace, and then {@code token} if it follows. Returns whether it did. */
    boolean skipToken(char token) {
        skipWhitespace();
        boolean isPresent = position < json.length && json[position] == token;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    void skipWhitespace() {
        while (position < json.length
                && json[position] <= ' '
                && (json[position] == ' '
                        || json[position] == '\n'
                        || json[position] == '\r'
                        || json[position] == '\t')) {
            position++;
        }
    }

    /** Returns the next entry, or null if it is not plain. The position is then undefined. */
    @Nullable
    Receipt readReceipt() {
        presentFields = 0;
        if (!readObject(ENTRY_FIELDS)
                || (presentFields & REQUIRED_FIELDS) != REQUIRED_FIELDS
                || !(hasResult(PAID) || hasResult(SUBMITTED))
                || lengths[KEY] > PayoutValidator.MAX_KEY_LENGTH
                || lengths[ACCOUNT_ID] > PayoutValidator.MAX_ACCOUNT_ID_LENGTH
                || (hasField(ORIGIN) && lengths[ORIGIN] > MAX_ORIGIN_BYTES)
                || !isNormalized(CURRENCY)
                || !isNormalized(ROUTING_NUMBER)
                || !isNormalized(ACCOUNT_NUMBER)) {
            return null;
        }
        return BankProvider.addTrace(createReceipt(), getString(TRACE_NUMBER), getString(SETTLEMENT_DATE));
    }

    private boolean hasResult(byte[] result) {
        return Arrays.equals(json, offsets[RESULT], offsets[RESULT] + lengths[RESULT], result, 0, result.length);
    }

    private boolean hasField(int field) {
        return (presentFields & (1 << field)) != 0;
    }

    private boolean readObject(int allowedFields) {
        if (!skipToken('{')) {
            return false;
        }
        do {
            int field = readName();
            if (field < 0 || (allowedFields & ~presentFields & (1 << field)) == 0 || !skipToken(':')) {
                return false;
            }
            presentFields |= 1 << field;
            boolean isPlain = field == DESTINATION
                    ? readObject(DESTINATION_FIELDS)
                    : field == AMOUNT ? readAmount() : readText(field);
            if (!isPlain) {
                return false;
            }
        } while (skipToken(','));
        return skipToken('}');
    }

    /** Returns the index of the next name, or -1. */
    private int readName() {
        skipWhitespace();
        for (int count = 0, field = nextFields[lastField]; count < NAMES.length; count++) {
            byte[] name = NAMES[field];
            if (name.length <= json.length - position
                    && Arrays.equals(json, position, position + name.length, name, 0, name.length)) {
                position += name.length;
                nextFields[lastField] = field;
                lastField = field;
                return field;
            }
            field = (field + 1) % NAMES.length;
        }
        return -1;
    }

    /** A fraction or an exponent is left unread, so that the object is refused. */
    private boolean readAmount() {
        skipWhitespace();
        int start = position;
        amountMinor = 0;
        for (; position < json.length && json[position] >= '0' && json[position] <= '9'; position++) {
            amountMinor = amountMinor * 10 + json[position] - '0';
        }
        return position > start && position - start <= MAX_AMOUNT_DIGITS && json[start] != '0';
    }

    private boolean readText(int field) {
        if (!skipToken('"')) {
            return false;
        }
        int start = position;
        int limit = start + Math.min(json.length - start, MAX_TEXT_BYTES);
        boolean isAscii = true;
        int end = start;
        for (; end < limit && json[end] != '"'; end++) {
            byte value = json[end];
            if (value < ' ' || value == '\\' || value == Byte.MAX_VALUE) {
                if (value >= 0) {
                    return false;
                }
                isAscii = false;
            }
        }
        offsets[field] = start;
        lengths[field] = end - start;
        position = end + 1;
        return end < limit
                && end > start
                && (isAscii || ((UNICODE_FIELDS & (1 << field)) != 0 && Utf8.isWellFormed(json, start, end - start)));
    }

    /** Returns whether the payment hash takes {@code field} as it is. */
    private boolean isNormalized(int field) {
        for (int index = offsets[field]; index < offsets[field] + lengths[field]; index++) {
            if (!(json[index] >= '0' && json[index] <= '9') && !(json[index] >= 'A' && json[index] <= 'Z')) {
                return false;
            }
        }
        return true;
    }

    /** The input of the payment hash and the body differ only from their destination on. */
    private Receipt createReceipt() {
        messageLength = 0;
        writeText(PayoutRequest.IDEMPOTENCY_KEY_FIELD_NUMBER, KEY);
        writeText(PayoutRequest.ACCOUNT_ID_FIELD_NUMBER, ACCOUNT_ID);
        writeVarint(PayoutRequest.AMOUNT_MINOR_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT);
        writeVarint(amountMinor);
        writeText(PayoutRequest.CURRENCY_FIELD_NUMBER, CURRENCY);
        int commonLength = messageLength;
        writeBankNumbers(0);
        ByteString paymentHash = RequestHash.compute(message, messageLength);

        messageLength = commonLength;
        writeBankNumbers(computeFieldSize(HOLDER_NAME));
        writeText(Destination.HOLDER_NAME_FIELD_NUMBER, HOLDER_NAME);
        if (hasField(REFERENCE)) {
            writeText(PayoutRequest.REFERENCE_FIELD_NUMBER, REFERENCE);
        }
        return Receipt.newBuilder()
                .setOrigin(getString(ORIGIN))
                .setSubmitted(hasResult(SUBMITTED))
                .setIdempotencyKey(getString(KEY))
                .setReceiptId(getString(RECEIPT_ID))
                .setRequestHash(RequestHash.compute(message, messageLength))
                .setPaymentHash(paymentHash)
                .setBody(ByteString.copyFrom(message, 0, messageLength))
                .build();
    }

    /** Begins a destination that has {@code furtherBytes} after its numbers. */
    private void writeBankNumbers(int furtherBytes) {
        writeHeader(
                PayoutRequest.DESTINATION_FIELD_NUMBER,
                computeFieldSize(ROUTING_NUMBER) + computeFieldSize(ACCOUNT_NUMBER) + furtherBytes);
        writeText(Destination.ROUTING_NUMBER_FIELD_NUMBER, ROUTING_NUMBER);
        writeText(Destination.ACCOUNT_NUMBER_FIELD_NUMBER, ACCOUNT_NUMBER);
    }

    private int computeFieldSize(int field) {
        return (lengths[field] <= Byte.MAX_VALUE ? 2 : 3) + lengths[field];
    }

    private void writeText(int fieldNumber, int field) {
        writeHeader(fieldNumber, lengths[field]);
        System.arraycopy(json, offsets[field], message, messageLength, lengths[field]);
        messageLength += lengths[field];
    }

    private void writeHeader(int fieldNumber, int byteCount) {
        writeVarint(fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writeVarint(byteCount);
    }

    private void writeVarint(long value) {
        long rest = value;
        for (; rest > Byte.MAX_VALUE; rest >>>= 7) {
            message[messageLength++] = (byte) (rest | 0x80);
        }
        message[messageLength++] = (byte) rest;
    }

    private String getString(int field) {
        return hasField(field) ? new String(json, offsets[field], lengths[field], ISO_8859_1) : "";
    }
}
