package dev.payoutdb.core.json;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.io.ContentReference;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.fasterxml.jackson.core.util.BufferRecycler;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.AccountTypes;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The streaming codec between a JSON payout request and the canonical {@link PayoutRequest}. Writing a request and
 * reading it again gives identical bytes, which lets a receipt be verified by its request hash.
 *
 * <p>The read methods start with the parser on the first token of a value. They leave it on that value's last token,
 * also when they throw {@link InvalidPayoutException}, so the caller can continue with the next item of an array. After
 * an {@link IOException} the document is malformed and the parser is unusable.
 */
public final class PayoutJson {
    /** Thread-safe. Field names are not interned, because clients choose the metadata keys. */
    public static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    private static final List<String> REQUEST_FIELDS = List.of(
            "idempotency_key",
            "account_id",
            "amount_minor",
            "currency",
            "destination",
            "reference",
            "metadata",
            "replaces");
    private static final List<String> LABEL_FIELDS =
            List.of("pay_run_id", "split", PaySchedules.RELEASE_AT, PaySchedules.PAY_DATE);
    private static final List<String> DESTINATION_FIELDS =
            List.of("routing_number", "account_number", "holder_name", "account_type");
    private static final int MAX_ECHOED_NAME_LENGTH = 64;
    /** Bounds the memory that one request takes before it is validated. */
    private static final int MAX_BUFFERED_METADATA_ENTRIES = 1_000;

    // The names that most requests have are encoded once.
    private static final SerializedString IDEMPOTENCY_KEY = new SerializedString("idempotency_key");
    private static final SerializedString ACCOUNT_ID = new SerializedString("account_id");
    private static final SerializedString AMOUNT_MINOR = new SerializedString("amount_minor");
    private static final SerializedString CURRENCY = new SerializedString("currency");
    private static final SerializedString DESTINATION = new SerializedString("destination");
    private static final SerializedString ROUTING_NUMBER = new SerializedString("routing_number");
    private static final SerializedString ACCOUNT_NUMBER = new SerializedString("account_number");
    private static final SerializedString HOLDER_NAME = new SerializedString("holder_name");
    private static final SerializedString REFERENCE = new SerializedString("reference");

    private PayoutJson() {}

    /** Reads the fields that a document has beside those of the request. */
    @FunctionalInterface
    public interface ExtraFieldReader {
        /** Consumes the value whose first token {@code parser} is on. */
        void readField(String name, JsonParser parser) throws IOException, InvalidPayoutException;
    }

    /** Reads and validates a request. */
    public static PayoutRequest readRequest(JsonParser parser) throws IOException, InvalidPayoutException {
        return readRequest(parser, null);
    }

    /**
     * Reads and validates a request.
     *
     * @param headerKey the {@code Idempotency-Key} header, which must equal the key in the body if both are present
     */
    public static PayoutRequest readRequest(JsonParser parser, @Nullable String headerKey)
            throws IOException, InvalidPayoutException {
        PayoutRequest request = readValue(parser, headerKey, false, (name, _) -> {
            throw createUnknownFieldError("", name);
        });
        PayoutValidator.validate(request);
        return request;
    }

    /** As {@link #readRequest(JsonParser)}, for a request to a bank that echoes origins. */
    public static PayoutRequest readRequestWithOrigin(JsonParser parser) throws IOException, InvalidPayoutException {
        String[] origin = {""};
        PayoutRequest request = readValue(parser, null, false, (name, _) -> {
            if (!name.equals(OriginTag.JSON_FIELD)) {
                throw createUnknownFieldError("", name);
            }
            origin[0] = readString(parser, "", name);
            if (OriginTag.parse(origin[0]).isEmpty()) {
                throw new InvalidPayoutException(name, "must be 36 hexadecimal digits");
            }
        });
        PayoutValidator.validate(request);
        return request.toBuilder().setOrigin(origin[0]).build();
    }

