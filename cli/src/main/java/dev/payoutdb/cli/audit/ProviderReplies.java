package dev.payoutdb.cli.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.payoutdb.client.ProviderClient;
import dev.payoutdb.core.json.BrokenEntries;
import dev.payoutdb.core.json.MalformedJson;
import dev.payoutdb.core.json.PayoutJson;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Set;

/** The {@link ProviderClient.ReplyRepairer} of an audit. See journal/bugs/audit-stops-at-broken-entry.md. */
final class ProviderReplies {
    private static final Set<String> IDENTIFIER_FIELDS =
            Set.of("idempotency_key", "account_id", "receipt_id", "returned_receipt_id");

    private ProviderReplies() {}

    static byte[] repairReply(byte[] json, String listField) throws IOException {
        try (JsonParser parser = PayoutJson.FACTORY.createParser(json)) {
            parser.nextToken();
            parser.skipChildren();
            MalformedJson.requireEndOfInput(parser);
            return json;
        } catch (IOException _) {
            return MalformedJson.readCompleteReply(json, listField, ProviderReplies::convertToStandardJson);
        }
    }

    private static byte[] convertToStandardJson(byte[] json) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream(json.length);
        try (JsonParser parser = MalformedJson.LENIENT_FACTORY.createParser(json);
                JsonGenerator generator = PayoutJson.FACTORY.createGenerator(output)) {
            do {
                if (parser.nextToken() == null) {
                    throw new EOFException("The reply has no JSON value");
                }
                copyToken(parser, generator);
            } while (!parser.getParsingContext().inRoot());
            MalformedJson.requireEndOfInput(parser);
        }
        return output.toByteArray();
    }

    private static void copyToken(JsonParser parser, JsonGenerator generator) throws IOException {
        String text = parser.getText();
        if (parser.hasToken(JsonToken.FIELD_NAME) && text.equals(BrokenEntries.MARKER_FIELD)) {
            generator.writeFieldName(ProviderClient.BROKEN_ENTRY_FIELD);
        } else if (parser.hasToken(JsonToken.VALUE_STRING)
                && text.contains(MalformedJson.REPLACEMENT_CHARACTER)
                && IDENTIFIER_FIELDS.contains(String.valueOf(parser.currentName()))) {
            // A damaged identifier would name another payout, account or receipt than the bank meant.
            generator.writeNull();
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                || (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER)) {
            // It is no valid amount in either form, and may be no standard JSON number.
            generator.writeString(text);
        } else {
            generator.copyCurrentEvent(parser);
        }
    }
}
