package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.core.payout.PayoutValidator;
import java.math.BigDecimal;
import java.util.Currency;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses amounts in major units as spreadsheets write them. It never rounds, and refuses a value that has two readings. */
final class AmountParser {
    private static final Pattern SPACES = Pattern.compile("[\\u00a0\\u202f\\u2009]");
    private static final Pattern SCIENTIFIC = Pattern.compile("[\\d.,]+[eE][+-]?\\d+");
    private static final Pattern POINT_NOTATION = compileNotation("\\.", ",");
    private static final Pattern COMMA_NOTATION = compileNotation(",", "\\.");
    private static final Pattern NON_DIGITS = Pattern.compile("\\D");
    private static final int MAX_LENGTH = 64;
    private static final BigDecimal MAX_AMOUNT_MINOR = BigDecimal.valueOf(PayoutValidator.MAX_AMOUNT_MINOR);
    private static final Map<String, String> SYMBOLS = Map.ofEntries(
            Map.entry("USD", "$"),
            Map.entry("CAD", "$"),
            Map.entry("AUD", "$"),
            Map.entry("NZD", "$"),
            Map.entry("MXN", "$"),
            Map.entry("SGD", "$"),
            Map.entry("HKD", "$"),
            Map.entry("EUR", "€"),
            Map.entry("GBP", "£"),
            Map.entry("JPY", "¥"),
            Map.entry("CNY", "¥"),
            Map.entry("INR", "₹"),
            Map.entry("KRW", "₩"),
            Map.entry("BRL", "R$"));

    enum DecimalSeparator {
        POINT,
        COMMA
    }

    record Amount(long minorUnits, AmountNotation.Evidence evidence) {}

    private record Reading(BigDecimal majorUnits, AmountNotation.Evidence evidence) {}

    private final @Nullable DecimalSeparator decimalSeparator;
    private final boolean isCommaSeparated;

    /**
     * Creates a parser for one file.
     *
     * @param decimalSeparator null if the user has not named it
     * @param isCommaSeparated whether the file's cells are separated by commas, as in locales with a decimal point
     */
    AmountParser(@Nullable DecimalSeparator decimalSeparator, boolean isCommaSeparated) {
        this.decimalSeparator = decimalSeparator;
        this.isCommaSeparated = isCommaSeparated;
    }

    /** Group 1 is the integer part, plain or in groups of three or in lakhs, and group 2 is the fraction. */
    private static Pattern compileNotation(String decimal, String grouping) {
        return Pattern.compile(
                "(\\d*|[1-9]\\d{0,2}(?:(?:G\\d{3})+|(?: \\d{3})+|(?:['’]\\d{3})+)|[1-9]\\d?(?:G\\d{2})+G\\d{3})(?:D(\\d+))?"
                        .replace("G", grouping)
                        .replace("D", decimal));
    }

    /** Returns an empty string if the symbol of {@code currency} is not known. */
    static String getSymbol(Currency currency) {
        return SYMBOLS.getOrDefault(currency.getCurrencyCode(), "");
    }

    long parseMinorUnits(String cell, Currency currency) throws InvalidRowException {
        return parseAmount(cell, currency).minorUnits();
    }

    Amount parseAmount(String cell, Currency currency) throws InvalidRowException {
        if (cell.isEmpty() || cell.length() > MAX_LENGTH) {
            throw new InvalidRowException("amount must have 1 to %d characters".formatted(MAX_LENGTH));
        }
        String text = removeAffix(
                removeAffix(SPACES.matcher(cell).replaceAll(" "), currency.getCurrencyCode()), getSymbol(currency));
        Reading reading = selectReading(cell, text, currency);
        BigDecimal amountMinor = reading.majorUnits()
                .movePointRight(currency.getDefaultFractionDigits())
                .stripTrailingZeros();
        if (amountMinor.scale() > 0) {
            throw createError(
                    cell,
                    "has more than the %d decimal places of %s. Round it in the file."
                            .formatted(currency.getDefaultFractionDigits(), currency));
        }
        if (amountMinor.signum() == 0 || amountMinor.compareTo(MAX_AMOUNT_MINOR) > 0) {
            throw createError(cell, "must be from 1 to %s minor units".formatted(MAX_AMOUNT_MINOR));
        }
        return new Amount(amountMinor.longValueExact(), reading.evidence());
    }

    private Reading selectReading(String cell, String text, Currency currency) throws InvalidRowException {
        BigDecimal withPoint = decimalSeparator == DecimalSeparator.COMMA ? null : parseNumber(POINT_NOTATION, text);
        BigDecimal withComma = decimalSeparator == DecimalSeparator.POINT ? null : parseNumber(COMMA_NOTATION, text);
        if (withPoint == null) {
            if (withComma == null) {
                throw createError(cell, describeSyntaxError(text, currency));
            }
            return new Reading(withComma, AmountNotation.Evidence.DECIMAL_COMMA);
        }
        if (withComma == null) {
            return new Reading(withPoint, AmountNotation.Evidence.DECIMAL_POINT);
        }
        if (withComma.compareTo(withPoint) == 0) {
            return new Reading(withPoint, AmountNotation.Evidence.NONE);
        }
        // In a comma-separated file, 1.234 KWD and "1,234" JPY are the usual forms of those currencies. Iraq's minor
        // unit
        // is out of use, so 750.000 IQD is more likely a grouped number.
        if (isCommaSeparated
                && withPoint.scale() == currency.getDefaultFractionDigits()
                && !currency.getCurrencyCode().equals("IQD")) {
            return new Reading(
                    withPoint,
                    withPoint.scale() > 0 && text.endsWith("0")
                            ? AmountNotation.Evidence.ASSUMED_POINT_WITH_PADDING
                            : AmountNotation.Evidence.ASSUMED_POINT);
        }
        throw createError(
                cell,
                "is ambiguous: it is %s with --decimal-separator point, and %s with --decimal-separator comma"
                        .formatted(withPoint, withComma));
    }

    private String describeSyntaxError(String text, Currency currency) {
        if (SCIENTIFIC.matcher(text).matches()) {
            return "is in scientific notation, which may have lost digits. Format the column as a number.";
        }
        if (text.contains("-") || text.contains("−") || text.startsWith("(")) {
            return "must be a positive number";
        }
        return "is not an amount in %s such as %s"
                .formatted(currency, decimalSeparator == DecimalSeparator.COMMA ? "1234,50" : "1234.50");
    }

    private static @Nullable BigDecimal parseNumber(Pattern notation, String text) {
        Matcher matcher = notation.matcher(text);
        if (text.isEmpty() || !matcher.matches()) {
            return null;
        }
        return new BigDecimal("0" + NON_DIGITS.matcher(matcher.group(1)).replaceAll("")
                + (matcher.group(2) == null ? "" : "." + matcher.group(2)));
    }

    private static String removeAffix(String text, String affix) {
        if (text.startsWith(affix)) {
            return text.substring(affix.length()).strip();
        }
        return text.endsWith(affix)
                ? text.substring(0, text.length() - affix.length()).strip()
                : text;
    }

    private static InvalidRowException createError(String cell, String cause) {
        return new InvalidRowException("amount \"" + cell + "\" " + cause);
    }
}
