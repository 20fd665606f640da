package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.Total;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads {@link Total} rows. Sums have 128 bits, because 2,049 of the largest amounts overflow 64. */
public final class Totals {
    private Totals() {}

    public static BigInteger getAmount(Total total) {
        return BigInteger.valueOf(total.getAmountHigh())
                .shiftLeft(Long.SIZE)
                .add(new BigInteger(Long.toUnsignedString(total.getAmountLow())));
    }

    /** Adds up the totals that share a state, a gap status and a currency, and sorts them in that order. */
    public static List<Total> mergeGroups(List<Total> totals) {
        Map<Total, Total> sums = new TreeMap<>(Comparator.comparing(Total::getState)
                .thenComparing(Total::getGapStatus)
                .thenComparing(Total::getCurrency));
        totals.forEach(total -> sums.merge(total, total, Totals::addTotals));
        return List.copyOf(sums.values());
    }

    private static Total addTotals(Total left, Total right) {
        BigInteger amount = getAmount(left).add(getAmount(right));
        return left.toBuilder()
                .setCount(left.getCount() + right.getCount())
                .setAmountLow(amount.longValue())
                .setAmountHigh(amount.shiftRight(Long.SIZE).longValueExact())
                .build();
    }
}
