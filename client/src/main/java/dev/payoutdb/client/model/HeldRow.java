package dev.payoutdb.client.model;

import org.jspecify.annotations.Nullable;

/**
 * A row that an approval of its pay run covers, whether or not it is submitted yet.
 *
 * @param accountNumber masked, except for its last four characters
 */
public record HeldRow(
        String idempotencyKey,
        String accountId,
        @Nullable String split,
        long amountMinor,
        String currency,
        String accountNumber,
        @Nullable String replaces) {}
