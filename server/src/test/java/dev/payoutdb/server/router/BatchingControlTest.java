package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchingControlTest {
    private final VirtualRuntime runtime = new ModelCluster().runtime;
    private final BatchingControl control = new BatchingControl(4);

    private long requestCount;

    @BeforeEach
    void startControl() {
        control.start(runtime.createEnvironment("control").loop(), () -> requestCount);
    }

    @Test
    void neverBatchesUnderLightLoad() {
        assertThat(measureBatchedShare(10_000, 2, 2)).isZero();
    }

    @Test
    void batchesAnOpenLoopLoad() {
        measureBatchedShare(1_000, 10, 10);

        assertThat(measureBatchedShare(10_000, 10, 10)).isGreaterThan(0.95);
    }

    @Test
    void stopsBatchingWhenClientsWaitForEachReply() {
        assertThat(measureBatchedShare(10_000, 10, 10)).isGreaterThan(0.9);
        measureBatchedShare(3_000, 10, 40);

        assertThat(measureBatchedShare(10_000, 10, 40)).isLessThan(0.05);
    }

    @Test
    void keepsBatchingAfterABurstInOneTrial() {
        measureBatchedShare(10_000, 10, 10);
        measureBatchedShare(BatchingControl.MAX_TRIAL_INTERVAL_MS + BatchingControl.TRIAL_MS, 10, 10);
        while (control.isBatching()) {
            measureBatchedShare(1, 10, 10);
        }
        measureBatchedShare(BatchingControl.TRIAL_MS, 10, 100);

        assertThat(measureBatchedShare(1_000, 10, 10)).isGreaterThanOrEqualTo(0.9);
    }

    @Test
    void stopsBatchingAfterTheLoadEnds() {
        measureBatchedShare(10_000, 10, 10);
        measureBatchedShare(2 * BatchingControl.MAX_TRIAL_INTERVAL_MS + 100, 0, 0);

        assertThat(measureBatchedShare(5_000, 1, 1)).isZero();
    }

    /** Offers a load whose rate depends on the mode, and returns the share of the time in which the router batched. */
    private double measureBatchedShare(long durationMs, int batchedRequestsPerMs, int unbatchedRequestsPerMs) {
        int batchedMs = 0;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            batchedMs += control.isBatching() ? 1 : 0;
            requestCount += control.isBatching() ? batchedRequestsPerMs : unbatchedRequestsPerMs;
            runtime.runFor(1);
        }
        return (double) batchedMs / durationMs;
    }
}
