package dev.payoutdb.cli.pay;

import com.google.common.base.Verify;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Text;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that a file is whole, from its total rows, {@code --expect-count}, {@code --expect-total} and the form of its last cell. */
final class ControlTotals {
    private static final int MAX_TOTAL_ROWS = 1_000;
    private static final Pattern TOTAL_LABEL =
            Pattern.compile("(?i)((grand|control) )?(totals?|sum|summe|gesamt)( ([a-z]{3}))?:?");
    private static final Pattern TOTAL_OPTION =
            Pattern.compile("(?:([A-Za-z]{3})[=: ]?)?(.*?) ?([A-Za-z]{3})?", Pattern.DOTALL);

    /** The columns in which a prefix of the right value would pay another amount, account or key. */
    private static final Set<String> TRUNCATION_COLUMNS =
            Set.of("amount", "account_number", "routing_number", "account_id", "idempotency_key");

    /** {@code currency} is empty if the source does not name one. */
    private record ExpectedTotal(String source, String currency, String amount) {}

    private final CsvInput input;
    private final PayrollOptions options;
    private final String lastColumn;
    private final List<ExpectedTotal> totalRows = new ArrayList<>();
    private int minEarlierLength = Integer.MAX_VALUE;
    private int lastLength = Integer.MAX_VALUE;

    ControlTotals(CsvInput input, PayrollOptions options) {
        this.input = input;
        this.options = options;
        lastColumn = input.getColumns().getLast();
    }

    /** Takes the file's next row, and returns whether it is a total instead of a payout. */
    boolean addRow(CsvInput.Row row) {
        if (totalRows.size() < MAX_TOTAL_ROWS && isTotalRow(row)) {
            String currency = row.getCell("currency");
            totalRows.add(new ExpectedTotal(
                    "the total in row " + row.number(), isLabel(currency) ? "" : currency, row.getCell("amount")));
            return true;
        }
        String cell = row.getCell(lastColumn);
        minEarlierLength = Math.min(minEarlierLength, lastLength);
        lastLength = lastColumn.equals("amount") ? countDecimalPlaces(cell) : cell.length();
        return false;
    }

    private static boolean isTotalRow(CsvInput.Row row) {
        return row.getCell("account_number").isEmpty()
                && !row.getCell("amount").isEmpty()
                && row.cells().size() <= row.columns().size()
                && (row.cells().stream().anyMatch(ControlTotals::isLabel)
                        || (row.getCell("account_id") + row.getCell("holder_name") + row.getCell("idempotency_key"))
                                .isEmpty());
    }

    private static boolean isLabel(String cell) {
        return TOTAL_LABEL.matcher(cell.strip()).matches();
    }

    private static int countDecimalPlaces(String amount) {
        int separatorIndex = Math.max(amount.lastIndexOf('.'), amount.lastIndexOf(','));
        return separatorIndex < 0 ? 0 : amount.length() - separatorIndex - 1;
    }

    /** Throws unless every expectation holds. {@code sums} are those of the file's payouts, by currency. */
    void verifyFile(long rowCount, Map<String, Sum> sums) {
        if (options.expectedCount != null && options.expectedCount != rowCount) {
            throw input.createError("--expect-count is %d, but the file has %d payouts. Nothing was sent."
                    .formatted(options.expectedCount, rowCount));
        }
        totalRows.forEach(total ->
                verifyTotal(total, new AmountParser(options.decimalSeparator, input.getSeparator() == ','), sums));
        Set<String> uncheckedCurrencies = new TreeSet<>(sums.keySet());
        for (String option : options.expectedTotals) {
            uncheckedCurrencies.remove(verifyTotal(parseOption(option), new AmountParser(null, true), sums));
        }
        if (!options.expectedTotals.isEmpty() && !uncheckedCurrencies.isEmpty()) {
            throw input.createError("no --expect-total covers the payouts in %s. Nothing was sent."
                    .formatted(String.join(", ", uncheckedCurrencies)));
        }
        if (options.expectedTotals.isEmpty()
                && totalRows.isEmpty()
                && rowCount > 1
                && !input.endsWithLineBreak()
                && TRUNCATION_COLUMNS.contains(lastColumn)
                && lastLength < minEarlierLength) {
            throw input.createError(
                    "the file may be truncated: it ends without a line break, and its last %s has fewer digits than every other. If it is whole, end it with a line break, or pass --expect-total. Nothing was sent."
                            .formatted(lastColumn));
        }
    }

    private static ExpectedTotal parseOption(String option) {
        Matcher parts = TOTAL_OPTION.matcher(option.strip());
        Verify.verify(parts.matches(), "TOTAL_OPTION matches any text");
        String currency = parts.group(1) != null ? parts.group(1) : parts.group(3);
        return new ExpectedTotal("--expect-total", currency == null ? "" : currency, parts.group(2));
    }

    /** Returns the currency of {@code total}. */
    private String verifyTotal(ExpectedTotal total, AmountParser parser, Map<String, Sum> sums) {
        try {
            if (total.currency().isEmpty() && sums.size() > 1) {
                throw new InvalidRowException("it needs a currency, because the file has several");
            }
            Currency currency = RowParser.parseCurrency(
                    total.currency().isEmpty() ? sums.keySet().iterator().next() : total.currency());
            String code = currency.getCurrencyCode();
            long expectedMinor = parser.parseMinorUnits(total.amount(), currency);
            BigInteger actualMinor = sums.getOrDefault(code, new Sum()).getAmountMinor();
            if (!actualMinor.equals(BigInteger.valueOf(expectedMinor))) {
                throw input.createError("%s is %s %s, but the payouts add up to %s. Nothing was sent."
                        .formatted(
                                total.source(),
                                Text.formatAmount(expectedMinor, code),
                                code,
                                Text.formatAmount(actualMinor, code)));
            }
            return code;
        } catch (InvalidRowException error) {
            throw input.createError("%s is invalid: %s".formatted(total.source(), error.getMessage()));
        }
    }
}
