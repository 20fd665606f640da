package dev.payoutdb.cli.pay;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.NewPayoutRules;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a {@code --pay-run} ID that looks like another one. It never normalizes, because that would change a paid run's keys. */
final class PayRunId {
    /** Word processors substitute these for the keyboard's hyphen and quotes. */
    private static final Pattern TYPOGRAPHIC_PUNCTUATION = Pattern.compile("[[\\p{Pd}\\p{Pi}\\p{Pf}\u2212]&&[^-]]");

    private static final Pattern MIXED_ALPHABETS =
            Pattern.compile("\\p{IsLatin}[\\p{IsCyrillic}\\p{IsGreek}]|[\\p{IsCyrillic}\\p{IsGreek}]\\p{IsLatin}");

    private PayRunId() {}

    /** Returns whether {@code id} is what the user typed. The JVM decodes arguments with the locale's encoding. */
    static boolean isDecodedReliably(String id) {
        return StandardCharsets.US_ASCII.newEncoder().canEncode(id)
                || (id.indexOf('\uFFFD') < 0 && "UTF-8".equals(System.getProperty("sun.jnu.encoding")));
    }

    /** Returns why {@code id} may not create payouts, or null if it may. */
    static @Nullable String findCreationRefusal(String id) {
        try {
            NewPayoutRules.validateSpelling("--pay-run", id);
        } catch (InvalidPayoutException error) {
            return error.getMessage();
        }
        if (!Normalizer.isNormalized(id, Normalizer.Form.NFKC)
                || TYPOGRAPHIC_PUNCTUATION.matcher(id).find()) {
            return "--pay-run has a typographic or full-width character that looks like a plain one. Type the ID again.";
        }
        return MIXED_ALPHABETS.matcher(id).find()
                ? "--pay-run mixes Latin letters with Cyrillic or Greek ones in one word"
                : null;
    }
}
