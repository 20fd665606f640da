package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.text.CsvCells;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole payroll file, validated. Its rows are copied to a temporary file, so that memory is bounded, and what is sent is what
 * was validated even if the file changes.
 */
final class Payroll implements Closeable {
    private static final int MIN_ROW_BYTES = 50;
    private static final int MAX_ROW_COUNT = 10_000_000;
    private static final int STREAM_BATCH_SIZE = 1_000;
    /** The rows of this much text are parsed in parallel. */
    private static final int CHUNK_CHARACTERS = 1 << 20;

    /** A row's request, or null and the {@code cause} of its refusal. */
    private record ParseResult(CsvInput.Row source, RowParser.@Nullable ParsedRow parsed, String cause) {}

    private record KeyRow(String key, long rowNumber) {}

    private final SpillFile<PayrollRow> rows = new SpillFile<>(PayrollRow.CODEC);
    private final AmountNotation notation = new AmountNotation();
    private final Map<String, Sum> totals = new TreeMap<>();
    private final Map<String, Long> firstRowsByCurrency = new TreeMap<>();
    private List<String> ignoredColumns = List.of();
    private final PayrollOptions options;
    private @Nullable ControlTotal controlTotal;
    private boolean hasReplayOnlyRows;
    private boolean hasMarkedReplacedKeys;
    private Set<String> storedMarkedKeys = Set.of();
    private int validRowCount;
    private long rowCount;

    Payroll(PayrollOptions options) throws IOException {
        this.options = options;
    }

    /** Reads the file, and adds each invalid or repeated row to {@code problems}. */
    void readFile(Path path, RowProblems problems, Progress progress) throws IOException {
        try (CsvInput input = new CsvInput(path, options.csv, RowParser.REQUIRED_COLUMNS);
                SpillPartitions<KeyRow> keys =
                        new SpillPartitions<>(Files.size(path) / MIN_ROW_BYTES, new KeyRowCodec())) {
            RowParser parser = new RowParser(input, options);
            ignoredColumns = parser.getIgnoredColumns();
            ControlTotals controlTotals =
                    new ControlTotals(input, options, parser.getKeyColumns(), parser.getOtherColumns());
            for (List<CsvInput.Row> chunk = readChunk(input); !chunk.isEmpty(); chunk = readChunk(input)) {
                chunk.removeIf(controlTotals::addRow);
                chunk.forEach(parser.getOtherColumns()::addRow);
                for (ParseResult row :
                        chunk.parallelStream().map(row -> parseRow(parser, row)).toList()) {
                    addRow(row, controlTotals, keys, problems);
                }
                rowCount += chunk.size();
                if (rowCount > MAX_ROW_COUNT) {
                    throw input.createError("the file has more than %,d rows. Divide it.".formatted(MAX_ROW_COUNT));
                }
                progress.advance(chunk.size());
            }
            if (rowCount == 0) {
                throw input.createError("the file has a header, but no payouts");
            }
            parser.getOtherColumns().verifyFile();
            AmountHeader amountHeader = new AmountHeader(input, options.ignoredAmountWords);
            firstRowsByCurrency.forEach(
                    (currency, rowNumber) -> amountHeader.verifyCurrency(Currency.getInstance(currency), rowNumber));
            String cause = input.getColumns().contains("idempotency_key")
                    ? "repeats the idempotency_key of row "
                    : "needs a distinct value in a split column (see --split-column), because it repeats the account of row ";
            for (SpillFile<KeyRow> partition : keys.getPartitions()) {
                findRepeatedKeys(partition, cause, problems);
            }
            if (problems.getCount() == 0) {
                notation.verifyFile(input);
                controlTotal = controlTotals.verifyFile(rowCount, totals);
            }
        }
    }

    private static List<CsvInput.Row> readChunk(CsvInput input) {
        List<CsvInput.Row> chunk = new ArrayList<>();
        long characterCount = 0;
        while (characterCount < CHUNK_CHARACTERS) {
            CsvInput.Row row = input.readRow();
            if (row == null) {
                break;
            }
            chunk.add(row);
            for (String cell : row.cells()) {
                characterCount += cell.length() + 1;
            }
        }
        return chunk;
    }

