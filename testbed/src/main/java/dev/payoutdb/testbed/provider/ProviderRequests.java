package dev.payoutdb.testbed.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Parses the provider's request bodies. Each method throws {@link IllegalArgumentException} for an invalid body. */
final class ProviderRequests {
    private ProviderRequests() {}

    @FunctionalInterface
    private interface ItemReader<T> {
        T readItem(JsonParser parser) throws IOException, InvalidPayoutException;
    }

    static List<PayoutRequest> parseSubmission(byte[] json) {
        return parseList(json, "payouts", PayoutJson::readRequestWithOrigin);
    }

    static List<String> parseLookup(byte[] json) {
        return parseList(json, "idempotency_keys", parser -> {
            checkArgument(parser.currentToken() == JsonToken.VALUE_STRING, "idempotency_keys must hold strings");
            return parser.getText();
        });
    }

    private static <T> List<T> parseList(byte[] json, String field, ItemReader<T> itemReader) {
        List<T> items = new ArrayList<>();
        String shapeError = "The body must be {\"%s\": [...]}".formatted(field);
        try (JsonParser parser = PayoutJson.FACTORY.createParser(json)) {
            checkArgument(
                    parser.nextToken() == JsonToken.START_OBJECT
                            && field.equals(parser.nextFieldName())
                            && parser.nextToken() == JsonToken.START_ARRAY,
                    "%s",
                    shapeError);
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                items.add(itemReader.readItem(parser));
            }
            checkArgument(parser.nextToken() == JsonToken.END_OBJECT && parser.nextToken() == null, "%s", shapeError);
            return items;
        } catch (InvalidPayoutException e) {
            throw new IllegalArgumentException("%s[%d]: %s".formatted(field, items.size(), e.getMessage()), e);
        } catch (IOException e) {
            throw new IllegalArgumentException(PayoutJson.describeSyntaxError(e), e);
        }
    }
}
