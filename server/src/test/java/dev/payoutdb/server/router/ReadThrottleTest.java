package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadThrottleTest {
    private static final int OFFERED_PER_MS = 5;

    private final ReadThrottle throttle = new ReadThrottle();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMs;

    @Test
    void admitsEveryReadTwoSecondsAfterThePrimaryHasShedThemAll() {
        offerReads(2_000, 0);
        offerReads(2_000, OFFERED_PER_MS * 100);

        assertThat(offerReads(500, OFFERED_PER_MS * 100)).isEqualTo(500 * OFFERED_PER_MS);
    }

    @Test
    void sendsLittleMoreThanAnOverloadedPrimaryAccepts() {
        offerReads(5_000, 100);

        assertThat(offerReads(10_000, 100)).isBetween(10_000, 14_000);
    }

    /** Returns how many reads were admitted. The primary accepts {@code capacity} of them in each 100 ms. */
    private int offerReads(int durationMs, int capacity) {
        int admittedCount = 0;
        int acceptedCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++, nowMs++) {
            acceptedCount = elapsedMs % 100 == 0 ? 0 : acceptedCount;
            for (int index = 0; index < OFFERED_PER_MS; index++) {
                if (throttle.admitRead(nowMs, random.nextDouble())) {
                    admittedCount++;
                    throttle.recordOutcome(acceptedCount++ < capacity);
                }
            }
        }
        return admittedCount;
    }
}
