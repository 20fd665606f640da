package dev.payoutdb.server.router.api.payouts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.EncodedPayout;
import dev.payoutdb.server.router.EncodedPayout.Text;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.IdentityHashMap;

/**
 * Copies the fields of an ordinary payout from its row between constant pieces of JSON, which takes a third of a generator's time. The
 * result is that of {@link PayoutSerializer}, byte for byte, and the pieces that depend on the state come from that class. One instance
 * serves one thread. See journal/plain-json.md.
 */
final class PayoutTemplate {
    static final byte[] END = encode("}");
    static final byte[] END_AS_NEW = encode(",\"replayed\":false}");
    static final byte[] END_AS_REPLAYED = encode(",\"replayed\":true}");

    private static final byte[] KEY = encode("{\"idempotency_key\":\"");
    private static final byte[] ACCOUNT_ID = encode("\",\"account_id\":\"");
    private static final byte[] AMOUNT = encode("\",\"amount_minor\":");
    private static final byte[] CURRENCY = encode(",\"currency\":\"");
    private static final byte[] ROUTING_NUMBER = encode("\",\"destination\":{\"routing_number\":\"");
    private static final byte[] ACCOUNT_NUMBER = encode("\",\"account_number\":\"");
    private static final byte[] HOLDER_NAME = encode("\",\"holder_name\":\"");
    private static final byte[] DESTINATION_END = encode("\"}");
    private static final byte[] REFERENCE = encode(",\"reference\":\"");
    private static final byte[] VERSION = encode(",\"version\":");
    private static final byte[] RECEIPT_ID = encode(",\"receipt_id\":\"");
    private static final byte[] NO_RECEIPT_ID = encode(",\"receipt_id\":null");
    private static final byte[] CREATED_AT = encode(",\"created_at\":");
    private static final byte[] UPDATED_AT = encode(",\"updated_at\":");
    private static final byte[] SHARD = encode(",\"commit\":{\"shard\":");
    private static final byte[] EPOCH = encode(",\"epoch\":");
    private static final byte[] POSITION = encode(",\"position\":");
    private static final byte[] PAY_RUN_ID = encode(",\"pay_run_id\":\"");
    private static final byte[] EMPLOYER = encode(",\"employer\":\"");
    private static final byte[] SUBMITTED_BY = encode(",\"submitted_by\":\"");
    private static final byte[] QUOTE = encode("\"");

    /** Each piece begins with a comma. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record StatePieces(byte[] state, byte[] status, byte[] outcome) {}

    private final ShardMap shardMap;
    private final JsonBytes buffer = new JsonBytes();
    /** By the few instances that {@link EncodedPayout#findOrdinaryDetails} returns. */
    private final IdentityHashMap<StoredPayout, StatePieces> piecesByDetails = new IdentityHashMap<>();

    PayoutTemplate(ShardMap shardMap) {
        this.shardMap = shardMap;
    }

    /** Writes {@code row} and then {@code end} as the next value of {@code json}. Returns false, and writes nothing, for another kind of row. */
    boolean tryWrite(JsonGenerator json, EncodedPayout row, byte[] end) throws IOException {
        StoredPayout details = row.findOrdinaryDetails();
        if (details == null || !row.hasOrdinaryBody() || !(json.getOutputTarget() instanceof OutputStream output)) {
            return false;
        }
        StatePieces pieces = piecesByDetails.get(details);
        if (pieces == null) {
            pieces = createPieces(details);
            piecesByDetails.put(details, pieces);
        }
        buffer.clear();
        appendRequest(json, row);
        appendHistory(json, row, pieces);
        if (!buffer.appendRaw(end).isValid()) {
            return false;
        }
        json.writeRawValue("");
        json.flush();
        buffer.writeTo(output);
        return true;
    }

    private void appendRequest(JsonGenerator json, EncodedPayout row) {
        appendString(KEY, JsonValues.toShownId(json, row.getIdempotencyKey()));
        appendString(ACCOUNT_ID, JsonValues.toShownId(json, row.getAccountId()));
        buffer.appendRaw(AMOUNT).appendNumber(row.getAmountMinor());
        appendText(CURRENCY, row.getCurrency());
        appendText(ROUTING_NUMBER, row.getRoutingNumber());
        appendString(ACCOUNT_NUMBER, PayoutSerializer.maskAccountNumber(row.getAccountNumber()));
        appendText(HOLDER_NAME, row.getHolderName()).appendRaw(DESTINATION_END);
        Text reference = row.findReference();
        if (reference != null) {
            appendText(REFERENCE, reference).appendRaw(QUOTE);
        }
    }

    private void appendHistory(JsonGenerator json, EncodedPayout row, StatePieces pieces) {
        buffer.appendRaw(pieces.state()).appendRaw(VERSION).appendNumber(row.getVersion());
        if (row.getReceiptId().isEmpty()) {
            buffer.appendRaw(NO_RECEIPT_ID);
        } else {
            appendText(RECEIPT_ID, row.getReceiptId()).appendRaw(QUOTE);
        }
        buffer.appendRaw(CREATED_AT).appendTime(row.getCreatedAtMs());
        buffer.appendRaw(UPDATED_AT).appendTime(row.getUpdatedAtMs());
        buffer.appendRaw(SHARD).appendNumber(shardMap.getAccountShard(row.getAccountId()));
        buffer.appendRaw(EPOCH).appendNumber(row.getCommitEpoch());
        buffer.appendRaw(POSITION).appendNumber(row.getCommitPosition());
        buffer.appendRaw(END).appendRaw(pieces.status());
        String payRunId = row.getPayRunId();
        if (!payRunId.isEmpty()) {
            appendString(PAY_RUN_ID, JsonValues.toShownId(json, payRunId)).appendRaw(QUOTE);
        }
        if (row.getAccountId().startsWith(Employers.MARKER)) {
            appendString(EMPLOYER, Employers.parseEmployer(row.getAccountId())).appendRaw(QUOTE);
        }
        if (!row.getSubmittedBy().isEmpty()) {
            appendText(SUBMITTED_BY, row.getSubmittedBy()).appendRaw(QUOTE);
        }
        buffer.appendRaw(pieces.outcome());
    }

    private JsonBytes appendString(byte[] name, String value) {
        byte[] text = encode(value);
        return buffer.appendRaw(name).appendText(text, 0, text.length);
    }

    private JsonBytes appendText(byte[] name, Text value) {
        return buffer.appendRaw(name).appendText(value.bytes(), value.offset(), value.length());
    }

    private static StatePieces createPieces(StoredPayout details) throws IOException {
        PayoutLifecycle lifecycle = PayoutLifecycle.from(details);
        return new StatePieces(
                encodeFields(json -> PayoutSerializer.writeState(json, details)),
                encodeFields(json -> PayoutSerializer.writeStatus(json, details, lifecycle)),
                // Only a row in a ledger needs its shard here.
                encodeFields(json -> PayoutSerializer.writeOutcome(json, details, lifecycle, 0)));
    }

    private static byte[] encodeFields(JsonValues.Content fields) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(output)) {
            json.writeStartObject();
            fields.write(json);
            json.writeEndObject();
        }
        byte[] piece = Arrays.copyOf(output.toByteArray(), output.size() - 1);
        piece[0] = ',';
        return piece;
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
