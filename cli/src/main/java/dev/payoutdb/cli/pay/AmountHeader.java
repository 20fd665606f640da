package dev.payoutdb.cli.pay;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.text.DecimalFormatSymbols;
import java.text.Normalizer;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The unit that the header of the amount column states, which must be the major unit of each row's currency. */
final class AmountHeader {
    private static final Pattern OTHER_UNIT = Pattern.compile(
            "(.*_)?(cents?|centavos|centimes|minor|pence|pennies|paise|fils|percent|pct|thousands|000s?)(_.*)?|(amount|amt|pay|net)cents");
    private static final Pattern OTHER_UNIT_SYMBOL = Pattern.compile("(?i)[¢￠%‰]|\\((p|c|ct|k)\\)");
    private static final Pattern CURRENCY_SYMBOL = Pattern.compile("\\p{Sc}");
    private static final Map<String, String> SYMBOLS_BY_NAME =
            Map.of("euro", "€", "euros", "€", "dollars", "$", "sterling", "£", "yen", "¥");

    /** These codes name a currency only in capitals. */
    private static final Set<String> CODES_THAT_ARE_WORDS =
            Set.of("all", "bam", "bob", "cop", "cup", "gel", "mad", "mop", "pen", "rub", "sos", "top", "try");

    /** These withdrawn codes are also words or names, so they name a currency only in capitals, and at the end or before a closing bracket. */
    private static final Set<String> AMBIGUOUS_WITHDRAWN_CODES = Set.of(
            "AFA", "ATS", "BEF", "CSD", "DEM", "ESP", "FIM", "GRD", "LTL", "LVL", "MRO", "MTL", "PTE", "ROL", "SDD",
            "SIT", "STD", "TPE", "USS", "YUM");

    /** In a header, the code of the Andorran peseta is always the payroll vendor. */
    private static final String VENDOR_CODE = "ADP";

    /** The JDK's locales spell these symbols with letters. */
    private static final Map<String, Set<String>> CODES_BY_SYMBOL = Map.of(
            "₨", Set.of("INR", "LKR", "MUR", "NPR", "PKR", "SCR"), "\uFDFC", Set.of("IRR", "OMR", "QAR", "SAR", "YER"));

    private static final Map<String, Set<String>> CODES_BY_ABBREVIATION = Map.ofEntries(
            Map.entry("лв", Set.of("BGN")),
            Map.entry("руб", Set.of("RUB", "BYN")),
            Map.entry("грн", Set.of("UAH")),
            Map.entry("zł", Set.of("PLN")),
            Map.entry("Kč", Set.of("CZK")),
            Map.entry("Rs", Set.of("INR", "LKR", "MUR", "NPR", "PKR", "SCR")),
            Map.entry("kr", Set.of("DKK", "ISK", "NOK", "SEK")),
            Map.entry("Kr", Set.of("DKK", "ISK", "NOK", "SEK")),
            Map.entry("Ft", Set.of("HUF")),
            Map.entry("lei", Set.of("MDL", "RON")),
            Map.entry("Rp", Set.of("IDR")),
            Map.entry("RM", Set.of("MYR")),
            Map.entry("TL", Set.of("TRY")),
            Map.entry("KSh", Set.of("KES")),
            Map.entry("R$", Set.of("BRL")),
            Map.entry("US$", Set.of("USD")),
            Map.entry("A$", Set.of("AUD")),
            Map.entry("AU$", Set.of("AUD")),
            Map.entry("C$", Set.of("CAD", "NIO")),
            Map.entry("CA$", Set.of("CAD")),
            Map.entry("HK$", Set.of("HKD")),
            Map.entry("MX$", Set.of("MXN")),
            Map.entry("NT$", Set.of("TWD")),
            Map.entry("NZ$", Set.of("NZD")),
            Map.entry("S$", Set.of("SGD")));

    private static final Map<String, Pattern> PATTERNS_BY_ABBREVIATION =
            Maps.toMap(CODES_BY_ABBREVIATION.keySet(), AmountHeader::compileAbbreviation);

    private final Map<Currency, String> symbolsByCurrency = new ConcurrentHashMap<>();
    private final String text;
    private final List<String> symbols;
    private final List<Currency> currencies;

    /** Above amounts in MRU, which replaced it at 10 to 1, the word MRO is a currency in any position. */
    private final boolean hasMroWord;

