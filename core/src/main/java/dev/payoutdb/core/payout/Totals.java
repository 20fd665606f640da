package dev.payoutdb.core.payout;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Total;
import java.math.BigInteger;
import java.util.List;

/** Arithmetic on {@link Total} rows. Sums have 128 bits, because 2,049 of the largest amounts overflow 64. */
public final class Totals {
    private Totals() {}

    public static BigInteger getAmount(Total total) {
        return BigInteger.valueOf(total.getAmountHigh())
                .shiftLeft(Long.SIZE)
                .add(new BigInteger(Long.toUnsignedString(total.getAmountLow())));
    }

    /**
     * Adds ({@code sign} 1) or removes ({@code sign} -1) one payout in {@code totals}. A group that becomes empty is
     * removed.
     */
    public static void add(
            List<Total> totals, PayoutEvidence payout, PayoutState state, GapStatus gapStatus, int sign) {
        int index = 0;
        while (index < totals.size() && !matches(totals.get(index), payout.getCurrency(), state, gapStatus)) {
            index++;
        }
        Total total = index < totals.size() ? totals.remove(index) : Total.getDefaultInstance();
        long count = total.getCount() + sign;
        checkState(count >= 0, "Removed a payout from the empty total of state=%s", state);
        if (count == 0) {
            return;
        }
        long low = total.getAmountLow() + sign * payout.getAmountMinor();
        boolean wrapped = sign * Long.compareUnsigned(low, total.getAmountLow()) < 0;
        totals.add(
                index,
                Total.newBuilder()
                        .setCurrency(payout.getCurrency())
                        .setState(state)
                        .setGapStatus(gapStatus)
                        .setCount(count)
                        .setAmountLow(low)
                        .setAmountHigh(total.getAmountHigh() + (wrapped ? sign : 0))
                        .build());
    }

    private static boolean matches(Total total, String currency, PayoutState state, GapStatus gapStatus) {
        return total.getState() == state
                && total.getGapStatus() == gapStatus
                && total.getCurrency().equals(currency);
    }
}
