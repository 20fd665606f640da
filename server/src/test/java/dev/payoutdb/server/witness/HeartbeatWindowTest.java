package dev.payoutdb.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.WitnessAppend;
import org.junit.jupiter.api.Test;

class HeartbeatWindowTest {
    private final HeartbeatWindow window = new HeartbeatWindow();
    private long nowMs;
    private long reportedOperationCount;

    @Test
    void reportsSlownessOnlyWhenUnderFourOfTenHeartbeatsAreFast() {
        appendHeartbeats(20, 15, 0);
        appendHeartbeats(6, 90, 0);
        assertThat(window.computeDurationMs(nowMs + 1, 100)).isEqualTo(15);
        appendHeartbeats(1, 90, 0);
        assertThat(window.computeDurationMs(nowMs + 1, 100)).isEqualTo(90);
        assertThat(window.computeDurationMs(nowMs + 900, 100)).isEqualTo(700);
    }

    @Test
    void countsLargeBodyAsSeveralRecords() {
        appendHeartbeats(30, 15, 150);
        assertThat(window.computeLoad()).isEqualTo(10);
        appendHeartbeats(30, 15, 8_000);
        assertThat(window.computeLoad()).isEqualTo(400);
    }

    @Test
    void retainsSustainedLoadBetweenBursts() {
        appendHeartbeats(200, 15, 400_000);
        appendHeartbeats(100, 15, 150);
        assertThat(window.computeLoad()).isBetween(6_000L, 7_000L);

        appendHeartbeats(220, 15, 150);
        assertThat(window.computeLoad()).isEqualTo(10);
    }

    @Test
    void discountsShortBurstOnceItEnds() {
        appendHeartbeats(30, 15, 1_000_000);
        assertThat(window.computeLoad()).isEqualTo(50_000);

        appendHeartbeats(20, 15, 150);
        assertThat(window.computeLoad()).isLessThan(2_500);
    }

    @Test
    void countsOperationsThatPrimaryReportsWithinItsEpoch() {
        reportedOperationCount = 1_000_000;
        for (int index = 0; index < 30; index++) {
            reportedOperationCount += 700;
            appendHeartbeats(1, 15, 150);
        }
        assertThat(window.computeLoad()).isEqualTo(7_010);
    }

    private void appendHeartbeats(int count, int durationMs, int bodyBytes) {
        for (int index = 0; index < count; index++) {
            nowMs += 100;
            window.recordAppend(
                    WitnessAppend.newBuilder()
                            .setGrant(EpochGrant.newBuilder().setEpoch(1))
                            .setCompletedHeartbeat(nowMs / 100)
                            .setHeartbeatDurationMs(durationMs)
                            .setOperationCount(reportedOperationCount)
                            .addChunks(LogChunk.newBuilder()
                                    .setRecordCount(1)
                                    .setBodies(ByteString.copyFrom(new byte[bodyBytes])))
                            .build(),
                    nowMs);
        }
    }
}