    AmountHeader(CsvInput input) {
        text = input.getHeaderText("amount").strip();
        if (OTHER_UNIT_SYMBOL.matcher(text).find()
                || OTHER_UNIT.matcher(CsvInput.normalizeColumn(text)).matches()) {
            throw input.createError(
                    "the amount column has the header \"%s\", but amounts must be in major units, such as 1840.50 for dollars. Convert the column, and correct its header."
                            .formatted(text));
        }
        List<String> words = List.of(text.split("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])", -1));
        String normalizedText = normalizeSymbols(text);
        Map<String, Pattern> abbreviations = Maps.filterValues(
                PATTERNS_BY_ABBREVIATION,
                pattern -> pattern.matcher(normalizedText).find());
        // The dollar sign of R$ must not also count as that of USD.
        String remainingText = normalizedText;
        for (Pattern pattern : abbreviations.values()) {
            remainingText = pattern.matcher(remainingText).replaceAll("_");
        }
        symbols = Streams.concat(
                        abbreviations.keySet().stream(),
                        CURRENCY_SYMBOL.matcher(remainingText).results().map(MatchResult::group),
                        words.stream()
                                .map(word -> SYMBOLS_BY_NAME.get(word.toLowerCase(Locale.ROOT)))
                                .filter(Objects::nonNull))
                .toList();
        hasMroWord = words.stream().anyMatch("MRO"::equalsIgnoreCase);
        currencies = Currency.getAvailableCurrencies().stream()
                .filter(currency -> hasCode(text, words, currency))
                .toList();
    }

    /** An abbreviation in ASCII letters has other meanings, so it counts only in its own case, and at the end or before a closing bracket. */
    private static Pattern compileAbbreviation(String abbreviation) {
        String format = abbreviation.matches("[A-Za-z]+")
                ? "(?<!\\p{L})%s\\.?\\s*(?=[)\\]]|$)"
                : "(?iu)(?<!\\p{L}|U\\.)%s(?!\\p{L})";
        return Pattern.compile(format.formatted(Pattern.quote(abbreviation)));
    }

    private static boolean hasCode(String text, List<String> words, Currency currency) {
        String code = currency.getCurrencyCode();
        return !code.equals(VENDOR_CODE)
                && words.stream().anyMatch(word -> isCodeOf(currency, word))
                && (!AMBIGUOUS_WITHDRAWN_CODES.contains(code)
                        || Pattern.compile(code + "\\s*([)\\]]|$)")
                                .matcher(text)
                                .find());
    }

    /** Replaces full-width symbols, such as the yen sign of Japanese Windows. It keeps those that NFKC turns into letters. */
    private static String normalizeSymbols(String text) {
        return CURRENCY_SYMBOL.matcher(text).replaceAll(match -> {
            String symbol = Normalizer.normalize(match.group(), Normalizer.Form.NFKC);
            return Matcher.quoteReplacement(CURRENCY_SYMBOL.matcher(symbol).matches() ? symbol : match.group());
        });
    }

    private static boolean isCodeOf(Currency currency, String word) {
        return CODES_THAT_ARE_WORDS.contains(word.toLowerCase(Locale.ROOT))
                ? word.equals(currency.getCurrencyCode())
                : word.equalsIgnoreCase(currency.getCurrencyCode());
    }

    /** Returns a text that has the symbols of {@code currency} in the countries that use it. */
    private static String findSymbols(Currency currency) {
        String symbol = AmountParser.getSymbol(currency);
        return !symbol.isEmpty()
                ? symbol
                : Locale.availableLocales()
                        .map(DecimalFormatSymbols::getInstance)
                        .filter(format -> currency.equals(format.getCurrency()))
                        .map(DecimalFormatSymbols::getCurrencySymbol)
                        .map(AmountHeader::normalizeSymbols)
                        .collect(Collectors.joining());
    }

    private boolean isSymbolOf(Currency currency, String symbol) {
        Set<String> abbreviationCodes = CODES_BY_ABBREVIATION.get(symbol);
        if (abbreviationCodes != null) {
            return abbreviationCodes.contains(currency.getCurrencyCode());
        }
        return CODES_BY_SYMBOL.getOrDefault(symbol, Set.of()).contains(currency.getCurrencyCode())
                || symbolsByCurrency
                        .computeIfAbsent(currency, AmountHeader::findSymbols)
                        .contains(symbol);
    }

    void checkCurrency(Currency currency) throws InvalidRowException {
        if ((!currencies.isEmpty() && !currencies.contains(currency))
                || (currencies.isEmpty()
                        && hasMroWord
                        && currency.getCurrencyCode().equals("MRU"))
                || (!symbols.isEmpty() && symbols.stream().noneMatch(symbol -> isSymbolOf(currency, symbol)))) {
            throw new InvalidRowException(
                    "currency is %s, but the amount's header \"%s\" names another currency".formatted(currency, text));
        }
    }
}
