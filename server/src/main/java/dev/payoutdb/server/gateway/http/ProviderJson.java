package dev.payoutdb.server.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.json.BrokenEntries;
import dev.payoutdb.core.json.MalformedJson;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptDetails;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The request and reply bodies of the HTTP provider API. */
public final class ProviderJson {
    private static final int ESTIMATED_PAYOUT_BYTES = 300;
    private static final int MAX_CODE_LENGTH = 64;

    private static final Set<String> ARRIVAL_RESULTS = Set.of("submitted", "paid", "declined");

    /** Any other field of a return may state an amount in the bank's own form. */
    private static final Set<String> FIELDS_WITHOUT_AMOUNT = Set.of(
            "receipt_id",
            "result",
            "returned_receipt_id",
            "code",
            "received_at",
            "account_id",
            "trace_number",
            "settlement_date",
            OriginTag.JSON_FIELD);

    private ProviderJson() {}

    static Buffer encodeSubmission(List<ByteString> bodies, boolean includesMetadata) {
        ByteBuf json = Unpooled.buffer(bodies.size() * ESTIMATED_PAYOUT_BYTES);
        OutputStream output = new ByteBufOutputStream(json);
        try (JsonGenerator generator = PayoutJson.FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            generator.writeArrayFieldStart("payouts");
            for (ByteString body : bodies) {
                PayoutRequest payout = PayoutRequest.parseFrom(body);
                PayoutJson.writeRequest(
                        generator,
                        includesMetadata || payout.getMetadataCount() == 0
                                ? payout
                                : payout.toBuilder().clearMetadata().build());
            }
            generator.writeEndArray();
            generator.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the request", e);
        }
        return BufferInternal.buffer(json);
    }

