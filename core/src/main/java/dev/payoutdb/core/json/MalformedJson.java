package dev.payoutdb.core.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes a bank's reply readable although a string, a number or an entry's structure in it is malformed. */
public final class MalformedJson {
    /** Stands for a byte or an escape that could not be decoded. */
    public static final String REPLACEMENT_CHARACTER = "\uFFFD";

    /** Accepts raw control characters and nonstandard numbers. The size limit of a reply bounds its values. */
    public static final JsonFactory LENIENT_FACTORY = PayoutJson.FACTORY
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

    /** Parses a reply with {@link #LENIENT_FACTORY}, and ends with {@link #requireEndOfInput}. */
    @FunctionalInterface
    public interface ReplyParser<T> {
        T parseReply(byte[] json) throws IOException;
    }

    private MalformedJson() {}

    /** Parses {@code json} without its invalid sequences, and with stand-ins for the broken entries of {@code listField}. */
    public static <T> T readRepairedReply(byte[] json, String listField, ReplyParser<T> parser) throws IOException {
        byte[] decodable = replaceInvalidSequences(json);
        try {
            return parser.parseReply(decodable);
        } catch (IOException e) {
            return parser.parseReply(
                    BrokenEntries.replaceBrokenEntries(new String(decodable, StandardCharsets.UTF_8), listField)
                            .orElseThrow(() -> e)
                            .getBytes(StandardCharsets.UTF_8));
        }
    }

    /**
     * As {@link #readRepairedReply}, for a reply whose HTTP framing shows that it is not cut. If it ends inside a string, that
     * string therefore ends in an unescaped backslash.
     */
    public static <T> T readCompleteReply(byte[] json, String listField, ReplyParser<T> parser) throws IOException {
        try {
            return readRepairedReply(json, listField, parser);
        } catch (IOException error) {
            int lastQuoteOffset = Bytes.lastIndexOf(json, (byte) '"');
            if (lastQuoteOffset < 1 || json[lastQuoteOffset - 1] != '\\') {
                throw error;
            }
            // Two quotes end the string, and keep its entry broken.
            byte[] terminated = json.clone();
            terminated[lastQuoteOffset - 1] = '"';
            return readRepairedReply(terminated, listField, parser);
        }
    }

    /** An unescaped value can close the list and the reply early, which would hide the later receipts. */
    public static void requireEndOfInput(JsonParser parser) throws IOException {
        if (parser.nextToken() != null) {
            throw new JsonParseException(parser, "The reply continues after its closing brace");
        }
    }

    /** Returns {@code json} with {@link #REPLACEMENT_CHARACTER} for invalid UTF-8 and for each invalid escape's backslash. */
    private static byte[] replaceInvalidSequences(byte[] json) {
        return ESCAPE.matcher(new String(json, StandardCharsets.UTF_8))
                .replaceAll(escape ->
                        escape.group(1) == null ? REPLACEMENT_CHARACTER : Matcher.quoteReplacement(escape.group()))
                .getBytes(StandardCharsets.UTF_8);
    }
}
