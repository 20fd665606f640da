package dev.payoutdb.cli.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.core.text.CsvCells;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a CSV file as spreadsheets save it. The header is the first row that has the required columns, in any order and case,
 * and it determines the separator. Empty rows and titles above the header are skipped, and a row there that may be data is refused.
 */
public final class CsvInput implements Closeable {
    private static final String SEPARATORS = ",;\t|";
    private static final int HEADER_SEARCH_CHARACTERS = 64 * 1024;
    private static final int MAX_FIELD_CHARACTERS = 1024 * 1024;
    private static final CharMatcher PADDING =
            CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B")).precomputed();

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final Pattern NUMBER = Pattern.compile("([A-Z]{3} ?)?\\P{L}*\\d\\P{L}*( ?[A-Z]{3})?");
    private static final Pattern DATE = Pattern.compile("\\d+[-/]\\d.*|\\d\\d?\\.\\d\\d?\\.\\d+");
    /** A run's ID may have a space. The colon of a time of day does not count. */
    private static final Pattern DERIVED_KEY = Pattern.compile("(?!.* \\d\\d?:\\d\\d\\b)[^:]*[^:\\s]:\\S.*");

    private static final Pattern SEPARATOR_HINT = Pattern.compile("(?i)sep=.?");

    private final Path path;
    private final Charset charset;
    private final List<String> ignoredColumns;
    private final Map<String, String> columnsByHeader = new LinkedHashMap<>();
    private final LastCharacterReader source;
    private final BufferedReader reader;
    private final Header header;
    private final Iterator<CsvRecord> records;
    private final List<String> requiredColumns;
    private long rowNumber;
    private boolean hasDataRow;

    /** The first row above the header that counts as a title only because no key has a space, or 0. */
    private long spacedTitleRowNumber;

    private record Header(
            char separator, long lineNumber, List<String> cells, List<String> columns, List<String> missingColumns) {}

    /** A data row. {@code number} counts from 1, as a spreadsheet shows it. */
    public record Row(long number, List<String> columns, List<String> cells) {
        /** Returns the cell without surrounding white space, or an empty string if the row or the file lacks it. */
        public String getCell(String column) {
            return PADDING.trimFrom(getRawCell(column));
        }

        public String getRawCell(String column) {
            int index = columns.indexOf(column);
            return index < 0 || index >= cells.size() ? "" : cells.get(index);
        }

        /** Refuses surplus cells, even empty ones, because an unquoted separator shifts every cell after it. */
        public void checkCellCount() throws InvalidRowException {
            if (cells.size() > columns.size()) {
                throw new InvalidRowException(
                        "has %d cells, and the header has %d. Put quotes around a value that contains the separator."
                                .formatted(cells.size(), columns.size()));
            }
            if (columns.subList(cells.size(), columns.size()).stream().anyMatch(column -> !column.isEmpty())) {
                throw new InvalidRowException(
                        "has %d cells, and the header has %d. The row is cut short, or is not a payout."
                                .formatted(cells.size(), columns.size()));
            }
        }

        /** Refuses a value without a header, which an unquoted separator may have shifted there. Call {@link #checkCellCount} first. */
        public void checkUnnamedColumns() throws InvalidRowException {
            // Only a column before the first named one, such as a data frame's index, cannot take a shifted cell.
            boolean isAfterNamedColumn = false;
            for (int index = 0; index < cells.size(); index++) {
                if (!columns.get(index).isEmpty()) {
                    isAfterNamedColumn = true;
                } else if (isAfterNamedColumn && !PADDING.matchesAllOf(cells.get(index))) {
                    throw new InvalidRowException(
                            "has a value in column %d, which has no header. Put quotes around a value that contains the separator, or give the column a header."
                                    .formatted(index + 1));
                }
            }
        }
    }

    public CsvInput(Path path, CsvOptions options, List<String> requiredColumns) throws IOException {
        this.path = path;
        this.requiredColumns = requiredColumns;
        this.charset = options.charset;
        if (!Files.exists(path) || Files.isDirectory(path)) {
            throw createError("the file does not exist, or is a directory");
        }
        options.headersByColumn.forEach((column, headerText) -> {
            if (columnsByHeader.put(normalizeColumn(headerText), normalizeColumn(column)) != null) {
                throw createError("--column names the header %s twice".formatted(headerText));
            }
        });
        ignoredColumns =
                options.ignoredHeaders.stream().map(this::resolveHeader).toList();
        source = new LastCharacterReader(Files.newBufferedReader(path, charset));
        reader = new BufferedReader(source);
        try {
            header = findHeader(
                    readStart(),
                    Stream.concat(requiredColumns.stream(), columnsByHeader.values().stream())
                            .distinct()
                            .toList());
            records = createReaderBuilder(header.separator())
                    .allowUnclosedQuote(false)
                    .ofCsvRecord(reader)
                    .iterator();
        } catch (IOException | RuntimeException error) {
            reader.close();
            throw error;
        }
    }

