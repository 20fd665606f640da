package dev.payoutdb.core.payout;

import com.google.common.base.CharMatcher;
import dev.payoutdb.core.proto.PayoutRequest;
import java.text.Normalizer;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The rules that a request must meet to create a payout, beside the limits of {@link PayoutValidator}. A request that breaks one
 * can still replay a stored payout, so these rules can become stricter without stranding anything that was accepted earlier.
 */
public final class NewPayoutRules {
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    /**
     * Unicode's Default_Ignorable_Code_Point, which the JDK lacks, with the other format characters and the symbols whose glyph is
     * blank.
     */
    private static final Pattern BLANK_GLYPH = Pattern.compile(
            "[\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2065}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}"
                    + "\\x{FFF0}-\\x{FFF8}\\x{E0000}-\\x{E0FFF}\\x{2800}\\x{FFFC}\\x{13441}\\x{13442}\\x{16FE4}\\x{1D159}]");

    private NewPayoutRules() {}

    /** Checks a request that {@link PayoutValidator#validate} has accepted. */
    public static void validate(PayoutRequest request, long maxAmountUsd) throws InvalidPayoutException {
        validateSpelling("idempotency_key", request.getIdempotencyKey());
        validateSpelling("account_id", request.getAccountId());
        CurrencyRules.validate(request.getCurrency(), request.getAmountMinor(), maxAmountUsd);
        DestinationRules.validate(request.getDestination(), request.getCurrency());
    }

    /** As the other form, and also refuses what the bank adapter of {@code providerId} cannot send. */
    public static void validate(PayoutRequest request, long maxAmountUsd, String providerId)
            throws InvalidPayoutException {
        validate(request, maxAmountUsd);
        Optional<NachaLimits.Violation> violation =
                NachaLimits.appliesToProvider(providerId) ? NachaLimits.findViolation(request) : Optional.empty();
        if (violation.isPresent()) {
            throw new InvalidPayoutException(
                    violation.get().field(), violation.get().rule());
        }
    }

    /** Refuses an identifier that looks like a different one, or that an HTTP header would alter. */
    public static void validateSpelling(String field, String identifier) throws InvalidPayoutException {
        if (identifier.startsWith(" ") || identifier.endsWith(" ")) {
            throw new InvalidPayoutException(field, "must not start or end with a space");
        }
        if (CharMatcher.ascii().matchesAllOf(identifier)) {
            return;
        }
        validateDecoding(field, identifier);
        for (int codePoint : identifier.codePoints().toArray()) {
            if (isInvisible(codePoint)) {
                throw new InvalidPayoutException(field, "has the invisible character U+%04X".formatted(codePoint));
            }
        }
        if (!Normalizer.isNormalized(identifier, Normalizer.Form.NFC)) {
            throw new InvalidPayoutException(
                    field, "is not in Unicode form NFC, so it differs from text that looks the same");
        }
    }

    static void validateDecoding(String field, String text) throws InvalidPayoutException {
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw new InvalidPayoutException(
                    field, "has the replacement character U+FFFD, so it was decoded with the wrong encoding or locale");
        }
    }

    private static boolean isInvisible(int codePoint) {
        return (Character.isSpaceChar(codePoint) && codePoint != ' ')
                || BLANK_GLYPH.matcher(Character.toString(codePoint)).matches();
    }
}