    /** As {@link #readRequest(JsonParser, String)}, for a client's request, which may also have a {@code pay_run_id}, a {@code split} and a schedule. */
    public static PayoutSubmission readSubmission(JsonParser parser, @Nullable String headerKey, String submittedBy)
            throws IOException, InvalidPayoutException {
        @Nullable String[] labels = new String[LABEL_FIELDS.size()];
        PayoutRequest request = readValue(parser, headerKey, false, (name, _) -> {
            int labelIndex = LABEL_FIELDS.indexOf(name);
            if (labelIndex < 0) {
                throw createUnknownFieldError("", name);
            }
            if (labels[labelIndex] != null) {
                throw new InvalidPayoutException(name, "appears twice");
            }
            if (parser.currentToken() != JsonToken.VALUE_NULL) {
                String value = readString(parser, "", name);
                labels[labelIndex] = value;
                if (labelIndex == 0) {
                    PayoutValidator.validatePayRunId(value);
                } else if (labelIndex == 1) {
                    PayoutValidator.validateSplit(value);
                }
            }
        });
        PayoutValidator.validate(request);
        PaySchedule schedule = PaySchedules.parseSchedule(labels[2], labels[3]);
        return new PayoutSubmission(
                PaySchedules.isDated(schedule)
                        ? request.toBuilder().setSchedule(schedule).build()
                        : request,
                Strings.nullToEmpty(labels[0]),
                submittedBy,
                Strings.nullToEmpty(labels[1]));
    }

    /**
     * Reads the request that is embedded in a receipt or another document. It checks types but no limits, so that a
     * later change of a limit cannot make an old receipt unreadable.
     */
    public static PayoutRequest readEmbeddedRequest(JsonParser parser, ExtraFieldReader extraFields)
            throws IOException, InvalidPayoutException {
        return readValue(parser, null, true, extraFields);
    }

    /** Writes {@code request} as an object, with the account number unmasked. */
    public static void writeRequest(JsonGenerator generator, PayoutRequest request) throws IOException {
        generator.writeStartObject();
        writeRequestFields(generator, request);
        generator.writeEndObject();
    }

    /** Writes the fields of {@code request} into the current object, with the account number unmasked. */
    public static void writeRequestFields(JsonGenerator generator, PayoutRequest request) throws IOException {
        writeString(generator, IDEMPOTENCY_KEY, request.getIdempotencyKey());
        writeString(generator, ACCOUNT_ID, request.getAccountId());
        generator.writeFieldName(AMOUNT_MINOR);
        generator.writeNumber(request.getAmountMinor());
        writeString(generator, CURRENCY, request.getCurrency());
        generator.writeFieldName(DESTINATION);
        generator.writeStartObject();
        writeString(generator, ROUTING_NUMBER, request.getDestination().getRoutingNumber());
        writeString(generator, ACCOUNT_NUMBER, request.getDestination().getAccountNumber());
        writeString(generator, HOLDER_NAME, request.getDestination().getHolderName());
        if (!request.getDestination().getAccountType().isEmpty()) {
            generator.writeStringField("account_type", request.getDestination().getAccountType());
        }
        generator.writeEndObject();
        writeOptionalFields(generator, request);
        if (!request.getOrigin().isEmpty()) {
            generator.writeStringField(OriginTag.JSON_FIELD, request.getOrigin());
        }
    }

    private static void writeString(JsonGenerator generator, SerializedString name, String value) throws IOException {
        generator.writeFieldName(name);
        generator.writeString(value);
    }

    /** Writes those of {@code reference}, {@code metadata} and {@code replaces} that are present. */
    public static void writeOptionalFields(JsonGenerator generator, PayoutRequest request) throws IOException {
        if (request.hasReference()) {
            writeString(generator, REFERENCE, request.getReference());
        }
        if (request.getMetadataCount() > 0) {
            generator.writeObjectFieldStart("metadata");
            for (MetadataEntry entry : request.getMetadataList()) {
                generator.writeStringField(entry.getKey(), entry.getValue());
            }
            generator.writeEndObject();
        }
        if (!request.getReplaces().isEmpty()) {
            generator.writeStringField("replaces", request.getReplaces());
        }
    }

