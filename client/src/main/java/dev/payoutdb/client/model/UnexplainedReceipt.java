package dev.payoutdb.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A receipt at the bank that no batch of this cluster explains. The OpenAPI file describes each field. */
public record UnexplainedReceipt(
        int shard,
        long sequence,
        String kind,
        @Nullable String idempotencyKey,
        @Nullable String receiptId,
        @Nullable String result,
        @Nullable String accountId,
        @Nullable Long amountMinor,
        @Nullable String currency,
        @Nullable String invalidReason,
        String source,
        Instant foundAt,
        boolean accepted) {}
