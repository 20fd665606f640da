package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Verify;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.BankScheme;
import dev.payoutdb.core.payout.DestinationRules;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a file is whole and has only payouts, from its total rows, {@code --expect-count} and {@code --expect-total}. A file
 * is refused if it looks cut off, and one without a total also if a row looks like a total or has a split amount.
 */
final class ControlTotals {
    private static final int MAX_TOTAL_ROWS = 1_000;
    private static final Pattern TOTAL_LABEL =
            Pattern.compile("(?i)((grand|control) )?(totals?|sum|summe|gesamt)( ([a-z]{3}))?:?");
    private static final Pattern TOTAL_WORD =
            Pattern.compile("(?i)(.*\\s)?(grand|sub)?[-_]?(totals?|summe|gesamt)([\\s:].*)?|sum");
    private static final Pattern TOTAL_OPTION =
            Pattern.compile("(?:([A-Za-z]{3})[=: ]?)?(.*?) ?([A-Za-z]{3})?", Pattern.DOTALL);

    private static final Set<String> BANK_NUMBER_COLUMNS = Set.of("account_number", "routing_number");

    private static final Set<String> TEXT_COLUMNS = Set.of("account_id", "replaces", "holder_name", "reference");

    /** With fewer rows, one wage is too often the sum of the others. */
    private static final int MIN_SUMMED_ROW_COUNT = 3;

    /** What the payouts of one currency have shown so far. */
    private static final class CurrencyRows {
        final Sum sum = new Sum();
        long largestRowNumber;
        long largestAmountMinor;
        /** The first row whose amount is the sum of those before it, or 0. */
        long sumRowNumber;
    }

    /** {@code currency} is empty if the source does not name one. */
    private record ExpectedTotal(String source, String currency, String amount) {}

    private final CsvInput input;
    private final PayrollOptions options;
    private final List<String> keyColumns;
    private final OtherColumns otherColumns;
    private final SplitAmounts splitAmounts;
    private final List<ExpectedTotal> totalRows = new ArrayList<>();
    private final Map<String, CurrencyRows> rowsByCurrency = new TreeMap<>();
    private long lastRowNumber;
    private CsvInput.@Nullable Row lastPayoutRow;
    private @Nullable PayoutRequest lastPayout;

    ControlTotals(CsvInput input, PayrollOptions options, List<String> keyColumns, OtherColumns otherColumns) {
        this.input = input;
        this.options = options;
        this.keyColumns = keyColumns;
        this.otherColumns = otherColumns;
        splitAmounts = new SplitAmounts(input);
    }

    /** Takes the file's next row, and returns whether it is a total instead of a payout. */
    boolean addRow(CsvInput.Row row) {
        lastRowNumber = row.number();
        if (totalRows.size() < MAX_TOTAL_ROWS && isTotalRow(row)) {
            String currency = row.getCell("currency");
            totalRows.add(new ExpectedTotal(
                    "the total in row " + row.number(), isLabel(currency) ? "" : currency, row.getCell("amount")));
            return true;
        }
        return false;
    }

    /** Takes the file's next valid payout. */
    void addPayout(CsvInput.Row row, PayoutRequest request) {
        splitAmounts.addRow(row);
        CurrencyRows rows = rowsByCurrency.computeIfAbsent(request.currency(), _ -> new CurrencyRows());
        if (request.amountMinor() > rows.largestAmountMinor) {
            rows.largestRowNumber = row.number();
            rows.largestAmountMinor = request.amountMinor();
        }
        boolean isFilledDown = lastPayout != null && lastPayout.destination().equals(request.destination());
        if (rows.sumRowNumber == 0
                && rows.sum.getCount() >= MIN_SUMMED_ROW_COUNT - (isFilledDown ? 1 : 0)
                && rows.sum.getAmountMinor().equals(BigInteger.valueOf(request.amountMinor()))) {
            rows.sumRowNumber = row.number();
        }
        rows.sum.add(request.amountMinor());
        lastPayoutRow = row;
        lastPayout = request;
    }

    /** Returns whether a cell that identifies the worker of {@code row} calls it a total. */
    static boolean hasTotalLabel(CsvInput.Row row) {
        String holderName = row.getCell("holder_name");
        return TOTAL_WORD.matcher(row.getCell("account_id")).matches()
                || isLabel(row.getCell("idempotency_key"))
                // Sum is also a surname.
                || (isLabel(holderName) && !holderName.toLowerCase(Locale.ROOT).startsWith("sum"));
    }

    static boolean isTotalRow(CsvInput.Row row) {
        return row.getCell("account_number").isEmpty()
                && !row.getCell("amount").isEmpty()
                && row.cells().size() <= row.columns().size()
                && (row.cells().stream().anyMatch(ControlTotals::isLabel)
                        || (row.getCell("account_id") + row.getCell("holder_name") + row.getCell("idempotency_key"))
                                .isEmpty());
    }

    static boolean isLabel(String cell) {
        return TOTAL_LABEL.matcher(cell.strip()).matches();
    }

    /** Counts digits instead of looking for the decimal separator, which a group separator may resemble. */
    private static boolean hasAllDecimals(String cell, long amountMinor) {
        return CharMatcher.is('0')
                        .trimLeadingFrom(CharMatcher.inRange('0', '9').retainFrom(cell))
                        .length()
                >= Long.toString(amountMinor).length();
    }

