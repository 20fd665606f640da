package dev.payoutdb.cli.pay;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.payoutdb.core.text.CsvCells;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A key or an account ID, reduced to what survives a spreadsheet, an editor and a change of encoding. It serves only to compare
 * identifiers: no stored key is derived from it.
 */
final class IdentifierSpelling {
    private static final int MAX_PADDED_LENGTH = 12;
    private static final int SPREADSHEET_PRECISION = 15;
    /** A shorter number too often ends in zeros by itself, so only its truncation in the newer file counts. */
    private static final int MIN_LONG_NUMBER_DIGITS = 18;

    private static final int MIN_YEAR = 20;
    private static final Pattern DATE_TOKEN = Pattern.compile("(19|20)?\\d\\d|\\d");
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

    private static final Pattern DECORATION =
            Pattern.compile("[\\u0300-\\u036F\\u180B-\\u180F\\uFE00-\\uFE0F\\x{E0100}-\\x{E01EF}\\p{Cf}]");
    private static final Pattern TOKEN = Pattern.compile("\\d+|[\\p{L}\\p{M}\\p{N}&&\\D]+");
    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<!\\d)0+(?=\\d)");
    private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=\\d)[.,]0+(?!\\d)");
    private static final Pattern GROUP_SEPARATOR =
            Pattern.compile("(?<=\\d)[,. '’\\u00a0\\u202f](?=\\d{3}(?!\\d)|\\d\\d,\\d{3})");
    private static final Pattern DECIMAL_NUMBER = Pattern.compile("\\d+([.,]\\d+)?");
    private static final Pattern PLAIN_TEXT = Pattern.compile("(?!(?i:true|false)$)(?!\\d+$)[A-Za-z0-9][-\\w:./]*");
    private static final Pattern WORD_SEPARATOR = Pattern.compile("(?<!\\d) | (?!\\d)");
    private static final Pattern SEPARATED_NUMBERS = Pattern.compile("\\d[-_:./ ]+\\d");
    private static final Pattern CONTAINED_DATE = Pattern.compile(
            "(?<!\\d)(20\\d\\d([-/.]\\d\\d?[-/.]\\d\\d?|\\d{4})|\\d\\d?[-/. ](\\d\\d?|[A-Za-z]{3})[-/. ](20)?\\d\\d|[45]\\d{4})(?!\\d)");
    private static final CharMatcher PUNCTUATION = CharMatcher.anyOf("-_:./ ");
    private static final CharMatcher LOST_CHARACTERS = CharMatcher.anyOf("?\uFFFD");
    private static final List<Charset> LATIN_CHARSETS =
            List.of(StandardCharsets.US_ASCII, StandardCharsets.ISO_8859_1, Charset.forName("windows-1252"));

    /** A file's keys share few non-ASCII parts, and encoding one in every charset is slow. */
    private static final LoadingCache<String, Set<ByteBuffer>> ENCODINGS =
            CacheBuilder.newBuilder().maximumSize(10_000).build(CacheLoader.from(IdentifierSpelling::listEncodings));

    private final String text;
    private final Set<String> canonicalForms = new HashSet<>();
    private final Set<String> roundedForms = new HashSet<>();
    private final String asciiForm;
    private final String nonAsciiText;
    private final Multiset<Integer> dateParts;

    IdentifierSpelling(String text) {
        this.text = text;
        String value = CsvCells.removeTextMarker(text);
        String ungrouped = GROUP_SEPARATOR.matcher(value).replaceAll("");
        for (String spelling : new HashSet<>(List.of(value, ungrouped, transliterate(value)))) {
            canonicalForms.add(WORD_SEPARATOR.matcher(canonicalize(spelling)).replaceAll(""));
        }
        for (String number : List.of(value, ungrouped)) {
            if (DECIMAL_NUMBER.matcher(number).matches()) {
                BigDecimal decimal = new BigDecimal(number.replace(',', '.'));
                canonicalForms.add(formatNumber(decimal));
                roundedForms.add(
                        formatNumber(decimal.round(new MathContext(SPREADSHEET_PRECISION, RoundingMode.DOWN))));
                if (decimal.precision() >= MIN_LONG_NUMBER_DIGITS) {
                    roundedForms.add(formatNumber(decimal.round(new MathContext(SPREADSHEET_PRECISION))));
                }
            }
        }
        asciiForm = canonicalize(CharMatcher.ascii().negate().replaceFrom(value, ' '));
        nonAsciiText = CharMatcher.ascii().removeFrom(value);
        dateParts = parseDateParts(value);
    }

    /** The prefix keeps a number's value apart from the results of {@link #canonicalize}. */
    private static String formatNumber(BigDecimal number) {
        return "=" + number.stripTrailingZeros().toPlainString();
    }

    /** Returns whether this identifier or the earlier {@code other} may be a rewritten copy of the other one. */
    boolean isConfusableWith(IdentifierSpelling other) {
        return !Collections.disjoint(canonicalForms, other.canonicalForms)
                || (text.length() >= MIN_LONG_NUMBER_DIGITS
                        && !Collections.disjoint(roundedForms, other.canonicalForms))
                || !Collections.disjoint(canonicalForms, other.roundedForms)
                || isReformattedDate(other)
                || hasReformattedDate(other)
                || joinsNumbersOf(other)
                || other.joinsNumbersOf(this)
                || (asciiForm.equals(other.asciiForm) && isTranscoded(other));
    }

    /** Returns the keys for an index. Confusable identifiers share one, except dates and transcoded text. */
    Set<String> listNormalizedForms() {
        Set<String> forms = new HashSet<>(canonicalForms);
        forms.addAll(roundedForms);
        forms.add(getJoinedForm());
        return forms;
    }

    /** Returns the index keys of dates and transcoded text. Any number of distinct identifiers may share one. */
    Set<String> listPartialForms() {
        Set<String> forms = new HashSet<>();
        if (!nonAsciiText.isEmpty() || LOST_CHARACTERS.matchesAnyOf(text)) {
            forms.add("?" + asciiForm);
        }
        // A date may lack one of its three parts.
        List<Integer> parts = dateParts.stream().sorted().toList();
        for (int index = 0; index < parts.size(); index++) {
            for (int laterPart : parts.subList(index + 1, parts.size())) {
                forms.add(parts.get(index) + "/" + laterPart);
            }
        }
        return forms;
    }

    /** Returns the text without punctuation, and without the leading zeros that the resulting number would lose. */
    private String getJoinedForm() {
        return CharMatcher.is('0').trimLeadingFrom(PUNCTUATION.removeFrom(text)).toLowerCase(Locale.ROOT);
    }

    /** The order of day and month is unknown, so two dates of one format are distinct, and others are compared as multisets. */
    private boolean isReformattedDate(IdentifierSpelling other) {
        return dateParts.size() >= 2
                && other.dateParts.size() >= 2
                && (completesDate(dateParts, other.dateParts) || completesDate(other.dateParts, dateParts))
                && !getDateFormat().equals(other.getDateFormat());
    }

    /** Returns whether the two differ only in the format of a date that they contain, as in keys that a formula builds. */
    private boolean hasReformattedDate(IdentifierSpelling other) {
        return CONTAINED_DATE.matcher(text).find()
                && !getDateFormat().equals(other.getDateFormat())
                && !Collections.disjoint(listIsoDateForms(), other.listIsoDateForms());
    }

    private Set<String> listIsoDateForms() {
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        return CONTAINED_DATE
                .matcher(text)
                .results()
                .flatMap(match -> DateCells.listReadings(match.group(), today).stream()
                        .map(date -> canonicalize(
                                text.substring(0, match.start()) + ' ' + date + ' ' + text.substring(match.end()))))
                .collect(Collectors.toSet());
    }

    /** Returns whether this is {@code other} without its punctuation. The canonical form keeps numbers apart, as in 1-11 and 11-1. */
    private boolean joinsNumbersOf(IdentifierSpelling other) {
        return text.length() < other.text.length()
                && getJoinedForm().equals(other.getJoinedForm())
                && !SEPARATED_NUMBERS.matcher(text).find();
    }

    private static String transliterate(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? text
                : text.toLowerCase(Locale.ROOT)
                        .replace("ä", "ae")
                        .replace("ö", "oe")
                        .replace("ü", "ue")
                        .replace("ø", "oe")
                        .replace("å", "aa")
                        .replace("æ", "ae")
                        .replace("œ", "oe")
                        .replace("ß", "ss");
    }

    /** A spreadsheet completes a date with the first day of the month or with the current year. */
    private static boolean completesDate(Multiset<Integer> complete, Multiset<Integer> partial) {
        return Multisets.containsOccurrences(complete, partial)
                && Multisets.difference(complete, partial).stream().allMatch(part -> part == 1 || part >= MIN_YEAR);
    }

    private String getDateFormat() {
        return text.replaceAll("\\d\\d?", "9").replaceAll("\\p{L}+", "a");
    }

    private boolean isTranscoded(IdentifierSpelling other) {
        return LOST_CHARACTERS.matchesAnyOf(text + other.text)
                || (!nonAsciiText.isEmpty()
                        && !other.nonAsciiText.isEmpty()
                        && !Collections.disjoint(
                                ENCODINGS.getUnchecked(nonAsciiText), ENCODINGS.getUnchecked(other.nonAsciiText)));
    }

    /** Returns the words and numbers of {@code text}, without case, accents, punctuation, leading zeros and zero fractions. */
    static String canonicalize(String text) {
        String letters = DECORATION
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFKD))
                .replaceAll("")
                .toLowerCase(Locale.ROOT)
                // NFKD does not decompose these letters.
                .replace('ı', 'i')
                .replace('ø', 'o')
                .replace('ł', 'l')
                .replace('đ', 'd');
        String numbers = LEADING_ZEROS
                .matcher(ZERO_FRACTION.matcher(letters).replaceAll(""))
                .replaceAll("");
        return TOKEN.matcher(numbers).results().map(MatchResult::group).collect(Collectors.joining(" "));
    }

    /** Returns whether spreadsheets and encodings keep {@code text} as it is, and none of them produces it from other text. */
    static boolean isPlain(String text) {
        return PLAIN_TEXT.matcher(text).matches() && !CsvCells.mayBeRewritten(text);
    }

    /** Returns the most common spellings of {@code text}, for a lookup where no list of stored identifiers is available. */
    static Set<String> listAlternatives(String text) {
        Set<String> spellings = new LinkedHashSet<>();
        String value = CsvCells.removeTextMarker(text);
        spellings.add(value);
        spellings.add("'" + value);
        String integer = ZERO_FRACTION
                .matcher(GROUP_SEPARATOR.matcher(value).replaceAll(""))
                .replaceAll("");
        if (!integer.isEmpty() && CharMatcher.inRange('0', '9').matchesAllOf(integer)) {
            String digits = LEADING_ZEROS.matcher(integer).replaceAll("");
            spellings.add(digits + ".0");
            for (int length = 1; length <= MAX_PADDED_LENGTH; length++) {
                spellings.add(Strings.padStart(digits, length, '0'));
            }
        }
        spellings.add(Normalizer.normalize(text, Normalizer.Form.NFD));
        for (Charset charset : LATIN_CHARSETS) {
            spellings.add(new String(text.getBytes(StandardCharsets.UTF_8), charset));
            spellings.add(new String(text.getBytes(charset), StandardCharsets.UTF_8));
        }
        spellings.remove(text);
        return spellings;
    }

    private static Set<ByteBuffer> listEncodings(String text) {
        return Charset.availableCharsets().values().stream()
                .filter(charset -> charset.canEncode()
                        && "a".equals(new String(new byte[] {'a'}, charset))
                        && charset.newEncoder().canEncode(text))
                .map(charset -> charset.encode(text))
                .collect(Collectors.toSet());
    }

    /** Returns the day, month and two-digit year of a date or of a spreadsheet's serial date, and nothing for other text. */
    private static Multiset<Integer> parseDateParts(String value) {
        Multiset<Integer> parts = HashMultiset.create();
        LocalDate date = DateCells.parseSerialDate(value).orElse(null);
        if (date != null) {
            Collections.addAll(parts, date.getYear() % 100, date.getMonthValue(), date.getDayOfMonth());
        } else if (CsvCells.mayBeRewritten(value)
                && !value.matches("[^ T]*:.*")
                && !DECIMAL_NUMBER.matcher(value).matches()) {
            for (String token : Splitter.on(' ').split(canonicalize(value.replaceFirst("[ T]\\d+:.*", "")))) {
                if (DATE_TOKEN.matcher(token).matches()) {
                    parts.add(Integer.parseInt(token) % 100);
                } else if (token.length() >= 3 && MONTHS.contains(token.substring(0, 3))) {
                    parts.add(MONTHS.indexOf(token.substring(0, 3)) + 1);
                } else {
                    return HashMultiset.create();
                }
            }
        }
        return parts;
    }
}
