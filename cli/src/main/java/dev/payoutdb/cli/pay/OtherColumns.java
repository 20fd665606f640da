package dev.payoutdb.cli.pay;

import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns that are no part of a payout. Any of them may say that its row must not be paid, so each must be empty, descriptive, or
 * named by {@code --ignore-column} or {@code --require-value}.
 */
final class OtherColumns {
    /** These describe the worker, and have no room for an instruction. docs/cli.md lists them. */
    private static final Set<String> DESCRIPTIVE_COLUMNS = Set.of(
            "department",
            "division",
            "team",
            "cost_center",
            "cost_centre",
            "job_title",
            "first_name",
            "last_name",
            "email",
            "bank_name");

    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    private final CsvInput input;
    private final SetMultimap<String, String> requiredValues = LinkedHashMultimap.create();
    private final List<String> descriptiveColumns = new ArrayList<>();
    private final List<String> unknownColumns = new ArrayList<>();

    /** The first row with a value in each of {@link #unknownColumns}. */
    private final Map<String, CsvInput.Row> firstFilledRows = new LinkedHashMap<>();

    OtherColumns(CsvInput input, PayrollOptions options, List<String> usedColumns) {
        this.input = input;
        for (String option : options.requiredValues) {
            int index = option.indexOf('=');
            String column = index < 0 ? "" : input.resolveHeader(option.substring(0, index));
            if (column.isEmpty() || !input.getColumns().contains(column)) {
                throw input.createError(
                        "--require-value is %s, and must be HEADER=VALUE with a header of the file".formatted(option));
            }
            requiredValues.put(column, option.substring(index + 1).strip());
        }
        for (String column : input.listUnusedColumns(usedColumns)) {
            if (!requiredValues.containsKey(column)) {
                (DESCRIPTIVE_COLUMNS.contains(column) || input.isReplaced(column) ? descriptiveColumns : unknownColumns)
                        .add(column);
            }
        }
    }

    /** Returns the columns that no option names. */
    List<String> listUnnamedColumns() {
        return Stream.concat(descriptiveColumns.stream(), unknownColumns.stream())
                .toList();
    }

    /** Returns whether the cells of {@code column} can make a row invalid. */
    boolean isChecked(String column) {
        return requiredValues.containsKey(column) || unknownColumns.contains(column);
    }

    /** Checks the required values. It is thread-safe. */
    void checkRow(CsvInput.Row row) throws InvalidRowException {
        for (String column : requiredValues.keySet()) {
            String cell = row.getCell(column);
            if (requiredValues.get(column).stream().noneMatch(cell::equalsIgnoreCase)) {
                throw new InvalidRowException(
                        "the column %s has \"%.40s\", and --require-value demands \"%s\". Correct or remove the row."
                                .formatted(
                                        input.getHeaderText(column),
                                        cell,
                                        String.join("\" or \"", requiredValues.get(column))));
            }
        }
        // Only a data frame's index needs no header.
        for (int index = 0; row.columns().get(index).isEmpty(); index++) {
            if (!DIGITS.matchesAllOf(row.cells().get(index).strip())) {
                throw new InvalidRowException(
                        "has text in column %d, which has no header. Give it one.".formatted(index + 1));
            }
        }
    }

    /** Takes the file's next row, other than a total. A row whose cells may be shifted says nothing about the columns. */
    void addRow(CsvInput.Row row) {
        for (String column : unknownColumns) {
            if (row.cells().size() <= row.columns().size()
                    && !row.getCell(column).isEmpty()) {
                firstFilledRows.putIfAbsent(column, row);
            }
        }
    }

    /** Throws if an unknown column has a value. */
    void verifyFile() {
        if (firstFilledRows.isEmpty()) {
            return;
        }
        String columns = firstFilledRows.entrySet().stream()
                .map(entry -> "\"%s\" (row %d)"
                        .formatted(
                                input.getHeaderText(entry.getKey()),
                                entry.getValue().number()))
                .collect(Collectors.joining(", "));
        throw input.createError(
                "these columns are not understood, and may say that a row must not be paid: %s. Every row is paid at once, by transfer. Map a column with --column NAME=HEADER, or state the value that permits payment with --require-value HEADER=VALUE. If they have no bearing on the payment, pass %s. Nothing was sent."
                        .formatted(
                                columns,
                                ShellWords.formatOptions(
                                        "--ignore-column",
                                        firstFilledRows.keySet().stream()
                                                .map(column -> input.getHeaderText(column)
                                                        .strip())
                                                .toList())));
    }
}
