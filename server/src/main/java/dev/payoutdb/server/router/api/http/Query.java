package dev.payoutdb.server.router.api.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The query parameters of a request. Unknown, repeated and malformed parameters are refused. */
public final class Query {
    static final Query EMPTY = new Query(Map.of());

    private static final Splitter PARAMETER_SPLITTER = Splitter.on('&').omitEmptyStrings();
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    private final Map<String, String> values;

    private Query(Map<String, String> values) {
        this.values = values;
    }

    static Query parse(@Nullable String text, List<String> knownNames) {
        if (text == null) {
            return EMPTY;
        }
        Map<String, String> values = HashMap.newHashMap(knownNames.size());
        for (String parameter : PARAMETER_SPLITTER.split(text)) {
            int separatorIndex = parameter.indexOf('=');
            String name = separatorIndex < 0 ? parameter : parameter.substring(0, separatorIndex);
            if (!knownNames.contains(name)) {
                throw new Problem(
                        ProblemCode.INVALID_REQUEST, "The query has an unknown parameter. Known here: " + knownNames);
            }
            String value = separatorIndex < 0 ? "" : parameter.substring(separatorIndex + 1);
            if (values.put(name, decodePercent(name, value.replace('+', ' '))) != null) {
                throw Problem.createInvalidField(name, "appears twice");
            }
        }
        return new Query(values);
    }

    /**
     * Decodes percent-encoded UTF-8. The libraries' decoders replace malformed bytes, which would make one key stand
     * for another.
     */
    static String decodePercent(String field, String text) {
        if (text.indexOf('%') < 0) {
            return decodeUtf8(field, text);
        }
        StringBuilder octets = new StringBuilder(text.length());
        int index = 0;
        while (index < text.length()) {
            if (text.charAt(index) != '%') {
                octets.append(text.charAt(index++));
            } else if (index + 2 < text.length()
                    && HexFormat.isHexDigit(text.charAt(index + 1))
                    && HexFormat.isHexDigit(text.charAt(index + 2))) {
                octets.append((char) HexFormat.fromHexDigits(text, index + 1, index + 3));
                index += 3;
            } else {
                throw Problem.createInvalidField(field, "has a malformed percent-encoding");
            }
        }
        return decodeUtf8(field, octets.toString());
    }

    /** Decodes {@code octets}, which has one character for each byte, as Netty presents a URI or a header. */
    public static String decodeUtf8(String field, String octets) {
        if (CharMatcher.ascii().matchesAllOf(octets)) {
            return octets;
        }
        byte[] bytes = octets.getBytes(StandardCharsets.ISO_8859_1);
        if (!Utf8.isWellFormed(bytes)) {
            throw Problem.createInvalidField(field, "is not valid UTF-8");
        }
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Returns the constant of {@code constants} whose label is {@code label}. */
    public static <E extends Enum<E>> E parseLabel(String field, String label, List<E> constants) {
        return constants.stream()
                .filter(constant -> JsonValues.getLabel(constant).equals(label))
                .findFirst()
                .orElseThrow(() -> Problem.createInvalidField(
                        field,
                        "must be one of "
                                + constants.stream().map(JsonValues::getLabel).toList()));
    }

    public @Nullable String getString(String name) {
        return values.get(name);
    }

    public OptionalLong getLong(String name, long minimum, long maximum) {
        String text = values.get(name);
        if (text == null) {
            return OptionalLong.empty();
        }
        Long value = DIGITS.matchesAllOf(text) ? Longs.tryParse(text) : null;
        if (value == null || value < minimum || value > maximum) {
            throw Problem.createInvalidField(name, "must be an integer from %d to %d".formatted(minimum, maximum));
        }
        return OptionalLong.of(value);
    }

    /** Returns an RFC 3339 time as Unix milliseconds, rounded up. */
    public OptionalLong getTimeMs(String name) {
        String text = values.get(name);
        try {
            return text == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(OffsetDateTime.parse(text)
                            .toInstant()
                            .plusNanos(999_999)
                            .toEpochMilli());
        } catch (DateTimeException | ArithmeticException _) {
            throw Problem.createInvalidField(
                    name, "must be an RFC 3339 time such as 2027-01-15T06:00:00Z, with a plus sign encoded as %2B");
        }
    }

    public boolean getBoolean(String name) {
        return switch (values.getOrDefault(name, "false")) {
            case "true" -> true;
            case "false" -> false;
            default -> throw Problem.createInvalidField(name, "must be true or false");
        };
    }

    public <E extends Enum<E>> Optional<E> getEnum(String name, List<E> constants) {
        return Optional.ofNullable(values.get(name)).map(label -> parseLabel(name, label, constants));
    }

    public OptionalLong getMaxStalenessMs() {
        return getLong("max_staleness_ms", 0, Long.MAX_VALUE);
    }

    /** Returns a log position, which has a meaning only on the shard that the {@code shard} parameter names. */
    public OptionalLong getPosition(String name) {
        if (values.containsKey(name) && !values.containsKey("shard")) {
            throw Problem.createInvalidField(name, "needs the parameter shard");
        }
        return getLong(name, 0, Long.MAX_VALUE);
    }

    public int getLimit() {
        return (int) getLong("limit", 1, ApiLimits.MAX_ITEM_COUNT).orElse(ApiLimits.DEFAULT_PAGE_SIZE);
    }
}
