package dev.payoutdb.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator action in a shard's log. */
public record OperatorAction(
        int shard,
        long position,
        Instant recordedAt,
        String action,
        String actor,
        String reason,
        @Nullable String ledgerId,
        @Nullable String idempotencyKey,
        @Nullable PayoutState state,
        @Nullable String bankConfirmation,
        @Nullable List<String> withholdKeys,
        @Nullable List<String> releaseAccounts,
        @Nullable String payRunId) {}
