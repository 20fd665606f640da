package dev.payoutdb.core.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.IOException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fields {@code release_at} and {@code pay_date} of a request. The request hash covers their canonical text, which must never change. */
public final class PaySchedules {
    public static final String RELEASE_AT = "release_at";
    public static final String PAY_DATE = "pay_date";

    public static final String RUN_REQUIRED =
            "pay_run_id (--pay-run) is required with release_at or pay_date, and for an employer with an approval threshold, because only a pay run can be held.";

    /** ISO_DATE_TIME would also accept a zone's name, which may contradict the offset. */
    private static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .optionalStart()
            .appendOffsetId()
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private static final int MIN_YEAR = 2000;
    private static final int MAX_YEAR = 2099;

    private PaySchedules() {}

    /** Returns the canonical schedule, or the default instance if both arguments are null. */
    public static PaySchedule parseSchedule(@Nullable String releaseAt, @Nullable String payDate)
            throws InvalidPayoutException {
        if (releaseAt != null && payDate != null) {
            throw new InvalidPayoutException(PAY_DATE, "must not be combined with release_at");
        }
        if (releaseAt != null) {
            return PaySchedule.newBuilder()
                    .setReleaseAt(normalizeTime(releaseAt))
                    .build();
        }
        return payDate == null
                ? PaySchedule.getDefaultInstance()
                : PaySchedule.newBuilder().setPayDate(normalizeDate(payDate)).build();
    }

    private static String normalizeDate(String text) throws InvalidPayoutException {
        try {
            LocalDate date = LocalDate.parse(text);
            checkYear(PAY_DATE, date.getYear());
            return date.toString();
        } catch (DateTimeParseException _) {
            throw new InvalidPayoutException(PAY_DATE, "must be a date of the form 2027-01-29");
        }
    }

    private static String normalizeTime(String text) throws InvalidPayoutException {
        try {
            TemporalAccessor time = TIME_FORMAT.parseBest(text, OffsetDateTime::from, LocalDateTime::from);
            checkYear(RELEASE_AT, LocalDate.from(time).getYear());
            return time instanceof OffsetDateTime withOffset
                    ? withOffset.toInstant().toString()
                    : time.toString();
        } catch (DateTimeParseException _) {
            throw new InvalidPayoutException(
                    RELEASE_AT,
                    "must be a time of the form 2027-01-29T09:00-05:00, or 2027-01-29T09:00 in the employer's time zone");
        }
    }

    private static void checkYear(String field, int year) throws InvalidPayoutException {
        if (year < MIN_YEAR || year > MAX_YEAR) {
            throw new InvalidPayoutException(field, "must have a year from %d to %d".formatted(MIN_YEAR, MAX_YEAR));
        }
    }

    /** Returns {@code body} with the pay date of {@code hold}, if that has moved it. Concatenated Protobuf messages are parsed as one. */
    public static ByteString applyMovedDate(ByteString body, PayoutHold hold) {
        return hold.getMovedPayDate().isEmpty()
                ? body
                : body.concat(PayoutRequest.newBuilder()
                        .setMovedPayDate(hold.getMovedPayDate())
                        .build()
                        .toByteString());
    }

    /** Returns the open day on which a request that an adapter has received is effective, unless it has no pay date. */
    public static Optional<LocalDate> findEffectiveDate(PayoutRequest request) {
        String date =
                request.getMovedPayDate().isEmpty() ? request.getSchedule().getPayDate() : request.getMovedPayDate();
        return date.isEmpty() ? Optional.empty() : Optional.of(LocalDate.parse(date));
    }

    public static boolean isDated(PaySchedule schedule) {
        return !schedule.getReleaseAt().isEmpty() || !schedule.getPayDate().isEmpty();
    }

    /** Returns the name of the field that {@code schedule} sets, or {@code release_at} if it sets none. */
    public static String getFieldName(PaySchedule schedule) {
        return schedule.getPayDate().isEmpty() ? RELEASE_AT : PAY_DATE;
    }

    public static String describeSchedule(PaySchedule schedule) {
        return isDated(schedule)
                ? getFieldName(schedule) + "=" + schedule.getReleaseAt() + schedule.getPayDate()
                : "no release_at or pay_date";
    }

    /** Writes the field that {@code schedule} sets, if there is one. */
    public static void writeField(JsonGenerator json, PaySchedule schedule) throws IOException {
        if (isDated(schedule)) {
            json.writeStringField(getFieldName(schedule), schedule.getReleaseAt() + schedule.getPayDate());
        }
    }
}
