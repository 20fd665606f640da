package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored payout.
 *
 * @param destination null while the payout is unresolved
 * @param gap null unless the payout is in a gap ledger
 * @param replayed in the reply to a submission, whether the payout existed before the last attempt
 */
public record Payout(
        String idempotencyKey,
        String accountId,
        long amountMinor,
        String currency,
        @Nullable Destination destination,
        @Nullable String reference,
        @Nullable Map<String, String> metadata,
        @Nullable String replaces,
        @Nullable String replacedBy,
        PayoutState state,
        long version,
        @Nullable String receiptId,
        Instant createdAt,
        Instant updatedAt,
        Commit commit,
        String location,
        @Nullable Gap gap,
        @Nullable OperatorResolution resolution,
        boolean lateReceipt,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replayed) {
    /** The original commit. */
    public record Commit(int shard, long epoch, long position) {}

    /** The payout's entry in the gap ledgers. */
    public record Gap(List<String> ledgerIds, GapStatus status, List<String> sources) {}

    /** The record of the operator who closed the payout. */
    public record OperatorResolution(String actor, String reason, String bankConfirmation) {}
}
