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

    /** No code, or one of NACHA's return reasons. R24 is a duplicate, whose first copy may be paid, and R60 and above concern returns. */
    private static final Pattern FINAL_CODE = Pattern.compile("((?!R24)R[0-5][0-9])?");

    /** A report's lines are applied in this order. */
    enum Status {
        REJECTED,
        ACCEPTED,
        SETTLED,
        PENDED,
        DUPLICATE
    }

    /** {@code rejectionCodes} are the bank's own codes that certainly mean a final rejection. */
    static List<AcknowledgementLine> parseReport(byte[] content, List<String> rejectionCodes)
            throws IOException, ReportException {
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
                lines.add(parseRow(row, rejectionCodes));
            }
        } catch (CsvParseException | IllegalArgumentException e) {
            throw new ReportException(
                    lineNumber, Strings.nullToEmpty(Throwables.getRootCause(e).getMessage()), e);
        }
        if (lines.isEmpty()) {
            throw new ReportException(1, "the report has no row below its header");
        }
        if (content[content.length - 1] != '\n' && content[content.length - 1] != '\r') {
            throw new ReportException(lineNumber, "the last row has no line break, so it may be cut");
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

    private static AcknowledgementLine parseRow(NamedCsvRecord row, List<String> rejectionCodes) {
        Status status = Status.valueOf(Ascii.toUpperCase(getField(
                row,
                "status",
                "(?i)rejected|accepted|settled|pended|duplicate",
                "accepted, pended, rejected, settled or duplicate")));
        String code = getField(row, "code", ".{0,100}", "at most 100 characters");
        checkArgument(
                status != Status.REJECTED || FINAL_CODE.matcher(code).matches() || rejectionCodes.contains(code),
                "the code '%s' may not mean a final rejection. If it does, and never a duplicate, add it to options.rejection_codes",
                code);
        return new AcknowledgementLine(
                row.getStartingLineNumber(),
                getField(row, "file", ".{1,255}", "a file's name"),
                status,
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