    static byte[] encodeLookup(List<String> idempotencyKeys, String cursor) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = PayoutJson.FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            generator.writeFieldName("idempotency_keys");
            generator.writeArray(idempotencyKeys.toArray(String[]::new), 0, idempotencyKeys.size());
            if (!cursor.isEmpty()) {
                generator.writeStringField("cursor", cursor);
            }
            generator.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the request", e);
        }
        return output.toByteArray();
    }

    /**
     * Reads the receipts in the array {@code listField}, and {@code next_cursor}. A reply without that array is an
     * error, because an empty page may be taken as evidence. An invalid receipt is returned with its reason.
     */
    public static ReadResult decodeReceipts(byte[] json, String listField) {
        return decodeReceipts(json, listField, false, false);
    }

    /**
     * As {@link #decodeReceipts(byte[], String)}.
     *
     * @param isComplete whether the HTTP framing of {@code body} shows that it is not cut
     * @param includesDetails as in {@code BankProviderConfig}
     */
    public static ReadResult decodeReceipts(
            byte[] body, String listField, boolean isComplete, boolean includesDetails) {
        try {
            byte[] json = PayoutJson.convertToUtf8(body);
            try {
                return includesDetails
                        ? readPage(PayoutJson.FACTORY, json, listField, true)
                        : readMostlyPlainPage(json, listField);
            } catch (IOException _) {
                return decodeMalformedReceipts(json, listField, isComplete, includesDetails);
            }
        } catch (IOException e) {
            return new ReadResult.Failed(PayoutJson.describeSyntaxError(e));
        }
    }

    /** The log never drops an entry, so one malformed value must not fail its page. */
    private static ReadResult decodeMalformedReceipts(
            byte[] json, String listField, boolean isComplete, boolean includesDetails) throws IOException {
        MalformedJson.ReplyParser<ReadResult> parser =
                repaired -> readPage(MalformedJson.LENIENT_FACTORY, repaired, listField, includesDetails);
        ReadResult read = isComplete
                ? MalformedJson.readCompleteReply(json, listField, parser)
                : MalformedJson.readRepairedReply(json, listField, parser);
        return read instanceof ReadResult.Page(List<Receipt> receipts, String nextCursor)
                ? new ReadResult.Page(
                        receipts.stream().map(ProviderJson::invalidateIfDamaged).toList(), nextCursor)
                : read;
    }

    /** A damaged identifier would name another payout, account or receipt than the bank meant. */
    private static Receipt invalidateIfDamaged(Receipt receipt) {
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        String key = receipt.getIdempotencyKey();
        Set<String> damagedFields = Maps.filterValues(
                        ImmutableMap.of(
                                "idempotency_key", key,
                                "receipt_id", receipt.getReceiptId(),
                                "returned_receipt_id", receipt.getReturnedReceiptId(),
                                "account_id", echo.getAccountId(),
                                "replaces", echo.getReplaces()),
                        ProviderJson::isDamaged)
                .keySet();
        if (damagedFields.isEmpty()) {
            return receipt;
        }
        Receipt.Builder invalid = BankProvider.createInvalidReceipt(
                        isDamaged(key) ? "" : key,
                        receipt.getReceiptId(),
                        receipt.getMayBeReplacement() || !echo.getReplaces().isEmpty(),
                        damagedFields.iterator().next() + " has invalid UTF-8 or an invalid escape")
                .toBuilder()
                .setMayBeReturn(receipt.getMayBeReturn()
                        || !receipt.getReturnedReceiptId().isEmpty());
        return (receipt.hasDetails() ? invalid.setDetails(receipt.getDetails()) : invalid).build();
    }

    private static boolean isDamaged(String identifier) {
        return identifier.contains(MalformedJson.REPLACEMENT_CHARACTER);
    }

    /** As {@link #readPage}, and faster for the entries that {@link PlainReceiptReader} takes. */
    private static ReadResult readMostlyPlainPage(byte[] json, String listField) throws IOException {
        int startOffset = findArray(json, listField);
        PlainReceiptReader reader = new PlainReceiptReader(json, Math.max(0, startOffset));
        Receipt first = startOffset < 0 ? null : reader.readReceipt();
        if (first == null) {
            return readPage(PayoutJson.FACTORY, json, listField, false);
        }
        List<Receipt> receipts = new ArrayList<>(List.of(first));
        while (reader.skipToken(',')) {
            reader.skipWhitespace();
            int offset = reader.getPosition();
            Receipt receipt = reader.readReceipt();
            if (receipt == null) {
                try (JsonParser parser = PayoutJson.FACTORY.createParser(json, offset, json.length - offset)) {
                    if (parser.nextToken() != JsonToken.START_OBJECT) {
                        return readPage(PayoutJson.FACTORY, json, listField, false);
                    }
                    receipt = readReceiptOrStandIn(json, offset, parser, false);
                    reader.setPosition(offset + getByteOffset(parser) + 1);
                }
            }
            receipts.add(receipt);
        }
        if (!reader.skipToken(']')) {
            return readPage(PayoutJson.FACTORY, json, listField, false);
        }
        // The other fields are read from a copy of the page whose array is empty.
        byte[] rest = Bytes.concat(
                Arrays.copyOf(json, startOffset), Arrays.copyOfRange(json, reader.getPosition() - 1, json.length));
        ReadResult read = readPage(PayoutJson.FACTORY, rest, listField, false);
        return read instanceof ReadResult.Page page
                ? new ReadResult.Page(
                        Stream.concat(receipts.stream(), page.receipts().stream())
                                .toList(),
                        page.nextCursor())
                : read;
    }

    /** Returns the offset after the bracket that opens the first array {@code listField}, or -1. */
    private static int findArray(byte[] json, String listField) throws IOException {
        try (JsonParser parser = PayoutJson.FACTORY.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_ARRAY && name.equals(listField)) {
                    return getByteOffset(parser) + 1;
                }
                parser.skipChildren();
            }
            return -1;
        }
    }

    private static int getByteOffset(JsonParser parser) {
        return Math.toIntExact(parser.currentTokenLocation().getByteOffset());
    }

    private static ReadResult readPage(JsonFactory factory, byte[] json, String listField, boolean includesDetails)
            throws IOException {
        try (JsonParser parser = factory.createParser(json)) {
            List<Receipt> receipts = null;
            String nextCursor = "";
            boolean hasMore = false;
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                JsonToken token = parser.nextToken();
                if (name.equals(listField) && token == JsonToken.START_ARRAY) {
                    receipts = receipts == null ? new ArrayList<>() : receipts;
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        receipts.add(readReceiptOrStandIn(json, getByteOffset(parser), parser, includesDetails));
                    }
                } else if (name.equals("next_cursor") && token.isScalarValue()) {
                    nextCursor = parser.getValueAsString("");
                } else {
                    hasMore |= name.equals("next_cursor") || (name.equals("has_more") && token == JsonToken.VALUE_TRUE);
                    parser.skipChildren();
                }
            }
            MalformedJson.requireEndOfInput(parser);
            if (hasMore && nextCursor.isEmpty()) {
                return new ReadResult.Failed("The reply announces more receipts, but has no usable next_cursor");
            }
            return receipts == null
                    ? new ReadResult.Failed("The reply has no array named " + listField)
                    : new ReadResult.Page(receipts, nextCursor);
        }
    }

    private static Receipt readReceiptOrStandIn(byte[] json, int offset, JsonParser parser, boolean includesDetails)
            throws IOException {
        try {
            ReceiptFields fields = new ReceiptFields(includesDetails);
            return fields.addDetails(readReceipt(parser, fields));
        } catch (InvalidPayoutException e) {
            return readInvalidReceipt(json, offset, String.valueOf(e.getMessage()), new ReceiptFields(includesDetails));
        }
    }

    /** Reads the value at {@code offset} again, for its key, the fields of a receipt, and the presence of others. */
    private static Receipt readInvalidReceipt(byte[] json, int offset, String firstError, ReceiptFields fields)
            throws IOException {
        String reason = firstError;
        String idempotencyKey = "";
        boolean mayBeReplacement = false;
        boolean hasAmount = false;
        try (JsonParser parser = MalformedJson.LENIENT_FACTORY.createParser(json, offset, json.length - offset)) {
            boolean isObject = json[offset] == '{' && parser.nextToken() == JsonToken.START_OBJECT;
            for (String name = isObject ? parser.nextFieldName() : null; name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                if (name.equals("idempotency_key")) {
                    idempotencyKey = parser.getValueAsString("");
                } else if (name.equals("replaces")) {
                    mayBeReplacement |= !parser.hasToken(JsonToken.VALUE_NULL);
                } else if (!FIELDS_WITHOUT_AMOUNT.contains(name)) {
                    hasAmount |= !parser.hasToken(JsonToken.VALUE_NULL);
                }
                reason = name.equals(BrokenEntries.MARKER_FIELD) ? "its JSON structure is broken" : reason;
                fields.readField(name, parser);
            }
        }
        Receipt.Builder receipt =
                BankProvider.createInvalidReceipt(idempotencyKey, fields.receiptId, mayBeReplacement, reason)
                        .toBuilder()
                        .setMayBeReturn(!ARRIVAL_RESULTS.contains(fields.result));
        // These two need no echo, and no amount in them changes their meaning.
        if (!receipt.getIdempotencyKey().isEmpty() && !fields.receiptId.isEmpty() && !fields.isBroken) {
            if (fields.result.equals("corrected")) {
                return fields.addDetails(BankProvider.createChangeNotice(
                        idempotencyKey, fields.receiptId, fields.code, fields.correctedData));
            }
            if (fields.result.equals(Conflicts.DISHONORED_RESULT)) {
                return fields.addDetails(BankProvider.createDishonor(idempotencyKey, fields.receiptId, fields.code));
            }
        }
        if (receipt.getMayBeReturn()) {
            receipt.setUnknownResult(Ascii.truncate(fields.result, MAX_CODE_LENGTH, "..."));
        } else if (!idempotencyKey.isEmpty() && !fields.receiptId.isEmpty()) {
            receipt.setArrivalResult(fields.result);
        }
        if (fields.result.equals("returned")
                && !fields.receiptId.isEmpty()
                && !fields.returnedReceiptId.isEmpty()
                && fields.returnedReceiptId.length() <= PayoutValidator.MAX_KEY_LENGTH) {
            receipt.mergeFrom(BankProvider.createReturnWithoutEcho(
                            idempotencyKey, fields.receiptId, fields.returnedReceiptId, fields.code, !hasAmount))
                    .setInvalidReason("it returns receipt_id=%s, and %s".formatted(fields.returnedReceiptId, reason));
        }
        return fields.addDetails(receipt.build());
    }

    private static Receipt readReceipt(JsonParser parser, ReceiptFields fields)
            throws IOException, InvalidPayoutException {
        PayoutRequest echoedRequest = PayoutJson.readEmbeddedRequest(parser, fields);
        if (!fields.origin.isEmpty()) {
            echoedRequest = echoedRequest.toBuilder().setOrigin(fields.origin).build();
        }
        requireField("receipt_id", !fields.receiptId.isEmpty());
        PayoutValidator.validateKey("idempotency_key", echoedRequest.getIdempotencyKey());
        PayoutValidator.validateAccountId("account_id", echoedRequest.getAccountId());
        requireField("currency", !echoedRequest.getCurrency().isEmpty());
        if (echoedRequest.getAmountMinor() <= 0) {
            throw new InvalidPayoutException("amount_minor", "must be positive");
        }
        Receipt receipt = switch (fields.result) {
            case "submitted" -> BankProvider.createAcceptance(echoedRequest, fields.receiptId);
            case "paid" -> BankProvider.createReceipt(echoedRequest, fields.receiptId, false);
            case "declined" ->
                BankProvider.createReceipt(echoedRequest, fields.receiptId, true).toBuilder()
                        .setCode(fields.code)
                        .build();
            case "returned" -> {
                requireField("returned_receipt_id", !fields.returnedReceiptId.isEmpty());
                yield BankProvider.createReturn(echoedRequest, fields.receiptId, fields.returnedReceiptId, fields.code);
            }
            default ->
                throw new InvalidPayoutException(
                        "result", "must be submitted, paid, declined, returned, dishonored or corrected");
        };
        // A return has its own trace number and date.
        return fields.result.equals("returned")
                ? receipt
                : BankProvider.addTrace(receipt, fields.traceNumber, fields.settlementDate);
    }

    private static String normalizeResult(String text) {
        String result = Ascii.toLowerCase(text);
        return result.equals("pending") || result.equals("accepted") ? "submitted" : result;
    }

    private static void requireField(String name, boolean isPresent) throws InvalidPayoutException {
        if (!isPresent) {
            throw new InvalidPayoutException(name, "is required");
        }
    }

    private static final class ReceiptFields implements PayoutJson.ExtraFieldReader {
        private String receiptId = "";
        private String result = "";
        private String code = "";
        private String returnedReceiptId = "";
        private String origin = "";
        private String traceNumber = "";
        private String settlementDate = "";
        private String correctedData = "";
        private final ReceiptDetails.@Nullable Builder details;
        private boolean isBroken;

        ReceiptFields(boolean includesDetails) {
            details = includesDetails ? ReceiptDetails.newBuilder() : null;
        }

        Receipt addDetails(Receipt receipt) {
            if (details == null) {
                return receipt;
            }
            if (isBroken) {
                details.setAmountMinor(0);
            }
            return receipt.toBuilder()
                    .setDetails(details.setIsReturn(result.equals("returned")))
                    .build();
        }

        private static void readDetail(String name, JsonParser parser, ReceiptDetails.Builder details)
                throws IOException {
            switch (name) {
                case "received_at" ->
                    details.setReceivedAt(Ascii.truncate(parser.getValueAsString(""), MAX_CODE_LENGTH, "..."));
                case "currency" ->
                    details.setCurrency(Ascii.truncate(parser.getValueAsString(""), MAX_CODE_LENGTH, "..."));
                case "amount_minor" -> {
                    if (!parser.hasToken(JsonToken.VALUE_NULL)) {
                        boolean isLong = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
                        details.setAmountMinor(isLong ? Math.max(0, parser.getLongValue()) : 0);
                    }
                }
                default -> {}
            }
        }

        @Override
        public void readField(String name, JsonParser parser) throws IOException {
            switch (name) {
                case "receipt_id" -> receiptId = parser.getValueAsString("");
                case "result" -> result = normalizeResult(parser.getValueAsString(""));
                case "trace_number" -> traceNumber = parser.getValueAsString("");
                case "settlement_date" -> settlementDate = parser.getValueAsString("");
                case "corrected_data" -> correctedData = parser.getValueAsString("");
                case "code" -> code = Ascii.truncate(parser.getValueAsString(""), MAX_CODE_LENGTH, "...");
                case "returned_receipt_id" -> returnedReceiptId = parser.getValueAsString("");
                case OriginTag.JSON_FIELD ->
                    origin = Ascii.truncate(parser.getValueAsString(""), MAX_CODE_LENGTH, "...");
                case BrokenEntries.MARKER_FIELD -> isBroken = true;
                default -> {
                    if (details != null) {
                        readDetail(name, parser, details);
                    }
                }
            }
            parser.skipChildren();
        }
    }
}
