package dev.payoutdb.server.protocol;

import static dev.payoutdb.core.Protos.createPoint;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSummariesTest {
    private static final LogPoint ORIGIN = createPoint(0, 0);

    private static LogSummary createLog(LogPoint base, long endPosition, LogPoint... epochStarts) {
        return LogSummary.newBuilder()
                .setBase(base)
                .setEndPosition(endPosition)
                .addAllEpochStarts(List.of(epochStarts))
                .build();
    }

    @Test
    void findsTheForkOfTwoDivergedLogs() {
        LogSummary first = createLog(ORIGIN, 130, createPoint(1, 1), createPoint(2, 111));
        LogSummary second = createLog(createPoint(1, 40), 120, createPoint(1, 41), createPoint(3, 101));
        assertThat(LogSummaries.findCommonPosition(first, second)).isEqualTo(100);
        assertThat(LogSummaries.findCommonPosition(second, first)).isEqualTo(100);
    }

    @Test
    void findsNothingInCommonWithALogThatEndsBeforeTheOtherBase() {
        LogSummary trimmed = createLog(createPoint(1, 50), 90, createPoint(1, 51));
        assertThat(LogSummaries.findCommonPosition(trimmed, createLog(ORIGIN, 49, createPoint(1, 1))))
                .isEqualTo(LogSummaries.NO_COMMON_POSITION);
        assertThat(LogSummaries.findCommonPosition(trimmed, createLog(ORIGIN, 50, createPoint(1, 1))))
                .isEqualTo(50);
    }

    @Test
    void prefersANewerEpochToALongerLog() {
        LogSummary longer = createLog(ORIGIN, 500, createPoint(1, 1));
        LogSummary newer = createLog(ORIGIN, 101, createPoint(1, 1), createPoint(2, 101));
        assertThat(LogSummaries.BY_END.compare(newer, longer)).isPositive();
    }
}
