package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.anyascii.AnyAscii;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;

/** Formats the fields of NACHA's fixed-width records. */
final class NachaFields {
    static final int RECORD_LENGTH = 94;

    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');
    private static final CharMatcher LETTERS_AND_DIGITS =
            CharMatcher.inRange('A', 'Z').or(CharMatcher.inRange('0', '9'));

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

    /** Transliterates {@code name} into upper-case ASCII, and cuts or pads it. */
    static String formatName(String name, int width) {
        String text = PRINTABLE_ASCII.negate().replaceFrom(AnyAscii.transliterate(name), ' ');
        return formatText(Ascii.truncate(Ascii.toUpperCase(text.strip()), width, ""), width);
    }

    /** Formats {@code name}, or {@code fallback} if that would have no letter or digit. */
    static String formatName(String name, String fallback, int width) {
        String text = formatName(name, width);
        return LETTERS_AND_DIGITS.matchesAnyOf(text) ? text : formatName(fallback, width);
    }
}