    /**
     * Returns the form in which column names are compared: {@code "Account ID"} and {@code accountId} give {@code account_id}. A name
     * of only symbols stays as it is, because an empty one means a column without a header.
     */
    public static String normalizeColumn(String name) {
        String words = CharMatcher.is('_')
                .trimFrom(name.replaceAll("(\\p{Ll})(\\p{Lu})", "$1_$2")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\p{L}\\p{N}]+", "_"));
        return words.isEmpty() ? PADDING.trimFrom(name) : words;
    }

    /** Returns the column of {@code headerText}. One that {@code --column} has replaced is kept under a name that nothing reads. */
    public String resolveHeader(String headerText) {
        String name = normalizeColumn(headerText);
        return columnsByHeader.getOrDefault(name, columnsByHeader.containsValue(name) ? "original_" + name : name);
    }

    /** Returns the file's last character. Valid once {@link #readRow} has returned null. */
    public char getLastCharacter() {
        return source.lastCharacter;
    }

    /** Returns whether {@code --column} has put another column in the position of {@code column}. */
    public boolean isReplaced(String column) {
        return columnsByHeader.values().stream().anyMatch(name -> column.equals("original_" + name));
    }

    public List<String> getColumns() {
        return header.columns();
    }

    /** Returns the header of {@code column} as the file has it, with the symbols that its name lacks. */
    public String getHeaderText(String column) {
        return header.cells().get(header.columns().indexOf(column));
    }

    /** Returns the file's columns that are neither in {@code usedColumns} nor dismissed by an option. It also checks those options. */
    public List<String> listUnusedColumns(List<String> usedColumns) {
        for (String column : columnsByHeader.values()) {
            if (!usedColumns.contains(column)) {
                throw createError("the NAME in --column NAME=HEADER is %s, and must be one of %s"
                        .formatted(column, String.join(", ", usedColumns)));
            }
        }
        for (String column : ignoredColumns) {
            if (usedColumns.contains(column)) {
                throw createError("--ignore-column names %s, which this command reads".formatted(column));
            }
        }
        return header.columns().stream()
                .filter(column ->
                        !column.isEmpty() && !usedColumns.contains(column) && !ignoredColumns.contains(column))
                .toList();
    }

    public char getSeparator() {
        return header.separator();
    }

