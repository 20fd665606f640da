package dev.payoutdb.server.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.payoutdb.core.json.PayoutJson;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes a reply readable whose structure is intact, although a string or a number in it is malformed. */
final class MalformedJson {
    /** Stands for a byte or an escape that could not be decoded. */
    static final String REPLACEMENT_CHARACTER = "\uFFFD";

    /** Accepts raw control characters and nonstandard numbers. The size limit of a reply bounds its values. */
    static final JsonFactory LENIENT_FACTORY = PayoutJson.FACTORY
            .rebuild()
            .enable(
                    JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS,
                    JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
                    JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS,
                    JsonReadFeature.ALLOW_LEADING_PLUS_SIGN_FOR_NUMBERS,
                    JsonReadFeature.ALLOW_LEADING_DECIMAL_POINT_FOR_NUMBERS,
                    JsonReadFeature.ALLOW_TRAILING_DECIMAL_POINT_FOR_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** A backslash, and in group 1 the rest of its escape if that is valid. A surrogate is valid only in a pair. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\"\\\\/bfnrt]"
            + "|u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}"
            + "|u(?![dD][89a-fA-F])\\p{XDigit}{4})?");

    private MalformedJson() {}

    /** Returns {@code json} with {@link #REPLACEMENT_CHARACTER} for invalid UTF-8 and for each invalid escape's backslash. */
    static byte[] replaceInvalidSequences(byte[] json) {
        return ESCAPE.matcher(new String(json, StandardCharsets.UTF_8))
                .replaceAll(escape ->
                        escape.group(1) == null ? REPLACEMENT_CHARACTER : Matcher.quoteReplacement(escape.group()))
                .getBytes(StandardCharsets.UTF_8);
    }
}
