package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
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
 * @param owed whether the worker still waits for this payout, or for a replacement of it
 * @param submittedBy the name of the credential that first submitted it
 * @param bankReturn set if the bank paid it and the money came back; the state is then declined
 * @param conflict whether a receipt conflicts with the payout, and no operator has reviewed that
 * @param cancellation who stopped the payout or its pay run before it was sent
 * @param cancellationGroup null unless the state is cancelled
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
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replayed,
        boolean owed,
        @Nullable String payRunId,
        @Nullable String submittedBy,
        @Nullable String declineCode,
        @JsonProperty("return") @Nullable BankReturn bankReturn,
        boolean conflict,
        @Nullable List<ConflictingReceipt> conflictingReceipts,
        @Nullable Attribution conflictSettlement,
        @Nullable Attribution cancellation,
        @Nullable Attribution writeOff,
        @Nullable CancellationGroup cancellationGroup) {
    /** Creates a payout that is in no pay run, and has no return, conflict or cancellation. */
    public Payout(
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
            boolean replayed) {
        this(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                replacedBy,
                state,
                version,
                receiptId,
                createdAt,
                updatedAt,
                commit,
                location,
                gap,
                resolution,
                lateReceipt,
                replayed,
                state != PayoutState.PAID && replacedBy == null,
                null,
                null,
                null,
                null,
                false,
                null,
                null,
                null,
                null,
                null);
    }

    /** The bank's record that the money came back, with a code such as {@code R02}. */
    public record BankReturn(String receiptId, @Nullable String code, Instant recordedAt) {}

    /** A receipt with this payout's key that has other content, is unreadable, or is a second one. */
    public record ConflictingReceipt(
            String receiptId,
            String explanation,
            boolean declined,
            boolean reversed,
            @Nullable Long amountMinor,
            @Nullable String currency) {}

    /** The original commit. */
    public record Commit(int shard, long epoch, long position) {}

    /** The payout's entry in the gap ledgers. */
    public record Gap(List<String> ledgerIds, GapStatus status, List<String> sources) {}

    /** The record of the operator who closed the payout. */
    public record OperatorResolution(
            String actor,
            String reason,
            String bankConfirmation,
            @Nullable PayoutState state) {
        public OperatorResolution(String actor, String reason, String bankConfirmation) {
            this(actor, reason, bankConfirmation, null);
        }
    }
}