    /** Returns the next row that is not empty, or null at the end. */
    public @Nullable Row readRow() {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                rowNumber++;
                checkEmbeddedRows(record);
                if (record.getFields().stream().allMatch(PADDING::matchesAllOf)) {
                    continue;
                }
                Row row = new Row(rowNumber, header.columns(), record.getFields());
                if (record.getStartingLineNumber() > header.lineNumber()) {
                    hasDataRow = true;
                    if (spacedTitleRowNumber > 0 && hasSpacedKey(row)) {
                        throw createRowAboveHeaderError(spacedTitleRowNumber);
                    }
                    return row;
                }
                if (record.getStartingLineNumber() < header.lineNumber()) {
                    checkTitle(row);
                }
            }
            if (spacedTitleRowNumber > 0 && !hasDataRow) {
                throw createRowAboveHeaderError(spacedTitleRowNumber);
            }
            return null;
        } catch (UncheckedIOException | CsvParseException error) {
            Throwable cause = Throwables.getRootCause(error);
            throw cause instanceof CharacterCodingException
                    ? createEncodingError()
                    : createError("row %d is not valid CSV: %s".formatted(rowNumber + 1, cause.getMessage()));
        }
    }

    /** Refuses a row above the header unless it is unlike a data row, as sorting a file with its header puts such rows there. */
    private void checkTitle(Row row) {
        List<String> filledCells = row.cells().stream()
                .map(PADDING::trimFrom)
                .filter(cell -> !cell.isEmpty())
                .toList();
        String firstCell = filledCells.getFirst();
        if (firstCell.endsWith(":") || SEPARATOR_HINT.matcher(firstCell).matches()) {
            return;
        }
        boolean mayBeData = filledCells.size() >= Math.max(4, row.columns().size() - 1);
        if (requiredColumns.size() == 1) {
            // A key is all that a row of such a file needs.
            String key = row.getCell(requiredColumns.getFirst());
            mayBeData |= !key.isEmpty()
                    && (!hasSpacedKey(row) || DERIVED_KEY.matcher(key).matches());
            if (spacedTitleRowNumber == 0 && hasSpacedKey(row)) {
                spacedTitleRowNumber = row.number();
            }
        } else {
            String amount = row.getCell("amount");
            mayBeData |= filledCells.size() >= requiredColumns.size()
                    || (filledCells.size() >= 3 && DIGITS.countIn(row.getCell("account_number")) > 0)
                    || (filledCells.size() >= 2
                            && NUMBER.matcher(amount).matches()
                            && !DATE.matcher(amount).matches());
        }
        if (mayBeData) {
            throw createRowAboveHeaderError(row.number());
        }
    }

    private boolean hasSpacedKey(Row row) {
        return CharMatcher.whitespace().matchesAnyOf(row.getCell(requiredColumns.getFirst()));
    }

    private CommandException createRowAboveHeaderError(long number) {
        return createError("row %d is above the header, but may be a data row. Move it below the header, or delete it."
                .formatted(number));
    }

    /** Two stray quotes make one valid cell of all the rows between them. Such a cell has at least one row's separators. */
    private void checkEmbeddedRows(CsvRecord record) {
        for (String cell : record.getFields()) {
            if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
                    && CharMatcher.is(header.separator()).countIn(cell) + 1
                            >= header.columns().stream()
                                    .filter(column -> !column.isEmpty())
                                    .count()) {
                long firstLine = record.getStartingLineNumber();
                throw createError(
                        "a quote in line %d is closed only in line %d, so the rows between them would be read as one cell. Remove both quotes, or the cell's line breaks."
                                .formatted(
                                        firstLine,
                                        firstLine + (cell + '"').lines().count() - 1));
            }
        }
    }

    /** Returns an error about the whole file. */
    public CommandException createError(String cause) {
        return new CommandException(ExitCodes.INVALID_INPUT, path + ": " + cause);
    }

    private CommandException createEncodingError() {
        return createError(
                "the file is not %s text. Save it as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252 or --encoding UTF-16."
                        .formatted(charset));
    }

    /** Skips a byte-order mark, and returns the start of the text without consuming it. */
    private String readStart() throws IOException {
        try {
            reader.mark(1);
            if (reader.read() != CsvCells.BYTE_ORDER_MARK.charAt(0)) {
                reader.reset();
            }
            reader.mark(HEADER_SEARCH_CHARACTERS + 1);
            CharBuffer start = CharBuffer.allocate(HEADER_SEARCH_CHARACTERS);
            int readCount = 0;
            while (start.hasRemaining() && readCount >= 0) {
                readCount = reader.read(start);
            }
            reader.reset();
            return start.flip().toString();
        } catch (CharacterCodingException _) {
            throw createEncodingError();
        }
    }

    private Header findHeader(String start, List<String> requiredColumns) {
        Header closest = new Header(',', 0, List.of(), List.of(), requiredColumns);
        for (int index = 0;
                index < SEPARATORS.length() && !closest.missingColumns().isEmpty();
                index++) {
            char separator = SEPARATORS.charAt(index);
            for (CsvRecord record : readCandidates(start, separator)) {
                List<String> columns =
                        record.getFields().stream().map(this::resolveHeader).toList();
                List<String> missingColumns = requiredColumns.stream()
                        .filter(column -> !columns.contains(column))
                        .toList();
                if (missingColumns.size() < closest.missingColumns().size()) {
                    closest = new Header(
                            separator, record.getStartingLineNumber(), record.getFields(), columns, missingColumns);
                }
            }
        }
        if (!closest.missingColumns().isEmpty()) {
            throw createError((closest.lineNumber() == 0
                            ? "no header row has the columns "
                            : "the header in line %d lacks the columns ".formatted(closest.lineNumber()))
                    + String.join(", ", closest.missingColumns())
                    + ". If the file has another header for one, give it with --column NAME=HEADER.");
        }
        for (String column : closest.columns()) {
            if (!column.isEmpty() && Collections.frequency(closest.columns(), column) > 1) {
                throw createError("the header has the column %s twice".formatted(column));
            }
        }
        return closest;
    }

    /** Returns the records up to the first syntax error, which a wrong {@code separator} causes after a quoted cell. */
    private static List<CsvRecord> readCandidates(String start, char separator) {
        List<CsvRecord> candidates = new ArrayList<>();
        try {
            createReaderBuilder(separator)
                    .allowUnclosedQuote(true)
                    .ofCsvRecord(start)
                    .forEach(candidates::add);
            return candidates;
        } catch (CsvParseException _) {
            return candidates;
        }
    }

    private static CsvReader.CsvReaderBuilder createReaderBuilder(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .skipEmptyLines(false)
                .trimWhitespacesAroundQuotes(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .maxBufferSize(MAX_FIELD_CHARACTERS);
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private static final class LastCharacterReader extends FilterReader {
        char lastCharacter;

        LastCharacterReader(Reader source) {
            super(source);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            if (count > 0) {
                lastCharacter = buffer[offset + count - 1];
            }
            return count;
        }
    }
}
