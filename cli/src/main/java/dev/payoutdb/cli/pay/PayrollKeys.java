package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import java.util.List;

/** Reads the keys of a payroll file as {@code pay} does, for the commands that act on its payouts. */
public final class PayrollKeys {
    private PayrollKeys() {}

    public static boolean hasPayrollColumns(List<String> columns) {
        return columns.containsAll(RowParser.REQUIRED_COLUMNS);
    }

    public static String readKey(CsvInput.Row row) {
        return IdentifierCells.removeTextFormula(row.getCell("idempotency_key"));
    }

    /** A row with both a key and an account ID is a payout, even if it has no account_number and its holder_name is Sum. */
    public static boolean isTotalRow(CsvInput.Row row) {
        return ControlTotals.isTotalRow(row)
                && (isEmptyOrLabel(row.getCell("idempotency_key")) || isEmptyOrLabel(row.getCell("account_id")));
    }

    private static boolean isEmptyOrLabel(String cell) {
        return cell.isEmpty() || ControlTotals.isLabel(cell);
    }
}
