package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the keys of an export, or of any other CSV file with the column {@code idempotency_key}. */
final class KeyFile {
    /** {@code version} is {@link ResolutionFile#CURRENT_VERSION} unless the file is an export. */
    record Row(String idempotencyKey, long version) {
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
            boolean hasTrailer = false;
            List<Row> batch = new ArrayList<>();
            for (CsvInput.Row row = input.readRow(); row != null; row = input.readRow()) {
                if (KeyColumn.isExportTrailer(row)) {
                    hasTrailer = true;
                    continue;
                }
                try {
                    row.checkCellCount();
                    batch.add(new Row(
                            KeyColumn.readKey(row),
                            isExport && !row.getCell("version").isEmpty()
                                    ? ResolutionFile.parseVersion(row)
                                    : ResolutionFile.CURRENT_VERSION));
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

    static CommandException createPartialExportError(CsvInput input) {
        return input.createError(
                "the export lacks its closing rows, such as #count, so it may be cut off. Export it again, or pass --allow-partial-export if you removed rows on purpose. Nothing was changed.");
    }
}
