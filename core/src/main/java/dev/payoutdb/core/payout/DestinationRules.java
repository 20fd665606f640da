package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.payoutdb.core.proto.Destination;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.IBANValidator;

/** Refuses destinations that are certainly wrong: text that is no bank number, and numbers that {@link BankNumbers} refuses. */
public final class DestinationRules {
    static final String ROUTING_FIELD = "destination.routing_number";
    static final String ACCOUNT_FIELD = "destination.account_number";
    private static final String HOLDER_FIELD = "destination.holder_name";

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher ALPHANUMERICS = DIGITS.or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.inRange('a', 'z'))
            .precomputed();

    /** The punctuation of national formats, and of payment addresses such as telephone numbers and UPI IDs. */
    private static final CharMatcher NUMBER_CHARACTERS =
            ALPHANUMERICS.or(CharMatcher.anyOf(" -./,+@_")).precomputed();

    private static final String DAY = "(0?[1-9]|[12]\\d|3[01])";
    private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}";

    /** Only an IBAN has a group of letters among its digits. An account number without a digit is an address with an at sign. */
    private static final Pattern ACCOUNT_TEXT =
            Pattern.compile("(?i)[^\\d@]*|(?![a-z]{2} ?\\d\\d)(?=.* )(.*[^a-z\\d])?[a-z]{3,}([^a-z\\d].*)?");

    /** Several words are a routing number only as the groups of a BIC. */
    private static final Pattern ROUTING_TEXT =
            Pattern.compile("(?i)(?![a-z]{4} ?[a-z]{2} ?[a-z]{2}( ?[a-z]{3})?$)\\D* \\D*");

    private record Defect(Pattern pattern, String cause) {
        Defect(String regex, String cause) {
            this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), cause);
        }
    }

    private static final List<Defect> DEFECTS = List.of(
            new Defect(
                    ".*[*\u2022\u2026].*|(x[-./ ]?){2,}[-\\d ]*|ending[-_](in[-_])?\\d+|\\.{2,}.*|[-\\d ]+x{3,}[-x\\d ]*|[-x][- ]?\\d{4}",
                    "is masked, as in an export. Use the whole number, or reissue the stored payout."),
            new Defect(
                    "#?n[/.]?a\\.?|null|nil|none|nan|tb[acd]|unknown|undefined|missing|pending|[-./_ ]+",
                    "is a placeholder, and not a bank number"),
            new Defect(
                    "(iban|bic|swift|aba|acct|account|routing)[ :#].*|iban.{15,}",
                    "starts with a label. Give only the number."),
            new Defect(
                    "(\\d\\d?([/.])\\d\\d?\\2(19|20)?\\d\\d|" + DAY + "-" + DAY + "-(19|20)\\d\\d|(19|20)\\d\\d[-/.]"
                            + DAY + "[-/.]" + DAY + "|(\\d{1,4}[-/. ]+)?" + MONTH
                            + "([-/., ]+\\d{1,4}){1,2}|\\d\\d?[-/. ]+" + MONTH + ")([ T]\\d\\d?:.*)?",
                    "is a date, as when a spreadsheet has converted a sort code"),
            new Defect("\\d([.,]\\d+e\\+?|e\\+)\\d+", "is in scientific notation, so it has lost digits"),
            new Defect(
                    "\\d+[.,]\\d\\d?",
                    "is a decimal fraction, as when an amount is in the wrong column. Write a check digit after a hyphen."));

    private DestinationRules() {}

    static void validate(Destination destination, String currency) throws InvalidPayoutException {
        String routingNumber = destination.getRoutingNumber();
        String accountNumber = destination.getAccountNumber();
        validateNumber(ROUTING_FIELD, routingNumber);
        validateNumber(ACCOUNT_FIELD, accountNumber);
        validateNotText(ROUTING_FIELD, routingNumber, ROUTING_TEXT);
        validateNotText(ACCOUNT_FIELD, accountNumber, ACCOUNT_TEXT);
        if (CharMatcher.is('0').matchesAllOf(ALPHANUMERICS.retainFrom(accountNumber))) {
            throw new InvalidPayoutException(ACCOUNT_FIELD, "has only zeros");
        }
        if (!routingNumber.isEmpty() && CharMatcher.is('0').matchesAllOf(routingNumber)) {
            throw new InvalidPayoutException(ROUTING_FIELD, "has only zeros");
        }
        BankNumbers.validate(routingNumber, accountNumber, currency);
        NewPayoutRules.validateDecoding(HOLDER_FIELD, destination.getHolderName());
        if (destination.getHolderName().isBlank()) {
            throw new InvalidPayoutException(HOLDER_FIELD, "has only spaces");
        }
    }

    /** Returns whether {@code accountNumber} starts with the code of a country that has IBANs, and two digits. */
    public static boolean hasIbanPrefix(String accountNumber) {
        String number = accountNumber.stripLeading();
        return number.length() > 4
                && !DIGITS.matches(number.charAt(0))
                && DIGITS.matchesAllOf(number.subSequence(2, 4))
                && number.indexOf('@') < 0
                && IBANValidator.getInstance().hasValidator(Ascii.toUpperCase(number));
    }

    private static void validateNumber(String field, String number) throws InvalidPayoutException {
        if (DIGITS.matchesAllOf(number)) {
            return;
        }
        for (Defect defect : DEFECTS) {
            if (defect.pattern().matcher(number.strip()).matches()) {
                throw new InvalidPayoutException(field, defect.cause());
            }
        }
        int index = number.isBlank() ? 0 : NUMBER_CHARACTERS.negate().indexIn(number);
        if (index >= 0) {
            throw new InvalidPayoutException(
                    field,
                    "has the character U+%04X at index %d, which no bank number has"
                            .formatted(number.codePointAt(index), index));
        }
    }

    private static void validateNotText(String field, String number, Pattern text) throws InvalidPayoutException {
        if (!DIGITS.matchesAllOf(number) && text.matcher(number.strip()).matches()) {
            throw new InvalidPayoutException(field, "is a placeholder or a description. Give only the whole number.");
        }
    }
}
