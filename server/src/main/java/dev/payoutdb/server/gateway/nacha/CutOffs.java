package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The times at which the queued entries are sent in a file. */
@FunctionalInterface
interface CutOffs {
    /** Returns the first cut-off after the wall-clock time {@code timeMs}. */
    long getNextMs(long timeMs);

    static CutOffs parseOptions(RailOptions options) {
        ZoneId zone = options.getTimeZone();
        return options.parseValue(
                RailOptions.Name.CUT_OFFS,
                "times such as 10:00,14:15, or an interval such as 'every 3600s' of at least 2 s",
                text -> {
                    Matcher interval = Pattern.compile("every ([0-9]{1,5})s").matcher(text);
                    if (interval.matches()) {
                        // The header tells 36 files of one minute apart.
                        long intervalMs = 1_000 * Long.parseLong(interval.group(1));
                        checkArgument(intervalMs >= 2_000);
                        return timeMs -> (timeMs / intervalMs + 1) * intervalMs;
                    }
                    List<LocalTime> times = options.getList(RailOptions.Name.CUT_OFFS).stream()
                            .map(LocalTime::parse)
                            .toList();
                    checkArgument(!times.isEmpty());
                    return timeMs -> findNextDailyMs(times, zone, timeMs);
                });
    }

    private static long findNextDailyMs(List<LocalTime> times, ZoneId zone, long timeMs) {
        LocalDate today = LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
        return Stream.of(today, today.plusDays(1))
                .flatMap(date -> times.stream().map(time -> ZonedDateTime.of(date, time, zone)))
                .mapToLong(cutOff -> cutOff.toInstant().toEpochMilli())
                .filter(cutOffMs -> cutOffMs > timeMs)
                .min()
                .orElseThrow();
    }
}