    /** Returns {@code json}, in any encoding that Jackson reads, as UTF-8 without a byte order mark. Invalid UTF-8 stays as it is. */
    public static byte[] convertToUtf8(byte[] json) throws IOException {
        JsonEncoding encoding;
        try (IOContext context = new IOContext(
                StreamReadConstraints.defaults(),
                StreamWriteConstraints.defaults(),
                ErrorReportConfiguration.defaults(),
                new BufferRecycler(),
                ContentReference.redacted(),
                false)) {
            encoding = new ByteSourceJsonBootstrapper(context, json, 0, json.length).detectEncoding();
        }
        byte[] utf8 = encoding == JsonEncoding.UTF8
                ? json
                : new String(json, Charset.forName(encoding.getJavaName())).getBytes(StandardCharsets.UTF_8);
        int markLength = BYTE_ORDER_MARK.length;
        return utf8.length >= markLength && Arrays.equals(utf8, 0, markLength, BYTE_ORDER_MARK, 0, markLength)
                ? Arrays.copyOfRange(utf8, markLength, utf8.length)
                : utf8;
    }

    /** Describes malformed JSON by its location. Jackson's own message quotes the input, such as an account number. */
    public static String describeSyntaxError(IOException error) {
        JsonLocation location = error instanceof JsonProcessingException jsonError ? jsonError.getLocation() : null;
        return location == null
                ? "The body is not valid JSON"
                : "The body is not valid JSON at line %d, column %d"
                        .formatted(location.getLineNr(), location.getColumnNr());
    }

