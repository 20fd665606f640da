package dev.payoutdb.server.node.writes;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Compares a payout's {@code reference} with a bank's echo of it. */
final class EchoedReferences {
    private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Pattern NUMBER = Pattern.compile("\\p{N}+");
    private static final Pattern LAST_DIGIT = Pattern.compile("\\p{N}?\\P{N}*");

    /** An echo with fewer characters is not taken for a reference that was truncated inside a number. */
    private static final int MIN_FIELD_LENGTH = 10;

    private EchoedReferences() {}

    /**
     * Returns whether {@code echo} can be {@code reference} after a bank has truncated it, dropped it or its punctuation,
     * transliterated it, or added text around it. Any other text shows that the key was used for another payout.
     */
    static boolean matchesReference(String echo, String reference) {
        boolean isAscii = CharMatcher.ascii().matchesAllOf(reference);
        return isContained(echo, reference, isAscii)
                || isContained(reference, echo, isAscii)
                || isTruncatedInNumber(echo, reference);
    }

    /** Unless {@code isContiguous}, letters may be inserted in {@code whole}, as a transliteration does. */
    private static boolean isContained(String part, String whole, boolean isContiguous) {
        return (isContiguous
                        ? normalizeText(whole).contains(normalizeText(part))
                        : isSubsequence(normalizeText(part), normalizeText(whole)))
                && hasConsecutiveNumbers(listNumbers(whole), String.join("", listNumbers(part)));
    }

    /** One missing digit is more likely another period, as in "week 1" and "week 12", than the length of a bank's field. */
    private static boolean isTruncatedInNumber(String echo, String reference) {
        String normalizedEcho = normalizeText(echo);
        String normalizedReference = normalizeText(reference);
        return echo.length() >= MIN_FIELD_LENGTH
                && normalizedReference.startsWith(normalizedEcho)
                && !LAST_DIGIT
                        .matcher(normalizedReference.substring(normalizedEcho.length()))
                        .matches();
    }

    /** Returns whether {@code digits} is the concatenation of some consecutive {@code numbers}. */
    private static boolean hasConsecutiveNumbers(List<String> numbers, String digits) {
        for (int firstIndex = 0; firstIndex < numbers.size(); firstIndex++) {
            int offset = 0;
            for (int index = firstIndex;
                    index < numbers.size() && digits.startsWith(numbers.get(index), offset);
                    index++) {
                offset += numbers.get(index).length();
            }
            if (offset == digits.length()) {
                return true;
            }
        }
        return digits.isEmpty();
    }

    private static List<String> listNumbers(String text) {
        return NUMBER.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static String normalizeText(String text) {
        return IGNORED_CHARACTERS
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT))
                .replaceAll("");
    }

    private static boolean isSubsequence(String part, String whole) {
        int matchedCount = 0;
        for (int index = 0; index < whole.length() && matchedCount < part.length(); index++) {
            matchedCount += whole.charAt(index) == part.charAt(matchedCount) ? 1 : 0;
        }
        return matchedCount == part.length();
    }
}
