package dev.payoutdb.server.router.api.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses the JSON bodies of the client endpoints as streams. */
public final class JsonBody {
    public static final JsonFactory FACTORY = PayoutJson.FACTORY
            .rebuild()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(ApiLimits.MAX_NESTING_DEPTH)
                    .build())
            .build();

    private JsonBody() {}

    /** Reads the value whose first token the parser is on, and leaves the parser on its last token. */
    @FunctionalInterface
    public interface ValueReader<T> {
        T read(JsonParser parser) throws IOException, InvalidPayoutException;
    }

    /** Consumes the scalar that the parser is on, or throws a {@link Problem}. */
    @FunctionalInterface
    public interface FieldReader {
        void read(JsonParser parser) throws IOException;
    }

    /** Reads a body that is one value. */
    public static <T> T readValue(byte[] body, ValueReader<T> reader) throws IOException, InvalidPayoutException {
        try (JsonParser parser = FACTORY.createParser(body)) {
            parser.nextToken();
            T value = reader.read(parser);
            requireEnd(parser);
            return value;
        }
    }

    /** Reads a body of the form <code>{"field": [...]}</code>, a slice of its items in each turn of the event loop. */
    public static <T> void readArray(
            Exchange exchange, byte[] body, String field, ValueReader<T> reader, Continuation<List<T>> continuation)
            throws IOException, InvalidPayoutException {
        readArray(exchange, body, field, reader, Map.of(), continuation);
    }

    /** As above, for a body that may also have each of {@code otherFields} once, before or after the array. */
    public static <T> void readArray(
            Exchange exchange,
            byte[] body,
            String field,
            ValueReader<T> reader,
            Map<String, FieldReader> otherFields,
            Continuation<List<T>> continuation)
            throws IOException, InvalidPayoutException {
        JsonParser parser = FACTORY.createParser(body);
        Map<String, FieldReader> unreadFields = new TreeMap<>(otherFields);
        if (parser.nextToken() != JsonToken.START_OBJECT
                || !field.equals(readOtherFields(parser, unreadFields))
                || parser.nextToken() != JsonToken.START_ARRAY) {
            throw createShapeProblem(field, otherFields);
        }
        readSlice(exchange, parser, reader, new ArrayList<T>(), items -> {
            if (readOtherFields(parser, unreadFields) != null) {
                throw createShapeProblem(field, otherFields);
            }
            requireEnd(parser);
            parser.close();
            continuation.accept(items);
        });
    }

    /** Reads the next fields that are among {@code unreadFields}, and returns the name that follows, or null at the object's end. */
    private static @Nullable String readOtherFields(JsonParser parser, Map<String, FieldReader> unreadFields)
            throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            FieldReader reader = unreadFields.remove(name);
            if (reader == null) {
                return name;
            }
            parser.nextToken();
            reader.read(parser);
        }
        return null;
    }

    private static <T> void readSlice(
            Exchange exchange,
            JsonParser parser,
            ValueReader<T> reader,
            List<T> items,
            Continuation<List<T>> continuation)
            throws IOException, InvalidPayoutException {
        for (int count = 0; count < ApiLimits.SLICE_ITEM_COUNT; count++) {
            if (parser.nextToken() == JsonToken.END_ARRAY) {
                continuation.accept(items);
                return;
            }
            if (items.size() == ApiLimits.MAX_ITEM_COUNT) {
                throw Problem.createInvalidField(
                        "body", "has more than the limit of " + ApiLimits.MAX_ITEM_COUNT + " items");
            }
            items.add(reader.read(parser));
        }
        exchange.runLater(() -> readSlice(exchange, parser, reader, items, continuation));
    }

    private static void requireEnd(JsonParser parser) throws IOException {
        if (parser.nextToken() != null) {
            throw new Problem(ProblemCode.INVALID_REQUEST, "The body has content after its JSON value.");
        }
    }

    private static Problem createShapeProblem(String field, Map<String, FieldReader> otherFields) {
        return Problem.createInvalidField(
                field,
                "must be an array, and the only field of the body"
                        + (otherFields.isEmpty()
                                ? ""
                                : " beside " + String.join(" and ", new TreeSet<>(otherFields.keySet()))));
    }

    static Problem createSyntaxProblem(IOException error) {
        return new Problem(
                ProblemCode.INVALID_REQUEST,
                error instanceof StreamConstraintsException
                        ? "The body has more than %d levels of nesting, too many values, or an overlong value."
                                .formatted(ApiLimits.MAX_NESTING_DEPTH)
                        : PayoutJson.describeSyntaxError(error));
    }
}
