package dev.payoutdb.core.payout;

import com.opengamma.strata.basics.ReferenceData;
import com.opengamma.strata.basics.date.HolidayCalendar;
import com.opengamma.strata.basics.date.HolidayCalendarId;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;

/** Strata's holiday calendars, with one correction. The first call reads files, so it may block. */
public final class BankingCalendars {
    public static final String FEDERAL_RESERVE = "NYFD";

    /** The Reserve Banks stay open on the Friday before a holiday on a Saturday. Strata closes the one before Juneteenth. */
    private record FederalReserveCalendar(HolidayCalendar standard) implements HolidayCalendar {
        @Override
        public boolean isHoliday(LocalDate date) {
            return standard.isHoliday(date)
                    && !(date.getMonth() == Month.JUNE
                            && date.getDayOfMonth() == 18
                            && date.getDayOfWeek() == DayOfWeek.FRIDAY);
        }

        @Override
        public HolidayCalendarId getId() {
            return standard.getId();
        }
    }

    private BankingCalendars() {}

    public static HolidayCalendar getCalendar(String calendarId) {
        HolidayCalendar standard = HolidayCalendarId.of(calendarId).resolve(ReferenceData.standard());
        return calendarId.equals(FEDERAL_RESERVE) ? new FederalReserveCalendar(standard) : standard;
    }
}
