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
        assertThat(window.computePeakRecordsPerSecond()).isEqualTo(10);
        appendHeartbeats(30, 15, 8_000);
        assertThat(window.computePeakRecordsPerSecond()).isEqualTo(400);
    }

    @Test
    void retainsPeakRateBetweenBursts() {
        appendHeartbeats(30, 15, 8_000);
        appendHeartbeats(280, 15, 150);
        assertThat(window.computePeakRecordsPerSecond()).isEqualTo(400);
        appendHeartbeats(40, 15, 150);
        assertThat(window.computePeakRecordsPerSecond()).isEqualTo(10);
    }

    private void appendHeartbeats(int count, int durationMs, int bodyBytes) {
        for (int index = 0; index < count; index++) {
            nowMs += 100;
            window.recordAppend(
                    WitnessAppend.newBuilder()
                            .setGrant(EpochGrant.newBuilder().setEpoch(1))
                            .setCompletedHeartbeat(nowMs / 100)
                            .setHeartbeatDurationMs(durationMs)
                            .addChunks(LogChunk.newBuilder()
                                    .setRecordCount(1)
                                    .setBodies(ByteString.copyFrom(new byte[bodyBytes])))
                            .build(),
                    nowMs);
        }
    }
}
