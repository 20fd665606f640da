package dev.payoutdb.client.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An order to pay. Store {@code idempotencyKey}, or derive it from stored data, before the first submission.
 *
 * @param amountMinor the amount in the currency's minor unit, such as cents
 * @param replaces the key of a cancelled, declined or returned payout of the same account
 * @param payRunId the pay run, which the key's first submission decides
 * @param split what tells apart the payouts of one account in one pay run, such as {@code savings}
 * @param releaseAt when it may be sent, in ISO 8601. A time without an offset is in the employer's time zone.
 * @param payDate the banking day at whose start it may be sent
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PayoutRequest(
        String idempotencyKey,
        String accountId,
        long amountMinor,
        String currency,
        Destination destination,
        @Nullable String reference,
        @Nullable Map<String, String> metadata,
        @Nullable String replaces,
        @Nullable String payRunId,
        @Nullable String split,
        @Nullable String releaseAt,
        @Nullable LocalDate payDate) {
    public PayoutRequest {
        requireNonNull(idempotencyKey, "idempotencyKey is null");
        metadata = metadata == null ? null : Map.copyOf(metadata);
    }

    public PayoutRequest(
            String idempotencyKey, String accountId, long amountMinor, String currency, Destination destination) {
        this(idempotencyKey, accountId, amountMinor, currency, destination, null, null, null);
    }

    /** Creates a request in no pay run. */
    public PayoutRequest(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            Destination destination,
            @Nullable String reference,
            @Nullable Map<String, String> metadata,
            @Nullable String replaces) {
        this(idempotencyKey, accountId, amountMinor, currency, destination, reference, metadata, replaces, null);
    }

    /** Creates a request without a split. */
    public PayoutRequest(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            Destination destination,
            @Nullable String reference,
            @Nullable Map<String, String> metadata,
            @Nullable String replaces,
            @Nullable String payRunId) {
        this(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                payRunId,
                null);
    }

    /** Returns this request with {@code mapper} applied to its keys, its account ID and its run ID. */
    public PayoutRequest mapIds(UnaryOperator<String> mapper) {
        return new PayoutRequest(
                mapper.apply(idempotencyKey),
                mapper.apply(accountId),
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces == null ? null : mapper.apply(replaces),
                payRunId == null ? null : mapper.apply(payRunId),
                split,
                releaseAt,
                payDate);
    }

    /** Creates a request that is sent at once. */
    public PayoutRequest(
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            Destination destination,
            @Nullable String reference,
            @Nullable Map<String, String> metadata,
            @Nullable String replaces,
            @Nullable String payRunId,
            @Nullable String split) {
        this(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                payRunId,
                split,
                null,
                null);
    }

    /** All rows of a held pay run must have the same value. */
    public PayoutRequest withReleaseAt(Instant time) {
        return withSchedule(time.toString(), null);
    }

    public PayoutRequest withPayDate(LocalDate date) {
        return withSchedule(null, date);
    }

    /** At most one argument may be non-null. */
    public PayoutRequest withSchedule(@Nullable String newReleaseAt, @Nullable LocalDate newPayDate) {
        return new PayoutRequest(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                payRunId,
                split,
                newReleaseAt,
                newPayDate);
    }

    public PayoutRequest withSplit(@Nullable String newSplit) {
        return new PayoutRequest(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                payRunId,
                newSplit,
                releaseAt,
                payDate);
    }

    public PayoutRequest withPayRunId(@Nullable String newPayRunId) {
        return new PayoutRequest(
                idempotencyKey,
                accountId,
                amountMinor,
                currency,
                destination,
                reference,
                metadata,
                replaces,
                newPayRunId,
                split,
                releaseAt,
                payDate);
    }
}
