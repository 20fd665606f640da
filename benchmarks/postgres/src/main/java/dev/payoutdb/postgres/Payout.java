package dev.payoutdb.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import io.vertx.sqlclient.Row;
import java.io.IOException;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** A row of the payout table. */
record Payout(
        PayoutRequest request,
        long position,
        String state,
        @Nullable String receiptId,
        OffsetDateTime createdAt,
        OffsetDateTime updatedAt,
        boolean replayed) {
    static final String SELECT = "SELECT idempotency_key, account_id, amount_minor, currency, routing_number,"
            + " account_number, holder_name, reference, position, state, receipt_id, created_at, updated_at FROM payout ";

    static Payout fromRow(Row row, boolean replayed) {
        return new Payout(
                readRequest(row),
                row.getLong(8),
                row.getString(9),
                row.getString(10),
                row.getOffsetDateTime(11),
                row.getOffsetDateTime(12),
                replayed);
    }

    /** Reads the first eight columns of {@link #SELECT}. */
    static PayoutRequest readRequest(Row row) {
        PayoutRequest.Builder request = PayoutRequest.newBuilder()
                .setIdempotencyKey(row.getString(0))
                .setAccountId(row.getString(1))
                .setAmountMinor(row.getLong(2))
                .setCurrency(row.getString(3))
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber(row.getString(4))
                        .setAccountNumber(row.getString(5))
                        .setHolderName(row.getString(6)));
        String reference = row.getString(7);
        return (reference == null ? request : request.setReference(reference)).build();
    }

    void write(JsonGenerator json) throws IOException {
        Destination destination = request.getDestination();
        String number = destination.getAccountNumber();
        json.writeStartObject();
        json.writeStringField("idempotency_key", request.getIdempotencyKey());
        json.writeStringField("account_id", request.getAccountId());
        json.writeNumberField("amount_minor", request.getAmountMinor());
        json.writeStringField("currency", request.getCurrency());
        json.writeObjectFieldStart("destination");
        json.writeStringField("routing_number", destination.getRoutingNumber());
        json.writeStringField("account_number", "****" + number.substring(Math.max(0, number.length() - 4)));
        json.writeStringField("holder_name", destination.getHolderName());
        json.writeEndObject();
        PayoutJson.writeOptionalFields(json, request);
        json.writeStringField("state", state);
        json.writeNumberField("version", receiptId == null ? position : position + 1);
        json.writeStringField("receipt_id", receiptId);
        json.writeStringField("created_at", createdAt.toString());
        json.writeStringField("updated_at", updatedAt.toString());
        json.writeObjectFieldStart("commit");
        json.writeNumberField("shard", 0);
        json.writeNumberField("epoch", 1);
        json.writeNumberField("position", position);
        json.writeEndObject();
        json.writeStringField("location", "primary");
        json.writeNullField("gap");
        if (replayed) {
            json.writeBooleanField("replayed", true);
        }
        json.writeEndObject();
    }
}
