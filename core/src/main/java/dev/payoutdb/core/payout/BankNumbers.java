package dev.payoutdb.core.payout;

import static dev.payoutdb.core.payout.DestinationRules.ACCOUNT_FIELD;
import static dev.payoutdb.core.payout.DestinationRules.ROUTING_FIELD;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.IBANValidator;
import org.jspecify.annotations.Nullable;

/**
 * Checks a routing number and an account number against their scheme. An IBAN, a BIC and a US routing number identify their scheme,
 * and otherwise the currency does. A currency without a {@link BankScheme} accepts any national format.
 */
final class BankNumbers {
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(" -./,").precomputed();
    private static final Pattern BIC = Pattern.compile("[A-Z\\d]{4}[A-Z]{2}[A-Z\\d]{2}([A-Z\\d]{3})?");
    private static final Set<String> COUNTRIES = Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2);

    /** Canadian banks take US dollars too. These forms of their routing numbers cannot be a damaged US one. */
    private static final Pattern CANADIAN_ROUTING_NUMBER = Pattern.compile("00\\d{7}|\\d{5}-\\d{3}");

    private BankNumbers() {}

    static void validate(String routingNumber, String accountNumber, String currency) throws InvalidPayoutException {
        Defect defect = findDefect(routingNumber, accountNumber, currency);
        if (defect != null) {
            boolean isSwapped = !routingNumber.isEmpty() && findDefect(accountNumber, routingNumber, currency) == null;
            throw new InvalidPayoutException(
                    defect.field(),
                    defect.cause() + (isSwapped ? ". routing_number and account_number may be swapped." : ""));
        }
    }

    private record Defect(String field, String cause) {}

    private static @Nullable Defect findDefect(String routingText, String accountText, String currency) {
        String routing = normalize(routingText);
        String account = normalize(accountText);
        if (routing.equals(account)) {
            return new Defect(ACCOUNT_FIELD, "equals routing_number");
        }
        if (DestinationRules.hasIbanPrefix(accountText)) {
            return findIbanDefect(routing, account);
        }
        if (BankScheme.US.isRoutingNumber(routing)) {
            return findAccountDefect(BankScheme.US, account);
        }
        if (isBic(routing)) {
            String country = routing.substring(4, 6);
            return currency.equals("EUR") && IBANValidator.getInstance().hasValidator(country)
                    ? new Defect(ACCOUNT_FIELD, "must be an IBAN, for euros to a bank in " + country)
                    : findAccountDefect(BankScheme.findByCountry(country), account);
        }
        if (DestinationRules.hasIbanPrefix(routing)
                && IBANValidator.getInstance().isValid(routing)) {
            return new Defect(ROUTING_FIELD, "is an IBAN");
        }
        if (currency.equals("EUR")) {
            return new Defect(ACCOUNT_FIELD, "must be an IBAN for euros, unless routing_number is a BIC");
        }
        boolean isCanadian = currency.equals("USD")
                && CANADIAN_ROUTING_NUMBER.matcher(routingText).matches();
        BankScheme scheme = isCanadian ? BankScheme.CA : BankScheme.findByCurrency(currency);
        return scheme == null || scheme.isRoutingNumber(routing)
                ? findAccountDefect(scheme, account)
                : new Defect(ROUTING_FIELD, "is neither a BIC nor " + scheme.routingFormat);
    }

    private static @Nullable Defect findIbanDefect(String routing, String iban) {
        if (!IBANValidator.getInstance().isValid(iban)) {
            return new Defect(ACCOUNT_FIELD, "is an IBAN with wrong check digits or a wrong length");
        }
        // A US routing number names the correspondent bank.
        return iban.contains(routing) || isBic(routing) || BankScheme.US.isRoutingNumber(routing)
                ? null
                : new Defect(ROUTING_FIELD, "is neither a BIC nor the IBAN's bank code. An IBAN needs none");
    }

    private static @Nullable Defect findAccountDefect(@Nullable BankScheme scheme, String account) {
        return scheme == null || scheme.isAccountNumber(account)
                ? null
                : new Defect(
                        ACCOUNT_FIELD,
                        "is not an account number in %s, which has %s".formatted(scheme, scheme.accountFormat));
    }

    /** Kosovo's code XK is in BICs, but not in ISO 3166. */
    private static boolean isBic(String number) {
        return BIC.matcher(number).matches()
                && (COUNTRIES.contains(number.substring(4, 6)) || number.startsWith("XK", 4));
    }

    private static String normalize(String number) {
        return Ascii.toUpperCase(SEPARATORS.removeFrom(number));
    }
}
