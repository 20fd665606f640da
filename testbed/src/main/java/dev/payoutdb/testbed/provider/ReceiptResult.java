package dev.payoutdb.testbed.provider;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What a receipt says about its payout. Its stored form is one tag byte, which only a return and an event follow with fields. */
sealed interface ReceiptResult {
    String CORRECTED_ACCOUNT_NUMBER = "5550109999";

    record Paid() implements ReceiptResult {}

    record Declined() implements ReceiptResult {}

    /** An arrival whose result is a later {@link Event}. */
    record Accepted() implements ReceiptResult {}

    /** News about the arrival at {@code arrivalIndex}. It has that arrival's receipt ID, except for a notification of change. */
    record Event(int arrivalIndex, Kind kind) implements ReceiptResult {
        /** The order is that of the stored form. */
        enum Kind {
            ACCEPTED,
            PAID,
            DECLINED,
            CORRECTED
        }

        boolean isResult() {
            return kind == Kind.PAID || kind == Kind.DECLINED;
        }
    }

    default boolean isArrival() {
        return !(this instanceof Returned || this instanceof Event);
    }

    /** The money of the receipt at {@code returnedIndex} came back. {@code codeNumber} is 2 for the code R02. */
    record Returned(int returnedIndex, int codeNumber) implements ReceiptResult {}

    static ReceiptResult readFrom(ByteBuffer buffer) {
        return switch (buffer.get()) {
            case 0 -> new Paid();
            case 1 -> new Declined();
            case 3 -> new Accepted();
            case 4 -> new Event(buffer.getInt(), Event.Kind.values()[buffer.getInt()]);
            default -> new Returned(buffer.getInt(), buffer.getInt());
        };
    }

    @SuppressWarnings("EnumOrdinal") // The order of the kinds is fixed.
    default void writeTo(ByteBuffer buffer) {
        switch (this) {
            case Paid _ -> buffer.put((byte) 0);
            case Declined _ -> buffer.put((byte) 1);
            case Accepted _ -> buffer.put((byte) 3);
            case Event(int arrivalIndex, Event.Kind kind) ->
                buffer.put((byte) 4).putInt(arrivalIndex).putInt(kind.ordinal());
            case Returned(int returnedIndex, int codeNumber) ->
                buffer.put((byte) 2).putInt(returnedIndex).putInt(codeNumber);
        }
    }

    default int getByteCount() {
        return isArrival() ? 1 : 1 + 2 * Integer.BYTES;
    }

    default void writeFields(JsonGenerator generator) throws IOException {
        switch (this) {
            case Accepted _ -> generator.writeStringField("result", "submitted");
            case Event event -> writeEventFields(event, generator);
            case Paid _ -> generator.writeStringField("result", "paid");
            case Declined _ -> {
                generator.writeStringField("result", "declined");
                generator.writeStringField("code", "R17");
            }
            case Returned(int _, int codeNumber) -> {
                generator.writeStringField("result", "returned");
                generator.writeStringField("code", "R%02d".formatted(codeNumber));
            }
        }
    }

    private static void writeEventFields(Event event, JsonGenerator generator) throws IOException {
        switch (event.kind()) {
            case ACCEPTED -> new Accepted().writeFields(generator);
            case PAID -> new Paid().writeFields(generator);
            case DECLINED -> new Declined().writeFields(generator);
            case CORRECTED -> {
                generator.writeStringField("result", "corrected");
                generator.writeStringField("code", "C01");
                generator.writeStringField("corrected_data", CORRECTED_ACCOUNT_NUMBER);
            }
        }
    }
}
