package dev.payoutdb.server.router.api.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.Total;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Writes the values that several replies share. */
public final class JsonValues {
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final long YEAR_10000_MS = 253_402_300_800_000L;
    private static final byte[] TIME_TEMPLATE = "\"0000-00-00T00:00:00.000Z\"".getBytes(StandardCharsets.US_ASCII);
    private static final ClassValue<List<String>> LABELS = new ClassValue<>() {
        @Override
        protected List<String> computeValue(Class<?> type) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
                    .toList();
        }
    };

    private JsonValues() {}

    /** Writes a whole JSON value, or some fields of the current object. */
    @FunctionalInterface
    public interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    /** Writes one item of an array. */
    @FunctionalInterface
    public interface ItemWriter<T> {
        void write(JsonGenerator json, T item) throws IOException;
    }

    /** Returns the name of {@code value} in lower case. */
    @SuppressWarnings("EnumOrdinal") // The ordinal only indexes a cache in memory.
    public static String getLabel(Enum<?> value) {
        return LABELS.get(value.getDeclaringClass()).get(value.ordinal());
    }

    public static void writeTime(JsonGenerator json, String name, long epochMillis) throws IOException {
        json.writeFieldName(name);
        writeTime(json, epochMillis);
    }

    /** Writes an RFC 3339 time, or null for 0. Its width is fixed, unlike that of the slower Instant.toString. */
    public static void writeTime(JsonGenerator json, long epochMillis) throws IOException {
        if (epochMillis == 0) {
            json.writeNull();
        } else if (!hasFixedWidth(epochMillis)) {
            json.writeString(Instant.ofEpochMilli(epochMillis).toString());
        } else {
            byte[] text = new byte[TIME_TEMPLATE.length];
            json.writeRawValue(new String(text, 0, formatTime(epochMillis, text, 0), StandardCharsets.ISO_8859_1));
        }
    }

    public static boolean hasFixedWidth(long epochMillis) {
        return epochMillis > 0 && epochMillis < YEAR_10000_MS;
    }

    /** Writes a time of {@linkplain #hasFixedWidth fixed width} with its quotes at {@code offset}, and returns the offset after it. */
    public static int formatTime(long epochMillis, byte[] text, int offset) {
        LocalDate date = LocalDate.ofEpochDay(epochMillis / MILLIS_PER_DAY);
        int millisOfDay = (int) (epochMillis % MILLIS_PER_DAY);
        System.arraycopy(TIME_TEMPLATE, 0, text, offset, TIME_TEMPLATE.length);
        putTwoDigits(text, offset + 1, date.getYear() / 100);
        putTwoDigits(text, offset + 3, date.getYear() % 100);
        putTwoDigits(text, offset + 6, date.getMonthValue());
        putTwoDigits(text, offset + 9, date.getDayOfMonth());
        putTwoDigits(text, offset + 12, millisOfDay / 3_600_000);
        putTwoDigits(text, offset + 15, millisOfDay / 60_000 % 60);
        putTwoDigits(text, offset + 18, millisOfDay / 1_000 % 60);
        putTwoDigits(text, offset + 21, millisOfDay % 1_000 / 10);
        text[offset + 23] = (byte) ('0' + millisOfDay % 10);
        return offset + TIME_TEMPLATE.length;
    }

    private static void putTwoDigits(byte[] text, int index, int value) {
        text[index] = (byte) ('0' + value / 10);
        text[index + 1] = (byte) ('0' + value % 10);
    }

    /** Returns {@code storedId} as {@code json} would write it. */
    public static String toShownId(JsonGenerator json, String storedId) {
        return json instanceof LocalIdGenerator local ? local.removePrefix(storedId) : storedId;
    }

    /** Writes {@code value}, or null if it is empty. */
    public static void writeOptionalString(JsonGenerator json, String name, String value) throws IOException {
        json.writeStringField(name, value.isEmpty() ? null : value);
    }

    public static void writeOptionalNumber(JsonGenerator json, String name, boolean known, long value)
            throws IOException {
        if (known) {
            json.writeNumberField(name, value);
        } else {
            json.writeNullField(name);
        }
    }

    public static <T> void writeArray(JsonGenerator json, String name, List<T> items, ItemWriter<T> writer)
            throws IOException {
        json.writeArrayFieldStart(name);
        for (T item : items) {
            writer.write(json, item);
        }
        json.writeEndArray();
    }

    public static void writeStrings(JsonGenerator json, String name, List<String> values) throws IOException {
        writeArray(json, name, values, JsonGenerator::writeString);
    }

    /** Writes an object that has {@code fields}, or null if {@code present} is false. */
    public static void writeOptionalObject(JsonGenerator json, String name, boolean present, Content fields)
            throws IOException {
        if (present) {
            json.writeObjectFieldStart(name);
            fields.write(json);
            json.writeEndObject();
        } else {
            json.writeNullField(name);
        }
    }

    /** Writes {@code attribution}, or null if it names no actor. */
    public static void writeAttribution(JsonGenerator json, String name, Attribution attribution) throws IOException {
        writeOptionalObject(
                json, name, !attribution.getActor().isEmpty(), _ -> writeAttributionFields(json, attribution));
    }

    public static void writeAttributionFields(JsonGenerator json, Attribution attribution) throws IOException {
        json.writeStringField("actor", attribution.getActor());
        json.writeStringField("reason", attribution.getReason());
    }

    public static void writeTotal(JsonGenerator json, Total total) throws IOException {
        writeTotal(json, total, Totals.getAmount(total));
    }

    /** Returns the exact amount in major units. */
    public static String formatAmount(BigInteger amountMinor, String currency) {
        return new BigDecimal(amountMinor, PayoutValidator.getFractionDigits(currency)).toPlainString();
    }

    /** Writes {@code total} with {@code amountMinor} as its amount. */
    public static void writeTotal(JsonGenerator json, Total total, BigInteger amountMinor) throws IOException {
        json.writeStartObject();
        if (total.getGapStatus() != GapStatus.GAP_STATUS_UNSPECIFIED) {
            json.writeStringField("status", getLabel(total.getGapStatus()));
        }
        json.writeStringField("state", getLabel(total.getState()));
        json.writeStringField("currency", total.getCurrency());
        json.writeNumberField("count", total.getCount());
        json.writeNumberField("amount_minor", amountMinor);
        json.writeStringField("amount", formatAmount(amountMinor, total.getCurrency()));
        json.writeEndObject();
    }
}
