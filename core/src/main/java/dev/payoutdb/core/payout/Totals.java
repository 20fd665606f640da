package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.Total;
import java.math.BigInteger;

/** Reads {@link Total} rows. Sums have 128 bits, because 2,049 of the largest amounts overflow 64. */
public final class Totals {
    private Totals() {}

    public static BigInteger getAmount(Total total) {
        return BigInteger.valueOf(total.getAmountHigh())
                .shiftLeft(Long.SIZE)
                .add(new BigInteger(Long.toUnsignedString(total.getAmountLow())));
    }
}