    /**
     * Throws unless every expectation holds. {@code sums} are those of the file's payouts, by currency. Returns the control
     * total, or null if neither a count nor totals cover the whole file.
     */
    @Nullable
    ControlTotal verifyFile(long rowCount, Map<String, Sum> sums) {
        if (options.expectedCount != null && options.expectedCount != rowCount) {
            throw input.createError("--expect-count is %d, but the file has %d payouts. Nothing was sent."
                    .formatted(options.expectedCount, rowCount));
        }
        Set<String> unverifiedCurrencies = new TreeSet<>(sums.keySet());
        for (ExpectedTotal total : totalRows) {
            unverifiedCurrencies.remove(
                    verifyTotal(total, new AmountParser(options.decimalSeparator, input.getSeparator() == ','), sums));
        }
        Set<String> uncheckedCurrencies = new TreeSet<>(sums.keySet());
        for (String option : options.expectedTotals) {
            uncheckedCurrencies.remove(verifyTotal(parseOption(option), new AmountParser(null, true), sums));
        }
        if (!options.expectedTotals.isEmpty() && !uncheckedCurrencies.isEmpty()) {
            throw input.createError("no --expect-total covers the payouts in %s. Nothing was sent."
                    .formatted(String.join(", ", uncheckedCurrencies)));
        }
        if (options.expectedTotals.isEmpty()) {
            if (!unverifiedCurrencies.isEmpty()) {
                splitAmounts.verifyFile();
            }
            if (options.expectedCount == null) {
                unverifiedCurrencies.forEach(this::checkForUnlabelledTotal);
            }
        }
        if (!options.expectedTotals.isEmpty()) {
            unverifiedCurrencies.clear();
        }
        boolean hasControlTotal = options.expectedCount != null || unverifiedCurrencies.isEmpty();
        checkLastRow(unverifiedCurrencies, hasControlTotal);
        return hasControlTotal
                ? new ControlTotal(options.expectedCount, unverifiedCurrencies.isEmpty() ? listAmounts(sums) : null)
                : null;
    }

    /** A sum that equals a parsed total fits a long. */
    private static List<ControlTotal.Amount> listAmounts(Map<String, Sum> sums) {
        return sums.entrySet().stream()
                .map(sum -> new ControlTotal.Amount(
                        sum.getKey(), sum.getValue().getAmountMinor().longValueExact()))
                .toList();
    }

    private void checkForUnlabelledTotal(String currency) {
        CurrencyRows rows = requireNonNull(rowsByCurrency.get(currency));
        boolean isLargestRowSum = rows.sum.getCount() > MIN_SUMMED_ROW_COUNT
                && rows.sum.getAmountMinor().equals(BigInteger.valueOf(2 * rows.largestAmountMinor));
        if (isLargestRowSum || rows.sumRowNumber > 0) {
            throw input.createError(
                    "row %d may be a total: its amount is the sum of other %s payouts. Delete the row, or if it is a wage, pass --expect-count or --expect-total. Nothing was sent."
                            .formatted(isLargestRowSum ? rows.largestRowNumber : rows.sumRowNumber, currency));
        }
    }

    /**
     * A last row without a line break needs proof of two things: that no row follows it, which is a control total, and that its
     * last cell is whole.
     */
    private void checkLastRow(Set<String> unverifiedCurrencies, boolean hasControlTotal) {
        CsvInput.Row row = requireNonNull(lastPayoutRow);
        PayoutRequest request = requireNonNull(lastPayout);
        char lastCharacter = input.getLastCharacter();
        if (lastCharacter == '\n' || lastCharacter == '\r' || row.number() != lastRowNumber) {
            return;
        }
        String column = row.columns().get(row.cells().size() - 1);
        boolean mayBeCut;
        if (column.equals("amount")) {
            mayBeCut =
                    unverifiedCurrencies.contains(request.currency()) && mayBeCutAmount(row.getCell(column), request);
        } else if (BANK_NUMBER_COLUMNS.contains(column)) {
            mayBeCut = !isWholeBankNumber(column, request.destination());
        } else {
            mayBeCut = TEXT_COLUMNS.contains(column) || keyColumns.contains(column) || otherColumns.isChecked(column);
        }
        mayBeCut &= lastCharacter != '"';
        if (mayBeCut || !hasControlTotal) {
            throw input.createError(
                    "the file may be truncated: it ends without a line break, in the %s of row %d. If it is whole, end it with a line break%s. Nothing was sent."
                            .formatted(
                                    column.isEmpty() ? "last cell" : column,
                                    row.number(),
                                    !mayBeCut || column.equals("amount") ? ", or pass --expect-total" : ""));
        }
    }

    /** Only a format with a fixed length and check digits proves that a number is whole. An IBAN needs no routing number. */
    private static boolean isWholeBankNumber(String column, Destination destination) {
        return DestinationRules.hasIbanPrefix(destination.accountNumber())
                || BankScheme.MX.isAccountNumber(destination.accountNumber())
                || (column.equals("routing_number") && BankScheme.US.isRoutingNumber(destination.routingNumber()));
    }

    /** Only a currency symbol or the last of its decimals proves that an amount is whole. */
    private static boolean mayBeCutAmount(String cell, PayoutRequest request) {
        int fractionDigitCount = Currency.getInstance(request.currency()).getDefaultFractionDigits();
        return !Character.isLetter(cell.charAt(cell.length() - 1))
                && Character.getType(cell.charAt(cell.length() - 1)) != Character.CURRENCY_SYMBOL
                && (fractionDigitCount == 0 || !hasAllDecimals(cell, request.amountMinor()));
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
