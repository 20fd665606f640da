package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.csv.OptionalColumns;
import dev.payoutdb.cli.pay.PayrollKeys;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.client.model.Payout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the keys of an export, or of any other CSV file with the column {@code idempotency_key}. */
final class KeyFile {
    /**
     * @param version {@link ResolutionFile#CURRENT_VERSION} unless the file is an export
     * @param fallbackKey what the cell means if no payout has {@code idempotencyKey}. For most cells the two are equal.
     * @param cells those of an export that are not yet compared with the stored payout
     */
    record Row(String idempotencyKey, long version, String fallbackKey, PayoutCells cells) {
        Row(String idempotencyKey, long version) {
            this(idempotencyKey, version, idempotencyKey, PayoutCells.NONE);
        }

        /** Two employers can have the same key, so an export that is read for the wrong one names other payouts. */
        Optional<String> findMismatch(Payout payout) {
            return cells.findMismatch(payout)
                    .map(mismatch ->
                            "%s If the export is of another employer, name it with --employer. If you edited that column, pass --ignore-column %s."
                                    .formatted(mismatch.describe(), mismatch.column()));
        }

        boolean isStale(long storedVersion) {
            return version != ResolutionFile.CURRENT_VERSION && version != storedVersion;
        }
    }

    private KeyFile() {}

    /** Passes on the rows in batches. It may refuse the file after that, so {@code consumer} must change nothing. */
    static void readRows(
            Path path, CsvOptions options, boolean allowsPartialExport, int batchSize, Consumer<List<Row>> consumer)
            throws IOException {
        try (CsvInput input = new CsvInput(path, options, List.of(KeyColumn.NAME))) {
            boolean isExport = KeyColumn.hasExportColumns(input.getColumns());
            boolean isPayroll = PayrollKeys.hasPayrollColumns(input.getColumns())
                    && !input.getColumns().contains("shard");
            List<String> comparedColumns = OptionalColumns.removeIgnored(PayoutCells.COLUMNS, options);
            boolean hasTrailer = false;
            List<Row> batch = new ArrayList<>();
            for (CsvInput.Row row = input.readRow(); row != null; row = input.readRow()) {
                if (KeyColumn.isExportTrailer(row)
                        && (!isPayroll || row.getCell("account_number").isEmpty())) {
                    hasTrailer = true;
                    continue;
                }
                if (isPayroll && PayrollKeys.isTotalRow(row)) {
                    continue;
                }
                try {
                    row.checkCellCount();
                    batch.add(isExport ? parseExportRow(row, comparedColumns) : parseOtherRow(row, isPayroll));
                } catch (InvalidRowException error) {
                    throw input.createError(
                            "row %d: %s Nothing was changed.".formatted(row.number(), error.getMessage()));
                }
                if (batch.size() == batchSize) {
                    consumer.accept(batch);
                    batch = new ArrayList<>();
                }
            }
            if (isExport && !hasTrailer && !allowsPartialExport) {
                throw createPartialExportError(input);
            }
            consumer.accept(batch);
        }
    }

    private static Row parseExportRow(CsvInput.Row row, List<String> comparedColumns) throws InvalidRowException {
        String key = KeyColumn.readKey(row);
        return new Row(
                key,
                row.getCell("version").isEmpty() ? ResolutionFile.CURRENT_VERSION : ResolutionFile.parseVersion(row),
                key,
                PayoutCells.readCells(row, comparedColumns));
    }

    /** The cell may come from a payroll file, or from an export or a report, where a leading apostrophe is not part of the key. */
    private static Row parseOtherRow(CsvInput.Row row, boolean isPayroll) {
        String payrollKey = PayrollKeys.readKey(row);
        String exportKey = KeyColumn.readKey(row);
        return isPayroll
                ? new Row(payrollKey, ResolutionFile.CURRENT_VERSION, exportKey, PayoutCells.NONE)
                : new Row(exportKey, ResolutionFile.CURRENT_VERSION, payrollKey, PayoutCells.NONE);
    }

    static CommandException createPartialExportError(CsvInput input) {
        return input.createError(
                "the export lacks its closing rows, such as #count, so it may be cut off. Export it again, or pass --allow-partial-export if you removed rows on purpose. Nothing was changed.");
    }
}
