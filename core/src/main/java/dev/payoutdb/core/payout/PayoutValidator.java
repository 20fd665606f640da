package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutRequest;
import java.util.Currency;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The limits of a payout request. Lengths count Unicode code points. */
public final class PayoutValidator {
    public static final int MAX_KEY_LENGTH = 255;
    public static final int MAX_ACCOUNT_ID_LENGTH = 64;
    public static final long MAX_AMOUNT_MINOR = (1L << 53) - 1;
    /** Applies to the routing number and to the account number. */
    public static final int MAX_BANK_NUMBER_LENGTH = 64;

    public static final int MAX_HOLDER_NAME_LENGTH = 255;
    public static final int MAX_REFERENCE_LENGTH = 500;
    public static final int MAX_METADATA_ENTRIES = 50;
    public static final int MAX_METADATA_KEY_LENGTH = 64;
    public static final int MAX_METADATA_VALUE_LENGTH = 500;
    /** The limit on the serialized request, which is about the sum of its strings in UTF-8. */
    public static final int MAX_BODY_BYTES = 8192;

    /** Excludes the codes without a minor unit, such as XXX and XAU, for which {@code amount_minor} is undefined. */
    private static final Set<String> CURRENCY_CODES = Currency.getAvailableCurrencies().stream()
            .filter(currency -> currency.getDefaultFractionDigits() >= 0)
            .map(Currency::getCurrencyCode)
            .collect(Collectors.toUnmodifiableSet());

    private PayoutValidator() {}

    /** Checks every limit, and that the metadata is in canonical order. */
    public static void validate(PayoutRequest request) throws InvalidPayoutException {
        validateEvidenceFields(request);
        if (!request.hasDestination()) {
            throw new InvalidPayoutException("destination", "is required");
        }
        Destination destination = request.getDestination();
        if (!destination.getRoutingNumber().isEmpty()
                || !DestinationRules.hasIbanPrefix(destination.getAccountNumber())) {
            validateIdentifier("destination.routing_number", destination.getRoutingNumber(), MAX_BANK_NUMBER_LENGTH);
        }
        validateIdentifier("destination.account_number", destination.getAccountNumber(), MAX_BANK_NUMBER_LENGTH);
        validateIdentifier("destination.holder_name", destination.getHolderName(), MAX_HOLDER_NAME_LENGTH);
        validateText("reference", request.getReference(), MAX_REFERENCE_LENGTH);
        validateMetadata(request.getMetadataList());
        // A replacement's keys do not count, or a payout near the limit could not be paid again.
        int byteCount = request.getReplaces().isEmpty()
                ? request.getSerializedSize()
                : request.toBuilder()
                        .clearIdempotencyKey()
                        .clearReplaces()
                        .build()
                        .getSerializedSize();
        if (byteCount > MAX_BODY_BYTES) {
            throw new InvalidPayoutException(
                    "metadata",
                    "makes the payout %d bytes long, and the limit is %d".formatted(byteCount, MAX_BODY_BYTES));
        }
    }

    /** Checks the fields that a payout's evidence copies, and that indexes and totals rely on. */
    public static void validateEvidenceFields(PayoutRequest request) throws InvalidPayoutException {
        validateKey("idempotency_key", request.getIdempotencyKey());
        validateAccountId("account_id", request.getAccountId());
        if (request.getAmountMinor() < 1 || request.getAmountMinor() > MAX_AMOUNT_MINOR) {
            throw createAmountError();
        }
        if (!CURRENCY_CODES.contains(request.getCurrency())) {
            throw new InvalidPayoutException(
                    "currency", "must be an upper-case ISO 4217 code that has a minor unit, such as USD");
        }
        if (!request.getReplaces().isEmpty()) {
            validateKey("replaces", request.getReplaces());
            if (request.getReplaces().equals(request.getIdempotencyKey())) {
                throw new InvalidPayoutException("replaces", "must differ from idempotency_key");
            }
        }
    }

    /** Returns the digits of the minor unit of {@code currency}, or 0 for an unknown code, which a bank's receipt may have. */
    public static int getFractionDigits(String currency) {
        String code = Ascii.toUpperCase(currency);
        return CURRENCY_CODES.contains(code) ? Currency.getInstance(code).getDefaultFractionDigits() : 0;
    }

    /** Checks an idempotency key that was read from {@code field}. */
    public static void validateKey(String field, String key) throws InvalidPayoutException {
        validateIdentifier(field, key, MAX_KEY_LENGTH);
    }

    /** Checks an account ID that was read from {@code field}. */
    public static void validateAccountId(String field, String accountId) throws InvalidPayoutException {
        validateIdentifier(field, accountId, MAX_ACCOUNT_ID_LENGTH);
    }

    /** Checks a pay run's ID. A space around it would make two IDs look the same. */
    public static void validatePayRunId(String payRunId) throws InvalidPayoutException {
        validateIdentifier("pay_run_id", payRunId, MAX_KEY_LENGTH);
        if (!payRunId.equals(payRunId.strip())) {
            throw new InvalidPayoutException("pay_run_id", "must not start or end with a space");
        }
    }

    /** An empty split is the same as none. */
    public static void validateSplit(String split) throws InvalidPayoutException {
        if (!split.isEmpty()) {
            validateIdentifier("split", split, MAX_KEY_LENGTH);
        }
    }

    public static InvalidPayoutException createAmountError() {
        return new InvalidPayoutException("amount_minor", "must be a JSON integer from 1 to " + MAX_AMOUNT_MINOR);
    }

    public static InvalidPayoutException createMetadataCountError() {
        return new InvalidPayoutException("metadata", "must have at most %d entries".formatted(MAX_METADATA_ENTRIES));
    }

    private static void validateMetadata(List<MetadataEntry> entries) throws InvalidPayoutException {
        if (entries.size() > MAX_METADATA_ENTRIES) {
            throw createMetadataCountError();
        }
        String previousKey = "";
        for (MetadataEntry entry : entries) {
            validateIdentifier("metadata key", entry.getKey(), MAX_METADATA_KEY_LENGTH);
            validateText("metadata value", entry.getValue(), MAX_METADATA_VALUE_LENGTH);
            if (previousKey.compareTo(entry.getKey()) >= 0) {
                throw new InvalidPayoutException("metadata", "must have distinct keys in ascending order");
            }
            previousKey = entry.getKey();
        }
    }

    private static void validateIdentifier(String field, String value, int maxLength) throws InvalidPayoutException {
        if (value.isEmpty()) {
            throw new InvalidPayoutException(
                    field, "is required, and must have 1 to %d characters".formatted(maxLength));
        }
        validateText(field, value, maxLength);
        for (int index = 0; index < value.length(); index++) {
            if (Character.isISOControl(value.charAt(index))) {
                throw new InvalidPayoutException(field, "has a control character at index " + index);
            }
        }
    }

    /** Protobuf encodes every unpaired surrogate as '?', so two different strings would share one encoding. */
    private static void validateText(String field, String value, int maxLength) throws InvalidPayoutException {
        int length = 0;
        int index = 0;
        while (index < value.length()) {
            int codePoint = value.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new InvalidPayoutException(field, "has an unpaired surrogate at index " + index);
            }
            index += Character.charCount(codePoint);
            length++;
        }
        if (length > maxLength) {
            throw new InvalidPayoutException(
                    field, "must have at most %d characters, and has %d".formatted(maxLength, length));
        }
    }
}
