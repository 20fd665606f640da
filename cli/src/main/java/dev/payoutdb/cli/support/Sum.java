package dev.payoutdb.cli.support;

import java.math.BigInteger;

/** A count of payouts and their exact sum. It is not thread-safe. */
public final class Sum {
    private long count;
    private BigInteger amountMinor = BigInteger.ZERO;

    public void add(long addedAmountMinor) {
        add(1, BigInteger.valueOf(addedAmountMinor));
    }

    public void add(long addedCount, BigInteger addedAmountMinor) {
        count += addedCount;
        amountMinor = amountMinor.add(addedAmountMinor);
    }

    public long getCount() {
        return count;
    }

    public BigInteger getAmountMinor() {
        return amountMinor;
    }
}