    private static PayoutRequest readValue(
            JsonParser parser, @Nullable String headerKey, boolean isEcho, ExtraFieldReader extraFields)
            throws IOException, InvalidPayoutException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            parser.skipChildren();
            throw new InvalidPayoutException("payout", "must be a JSON object");
        }
        JsonStreamContext enclosingContext = parser.getParsingContext().getParent();
        try {
            return readObject(parser, headerKey, isEcho, extraFields);
        } catch (InvalidPayoutException e) {
            skipToDepth(parser, enclosingContext.getNestingDepth());
            throw e;
        }
    }

    private static void skipToDepth(JsonParser parser, int nestingDepth) throws IOException {
        while (parser.getParsingContext().getNestingDepth() > nestingDepth) {
            // Throws if the input ends inside the object.
            parser.nextToken();
        }
    }

    /** Consumes a field that moves no money, dropping a value in a bank's own form, and returns whether it did. */
    private static boolean readEchoedField(String name, JsonParser parser, PayoutRequest.Builder request)
            throws IOException {
        int nestingDepth = parser.getParsingContext().getNestingDepth()
                - (parser.currentToken().isStructStart() ? 1 : 0);
        try {
            switch (name) {
                case "reference" -> request.setReference(readString(parser, "", name));
                case "metadata" -> readMetadata(parser, request);
                default -> {
                    return name.equals("replaces") && parser.getText().isEmpty();
                }
            }
        } catch (InvalidPayoutException _) {
            skipToDepth(parser, nestingDepth);
        }
        return true;
    }

    private static PayoutRequest readObject(
            JsonParser parser, @Nullable String headerKey, boolean isEcho, ExtraFieldReader extraFields)
            throws IOException, InvalidPayoutException {
        PayoutRequest.Builder request = PayoutRequest.newBuilder();
        if (headerKey != null) {
            request.setIdempotencyKey(headerKey);
        }
        int seenFields = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            int fieldIndex = REQUEST_FIELDS.indexOf(name);
            if (fieldIndex < 0) {
                extraFields.readField(name, parser);
                continue;
            }
            seenFields = markSeen(seenFields, fieldIndex, "", name);
            if (token == JsonToken.VALUE_NULL || (isEcho && readEchoedField(name, parser, request))) {
                continue;
            }
            switch (name) {
                case "idempotency_key" -> request.setIdempotencyKey(readKey(parser, headerKey));
                case "account_id" -> request.setAccountId(readString(parser, "", name));
                case "amount_minor" -> request.setAmountMinor(readAmount(parser));
                case "currency" -> request.setCurrency(readString(parser, "", name));
                case "destination" -> request.setDestination(readDestination(parser, isEcho));
                case "reference" -> request.setReference(readString(parser, "", name));
                case "metadata" -> readMetadata(parser, request);
                default -> request.setReplaces(readReplacedKey(parser));
            }
        }
        return request.build();
    }

    private static String readKey(JsonParser parser, @Nullable String headerKey)
            throws IOException, InvalidPayoutException {
        String key = readString(parser, "", "idempotency_key");
        if (headerKey != null && !headerKey.equals(key)) {
            throw new InvalidPayoutException("idempotency_key", "differs from the Idempotency-Key header");
        }
        return key;
    }

    private static String readReplacedKey(JsonParser parser) throws IOException, InvalidPayoutException {
        String key = readString(parser, "", "replaces");
        if (key.isEmpty()) {
            throw new InvalidPayoutException("replaces", "must be an idempotency key or null, and is empty");
        }
        return key;
    }

    private static long readAmount(JsonParser parser) throws IOException, InvalidPayoutException {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            throw PayoutValidator.createAmountError();
        }
        return parser.getLongValue();
    }

    private static Destination readDestination(JsonParser parser, boolean isEcho)
            throws IOException, InvalidPayoutException {
        requireObject(parser, "destination");
        String prefix = "destination.";
        Destination.Builder destination = Destination.newBuilder();
        int seenFields = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int fieldIndex = DESTINATION_FIELDS.indexOf(name);
            if (fieldIndex < 0) {
                if (!isEcho) {
                    throw createUnknownFieldError(prefix, name);
                }
                parser.nextToken();
                parser.skipChildren();
                continue;
            }
            seenFields = markSeen(seenFields, fieldIndex, prefix, name);
            if (parser.nextToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            if (isEcho && name.equals("account_type")) {
                // A bank may have further types, which no payout has.
                destination.setAccountType(
                        Ascii.equalsIgnoreCase(parser.getValueAsString(""), AccountTypes.SAVINGS)
                                ? AccountTypes.SAVINGS
                                : "");
                parser.skipChildren();
                continue;
            }
            if (isEcho && name.equals("holder_name") && parser.currentToken() != JsonToken.VALUE_STRING) {
                // The name moves no money, so a value in a bank's own form is dropped.
                parser.skipChildren();
                continue;
            }
            String value = readString(parser, prefix, name);
            switch (name) {
                case "routing_number" -> destination.setRoutingNumber(value);
                case "account_number" -> destination.setAccountNumber(value);
                case "account_type" -> destination.setAccountType(AccountTypes.parseType(value));
                default -> destination.setHolderName(value);
            }
        }
        return destination.build();
    }

    private static void readMetadata(JsonParser parser, PayoutRequest.Builder request)
            throws IOException, InvalidPayoutException {
        requireObject(parser, "metadata");
        String prefix = "metadata.";
        Map<String, Optional<String>> entries = new TreeMap<>();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            Optional<String> value = parser.nextToken() == JsonToken.VALUE_NULL
                    ? Optional.empty()
                    : Optional.of(readString(parser, prefix, key));
            if (entries.put(key, value) != null) {
                throw new InvalidPayoutException(formatPath(prefix, key), "appears twice");
            }
            if (entries.size() > MAX_BUFFERED_METADATA_ENTRIES) {
                throw PayoutValidator.createMetadataCountError();
            }
        }
        entries.forEach((key, value) -> value.ifPresent(text ->
                request.addMetadata(MetadataEntry.newBuilder().setKey(key).setValue(text))));
    }

    private static void requireObject(JsonParser parser, String field) throws InvalidPayoutException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new InvalidPayoutException(field, "must be a JSON object");
        }
    }

    private static String readString(JsonParser parser, String prefix, String name)
            throws IOException, InvalidPayoutException {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw new InvalidPayoutException(formatPath(prefix, name), "must be a string");
        }
        return parser.getText();
    }

    private static int markSeen(int seenFields, int fieldIndex, String prefix, String name)
            throws InvalidPayoutException {
        if ((seenFields & (1 << fieldIndex)) != 0) {
            throw new InvalidPayoutException(prefix + name, "appears twice");
        }
        return seenFields | (1 << fieldIndex);
    }

    private static InvalidPayoutException createUnknownFieldError(String prefix, String name) {
        return new InvalidPayoutException(formatPath(prefix, name), "is not a known field");
    }

    /** Shortens a name that the client chose, and masks long digit runs in case it is a misplaced account number. */
    private static String formatPath(String prefix, String name) {
        String shortName = name.substring(0, Math.min(name.length(), MAX_ECHOED_NAME_LENGTH));
        return prefix + shortName.replaceAll("[0-9]{5,}", "*****").replaceAll("[\\p{Cc}\\p{Cs}]", "?");
    }
}
