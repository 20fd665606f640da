package dev.payoutdb.server.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForkDetectorTest {
    private static final Epoch CURRENT_EPOCH = new Epoch(4, 7);
    private static final LogSummary FORK = LogSummaries.describePoint(new Epoch(3, 8).createPoint(310));
    private static final LogSummary UNTRIMMED_LOG = LogSummary.newBuilder()
            .setBase(new Epoch(3, 9).createPoint(300))
            .addEpochStarts(CURRENT_EPOCH.createPoint(320))
            .setEndPosition(375)
            .build();

    @Test
    void countsATrimmedLogThatContinuesAContradictingOne() {
        LogSummary trimmedLog = LogSummaries.describePoint(CURRENT_EPOCH.createPoint(370));

        assertThat(ForkDetector.isContradicted(FORK, List.of(trimmedLog, UNTRIMMED_LOG)))
                .isTrue();
    }

    @Test
    void ignoresATrimmedLogOfAnotherBranch() {
        LogSummary trimmedLog = LogSummaries.describePoint(new Epoch(4, 6).createPoint(370));

        assertThat(ForkDetector.isContradicted(FORK, List.of(trimmedLog, UNTRIMMED_LOG)))
                .isFalse();
    }
}
