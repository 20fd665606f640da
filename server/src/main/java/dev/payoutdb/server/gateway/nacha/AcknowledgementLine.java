package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.reader.NamedCsvRecordHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One line of an acknowledgement. It concerns a whole file, unless {@code batchNumber} or {@code reference} narrows it.
 *
 * @param batchNumber 0 for all batches
 */
record AcknowledgementLine(
        long lineNumber,
        String fileName,
        Status status,
        long entryCount,
        long creditMinor,
        int batchNumber,
        String reference,
        String code,
        String settlementDate) {
    private static final List<String> REQUIRED_COLUMNS = List.of("file", "status", "entry_count", "credit_total");
    private static final List<String> OPTIONAL_COLUMNS = List.of("batch", "reference", "code", "settlement_date");
    private static final Pattern DUPLICATE_CODE = Pattern.compile("(?i)R24|.*(dup|already).*");

    /** A report's lines are applied in this order. */
    enum Status {
        REJECTED,
        ACCEPTED,
        SETTLED,
        PENDED,
        DUPLICATE
    }

    static List<AcknowledgementLine> parseReport(byte[] content) throws IOException, ReportException {
        List<AcknowledgementLine> lines = new ArrayList<>();
        long lineNumber = 1;
        try (CsvReader<NamedCsvRecord> rows = CsvReader.builder()
                .detectBomHeader(true)
                .build(NamedCsvRecordHandler.of(), new ByteArrayInputStream(content))) {
            for (NamedCsvRecord row : rows) {
                lineNumber = row.getStartingLineNumber();
                checkColumns(row.getHeader());
                // A row that is cut before its batch would concern the whole file.
                checkArgument(
                        row.getFieldCount() == row.getHeader().size(),
                        "the row has %s fields, and the header %s",
                        row.getFieldCount(),
                        row.getHeader().size());
                lines.add(parseRow(row));
            }
        } catch (CsvParseException | IllegalArgumentException e) {
            throw new ReportException(
                    lineNumber, Strings.nullToEmpty(Throwables.getRootCause(e).getMessage()), e);
        }
        if (lines.isEmpty()) {
            throw new ReportException(1, "the report has no row below its header");
        }
        return lines;
    }

    /** An unknown column might narrow a line, so that it means less than it seems to. */
    private static void checkColumns(List<String> header) {
        checkArgument(
                header.containsAll(REQUIRED_COLUMNS)
                        && header.stream()
                                .allMatch(name -> REQUIRED_COLUMNS.contains(name) || OPTIONAL_COLUMNS.contains(name)),
                "the header must have the comma-separated columns %s, and may have %s",
                REQUIRED_COLUMNS,
                OPTIONAL_COLUMNS);
    }

    private static AcknowledgementLine parseRow(NamedCsvRecord row) {
        Status status = Status.valueOf(Ascii.toUpperCase(getField(
                row,
                "status",
                "(?i)rejected|accepted|settled|pended|duplicate",
                "accepted, pended, rejected, settled or duplicate")));
        String code = getField(row, "code", ".{0,100}", "at most 100 characters");
        return new AcknowledgementLine(
                row.getStartingLineNumber(),
                getField(row, "file", ".{1,255}", "a file's name"),
                // The bank may have paid the copy that it received first.
                status == Status.REJECTED && DUPLICATE_CODE.matcher(code).matches() ? Status.DUPLICATE : status,
                Long.parseLong(getField(row, "entry_count", "[0-9]{1,9}", "a number")),
                new BigDecimal(getField(row, "credit_total", "[0-9]{1,12}(\\.[0-9]{1,2})?", "dollars such as 1234.50"))
                        .movePointRight(2)
                        .longValueExact(),
                Integer.parseInt("0" + getField(row, "batch", "(0*[1-9][0-9]{0,6})?", "a batch number or empty")),
                getField(row, "reference", "([0-9A-Z]{15})?", "a bank reference or empty"),
                code,
                getField(
                        row, "settlement_date", "([0-9]{4}-[0-9]{2}-[0-9]{2})?", "a date such as 2027-01-15 or empty"));
    }

    private static String getField(NamedCsvRecord row, String column, String regex, String expectation) {
        String value = row.findField(column).orElse("").strip();
        checkArgument(value.matches(regex), "%s must be %s", column, expectation);
        return value;
    }
}
