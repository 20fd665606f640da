package dev.payoutdb.cli.csv;

import java.util.List;

/** The columns that a command reads unless {@code --ignore-column} names them. */
public final class OptionalColumns {
    private OptionalColumns() {}

    public static List<String> removeIgnored(List<String> columns, CsvOptions options) {
        List<String> ignoredColumns =
                options.ignoredHeaders.stream().map(CsvInput::normalizeColumn).toList();
        return columns.stream()
                .filter(column -> !ignoredColumns.contains(column))
                .toList();
    }
}
