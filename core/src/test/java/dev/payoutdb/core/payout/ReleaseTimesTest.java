package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.EmployerSettings.ClosedDayPolicy;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseTimesTest {
    private static String resolveTime(@Nullable String releaseAt, @Nullable String payDate, ClosedDayPolicy policy)
            throws InvalidPayoutException {
        EmployerSettings settings = EmployerSettings.newBuilder()
                .setTimeZone("America/New_York")
                .setClosedDayPolicy(policy)
                .build();
        return Instant.ofEpochMilli(
                        ReleaseTimes.resolveSchedule(PaySchedules.parseSchedule(releaseAt, payDate), settings, 0)
                                .releaseAtMs())
                .toString();
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-29T09:00, 2027-01-29T14:00:00Z",
        "2027-07-30T09:00:00, 2027-07-30T13:00:00Z",
        "2027-11-07T01:30-05:00, 2027-11-07T06:30:00Z",
        "2027-01-29T09:00:00.0001Z, 2027-01-29T09:00:00.001Z"
    })
    void resolvesATime(String releaseAt, String expected) throws InvalidPayoutException {
        assertThat(resolveTime(releaseAt, null, ClosedDayPolicy.REFUSE)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-11-07T01:30, occurs twice",
        "2027-03-14T02:30, does not exist",
        "2027-01-29, must be a time",
        "0027-01-29T09:00, must have a year",
        "2027-11-07T01:30[America/New_York], must be a time",
        "2027-01-29T09:00-05:00[Asia/Tokyo], must be a time"
    })
    void refusesAnAmbiguousOrInvalidTime(String releaseAt, String message) {
        assertThatThrownBy(() -> resolveTime(releaseAt, null, ClosedDayPolicy.REFUSE))
                .hasMessageContaining(message);
    }

    /** 2027-01-18 is a holiday. The Federal Reserve is open on the Friday before a holiday that falls on a Saturday, as Christmas 2027 does. */
    @ParameterizedTest
    @CsvSource({
        "2027-01-18, PRECEDING, 2027-01-15T05:00:00Z",
        "2027-01-16, FOLLOWING, 2027-01-19T05:00:00Z",
        "2027-12-24, REFUSE, 2027-12-24T05:00:00Z"
    })
    void resolvesAPayDateToTheStartOfAnOpenDay(String payDate, ClosedDayPolicy policy, String expected)
            throws InvalidPayoutException {
        assertThat(resolveTime(null, payDate, policy)).isEqualTo(expected);
    }

    @Test
    void refusesAClosedDayAndNamesItsNeighbors() {
        assertThatThrownBy(() -> resolveTime(null, "2027-01-18", ClosedDayPolicy.REFUSE))
                .hasMessageContaining("Use 2027-01-15 or 2027-01-19");
    }

    /** 18 January 2027 is a holiday. */
    @ParameterizedTest
    @CsvSource({
        "2027-01-29, 1, 2027-01-28T05:00:00Z, 2027-01-29",
        "2027-01-19, 2, 2027-01-14T05:00:00Z, 2027-01-19",
        "2027-01-18, 1, 2027-01-14T05:00:00Z, 2027-01-15"
    })
    void releasesAPayDateEarlierByTheLeadTime(
            String payDate, int leadDayCount, Instant expectedTime, String expectedDate) throws InvalidPayoutException {
        EmployerSettings settings = EmployerSettings.newBuilder()
                .setTimeZone("America/New_York")
                .setClosedDayPolicy(ClosedDayPolicy.PRECEDING)
                .build();

        assertThat(ReleaseTimes.resolveSchedule(PaySchedules.parseSchedule(null, payDate), settings, leadDayCount))
                .isEqualTo(new ReleaseTimes.ReleaseTime(expectedTime.toEpochMilli(), expectedDate));
    }
}
