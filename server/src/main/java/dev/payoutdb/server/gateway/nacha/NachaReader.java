package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a NACHA file, whose records are lines or follow each other without a separator. */
final class NachaReader {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher PADDING = CharMatcher.anyOf(" \t\0\u001A");
    private static final CharMatcher FILLER = CharMatcher.is('9');
    private static final int FILE_CONTROL_LENGTH = 55;

    /** An entry detail record and its addenda records. Columns count from 1, as in NACHA's rules. */
    record Entry(int lineNumber, int batchNumber, String detail, List<String> addendaRecords) {
        String getTransactionCode() {
            return getField(detail, 2, 3);
        }

        String getAccountNumber() {
            return getField(detail, 13, 29);
        }

        long getAmountMinor() {
            return Long.parseLong(getField(detail, 30, 39));
        }

        String getReference() {
            return getField(detail, 40, 54);
        }

        String getTraceNumber() {
            return getField(detail, 80, 94);
        }
    }

    /** What a control record states about the entries and addenda before it. */
    private record Totals(long recordCount, long amountMinor) {
        static final Totals ZERO = new Totals(0, 0);

        Totals addRecord(long recordMinor) {
            return new Totals(recordCount + 1, amountMinor + recordMinor);
        }
    }

    private final Consumer<Entry> onEntry;
    private @Nullable Entry openEntry;
    private int batchNumber;
    private boolean hasRecord;
    private boolean isInFile;
    private boolean isInBatch;
    private Totals batchTotals = Totals.ZERO;
    private Totals fileTotals = Totals.ZERO;
    private @Nullable String firstMismatch;

    private NachaReader(Consumer<Entry> onEntry) {
        this.onEntry = onEntry;
    }

    /** Passes on every entry, and returns how the first control record that differs from its entries does so. */
    static Optional<String> readEntries(InputStream input, Consumer<Entry> onEntry)
            throws IOException, ReportException {
        NachaReader reader = new NachaReader(onEntry);
        BufferedReader lines = new BufferedReader(new InputStreamReader(input, StandardCharsets.ISO_8859_1));
        int lineNumber = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            lineNumber++;
            for (String text : Splitter.fixedLength(NachaFields.RECORD_LENGTH)
                    .omitEmptyStrings()
                    .split(decodeLine(PADDING.trimLeadingFrom(line)))) {
                if (!PADDING.matchesAllOf(text)) {
                    reader.readRecord(lineNumber, text);
                }
            }
        }
        reader.finishEntry();
        if (!reader.hasRecord) {
            throw new ReportException(1, "the report is empty, so its upload may be unfinished");
        }
        if (reader.isInFile || reader.isInBatch) {
            throw new ReportException(lineNumber, "the file ends before its control record");
        }
        return Optional.ofNullable(reader.firstMismatch);
    }

    /** A record has 94 bytes. A line that has no whole number of such records may have 94 characters of UTF-8 in each. */
    private static String decodeLine(String bytes) {
        return bytes.length() % NachaFields.RECORD_LENGTH == 0
                        || PADDING.trimTrailingFrom(bytes).length() % NachaFields.RECORD_LENGTH == 0
                ? bytes
                : new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    }

    static String getField(String text, int firstColumn, int lastColumn) {
        return text.substring(firstColumn - 1, lastColumn).strip();
    }

    private void readRecord(int lineNumber, String text) throws ReportException {
        char type = text.charAt(0);
        // These records end with a number, so no editor has trimmed them.
        if ("5678".indexOf(type) >= 0 && text.length() != NachaFields.RECORD_LENGTH) {
            throw new ReportException(
                    lineNumber, "a record of type %s has %d characters instead of 94".formatted(type, text.length()));
        }
        if (type == '9' && FILLER.matchesAllOf(PADDING.trimTrailingFrom(text))) {
            return;
        }
        hasRecord = true;
        if (type == '7' && openEntry != null) {
            openEntry.addendaRecords().add(text);
            countRecord(0);
            return;
        }
        finishEntry();
        switch (type) {
            case '1' -> {
                if (isInFile) {
                    throw new ReportException(
                            lineNumber, "a file begins before the control record of the previous one");
                }
                isInFile = true;
                fileTotals = Totals.ZERO;
            }
            case '5' -> {
                batchNumber = (int) parseNumber(lineNumber, "batch number", getField(text, 88, 94));
                isInBatch = true;
                batchTotals = Totals.ZERO;
            }
            case '6' -> {
                countRecord(parseNumber(lineNumber, "amount", getField(text, 30, 39)));
                openEntry = new Entry(lineNumber, batchNumber, text, new ArrayList<>(0));
            }
            case '8' -> {
                checkControl(lineNumber, batchTotals, getField(text, 5, 10), text.substring(20, 44));
                batchNumber = 0;
                isInBatch = false;
                batchTotals = Totals.ZERO;
            }
            case '9' -> {
                if (text.length() < FILE_CONTROL_LENGTH) {
                    throw new ReportException(lineNumber, "the file ends within its control record");
                }
                checkControl(lineNumber, fileTotals, getField(text, 14, 21), text.substring(31, FILE_CONTROL_LENGTH));
                isInFile = false;
                isInBatch = false;
                fileTotals = Totals.ZERO;
            }
            default ->
                throw new ReportException(
                        lineNumber,
                        "expected a NACHA record of type 1, 5, 6, 8 or 9, or an entry's addenda, was U+%04X. The name of an acknowledgement must end in .csv"
                                .formatted((int) type));
        }
    }

    private void countRecord(long amountMinor) {
        batchTotals = batchTotals.addRecord(amountMinor);
        fileTotals = fileTotals.addRecord(amountMinor);
    }

    /** {@code amountsText} has the debit total and the credit total, of 12 digits each. */
    private void checkControl(int lineNumber, Totals actual, String countText, String amountsText)
            throws ReportException {
        Totals stated = new Totals(
                parseNumber(lineNumber, "control's count", countText),
                parseNumber(lineNumber, "debit total", getField(amountsText, 1, 12))
                        + parseNumber(lineNumber, "credit total", getField(amountsText, 13, 24)));
        if (firstMismatch == null && !stated.equals(actual)) {
            firstMismatch =
                    "the control record on line %d states record_count=%d and amount_minor=%d, but follows %d records of %d, so entries may be missing"
                            .formatted(
                                    lineNumber,
                                    stated.recordCount(),
                                    stated.amountMinor(),
                                    actual.recordCount(),
                                    actual.amountMinor());
        }
    }

    @CanIgnoreReturnValue
    private static long parseNumber(int lineNumber, String fieldName, String text) throws ReportException {
        if (text.isEmpty() || !DIGITS.matchesAllOf(text)) {
            throw new ReportException(lineNumber, "the %s is not a number".formatted(fieldName));
        }
        return Long.parseLong(text);
    }

    private void finishEntry() {
        if (openEntry != null) {
            onEntry.accept(openEntry);
            openEntry = null;
        }
    }
}
