package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats the fields of NACHA's fixed-width records. */
final class NachaFields {
    static final int RECORD_LENGTH = 94;

    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');
    private static final Pattern MARKS = Pattern.compile("\\p{M}");

    /** The upper-case letters and the signs of names that have no decomposition. */
    private static final Map<Character, String> TRANSLITERATIONS = Map.of(
            'Æ', "AE", 'Œ', "OE", 'Ø', "O", 'Ł', "L", 'Đ', "D", 'Ð', "D", 'Þ', "TH", '’', "'", '‘', "'", '–', "-");

    private NachaFields() {}

    /** Pads {@code number} with zeros. It throws if the number does not fit, because a number must never be cut. */
    static String formatNumber(long number, int width) {
        String digits = Long.toString(number);
        checkArgument(number >= 0 && digits.length() <= width, "number=%s does not fit into width=%s", number, width);
        return Strings.padStart(digits, width, '0');
    }

    /** Pads the printable ASCII {@code text} with spaces. It throws if the text does not fit. */
    static String formatText(String text, int width) {
        checkArgument(isText(text, width), "A text of length=%s does not fit into width=%s", text.length(), width);
        return Strings.padEnd(text, width, ' ');
    }

    static boolean isText(String text, int width) {
        return text.length() <= width && PRINTABLE_ASCII.matchesAllOf(text);
    }

    /** Transliterates {@code name} into upper-case ASCII, with a question mark for any other character, and cuts or pads it. */
    static String formatName(String name, int width) {
        String text = name.toUpperCase(Locale.ROOT);
        if (!PRINTABLE_ASCII.matchesAllOf(text)) {
            text = MARKS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD))
                    .replaceAll("")
                    .codePoints()
                    .mapToObj(point -> point >= ' ' && point <= '~'
                            ? Character.toString(point)
                            : Character.isBmpCodePoint(point) ? TRANSLITERATIONS.getOrDefault((char) point, "?") : "?")
                    .collect(Collectors.joining());
        }
        return formatText(Ascii.truncate(text.strip(), width, ""), width);
    }
}
