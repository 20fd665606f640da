package dev.payoutdb.server.node.writes;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** Compares a payout's {@code reference} with a bank's echo of it. */
final class EchoedReferences {
    private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");

    private EchoedReferences() {}

    /**
     * Returns whether {@code echo} can be {@code reference} after a bank has cut it, dropped it or some of its characters,
     * or added its own. Any other text shows that the key was used for another payout.
     */
    static boolean matchesReference(String echo, String reference) {
        String normalizedEcho = normalizeText(echo);
        String normalizedReference = normalizeText(reference);
        return isSubsequence(normalizedEcho, normalizedReference) || isSubsequence(normalizedReference, normalizedEcho);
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
