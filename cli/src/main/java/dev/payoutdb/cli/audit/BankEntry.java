package dev.payoutdb.cli.audit;

import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptDetails;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Currency;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One arrival at the bank, or the return of its money.
 *
 * @param result {@code SUBMITTED}, {@code PAID} or {@code DECLINED}, which a return has too
 * @param invalidReason empty for a valid entry. An invalid one has only its ID and its key, either of which may be empty.
 * @param isReturn whether the entry says that money came back. The fields that a return does not echo are empty or 0, but see
 *     {@link #UNKNOWN_AMOUNT}.
 * @param receivedAt the bank's text, which may be empty
 * @param returnedReceiptId the receipt whose money came back, or empty
 */
record BankEntry(
        String receiptId,
        String idempotencyKey,
        String accountId,
        long amountMinor,
        String currency,
        PayoutState result,
        String invalidReason,
        boolean isReturn,
        String receivedAt,
        String returnedReceiptId) {
    /** The {@code amountMinor} of a return that lacks {@code amount_minor}, and has another field that may state an amount. */
    static final long UNKNOWN_AMOUNT = -1;

    /** Twice the API's longest identifier, whose characters may be surrogate pairs. */
    private static final int MAX_ID_LENGTH = 510;

    private static final Set<String> CURRENCY_CODES = Currency.getAvailableCurrencies().stream()
            .filter(currency -> currency.getDefaultFractionDigits() >= 0)
            .map(Currency::getCurrencyCode)
            .collect(Collectors.toUnmodifiableSet());

    static BankEntry fromReceipt(Receipt receipt) {
        ReceiptDetails details = receipt.getDetails();
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        boolean hasEcho = receipt.getInvalidReason().isEmpty();
        boolean isReturn = !receipt.getReturnedReceiptId().isEmpty();
        String currency = (hasEcho ? echo.getCurrency() : details.getCurrency()).toUpperCase(Locale.ROOT);
        long amountMinor;
        if (hasEcho || details.hasAmountMinor()) {
            amountMinor = hasEcho ? echo.getAmountMinor() : details.getAmountMinor();
        } else {
            amountMinor = receipt.getLacksAmount() ? 0 : UNKNOWN_AMOUNT;
        }
        if (Math.max(
                        receipt.getReceiptId().length(),
                        receipt.getReturnedReceiptId().length())
                > MAX_ID_LENGTH) {
            return createInvalid(receipt.toBuilder().clearReceiptId().build(), "receipt_id is too long");
        }
        if (!hasEcho && (!isReturn || (details.hasAmountMinor() && amountMinor == 0))) {
            return createInvalid(receipt, receipt.getInvalidReason());
        }
        if (!isReturn && !CURRENCY_CODES.contains(currency)) {
            return createInvalid(receipt, "currency is not an ISO 4217 code with a minor unit");
        }
        return new BankEntry(
                receipt.getReceiptId(),
                receipt.getIdempotencyKey(),
                echo.getAccountId(),
                amountMinor,
                CURRENCY_CODES.contains(currency) ? currency : "",
                selectResult(receipt),
                "",
                isReturn,
                details.getReceivedAt(),
                receipt.getReturnedReceiptId());
    }

    private static PayoutState selectResult(Receipt receipt) {
        if (receipt.getDeclined() || !receipt.getReturnedReceiptId().isEmpty()) {
            return PayoutState.DECLINED;
        }
        return receipt.getSubmitted() ? PayoutState.SUBMITTED : PayoutState.PAID;
    }

    private static BankEntry createInvalid(Receipt receipt, String reason) {
        return new BankEntry(
                receipt.getReceiptId(),
                receipt.getIdempotencyKey(),
                "",
                0,
                "",
                PayoutState.UNCERTAIN,
                reason,
                !receipt.getReturnedReceiptId().isEmpty()
                        || receipt.getDetails().getIsReturn()
                        || receipt.getUnknownResult().equals(Conflicts.DISHONORED_RESULT),
                receipt.getDetails().getReceivedAt(),
                "");
    }

    /** Returns this entry with the stored IDs of {@code employer}. */
    BankEntry addPrefix(String employer) {
        return new BankEntry(
                receiptId,
                Employers.toStoredId(employer, idempotencyKey),
                Employers.toStoredId(employer, Employers.toLocalId(accountId)),
                amountMinor,
                currency,
                result,
                invalidReason,
                isReturn,
                receivedAt,
                returnedReceiptId);
    }

    /** Returns the time of the arrival, unless the bank gave none in RFC 3339. */
    Optional<Instant> findReceivedAt() {
        try {
            return Optional.of(OffsetDateTime.parse(receivedAt).toInstant());
        } catch (DateTimeParseException error) {
            return Optional.empty();
        }
    }
}
