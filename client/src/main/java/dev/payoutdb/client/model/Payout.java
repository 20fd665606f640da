package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.LocalDate;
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
 * @param cancellationGroup null unless the state is cancelled, or the payout is from the listing of a cancelled pay run
 * @param allowedActions as of this read, because they can change without a new version
 * @param reissueRefusal why a payout that may be replaced may not be reissued
 * @param rejection set if the bank has rejected a request with this payout, and has no receipt for it
 * @param holdReason {@code schedule} or {@code approval} while the payout is held, and otherwise null
 * @param overdue whether the payout is submitted, and the bank has reported no result in time
 * @param settlementDate the bank's text; the expected date while the payout is submitted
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
        @Nullable CancellationGroup cancellationGroup,
        WageStatus wageStatus,
        List<PayoutAction> allowedActions,
        @Nullable String reissueRefusal,
        @Nullable Rejection rejection,
        @Nullable String releaseAt,
        @Nullable LocalDate payDate,
        @Nullable String holdReason,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean overdue,
        @Nullable String traceNumber,
        @Nullable String settlementDate,
        @Nullable List<ChangeNotice> changeNotices) {
    public Payout {
        allowedActions = allowedActions == null ? List.of() : List.copyOf(allowedActions);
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
            @Nullable String currency,
            @Nullable String dishonorCode) {}

    /** The worker's bank asks for other details in later payments. {@code correctedData} is masked if it may have an account number. */
    public record ChangeNotice(
            String receiptId,
            @Nullable String code,
            @Nullable String correctedData) {}

    /**
     * The bank's rejections of requests with this payout.
     *
     * @param error the bank's last reply
     * @param alone whether the last request had no other payout
     * @param nextAttemptAt null while the last rejection is being verified, and once the payout is no longer pending
     */
    public record Rejection(
            String error,
            int count,
            boolean alone,
            Instant firstRejectedAt,
            @Nullable Instant nextAttemptAt) {}

    /** The original commit. */
    public record Commit(int shard, long epoch, long position) {}

    /** The payout's entry in the gap ledgers. */
    public record Gap(List<String> ledgerIds, GapStatus status, List<String> sources) {}

    /** The record of the operator who closed the payout. */
    public record OperatorResolution(
            String actor,
            String reason,
            String bankConfirmation,
            @Nullable PayoutState state) {}
}
