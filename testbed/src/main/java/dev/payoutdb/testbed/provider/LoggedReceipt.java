package dev.payoutdb.testbed.provider;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Ints;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One arrival, or a later entry about one.
 *
 * @param index the number of earlier receipts in the log
 */
record LoggedReceipt(int index, long receivedAtMs, ReceiptResult result, PayoutRequest payout) {
    private static final String ID_PREFIX = "rcpt_";
    private static final int TRACE_NUMBER_COUNT = 10_000_000;
    private static final int ESTIMATED_JSON_BYTES = 400;

    String getId() {
        return formatId(index);
    }

    /** Returns the index of the entry whose ID this one shows. */
    int getReceiptIndex() {
        return result instanceof ReceiptResult.Event event && event.kind() != ReceiptResult.Event.Kind.CORRECTED
                ? event.arrivalIndex()
                : index;
    }

    /** Returns whether this entry says that the bank has paid its receipt. */
    boolean isPayment() {
        return result instanceof ReceiptResult.Paid
                || (result instanceof ReceiptResult.Event event && event.kind() == ReceiptResult.Event.Kind.PAID);
    }

    private String formatArrivalId(int arrivalIndex) {
        return AchLabel.parse(payout).map(AchLabel::getReceiptId).orElseGet(() -> formatId(arrivalIndex));
    }

    static String formatId(int index) {
        return ID_PREFIX + (index + 1);
    }

    /** Returns the index that {@code receiptId} stands for, or -1 if it is malformed. */
    static int parseIndex(String receiptId) {
        Integer number =
                receiptId.startsWith(ID_PREFIX) ? Ints.tryParse(receiptId.substring(ID_PREFIX.length())) : null;
        return number == null || number < 1 ? -1 : number - 1;
    }

    /** Encodes {@code {"receipts": [...]}}. */
    static byte[] encodeReceipts(List<LoggedReceipt> receipts) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream(receipts.size() * ESTIMATED_JSON_BYTES);
        try (JsonGenerator generator = PayoutJson.FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            writeArray(generator, "receipts", receipts);
            generator.writeEndObject();
        }
        return output.toByteArray();
    }

    /** Encodes {@code {"data": [...], "next_cursor": ...}}. */
    static byte[] encodePage(List<LoggedReceipt> receipts, @Nullable String nextCursor) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream(receipts.size() * ESTIMATED_JSON_BYTES);
        try (JsonGenerator generator = PayoutJson.FACTORY.createGenerator(output)) {
            generator.writeStartObject();
            writeArray(generator, "data", receipts);
            generator.writeStringField("next_cursor", nextCursor);
            generator.writeEndObject();
        }
        return output.toByteArray();
    }

    private static void writeArray(JsonGenerator generator, String name, List<LoggedReceipt> receipts)
            throws IOException {
        generator.writeArrayFieldStart(name);
        long formattedMs = -1;
        String formattedTime = "";
        for (LoggedReceipt receipt : receipts) {
            if (receipt.receivedAtMs != formattedMs) {
                formattedMs = receipt.receivedAtMs;
                formattedTime = Instant.ofEpochMilli(formattedMs).toString();
            }
            generator.writeStartObject();
            PayoutJson.writeRequestFields(generator, receipt.payout);
            boolean namesArrival = receipt.result.isArrival() || receipt.getReceiptIndex() != receipt.index;
            generator.writeStringField(
                    "receipt_id", namesArrival ? receipt.formatArrivalId(receipt.getReceiptIndex()) : receipt.getId());
            if (receipt.result instanceof ReceiptResult.Returned returned) {
                generator.writeStringField("returned_receipt_id", receipt.formatArrivalId(returned.returnedIndex()));
            }
            receipt.result.writeFields(generator);
            if (receipt.result instanceof ReceiptResult.Event event && event.kind() == ReceiptResult.Event.Kind.PAID) {
                generator.writeStringField(
                        "trace_number",
                        AchLabel.parse(receipt.payout)
                                .map(AchLabel::traceNumber)
                                .orElseGet(() -> "01100001%07d".formatted(event.arrivalIndex() % TRACE_NUMBER_COUNT)));
                generator.writeStringField("settlement_date", formattedTime.substring(0, formattedTime.indexOf('T')));
            }
            generator.writeStringField("received_at", formattedTime);
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }
}
