package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import java.text.Normalizer;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The header of the amount column. Any word or symbol in it may be a unit, so each must name a wage or the rows' currency. */
final class AmountHeader {
    /** A dollar sign keeps its prefix, because R$ is not $. */
    private static final Pattern WORD = Pattern.compile("(?<!\\p{L})\\p{L}{1,2}\\$|[\\p{L}\\p{M}]+|\\p{N}+|[\\p{S}%‰]");

    private static final Set<String> WAGE_WORDS = Set.copyOf(listWords(
            "amount amt net gross pay payable payment payout payroll paycheck wage wages salary earnings total sum value"
                    + " deposit transfer due take home in to of for netto betrag montant importe"));

    /** The usual names that the JDK lacks. */
    private static final Map<String, String> NAMES_BY_CURRENCY =
            Map.of("GBP", "sterling", "INR", "Rs", "SGD", "S$", "AUD", "AU$", "CAD", "C$", "USD", "US$", "TRY", "TL");

    private final CsvInput input;
    private final String text;
    private final List<String> unitWords;

    AmountHeader(CsvInput input, List<String> ignoredWords) {
        this.input = input;
        text = input.getHeaderText("amount").strip();
        List<String> dismissedWords = listWords(String.join(" ", ignoredWords));
        unitWords = listWords(text).stream()
                .filter(word -> !WAGE_WORDS.contains(word) && !dismissedWords.contains(word))
                .toList();
    }

    private static List<String> listWords(String text) {
        return WORD.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC).replaceAll("(\\p{Ll})(\\p{Lu})", "$1 $2"))
                .results()
                .map(MatchResult::group)
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList();
    }

    /** Throws unless the header fits {@code currency}, which the row {@code rowNumber} has. */
    void verifyCurrency(Currency currency, long rowNumber) {
        List<String> unknownWords =
                unitWords.stream().filter(word -> !isNameOf(currency, word)).toList();
        if (!unknownWords.isEmpty()) {
            throw input.createError(
                    "the amount's header \"%s\" may name another unit than the %s of row %d. Amounts must be in major units of the row's currency, such as 1840.50 for dollars. If they are not, convert the column and correct its header. If they are, pass %s. Nothing was sent."
                            .formatted(
                                    text,
                                    currency,
                                    rowNumber,
                                    ShellWords.formatOptions("--ignore-amount-word", unknownWords)));
        }
    }

    /** The stream is lazy, because loading the locales takes longer than a small file does. */
    private static boolean isNameOf(Currency currency, String word) {
        Stream<String> commonNames = Stream.of(
                currency.getCurrencyCode(),
                AmountParser.getSymbol(currency),
                NAMES_BY_CURRENCY.getOrDefault(currency.getCurrencyCode(), ""));
        Stream<String> localNames = Stream.of(currency)
                .flatMap(_ -> Locale.availableLocales())
                .filter(locale -> locale.equals(Locale.ENGLISH) || isUsedIn(currency, locale))
                .flatMap(locale -> Stream.of(currency.getSymbol(locale), currency.getDisplayName(locale)));
        return Stream.concat(commonNames, localNames)
                .flatMap(name -> listWords(name).stream())
                .anyMatch(name -> word.equals(name) || (name.length() > 3 && word.equals(name + "s")));
    }

    private static boolean isUsedIn(Currency currency, Locale locale) {
        return Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(locale.getCountry())
                && currency.equals(Currency.getInstance(locale));
    }
}
