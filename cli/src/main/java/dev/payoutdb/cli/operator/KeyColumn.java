package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.core.text.CsvCells;
import java.util.List;

/** Reads the {@code idempotency_key} column of an export, or of any other CSV file. */
final class KeyColumn {
    static final String NAME = "idempotency_key";

    private KeyColumn() {}

    static boolean isExportTrailer(CsvInput.Row row) {
        return row.getRawCell(NAME).startsWith(CsvCells.TRAILER_PREFIX)
                && isOfExport(row)
                && row.getCell("version").isEmpty();
    }

    /** Returns whether the header has the columns that only an export has together. */
    static boolean hasExportColumns(List<String> columns) {
        return columns.containsAll(List.of("version", "shard", "resolve_as"));
    }

    /** An export keeps a stored key's spaces. In any other file they are padding. */
    static String readKey(CsvInput.Row row) {
        return CsvCells.removeTextMarker(isOfExport(row) ? row.getRawCell(NAME) : row.getCell(NAME));
    }

    static boolean isOfExport(CsvInput.Row row) {
        return row.columns().contains("version");
    }
}
