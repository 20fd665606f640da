package dev.payoutdb.core.payout;

import com.opengamma.strata.basics.ReferenceData;
import com.opengamma.strata.basics.date.HolidayCalendar;
import com.opengamma.strata.basics.date.HolidayCalendarId;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PaySchedule;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** Turns a schedule into an instant, by an employer's time zone and banking calendar. Its first call reads files, so it may block. */
public final class ReleaseTimes {
    public static final String DEFAULT_CALENDAR = BankingCalendars.FEDERAL_RESERVE;
    public static final String DEFAULT_TIME_ZONE = "UTC";

    /** {@code effectiveDate} is the open day that a pay date stands for, or empty */
    public record ReleaseTime(long releaseAtMs, String effectiveDate) {
        public static final ReleaseTime NONE = new ReleaseTime(0, "");

        /** Returns {@code effectiveDate} if it is not the pay date of {@code schedule}, and otherwise the empty string. */
        public String getMovedDate(PaySchedule schedule) {
            return effectiveDate.equals(schedule.getPayDate()) ? "" : effectiveDate;
        }
    }

    private ReleaseTimes() {}

    public static String getTimeZone(EmployerSettings settings) {
        return settings.getTimeZone().isEmpty() ? DEFAULT_TIME_ZONE : settings.getTimeZone();
    }

    public static String getCalendarId(EmployerSettings settings) {
        return settings.getBankingCalendar().isEmpty() ? DEFAULT_CALENDAR : settings.getBankingCalendar();
    }

    public static boolean isKnownCalendar(String calendarId) {
        return calendarId.matches("[A-Za-z/]{1,16}")
                && ReferenceData.standard().containsValue(HolidayCalendarId.of(calendarId));
    }

    /** Returns the release time, which precedes a pay date by {@code leadDayCount} banking days. */
    public static ReleaseTime resolveSchedule(PaySchedule schedule, EmployerSettings settings, int leadDayCount)
            throws InvalidPayoutException {
        ZoneId zone = ZoneId.of(getTimeZone(settings));
        if (!schedule.getPayDate().isEmpty()) {
            LocalDate date = findOpenDay(LocalDate.parse(schedule.getPayDate()), settings);
            LocalDate releaseDate = getCalendar(settings).shift(date, -leadDayCount);
            return new ReleaseTime(releaseDate.atStartOfDay(zone).toInstant().toEpochMilli(), date.toString());
        }
        String text = schedule.getReleaseAt();
        Instant instant = text.endsWith("Z") ? Instant.parse(text) : resolveLocalTime(LocalDateTime.parse(text), zone);
        // Rounding down would be early.
        return new ReleaseTime(instant.plusNanos(999_999).toEpochMilli(), "");
    }

    private static Instant resolveLocalTime(LocalDateTime time, ZoneId zone) throws InvalidPayoutException {
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
        if (offsets.size() != 1) {
            throw new InvalidPayoutException(
                    PaySchedules.RELEASE_AT,
                    "%s %s in the time zone %s, because the clocks change. State the offset, as in %s%s"
                            .formatted(
                                    time,
                                    offsets.isEmpty() ? "does not exist" : "occurs twice",
                                    zone,
                                    time,
                                    zone.getRules().getOffset(time)));
        }
        return time.toInstant(offsets.getFirst());
    }

    private static HolidayCalendar getCalendar(EmployerSettings settings) {
        return BankingCalendars.getCalendar(getCalendarId(settings));
    }

    private static LocalDate findOpenDay(LocalDate date, EmployerSettings settings) throws InvalidPayoutException {
        String calendarId = getCalendarId(settings);
        HolidayCalendar calendar = getCalendar(settings);
        if (calendar.isBusinessDay(date)) {
            return date;
        }
        return switch (settings.getClosedDayPolicy()) {
            case PRECEDING -> calendar.previous(date);
            case FOLLOWING -> calendar.next(date);
            case REFUSE, UNRECOGNIZED ->
                throw new InvalidPayoutException(
                        PaySchedules.PAY_DATE,
                        "%s is a closed day of the banking calendar %s. Use %s or %s, or set the employer's closed_day_policy"
                                .formatted(date, calendarId, calendar.previous(date), calendar.next(date)));
        };
    }
}
