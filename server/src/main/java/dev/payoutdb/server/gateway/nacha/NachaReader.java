package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a NACHA file, whose records are lines or follow each other without a separator. */
final class NachaReader {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher PADDING = CharMatcher.anyOf(" \u001A");

    /** An entry detail record, and its first addenda record or an empty string. Columns count from 1, as in NACHA's rules. */
    record Entry(int lineNumber, int batchNumber, String detail, String addenda) {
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

        String getAddendaField(int firstColumn, int lastColumn) {
            return addenda.isEmpty() ? "" : getField(addenda, firstColumn, lastColumn);
        }
    }

    private final Consumer<Entry> onEntry;
    private @Nullable Entry openEntry;
    private int batchNumber;
    private boolean isInFile;

    private NachaReader(Consumer<Entry> onEntry) {
        this.onEntry = onEntry;
    }

    static void readEntries(InputStream input, Consumer<Entry> onEntry) throws IOException, ReportException {
        NachaReader reader = new NachaReader(onEntry);
        BufferedReader lines = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
        int lineNumber = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            lineNumber++;
            for (String text : Splitter.fixedLength(NachaFields.RECORD_LENGTH)
                    .omitEmptyStrings()
                    .split(PADDING.trimTrailingFrom(line))) {
                reader.readRecord(lineNumber, text);
            }
        }
        reader.finishEntry();
        if (reader.isInFile) {
            throw new ReportException(lineNumber, "the file ends before its control record");
        }
    }

    private static String getField(String text, int firstColumn, int lastColumn) {
        return text.substring(firstColumn - 1, lastColumn).strip();
    }

    private void readRecord(int lineNumber, String text) throws ReportException {
        char type = text.charAt(0);
        // These records end with a number, so no editor has trimmed them.
        if ("5678".indexOf(type) >= 0 && text.length() != NachaFields.RECORD_LENGTH) {
            throw new ReportException(
                    lineNumber, "a record of type %s has %d characters instead of 94".formatted(type, text.length()));
        }
        Entry previous = openEntry;
        if (type == '7' && previous != null) {
            openEntry = previous.addenda().isEmpty()
                    ? new Entry(previous.lineNumber(), batchNumber, previous.detail(), text)
                    : previous;
            return;
        }
        finishEntry();
        switch (type) {
            case '1' -> isInFile = true;
            case '5' -> batchNumber = (int) parseNumber(lineNumber, "batch number", getField(text, 88, 94));
            case '6' -> {
                parseNumber(lineNumber, "amount", getField(text, 30, 39));
                openEntry = new Entry(lineNumber, batchNumber, text, "");
            }
            case '8' -> batchNumber = 0;
            case '9' -> isInFile = false;
            default ->
                throw new ReportException(
                        lineNumber,
                        "expected a NACHA record of type 1, 5, 6, 8 or 9, or an entry's addenda, was U+%04X"
                                .formatted((int) type));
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
