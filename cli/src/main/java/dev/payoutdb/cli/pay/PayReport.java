package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.PayoutRequest;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints the result of {@code pay}, as tables or as JSON. */
record PayReport(Payroll payroll, RowProblems problems, Terminal terminal, boolean isDryRun, boolean json) {
    record ResultTotal(String result, String currency, long count, BigInteger amountMinor, String amount) {}

    record Report(
            boolean dryRun,
            long rowCount,
            Map<String, Long> counts,
            List<ResultTotal> totals,
            List<String> ignoredColumns,
            long problemCount,
            List<RowProblems.RowProblem> problems,
            List<PreviewRow> firstRows,
            @Nullable String confirmation) {}

    /** A row of a dry run. {@code accountNumber} is masked. */
    record PreviewRow(
            long row, String idempotencyKey, String amount, String currency, String holderName, String accountNumber) {}

    private static PreviewRow createPreview(PayrollRow row) {
        PayoutRequest request = row.request();
        String accountNumber = request.destination().accountNumber();
        return new PreviewRow(
                row.rowNumber(),
                request.idempotencyKey(),
                Text.toMajorUnits(BigInteger.valueOf(request.amountMinor()), request.currency())
                        .toPlainString(),
                request.currency(),
                request.destination().holderName(),
                "****" + (accountNumber.length() > 4 ? accountNumber.substring(accountNumber.length() - 4) : ""));
    }

    void print(Map<String, Map<String, Sum>> sumsByResult, List<PayrollRow> firstRows) {
        printReport(sumsByResult, firstRows, null);
    }

    /** Prints the findings of a refused file. */
    void printRefusal(@Nullable String confirmation) {
        printReport(Map.of(), List.of(), confirmation);
    }

    private void printReport(
            Map<String, Map<String, Sum>> sumsByResult, List<PayrollRow> firstRows, @Nullable String confirmation) {
        List<PreviewRow> preview =
                firstRows.stream().map(PayReport::createPreview).toList();
        Map<String, Long> counts = new LinkedHashMap<>();
        List<ResultTotal> totals = new ArrayList<>();
        sumsByResult.forEach((result, sums) -> {
            counts.put(result, sums.values().stream().mapToLong(Sum::getCount).sum());
            sums.forEach((currency, sum) -> totals.add(new ResultTotal(
                    result,
                    currency,
                    sum.getCount(),
                    sum.getAmountMinor(),
                    Text.toMajorUnits(sum.getAmountMinor(), currency).toPlainString())));
        });
        if (json) {
            terminal.printJson(new Report(
                    isDryRun,
                    payroll.getRowCount(),
                    counts,
                    totals,
                    payroll.getIgnoredColumns(),
                    problems.getCount(),
                    problems.getFirstProblems(),
                    preview,
                    confirmation));
            return;
        }
        for (RowProblems.RowProblem problem : problems.getFirstProblems()) {
            terminal.printNote("row %d: %s%s"
                    .formatted(
                            problem.row(),
                            problem.result().equals("invalid")
                                    ? ""
                                    : "%s, key %s: ".formatted(problem.result(), problem.idempotencyKey()),
                            problem.cause()));
        }
        long omittedCount = problems.getCount() - problems.getFirstProblems().size();
        if (omittedCount > 0) {
            terminal.printNote(
                    "%s more are not shown. --report F lists all.".formatted(Text.formatCount(omittedCount)));
        }
        if (!preview.isEmpty()) {
            Table table = new Table(">ROW", "KEY", ">AMOUNT", "CURRENCY", "HOLDER", "ACCOUNT");
            preview.forEach(row -> table.addRow(
                    row.row(),
                    row.idempotencyKey(),
                    row.amount(),
                    row.currency(),
                    row.holderName(),
                    row.accountNumber()));
            terminal.printTable(table);
            terminal.printLine(payroll.getRowCount() > preview.size() ? "..." : "");
        }
        if (!totals.isEmpty()) {
            Table table = new Table("RESULT", ">ROWS", ">AMOUNT", "CURRENCY");
            totals.forEach(total -> table.addRow(
                    total.result(),
                    Text.formatCount(total.count()),
                    Text.formatAmount(total.amountMinor(), total.currency()),
                    total.currency()));
            terminal.printTable(table);
            terminal.printLine(Text.formatCount(payroll.getRowCount()) + " rows: "
                    + counts.entrySet().stream()
                            .filter(count ->
                                    count.getValue() > 0 || !count.getKey().matches("unknown|unsent"))
                            .map(count -> Text.formatCount(count.getValue()) + " " + count.getKey())
                            .collect(Collectors.joining(", ")));
        }
    }
}
