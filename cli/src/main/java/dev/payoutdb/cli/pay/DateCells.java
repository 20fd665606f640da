package dev.payoutdb.cli.pay;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a cell as a date whose order of day, month and year is unknown. */
final class DateCells {
    private static final Pattern TIME_OF_DAY = Pattern.compile(
            "(?i)([ ,]+|(?<=\\d)T)(at )?\\d\\d?((:\\d\\d){1,2}([.,]\\d+)?( ?[ap]m)?| ?[ap]m)( ?[a-z]{1,4})?( ?[-+]\\d\\d?(:?\\d\\d)?)?$");
    private static final Pattern WEEKDAY_OR_ORDINAL =
            Pattern.compile("(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*[., ]+|(?<=\\d)(st|nd|rd|th)\\b");
    private static final Pattern SEPARATORS = Pattern.compile("[-/., 年月日]+");

    private static final List<DateTimeFormatter> FORMATS = createFormats(
            "uuuu M d",
            "uuuuMMdd",
            "uuuu MMM d",
            "M d uuuu",
            "d M uuuu",
            "M d uu",
            "d M uu",
            "d MMM uuuu",
            "d MMMM uuuu",
            "d MMM uu",
            "MMM d uuuu",
            "MMMM d uuuu");
    private static final List<DateTimeFormatter> SHORT_YEAR_FIRST_FORMATS = createFormats("uu M d", "uu MMM d");

    private static final long MAX_YEAR_FIRST_DISTANCE_DAYS = 1_000;

    private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);
    private static final Pattern SERIAL_DATE = Pattern.compile("[3-6]\\d{4}");

    private DateCells() {}

    /** Reads the number that a spreadsheet saves for a date without a format. */
    static Optional<LocalDate> parseSerialDate(String cell) {
        return SERIAL_DATE.matcher(cell).matches()
                ? Optional.of(SPREADSHEET_EPOCH.plusDays(Integer.parseInt(cell)))
                : Optional.empty();
    }

    /** Returns every reading of the whole {@code cell}, which may end in a time of day. A date without a year has none. */
    static List<LocalDate> listReadings(String cell, LocalDate today) {
        String date = WEEKDAY_OR_ORDINAL
                .matcher(TIME_OF_DAY.matcher(cell).replaceFirst(""))
                .replaceAll("");
        String text = SEPARATORS.matcher(date).replaceAll(" ").strip();
        List<LocalDate> readings = parseDates(text, FORMATS);
        parseSerialDate(cell).ifPresent(readings::add);
        long minDistance = readings.stream()
                .mapToLong(reading -> Math.abs(ChronoUnit.DAYS.between(today, reading)))
                .min()
                .orElse(Long.MAX_VALUE);
        long maxDistance = Math.min(minDistance, MAX_YEAR_FIRST_DISTANCE_DAYS);
        // Otherwise 28/12/26 would always be in the future, as the 26th of December 2028.
        parseDates(text, SHORT_YEAR_FIRST_FORMATS).stream()
                .filter(reading -> Math.abs(ChronoUnit.DAYS.between(today, reading)) < maxDistance)
                .forEach(readings::add);
        return readings;
    }

    /** Returns the reading of {@code cell} that starts with the day, or else any other. */
    static Optional<LocalDate> parseDayFirst(String cell, LocalDate today) {
        List<LocalDate> readings = listReadings(cell, today);
        return readings.stream()
                .filter(reading -> cell.matches("0?" + reading.getDayOfMonth() + "\\D.*"))
                .findFirst()
                .or(() -> readings.stream().findFirst());
    }

    private static List<LocalDate> parseDates(String text, List<DateTimeFormatter> formats) {
        List<LocalDate> dates = new ArrayList<>();
        for (DateTimeFormatter format : formats) {
            try {
                dates.add(LocalDate.parse(text, format));
            } catch (DateTimeParseException _) {
                // The text has another format, or its day or month is out of range in this order.
            }
        }
        return dates;
    }

    private static List<DateTimeFormatter> createFormats(String... patterns) {
        return Stream.of(patterns)
                .map(pattern -> new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(pattern)
                        .toFormatter(Locale.US))
                .toList();
    }
}
