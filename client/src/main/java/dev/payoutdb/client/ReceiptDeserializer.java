package dev.payoutdb.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import dev.payoutdb.client.ProviderClient.Receipt;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Returns an invalid receipt with its reason. The log never changes, so an exception would hide all later receipts permanently. */
final class ReceiptDeserializer extends JsonDeserializer<Receipt> {
    /** Twice the API's longest identifier, whose characters may be surrogate pairs. */
    private static final int MAX_TEXT_LENGTH = 510;

    private static final Set<String> CURRENCY_CODES = Currency.getAvailableCurrencies().stream()
            .filter(currency -> currency.getDefaultFractionDigits() >= 0)
            .map(Currency::getCurrencyCode)
            .collect(Collectors.toUnmodifiableSet());

    /** As in the gateway, any other field of a return may state an amount in the bank's own form. */
    private static final Set<String> FIELDS_WITHOUT_AMOUNT = Set.of(
            "receipt_id",
            "result",
            "returned_receipt_id",
            "code",
            "received_at",
            "account_id",
            "idempotency_key",
            "replaces");

    @Override
    public Receipt deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            parser.skipChildren();
            return getNullValue(context);
        }
        String receiptId = "";
        String key = "";
        String accountId = "";
        String currency = "";
        String result = "";
        String receivedAt = "";
        String returnedReceiptId = "";
        long amountMinor = 0;
        boolean hasAmount = false;
        boolean mayStateAmount = false;
        boolean isBroken = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            mayStateAmount |= !FIELDS_WITHOUT_AMOUNT.contains(name) && !parser.hasToken(JsonToken.VALUE_NULL);
            switch (name) {
                case "receipt_id" -> receiptId = readText(parser);
                case "idempotency_key" -> key = readText(parser);
                case "account_id" -> accountId = readText(parser);
                case "currency" -> currency = readText(parser).toUpperCase(Locale.ROOT);
                case "result" -> result = readText(parser).toLowerCase(Locale.ROOT);
                case "received_at" -> receivedAt = readText(parser);
                case "returned_receipt_id" -> returnedReceiptId = readText(parser);
                case "amount_minor" -> {
                    hasAmount = !parser.hasToken(JsonToken.VALUE_NULL);
                    amountMinor = readLong(parser);
                }
                case ProviderClient.BROKEN_ENTRY_FIELD -> isBroken = true;
                default -> {}
            }
            parser.skipChildren();
        }
        String invalidReason;
        if (isBroken) {
            invalidReason = "its JSON structure is broken";
        } else if (receiptId.isEmpty()) {
            invalidReason = "receipt_id is missing or unreadable";
        } else if (result.equals("returned") && !returnedReceiptId.isEmpty() && (!hasAmount || amountMinor > 0)) {
            // A return need not echo its payout.
            return new Receipt(
                    receiptId,
                    key,
                    accountId,
                    !hasAmount && mayStateAmount ? Receipt.UNKNOWN_AMOUNT : amountMinor,
                    CURRENCY_CODES.contains(currency) ? currency : "",
                    PayoutState.DECLINED,
                    "",
                    true,
                    receivedAt,
                    returnedReceiptId);
        } else if (key.isEmpty()) {
            invalidReason = "idempotency_key is missing or unreadable";
        } else if (accountId.isEmpty()) {
            invalidReason = "account_id is missing or unreadable";
        } else if (amountMinor <= 0) {
            invalidReason = "amount_minor is not a positive 64-bit integer";
        } else if (!CURRENCY_CODES.contains(currency)) {
            invalidReason = "currency is not an ISO 4217 code with a minor unit";
        } else if (!result.equals("paid") && !result.equals("declined") && !result.equals("returned")) {
            invalidReason = "result is neither paid nor declined";
        } else {
            PayoutState state = result.equals("paid") ? PayoutState.PAID : PayoutState.DECLINED;
            return new Receipt(
                    receiptId,
                    key,
                    accountId,
                    amountMinor,
                    currency,
                    state,
                    "",
                    result.equals("returned"),
                    receivedAt,
                    returnedReceiptId);
        }
        return createInvalidReceipt(receiptId, key, invalidReason, receivedAt);
    }

    @Override
    public Receipt getNullValue(DeserializationContext context) {
        return createInvalidReceipt("", "", "it is not a JSON object", "");
    }

    private static Receipt createInvalidReceipt(String receiptId, String key, String reason, String receivedAt) {
        return new Receipt(receiptId, key, "", 0, "", PayoutState.UNCERTAIN, reason, false, receivedAt, "");
    }

    /** Returns an empty string for null, a structure, or a value that is too long. */
    private static String readText(JsonParser parser) throws IOException {
        String text = parser.getValueAsString("");
        return text.length() <= MAX_TEXT_LENGTH ? text : "";
    }

    /** Returns 0 for anything but an integer of 64 bits. */
    private static long readLong(JsonParser parser) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                ? parser.getLongValue()
                : 0;
    }
}
