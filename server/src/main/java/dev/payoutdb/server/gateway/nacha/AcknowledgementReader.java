package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.payoutdb.core.payout.FailureCodes;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads an acknowledgement as banks and spreadsheets write it. The header determines the separator. */
final class AcknowledgementReader {
    private static final List<String> REQUIRED_COLUMNS = List.of("file", "status", "entry_count", "credit_total");
    private static final List<String> OPTIONAL_COLUMNS = List.of("batch", "reference", "code", "settlement_date");
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;\t|");
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher PADDING =
            CharMatcher.whitespace().or(CharMatcher.anyOf("\0\u001A\u200B")).precomputed();

    private static final Pattern HEADER_LINE = Pattern.compile("(?i).*credit[ _-]?total.*");
    private static final Pattern FILE_NAME = Pattern.compile("[0-9A-Z]{3}-[0-9]{8}");
    private static final Pattern SHORT_TEXT = Pattern.compile(".{0,100}");
    private static final Pattern NAME = Pattern.compile(".{1,255}");
    private static final Pattern STATUS = Pattern.compile("(?i)rejected|accepted|settled|pended|duplicate");
    private static final Pattern BATCH = Pattern.compile("(?:0*([1-9][0-9]{0,6})(?:\\.0+)?)?");
    private static final Pattern REFERENCE = Pattern.compile("([0-9A-Z]{15})?");

    /** Dollars have at most two decimals, so a separator before three digits separates thousands. */
    private static final String INTEGER = "([0-9]{1,12}|[1-9][0-9]{0,2}(?:[,.'\u2019\\h][0-9]{3}){1,3})";

    private static final Pattern COUNT = Pattern.compile(INTEGER + "(?:[.,]00?)?");
    private static final Pattern AMOUNT =
            Pattern.compile("(?:(?:\\$|USD)\\h*)?" + INTEGER + "(?:[.,]([0-9]{1,2}))?(?:\\h*(?:\\$|USD))?");
    private static final Pattern DATE = Pattern.compile("(?:(?:([0-9]{4})[-/]([0-9]{1,2})[-/]([0-9]{1,2})"
            + "|([0-9]{1,2})[-/.]([0-9]{1,2})[-/.]([0-9]{4}|[0-9]{2}))(?:[ T]0?0:00(?::00)?)?)?");

    /** No code, or one of NACHA's return reasons. R60 and above concern returns. */
    private static final Pattern RETURN_REASON = Pattern.compile("(R[0-5][0-9])?");

    private final List<String> rejectionCodes;
    private final Interner<String> texts = Interners.newStrongInterner();
    private List<String> columns = List.of();
    private List<String> cells = List.of();

    private AcknowledgementReader(List<String> rejectionCodes) {
        this.rejectionCodes = rejectionCodes;
    }

    /** {@code rejectionCodes} are the bank's own codes that certainly mean a final rejection. */
    static List<AcknowledgementLine> readLines(ReportContent content, List<String> rejectionCodes)
            throws IOException, ReportException {
        return new AcknowledgementReader(rejectionCodes)
                .readText(new String(content.removeByteOrderMark(), StandardCharsets.UTF_8));
    }

