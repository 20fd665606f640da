package dev.payoutdb.core.payout;

import com.google.common.base.CharMatcher;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.checkdigit.ABANumberCheckDigit;
import org.apache.commons.validator.routines.checkdigit.ModulusTenCheckDigit;
import org.jspecify.annotations.Nullable;

/** A country's format of bank numbers. The name of a constant is its country code. Numbers are in capitals, and without separators. */
public enum BankScheme {
    US("USD", "a US routing number, which has 9 digits and ends in a check digit", "at most 17 letters and digits"),
    CA("CAD", "a Canadian routing number, which has 8 digits, or 9 that start with 0", "5 to 12 digits"),
    GB("GBP", "a sort code, which has 6 digits", "8 digits"),
    AU("AUD", "a BSB, which has 6 digits", "5 to 10 digits"),
    NZ("NZD", "a New Zealand bank and branch code, which has 6 digits", "9 or 10 digits, or 15 or 16 with the branch"),
    JP("JPY", "a Japanese bank and branch code, which has 7 digits", "4 to 8 digits"),
    IN("INR", "an IFSC, which has 4 letters, a zero and 6 more characters", "6 to 18 characters, or is a UPI ID"),
    MX("MXN", "a Mexican bank code, which has 3 to 6 digits", "18 digits and ends in a check digit");

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher ALPHANUMERICS =
            DIGITS.or(CharMatcher.inRange('A', 'Z')).precomputed();
    private static final Predicate<String> IFSC =
            Pattern.compile("[A-Z]{4}0[A-Z\\d]{6}").asMatchPredicate();
    private static final ModulusTenCheckDigit CLABE_CHECK_DIGIT = new ModulusTenCheckDigit(new int[] {3, 7, 1});
    private static final BankScheme[] SCHEMES = values();

    final String routingFormat;
    final String accountFormat;
    private final String currency;

    BankScheme(String currency, String routingFormat, String accountFormat) {
        this.currency = currency;
        this.routingFormat = routingFormat;
        this.accountFormat = accountFormat;
    }

    static @Nullable BankScheme findByCurrency(String currency) {
        for (BankScheme scheme : SCHEMES) {
            if (scheme.currency.equals(currency)) {
                return scheme;
            }
        }
        return null;
    }

    static @Nullable BankScheme findByCountry(String country) {
        for (BankScheme scheme : SCHEMES) {
            if (scheme.name().equals(country)) {
                return scheme;
            }
        }
        return null;
    }

    public boolean isRoutingNumber(String number) {
        return switch (this) {
            case US ->
                hasDigits(number, 9, 9)
                        && isAssignedAbaPrefix(Integer.parseInt(number, 0, 2, 10))
                        && ABANumberCheckDigit.ABAN_CHECK_DIGIT.isValid(number);
            case CA -> hasDigits(number, 8, 8) || (hasDigits(number, 9, 9) && number.startsWith("0"));
            case GB, AU, NZ -> hasDigits(number, 6, 6);
            case JP -> hasDigits(number, 7, 7);
            case IN -> IFSC.test(number);
            case MX -> hasDigits(number, 3, 6);
        };
    }

    public boolean isAccountNumber(String number) {
        return switch (this) {
            case US -> number.length() <= 17 && ALPHANUMERICS.matchesAllOf(number);
            case CA -> hasDigits(number, 5, 12);
            case GB -> hasDigits(number, 8, 8);
            case AU -> hasDigits(number, 5, 10);
            case NZ -> hasDigits(number, 9, 10) || hasDigits(number, 15, 16);
            case JP -> hasDigits(number, 4, 8);
            case IN ->
                number.contains("@")
                        || (number.length() >= 6 && number.length() <= 18 && ALPHANUMERICS.matchesAllOf(number));
            case MX -> hasDigits(number, 18, 18) && CLABE_CHECK_DIGIT.isValid(number);
        };
    }

    /** The prefixes are the government's, the 12 Federal Reserve districts plus 0, 20 or 60, and that of traveler's checks. */
    private static boolean isAssignedAbaPrefix(int prefix) {
        return prefix <= 12 || (prefix >= 21 && prefix <= 32) || (prefix >= 61 && prefix <= 72) || prefix == 80;
    }

    private static boolean hasDigits(String number, int minLength, int maxLength) {
        return number.length() >= minLength && number.length() <= maxLength && DIGITS.matchesAllOf(number);
    }
}
