package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.PayoutRequest;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.checkdigit.ABANumberCheckDigit;

/** The values that an entry of a NACHA file can hold. A name is transliterated and cut, but a number never is. */
public final class NachaLimits {
    /** The name of the bank adapter that has these limits. */
    public static final String ADAPTER_NAME = "nacha";

    private static final long MAX_AMOUNT_MINOR = 9_999_999_999L;
    private static final Pattern ROUTING_NUMBER = Pattern.compile("[0-9]{9}");
    private static final Pattern ACCOUNT_NUMBER = Pattern.compile("[0-9A-Za-z-]{1,17}");

    /** {@code field} is named as in the API, and {@code rule} continues a sentence that begins with it. */
    public record Violation(String field, String rule) {}

    private NachaLimits() {}

    public static boolean appliesToProvider(String providerId) {
        return providerId.startsWith(ADAPTER_NAME + "+");
    }

    public static Optional<Violation> findViolation(PayoutRequest request) {
        if (!request.getCurrency().equals("USD")) {
            return Optional.of(new Violation("currency", "must be USD, because the bank takes NACHA files"));
        }
        if (request.getAmountMinor() < 1 || request.getAmountMinor() > MAX_AMOUNT_MINOR) {
            return Optional.of(new Violation("amount_minor", "must be 0.01 to 99,999,999.99 USD in a NACHA file"));
        }
        if (!isRoutingNumber(request.getDestination().getRoutingNumber())) {
            return Optional.of(new Violation(
                    DestinationRules.ROUTING_FIELD, "must be a US routing number of 9 digits in a NACHA file"));
        }
        if (!ACCOUNT_NUMBER.matcher(request.getDestination().getAccountNumber()).matches()) {
            return Optional.of(new Violation(
                    DestinationRules.ACCOUNT_FIELD, "must be 1 to 17 letters, digits or hyphens in a NACHA file"));
        }
        return Optional.empty();
    }

    public static boolean isRoutingNumber(String text) {
        return ROUTING_NUMBER.matcher(text).matches() && ABANumberCheckDigit.ABAN_CHECK_DIGIT.isValid(text);
    }
}
