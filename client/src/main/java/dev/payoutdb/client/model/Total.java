package dev.payoutdb.client.model;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The count and the exact sum of the payouts that share a state and a currency.
 *
 * @param status null outside ledgers
 * @param amount {@code amountMinor} in major units
 */
public record Total(
        @Nullable GapStatus status,
        PayoutState state,
        String currency,
        long count,
        BigInteger amountMinor,
        String amount) {}
