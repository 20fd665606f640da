package dev.payoutdb.cli.operator;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.pay.AmountComparison;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What a file's row says about the payout that its key names. Each text is empty if the row lacks it. */
record PayoutCells(String amount, String currency, String accountNumber) {
    static final List<String> COLUMNS = List.of("amount", "currency", "account_number");
    static final PayoutCells NONE = new PayoutCells("", "", "");

    private static final int MAX_CELL_LENGTH = 100;
    private static final CharMatcher SEPARATORS = CharMatcher.whitespace().or(CharMatcher.anyOf("-./'"));
    private static final CharMatcher MASK = CharMatcher.anyOf("*X#•");

    record Mismatch(String column, String cell, String storedValue) {
        String describe() {
            return "The file has %1$s \"%2$s\", but the payout has %3$s.".formatted(column, cell, storedValue);
        }
    }

    /** @param comparedColumns those of {@link #COLUMNS} that are not ignored */
    static PayoutCells readCells(CsvInput.Row row, List<String> comparedColumns) {
        UnaryOperator<String> readCell = column ->
                comparedColumns.contains(column) ? Ascii.truncate(row.getCell(column), MAX_CELL_LENGTH, "") : "";
        return new PayoutCells(readCell.apply("amount"), readCell.apply("currency"), readCell.apply("account_number"));
    }

    static PayoutCells readFrom(DataInput input) throws IOException {
        return new PayoutCells(input.readUTF(), input.readUTF(), input.readUTF());
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeUTF(amount);
        output.writeUTF(currency);
        output.writeUTF(accountNumber);
    }

    /** Returns why the row is not about {@code payout}. */
    Optional<Mismatch> findMismatch(Payout payout) {
        if (!currency.isEmpty() && !currency.equalsIgnoreCase(payout.currency())) {
            return Optional.of(new Mismatch("currency", currency, payout.currency()));
        }
        // A bank's statement shows a payment as a debit.
        String unsignedAmount = CharMatcher.anyOf("'-−").trimLeadingFrom(amount);
        if (!amount.isEmpty()
                && !AmountComparison.matchesAmount(
                        unsignedAmount, payout.amountMinor(), Currency.getInstance(payout.currency()))) {
            return Optional.of(
                    new Mismatch("amount", amount, Text.formatAmount(payout.amountMinor(), payout.currency())));
        }
        Destination destination = payout.destination();
        return destination != null && !matchesVisibleSuffix(accountNumber, destination.accountNumber())
                ? Optional.of(new Mismatch("account_number", accountNumber, destination.accountNumber()))
                : Optional.empty();
    }

    /** The API shows only the end of an account number, and a bank may mask it too. */
    private static boolean matchesVisibleSuffix(String first, String second) {
        String firstSuffix = getVisibleSuffix(first);
        String secondSuffix = getVisibleSuffix(second);
        return firstSuffix.endsWith(secondSuffix) || secondSuffix.endsWith(firstSuffix);
    }

    private static String getVisibleSuffix(String accountNumber) {
        String compact = SEPARATORS.removeFrom(accountNumber).toUpperCase(Locale.ROOT);
        return compact.substring(MASK.lastIndexIn(compact) + 1);
    }
}
