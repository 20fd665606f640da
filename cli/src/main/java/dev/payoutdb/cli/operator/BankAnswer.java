package dev.payoutdb.cli.operator;

import com.google.common.base.CharMatcher;
import dev.payoutdb.cli.pay.AmountComparison;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Resolution;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Currency;
import java.util.Locale;
import java.util.Optional;

/**
 * One answer of a resolution file, and what its row says about the payout. Each text is empty if the row lacks it.
 *
 * @param exportedState the cell {@code state} of an export whose row {@code --as} answers
 * @param rowHash equal for rows with equal cells
 */
record BankAnswer(
        Resolution resolution,
        String amount,
        String currency,
        String accountNumber,
        String exportedState,
        int rowHash) {
    static final SpillFile.Codec<BankAnswer> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, BankAnswer answer) throws IOException {
            ResolutionFile.CODEC.write(output, answer.resolution());
            output.writeUTF(answer.amount());
            output.writeUTF(answer.currency());
            output.writeUTF(answer.accountNumber());
            output.writeUTF(answer.exportedState());
            output.writeInt(answer.rowHash());
        }

        @Override
        public BankAnswer read(DataInput input) throws IOException {
            return new BankAnswer(
                    ResolutionFile.CODEC.read(input),
                    input.readUTF(),
                    input.readUTF(),
                    input.readUTF(),
                    input.readUTF(),
                    input.readInt());
        }
    };

    private static final CharMatcher SEPARATORS = CharMatcher.whitespace().or(CharMatcher.anyOf("-./'"));
    private static final CharMatcher MASK = CharMatcher.anyOf("*X#•");

    /** Returns why the row is not about {@code payout}. */
    Optional<String> findMismatch(Payout payout) {
        if (!currency.isEmpty() && !currency.equalsIgnoreCase(payout.currency())) {
            return describeMismatch("currency", currency, payout.currency());
        }
        // A bank's statement shows a payment as a debit.
        String unsignedAmount = CharMatcher.anyOf("'-−").trimLeadingFrom(amount);
        if (!amount.isEmpty()
                && !AmountComparison.matchesAmount(
                        unsignedAmount, payout.amountMinor(), Currency.getInstance(payout.currency()))) {
            return describeMismatch("amount", amount, Text.formatAmount(payout.amountMinor(), payout.currency()));
        }
        Destination destination = payout.destination();
        if (destination != null && !matchesVisibleSuffix(accountNumber, destination.accountNumber())) {
            return describeMismatch("account_number", accountNumber, destination.accountNumber());
        }
        if (!exportedState.isEmpty()
                && resolution.expectedVersion() == payout.version()
                && !exportedState.equals(payout.state().toString())) {
            return describeMismatch("state", exportedState, payout.state().toString());
        }
        return Optional.empty();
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

    private static Optional<String> describeMismatch(String column, String cell, String storedValue) {
        return Optional.of(
                "The file has %1$s \"%2$s\", but the payout has %3$s. Ask the bank which payment its answer is about. If that column means something else, pass --ignore-column %1$s."
                        .formatted(column, cell, storedValue));
    }
}