    private List<AcknowledgementLine> readText(String text) throws IOException, ReportException {
        if (PADDING.matchesAllOf(text)) {
            throw new ReportException(1, "the report is empty, so its upload may be unfinished");
        }
        if (PADDING.trimTrailingFrom(text).indexOf('\0') >= 0) {
            throw new ReportException(
                    1, "the report has NUL bytes. Save it as UTF-8, or as UTF-16 with a byte-order mark");
        }
        List<AcknowledgementLine> lines = new ArrayList<>();
        long lineNumber = 1;
        try (CsvReader<CsvRecord> rows = CsvReader.builder()
                .fieldSeparator(findSeparator(text))
                .trimWhitespacesAroundQuotes(true)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text)) {
            for (CsvRecord row : rows) {
                lineNumber = row.getStartingLineNumber();
                cells = row.getFields().stream().map(PADDING::trimFrom).toList();
                if (columns.isEmpty()) {
                    readHeaderOrTitle();
                } else if (!cells.stream().allMatch(String::isEmpty)) {
                    checkCells();
                    lines.add(parseRow(lineNumber));
                }
            }
        } catch (CsvParseException | IllegalArgumentException e) {
            throw new ReportException(
                    lineNumber, Strings.nullToEmpty(Throwables.getRootCause(e).getMessage()), e);
        }
        if (lines.isEmpty()) {
            throw new ReportException(
                    1, columns.isEmpty() ? describeExpectedHeader() : "the report has no row below its header");
        }
        if (CharMatcher.anyOf("\r\n")
                .matchesNoneOf(text.substring(PADDING.trimTrailingFrom(text).length()))) {
            throw new ReportException(lineNumber, "the last row has no line break, so it may be cut");
        }
        return lines;
    }

    private static char findSeparator(String text) {
        return text.lines()
                .filter(line -> HEADER_LINE.matcher(line).matches())
                .findFirst()
                .map(SEPARATORS::retainFrom)
                .filter(separators -> !separators.isEmpty())
                .map(separators -> separators.charAt(0))
                .orElse(',');
    }

    private static String describeExpectedHeader() {
        return "the header must have the columns %s, and may have %s".formatted(REQUIRED_COLUMNS, OPTIONAL_COLUMNS);
    }

    private void readHeaderOrTitle() {
        List<String> names = cells.stream()
                .map(cell -> Ascii.toLowerCase(cell.replaceAll("(\\p{Ll})(\\p{Lu})", "$1_$2"))
                        .replaceAll("[\\h-]+", "_"))
                .toList();
        if (names.stream().filter(REQUIRED_COLUMNS::contains).count() < 2) {
            checkArgument(
                    cells.stream().noneMatch(cell -> FILE_NAME.matcher(cell).find()),
                    "the row names a file, and has no header above it: %s",
                    describeExpectedHeader());
            return;
        }
        checkArgument(names.containsAll(REQUIRED_COLUMNS), describeExpectedHeader());
        // An unknown column might narrow a line, so that it means less than it seems to.
        for (String name : names) {
            checkArgument(
                    name.isEmpty()
                            || ((REQUIRED_COLUMNS.contains(name) || OPTIONAL_COLUMNS.contains(name))
                                    && Collections.frequency(names, name) == 1),
                    "the column '%s' is unknown or repeated: %s",
                    name,
                    describeExpectedHeader());
        }
        columns = names;
    }

    /** A row that is cut before its batch would concern the whole file, and an unquoted separator shifts the cells after it. */
    private void checkCells() {
        for (int index = 0; index < Math.max(cells.size(), columns.size()); index++) {
            boolean hasName = index < columns.size() && !columns.get(index).isEmpty();
            checkArgument(
                    index < cells.size() ? index < columns.size() : !hasName,
                    "the row has %s fields, and the header %s",
                    cells.size(),
                    columns.size());
            checkArgument(
                    hasName || index >= cells.size() || cells.get(index).isEmpty(),
                    "column %s has a value, and no header",
                    index + 1);
        }
    }

    private AcknowledgementLine parseRow(long lineNumber) {
        Status status = Status.valueOf(
                Ascii.toUpperCase(matchCell("status", STATUS, "accepted, pended, rejected, settled or duplicate")
                        .group()));
        String code = matchCell("code", SHORT_TEXT, "at most 100 characters").group();
        checkArgument(
                status != Status.REJECTED || isFinalCode(code) || rejectionCodes.contains(code),
                "the code '%s' may not mean a final rejection. If it does, and never a duplicate, add it to options.rejection_codes",
                code);
        Matcher amount = matchCell("credit_total", AMOUNT, "dollars such as 1234.50");
        return new AcknowledgementLine(
                lineNumber,
                texts.intern(matchCell("file", NAME, "a file's name").group()),
                status,
                Long.parseLong(DIGITS.retainFrom(
                        matchCell("entry_count", COUNT, "a number").group(1))),
                Long.parseLong(DIGITS.retainFrom(amount.group(1))
                        + Strings.padEnd(Strings.nullToEmpty(amount.group(2)), 2, '0')),
                Integer.parseInt("0"
                        + Strings.nullToEmpty(matchCell("batch", BATCH, "a batch number or empty")
                                .group(1))),
                matchCell("reference", REFERENCE, "a bank reference or empty").group(),
                texts.intern(code),
                texts.intern(parseDate(matchCell("settlement_date", DATE, "a date such as 2027-01-15 or empty"))));
    }

    private static boolean isFinalCode(String code) {
        return RETURN_REASON.matcher(code).matches() && FailureCodes.classifyCode(code) == FailureCodes.Meaning.FINAL;
    }

    private static String parseDate(Matcher date) {
        if (date.group().isEmpty()) {
            return "";
        }
        try {
            if (date.group(1) != null) {
                return LocalDate.of(parseGroup(date, 1), parseGroup(date, 2), parseGroup(date, 3))
                        .toString();
            }
            int first = parseGroup(date, 4);
            int second = parseGroup(date, 5);
            checkArgument(
                    first == second || Math.max(first, second) > 12,
                    "settlement_date '%s' may have the month or the day first. Write it as 2027-01-15",
                    date.group());
            int year = parseGroup(date, 6);
            return LocalDate.of(year < 100 ? 2000 + year : year, Math.min(first, second), Math.max(first, second))
                    .toString();
        } catch (DateTimeException _) {
            throw new IllegalArgumentException(
                    "settlement_date '%s' is no day of the calendar".formatted(date.group()));
        }
    }

    private static int parseGroup(Matcher matcher, int index) {
        return Integer.parseInt(matcher.group(index));
    }

    private Matcher matchCell(String column, Pattern pattern, String expectation) {
        int index = columns.indexOf(column);
        String value = index < 0 ? "" : cells.get(index);
        Matcher matcher = pattern.matcher(value);
        checkArgument(
                matcher.matches(), "%s must be %s, was '%s'", column, expectation, Ascii.truncate(value, 40, "..."));
        return matcher;
    }
}
