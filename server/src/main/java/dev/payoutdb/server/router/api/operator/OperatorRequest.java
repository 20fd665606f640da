package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BodyReader;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.router.api.http.JsonBody;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A JSON object in the body of an operator action. Unknown fields are refused, and null is the same as absent. */
final class OperatorRequest {
    /** Enough for the largest bulk resolution. It bounds the size of the parsed tree. */
    private static final int MAX_TOKEN_COUNT = 15 * ApiLimits.MAX_ITEM_COUNT;

    private static final ObjectMapper JSON = new ObjectMapper(JsonBody.FACTORY
                    .rebuild()
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(ApiLimits.MAX_NESTING_DEPTH)
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** The fields of a request that names the version that it changes. {@code elapsed_ms} is accepted and ignored. */
    static final List<String> PRECONDITION_FIELDS = List.of("reason", "expected_version", "elapsed_ms");

    private final JsonNode object;

    private OperatorRequest(JsonNode object, List<String> knownFields) {
        // A request without fields needs no body.
        if (!(object.isObject() || (object.isMissingNode() && knownFields.isEmpty()))
                || !object.properties().stream().allMatch(field -> knownFields.contains(field.getKey()))) {
            throw new Problem(
                    ProblemCode.INVALID_REQUEST, "Expected a JSON object with only the fields " + knownFields);
        }
        this.object = object;
    }

    static void read(
            Exchange exchange, int maxBytes, List<String> knownFields, Continuation<OperatorRequest> continuation) {
        BodyReader.read(
                exchange, maxBytes, body -> continuation.accept(new OperatorRequest(JSON.readTree(body), knownFields)));
    }

    /** Reads a body that has only a reason. */
    static void readAttribution(Exchange exchange, Continuation<Attribution> continuation) {
        read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("reason"),
                request -> continuation.accept(request.getAttribution(exchange)));
    }

    /** Returns the name of the exchange's credential, with the required reason. */
    Attribution getAttribution(Exchange exchange) {
        return Attribution.newBuilder()
                .setActor(exchange.getCredential().name())
                .setReason(getText("reason"))
                .build();
    }

    /** Returns {@code expected_version}. {@code source} says where a caller finds it. */
    long getExpectedVersion(String source) {
        if (!hasField("expected_version")) {
            throw Problem.createInvalidField(
                    "expected_version",
                    "is required, so that a repeated request cannot undo a later one. Send " + source);
        }
        return getLong("expected_version");
    }

    boolean hasField(String field) {
        return object.hasNonNull(field);
    }

    String getText(String field) {
        String text = object.path(field).textValue();
        if (text == null || text.isBlank() || text.codePointCount(0, text.length()) > ApiLimits.MAX_REASON_LENGTH) {
            throw Problem.createInvalidField(
                    field, "must be a string of 1 to " + ApiLimits.MAX_REASON_LENGTH + " characters that is not blank");
        }
        return requireEncodable(field, text);
    }

    /** Returns a string whose content the caller validates. */
    String getString(String field) {
        String text = object.path(field).textValue();
        if (text == null) {
            throw Problem.createInvalidField(field, "must be a string");
        }
        return requireEncodable(field, text);
    }

    /** Protobuf would store an unpaired surrogate as '?'. */
    private static String requireEncodable(String field, String text) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw Problem.createInvalidField(field, "has an unpaired surrogate");
        }
        return text;
    }

    /** Returns an array of strings whose content the caller validates, or an empty list if the field is absent. */
    List<String> getStrings(String field) {
        JsonNode array = object.path(field);
        if (hasField(field) && !(array.isArray() && array.valueStream().allMatch(JsonNode::isTextual))) {
            throw Problem.createInvalidField(field, "must be an array of strings");
        }
        return array.valueStream()
                .map(item -> requireEncodable(field, item.textValue()))
                .toList();
    }

    /** Returns the valid keys in {@code idempotency_keys}, as they are stored. */
    List<String> getIdempotencyKeys(EmployerScope scope) throws InvalidPayoutException {
        List<String> keys = getStrings("idempotency_keys");
        if (keys.isEmpty() || keys.size() > ApiLimits.MAX_ITEM_COUNT) {
            throw Problem.createInvalidField(
                    "idempotency_keys", "must be an array of 1 to " + ApiLimits.MAX_ITEM_COUNT + " keys");
        }
        List<String> storedKeys = new ArrayList<>(keys.size());
        for (String key : keys) {
            storedKeys.add(scope.readKey("idempotency_keys", key));
        }
        return storedKeys;
    }

    long getLong(String field) {
        JsonNode value = object.path(field);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
            throw Problem.createInvalidField(field, "must be an integer of at least 0");
        }
        return value.longValue();
    }

    boolean getBoolean(String field) {
        if (hasField(field) && !object.get(field).isBoolean()) {
            throw Problem.createInvalidField(field, "must be true or false");
        }
        return object.path(field).booleanValue();
    }

    /** Returns whether the field is absent or an array without items. */
    boolean isEmptyArray(String field) {
        return !hasField(field)
                || (object.get(field).isArray() && object.get(field).isEmpty());
    }

    /** Returns an array of amounts with distinct currencies, or an empty map if the field is absent. */
    Map<String, Long> getAmounts(String field) {
        Map<String, Long> amountsByCurrency = new TreeMap<>();
        for (OperatorRequest amount : isEmptyArray(field)
                ? List.<OperatorRequest>of()
                : getObjects(field, List.of("currency", "amount_minor"))) {
            String currency = amount.getString("currency");
            if (!currency.matches("[A-Z]{3}")
                    || amountsByCurrency.put(currency, amount.getLong("amount_minor")) != null) {
                throw Problem.createInvalidField(field, "must have distinct ISO 4217 currencies");
            }
        }
        return amountsByCurrency;
    }

    OperatorRequest getObject(String field, List<String> knownFields) {
        return new OperatorRequest(object.path(field), knownFields);
    }

    List<OperatorRequest> getObjects(String field, List<String> knownFields) {
        JsonNode array = object.path(field);
        if (!array.isArray() || array.isEmpty() || array.size() > ApiLimits.MAX_ITEM_COUNT) {
            throw Problem.createInvalidField(field, "must be an array of 1 to " + ApiLimits.MAX_ITEM_COUNT + " items");
        }
        return array.valueStream()
                .map(item -> new OperatorRequest(item, knownFields))
                .toList();
    }
}
