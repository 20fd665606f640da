package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.InvalidRowException;
import java.util.Arrays;
import java.util.Currency;

/** Compares a cell of unknown notation with a known amount. */
public final class AmountComparison {
    private AmountComparison() {}

    /** Returns whether {@code cell} is {@code amountMinor} with either decimal separator. */
    public static boolean matchesAmount(String cell, long amountMinor, Currency currency) {
        return Arrays.stream(AmountParser.DecimalSeparator.values()).anyMatch(separator -> {
            try {
                return new AmountParser(separator, false).parseMinorUnits(cell, currency) == amountMinor;
            } catch (InvalidRowException _) {
                return false;
            }
        });
    }
}
