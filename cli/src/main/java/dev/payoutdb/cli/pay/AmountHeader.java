package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.util.Currency;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The unit that the header of the amount column states, which must be the major unit of each row's currency. */
final class AmountHeader {
    private static final Pattern OTHER_UNIT = Pattern.compile(
            "(.*_)?(cents?|centavos|centimes|minor|pence|pennies|paise|fils|percent|pct|thousands|000s?)(_.*)?");
    private static final Pattern OTHER_UNIT_SYMBOL = Pattern.compile("[¢￠%‰]");
    private static final Pattern CURRENCY_SYMBOL = Pattern.compile("\\p{Sc}");

    private final String text;
    private final List<String> symbols;
    private final List<Currency> currencies;

    AmountHeader(CsvInput input) {
        text = input.getHeaderText("amount").strip();
        if (OTHER_UNIT_SYMBOL.matcher(text).find()
                || OTHER_UNIT.matcher(CsvInput.normalizeColumn(text)).matches()) {
            throw input.createError(
                    "the amount column has the header \"%s\", but amounts must be in major units, such as 1840.50 for dollars. Convert the column, and correct its header."
                            .formatted(text));
        }
        symbols =
                CURRENCY_SYMBOL.matcher(text).results().map(MatchResult::group).toList();
        List<String> words = List.of(text.split("[^A-Za-z]+", -1));
        currencies = Currency.getAvailableCurrencies().stream()
                .filter(currency -> words.contains(currency.getCurrencyCode()))
                .toList();
    }

    void checkCurrency(Currency currency) throws InvalidRowException {
        String symbol = AmountParser.getSymbol(currency);
        if ((!currencies.isEmpty() && !currencies.contains(currency))
                || (!symbols.isEmpty() && !symbol.isEmpty() && symbols.stream().noneMatch(symbol::contains))) {
            throw new InvalidRowException(
                    "currency is %s, but the amount's header \"%s\" names another currency".formatted(currency, text));
        }
    }
}
