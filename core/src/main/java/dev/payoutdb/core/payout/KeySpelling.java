package dev.payoutdb.core.payout;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The normal form of a key: what survives a spreadsheet, an editor and a change of case. Its hash is stored. */
final class KeySpelling {
    private static final Pattern DECORATION = Pattern.compile("[\\u0300-\\u036F\\uFE00-\\uFE0F\\p{Cf}]");
    private static final CharMatcher NUMBER_MARKS = CharMatcher.anyOf(",. '’");
    private static final Pattern GROUP_SEPARATOR = Pattern.compile("(?<=\\d)[,. '’](?=\\d{3}(?!\\d)|\\d\\d,\\d{3})");
    private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=\\d)[.,]0+(?!\\d)");

    private KeySpelling() {}

    /**
     * Returns the letters and numbers of {@code key} without case, accents, punctuation, leading zeros, digit groups and zero
     * fractions. A space stays between two numbers, so that {@code 1-11} differs from {@code 11-1}.
     */
    static String normalize(String key) {
        String text = CharMatcher.ascii().matchesAllOf(key)
                ? key
                : DECORATION
                        .matcher(Normalizer.normalize(key, Normalizer.Form.NFKD))
                        .replaceAll("");
        if (NUMBER_MARKS.matchesAnyOf(text)) {
            text = ZERO_FRACTION
                    .matcher(GROUP_SEPARATOR.matcher(text).replaceAll(""))
                    .replaceAll("");
        }
        return joinTokens(text.toLowerCase(Locale.ROOT));
    }

    private static String joinTokens(String text) {
        StringBuilder form = new StringBuilder(text.length());
        int index = 0;
        while (index < text.length()) {
            if (isDigit(text, index)) {
                if (isDigit(form, form.length() - 1)) {
                    form.append(' ');
                }
                while (text.charAt(index) == '0' && isDigit(text, index + 1)) {
                    index++;
                }
                while (isDigit(text, index)) {
                    form.append(text.charAt(index++));
                }
            } else {
                char character = text.charAt(index++);
                if (character > 0x7f || Character.isLetter(character)) {
                    form.append(character);
                }
            }
        }
        return form.toString();
    }

    private static boolean isDigit(CharSequence text, int index) {
        return index >= 0 && index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
}
