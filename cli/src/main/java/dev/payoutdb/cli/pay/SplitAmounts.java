package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds an amount that an unquoted comma has split. A row that also omits an optional cell has as many cells as the header, so the
 * only signs are a number in the next column that other rows do not have there, and a small amount without the other rows' decimals.
 */
final class SplitAmounts {
    private static final Pattern SPLIT_AMOUNT =
            Pattern.compile("\\D{0,4}([1-9]\\d{0,2},\\d{3}(\\.\\d+)?|[\\d. ]+,\\d\\d?)( ?[\\p{Sc}A-Z]{1,3})?");
    /** Two whole cells seldom have this form, because the first would be a wage of under 100. */
    private static final Pattern SPLIT_THOUSANDS =
            Pattern.compile("\\D{0,4}[1-9]\\d?,\\d{3}(\\.\\d+)?( ?[\\p{Sc}A-Z]{1,3})?");

    private static final Pattern SHORT_NUMBER = Pattern.compile("\\D?(\\d{1,4}|[\\d,. ]*[.,]\\d+)\\D?");
    private static final Pattern DECIMAL_AMOUNT = Pattern.compile(".*\\.\\d\\d?");
    private static final Pattern TEXT_COLUMN =
            Pattern.compile(".*(reference|replaces|note|memo|comment|description|remark|name|account_number).*");

    private final CsvInput input;
    private final String nextColumn;
    private long firstRowNumber;
    private String firstAmount = "";
    private boolean hasOtherRow;
    private boolean isNextColumnNumeric;
    private boolean hasSplitThousands;
    private boolean hasOtherWholeAmount;

    SplitAmounts(CsvInput input) {
        this.input = input;
        List<String> columns = input.getColumns();
        int nextIndex = columns.indexOf("amount") + 1;
        nextColumn = input.getSeparator() == ',' && nextIndex < columns.size() ? columns.get(nextIndex) : "";
    }

    void addRow(CsvInput.Row row) {
        if (nextColumn.isEmpty() || nextColumn.equals("currency")) {
            return;
        }
        String amount = row.getCell("amount") + "," + row.getRawCell(nextColumn).stripTrailing();
        boolean hasDecimals = DECIMAL_AMOUNT.matcher(row.getCell("amount")).matches();
        boolean isSplitThousands = SPLIT_THOUSANDS.matcher(amount).matches();
        hasOtherWholeAmount |= !hasDecimals && !isSplitThousands;
        if (hasDecimals || !SPLIT_AMOUNT.matcher(amount).matches()) {
            hasOtherRow = true;
            isNextColumnNumeric |= SHORT_NUMBER.matcher(row.getCell(nextColumn)).matches();
        } else if (firstRowNumber == 0 || (isSplitThousands && !hasSplitThousands)) {
            hasSplitThousands = isSplitThousands;
            firstRowNumber = row.number();
            firstAmount = amount;
        }
    }

    void verifyFile() {
        boolean isNumberInTextColumn = firstRowNumber > 0
                && !isNextColumnNumeric
                && (hasOtherRow || TEXT_COLUMN.matcher(nextColumn).matches());
        if (isNumberInTextColumn || (hasSplitThousands && !hasOtherWholeAmount)) {
            throw input.createError(
                    "row %d may have the amount %s, which an unquoted comma has split into the columns amount and %s. Put quotes around it, or if the row is right, pass --expect-total. Nothing was sent."
                            .formatted(firstRowNumber, firstAmount, nextColumn));
        }
    }
}