    private static ParseResult parseRow(RowParser parser, CsvInput.Row row) {
        try {
            return new ParseResult(row, parser.parseRow(row), "");
        } catch (InvalidRowException error) {
            return new ParseResult(row, null, requireNonNull(error.getMessage()));
        }
    }

    private void addRow(
            ParseResult result, ControlTotals controlTotals, SpillPartitions<KeyRow> keys, RowProblems problems) {
        CsvInput.Row source = result.source();
        RowParser.ParsedRow parsed = result.parsed();
        if (parsed == null) {
            problems.add(new RowProblems.RowProblem(source.number(), "", "invalid", result.cause()));
            return;
        }
        PayoutRequest request = parsed.request();
        PayrollRow row = new PayrollRow(validRowCount++, source.number(), request, parsed.creationRefusal());
        rows.append(row);
        hasReplayOnlyRows |= row.creationRefusal() != null;
        hasMarkedReplacedKeys |= row.hasMarkedReplacedKey();
        notation.addAmount(source, request.currency(), parsed.evidence());
        controlTotals.addPayout(source, request);
        keys.append(request.idempotencyKey(), new KeyRow(request.idempotencyKey(), source.number()));
        firstRowsByCurrency.putIfAbsent(request.currency(), source.number());
        totals.computeIfAbsent(request.currency(), _ -> new Sum()).add(request.amountMinor());
    }

    private static void findRepeatedKeys(SpillFile<KeyRow> partition, String cause, RowProblems problems)
            throws IOException {
        Map<String, Long> firstRowNumbers = new HashMap<>();
        for (KeyRow row : partition.readNext(Integer.MAX_VALUE)) {
            Long firstRowNumber = firstRowNumbers.putIfAbsent(row.key(), row.rowNumber());
            if (firstRowNumber != null) {
                problems.add(new RowProblems.RowProblem(row.rowNumber(), row.key(), "invalid", cause + firstRowNumber));
            }
        }
    }

    List<PayrollRow> readRows(int maxCount) throws IOException {
        return rows.readNext(maxCount);
    }

    void rewindRows() {
        rows.rewind();
    }

    /** Rewinds the rows, and reads them as the stream advances. */
    Stream<PayrollRow> streamRows() {
        rewindRows();
        return Stream.generate(() -> {
                    try {
                        return readRows(STREAM_BATCH_SIZE);
                    } catch (IOException error) {
                        throw new UncheckedIOException(error);
                    }
                })
                .takeWhile(batch -> !batch.isEmpty())
                .flatMap(List::stream);
    }

    /** Returns what is uploaded and submitted for {@code row}. */
    PayoutRequest createRequest(PayrollRow row) {
        PayoutRequest request = row.request();
        String replaces = request.replaces();
        return new PayoutRequest(
                request.idempotencyKey(),
                request.accountId(),
                request.amountMinor(),
                request.currency(),
                request.destination(),
                request.reference(),
                null,
                replaces != null && row.hasMarkedReplacedKey() && !storedMarkedKeys.contains(replaces)
                        ? CsvCells.removeTextMarker(replaces)
                        : replaces,
                options.payRun,
                request.split(),
                options.releaseAt,
                options.payDate);
    }

    boolean hasReplayOnlyRows() {
        return hasReplayOnlyRows;
    }

    boolean hasMarkedReplacedKeys() {
        return hasMarkedReplacedKeys;
    }

    void setStoredMarkedKeys(Set<String> keys) {
        storedMarkedKeys = keys;
    }

    @Nullable
    ControlTotal getControlTotal() {
        return controlTotal;
    }

    long getRowCount() {
        return rowCount;
    }

    Map<String, Sum> getTotals() {
        return totals;
    }

    List<String> getIgnoredColumns() {
        return ignoredColumns;
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    private static final class KeyRowCodec implements SpillFile.Codec<KeyRow> {
        @Override
        public void write(DataOutput output, KeyRow row) throws IOException {
            output.writeUTF(row.key());
            output.writeLong(row.rowNumber());
        }

        @Override
        public KeyRow read(DataInput input) throws IOException {
            return new KeyRow(input.readUTF(), input.readLong());
        }
    }
}
