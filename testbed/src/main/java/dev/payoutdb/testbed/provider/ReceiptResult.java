package dev.payoutdb.testbed.provider;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What a receipt says about its payout. Its stored form is one tag byte, which only a return follows with fields. */
sealed interface ReceiptResult {
    record Paid() implements ReceiptResult {}

    record Declined() implements ReceiptResult {}

    /** The money of the receipt at {@code returnedIndex} came back. {@code codeNumber} is 2 for the code R02. */
    record Returned(int returnedIndex, int codeNumber) implements ReceiptResult {}

    static ReceiptResult readFrom(ByteBuffer buffer) {
        return switch (buffer.get()) {
            case 0 -> new Paid();
            case 1 -> new Declined();
            default -> new Returned(buffer.getInt(), buffer.getInt());
        };
    }

    default void writeTo(ByteBuffer buffer) {
        switch (this) {
            case Paid _ -> buffer.put((byte) 0);
            case Declined _ -> buffer.put((byte) 1);
            case Returned(int returnedIndex, int codeNumber) ->
                buffer.put((byte) 2).putInt(returnedIndex).putInt(codeNumber);
        }
    }

    default int getByteCount() {
        return this instanceof Returned ? 1 + 2 * Integer.BYTES : 1;
    }

    default void writeFields(JsonGenerator generator) throws IOException {
        switch (this) {
            case Paid _ -> generator.writeStringField("result", "paid");
            case Declined _ -> {
                generator.writeStringField("result", "declined");
                generator.writeStringField("code", "R17");
            }
            case Returned(int returnedIndex, int codeNumber) -> {
                generator.writeStringField("result", "returned");
                generator.writeStringField("returned_receipt_id", LoggedReceipt.formatId(returnedIndex));
                generator.writeStringField("code", "R%02d".formatted(codeNumber));
            }
        }
    }
}
