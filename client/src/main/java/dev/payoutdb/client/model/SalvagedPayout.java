package dev.payoutdb.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A payout that only a returned witness or node had. It is not sent unless a client submits it.
 *
 * @param status {@code payable}, {@code needs_review}, {@code no_destination}, {@code stored} or {@code dismissed}
 */
public record SalvagedPayout(
        String idempotencyKey,
        String accountId,
        long amountMinor,
        String currency,
        @Nullable String holderName,
        @Nullable String payRunId,
        @Nullable String replaces,
        Instant createdAt,
        String source,
        String status) {}
