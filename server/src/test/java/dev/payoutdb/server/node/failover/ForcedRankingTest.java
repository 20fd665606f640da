package dev.payoutdb.server.node.failover;

import static dev.payoutdb.core.Protos.createPoint;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.LogSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForcedRankingTest {
    private static final LogSummary OLD_LOG = LogSummary.newBuilder()
            .setBase(createPoint(0, 0))
            .addEpochStarts(createPoint(1, 1))
            .setEndPosition(250)
            .build();
    private static final LogSummary FORCED_LOG = OLD_LOG.toBuilder()
            .addEpochStarts(createPoint(2, 51))
            .setEndPosition(51)
            .build();

    @Test
    void ranksAnUncommittedEpochStartBelowALongerLog() {
        assertThat(ForcedSelection.selectLog(FORCED_LOG, createPoint(1, 50), List.of(OLD_LOG), List.of(OLD_LOG)))
                .isEqualTo(OLD_LOG);
    }

    @Test
    void ranksACommittedEpochStartAboveTheAbandonedHistory() {
        List<LogSummary> logs = List.of(OLD_LOG, FORCED_LOG);
        for (LogSummary ownLog : logs) {
            assertThat(ForcedSelection.selectLog(ownLog, createPoint(1, 50), logs, logs))
                    .isEqualTo(FORCED_LOG);
        }
    }
}
