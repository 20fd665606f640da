package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.StoredPayout;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffQueueTest {
    private static final long NOW_MS = 1_000_000_000;

    private final BackoffQueue queue = new BackoffQueue();

    @ParameterizedTest
    @CsvSource({"0, 1000", "300000, 75000", "14400000, 3600000", "900000000, 3600000"})
    void holdsAPayoutForAQuarterOfItsTimeSinceTheFirstRejectionUpToAnHour(long ageMs, long expectedBackoffMs) {
        assertThat(queue.holdPayout(createPayout(1, ageMs, true), NOW_MS)).isTrue();

        assertThat(queue.takeDueKeys(NOW_MS + expectedBackoffMs - 1)).isEmpty();
        assertThat(queue.takeDueKeys(NOW_MS + expectedBackoffMs)).containsExactly("k1");
    }

    @Test
    void atMostDoublesTheBackoffWhenTheClockStepsForward() {
        Rejection rejection = Rejection.getDefaultInstance();
        for (long expectedBackoffMs : new long[] {1_000, 2_000, 4_000}) {
            rejection = Rejections.markVerified(
                    Rejections.addRejection(rejection, "422", true, NOW_MS), NOW_MS + 3_000_000);

            assertThat(rejection.getBackoffMs()).isEqualTo(expectedBackoffMs);
        }
    }

    @Test
    void holdsNoPayoutThatAClockAheadOfThisOneHasVerified() {
        assertThat(queue.holdPayout(createPayout(1, 0, true), NOW_MS - 1_800_000))
                .isFalse();
    }

    @Test
    void holdsNoPayoutThatSharedItsRequest() {
        assertThat(queue.holdPayout(createPayout(1, 300_000, false), NOW_MS)).isFalse();
    }

    @Test
    void holdsNoPayoutForOverAnHourAfterTheClockIsSetBack() {
        StoredPayout payout = createPayout(1, 0, true);
        queue.holdPayout(payout, NOW_MS);
        assertThat(queue.takeDueKeys(NOW_MS)).isEmpty();

        assertThat(queue.takeDueKeys(NOW_MS - 86_400_000)).containsExactly("k1");
        assertThat(queue.holdPayout(payout, NOW_MS - 86_400_000)).isFalse();
    }

    @Test
    void requestsARescanOnceAnEvictedPayoutIsDue() {
        LongStream.rangeClosed(1, 50_002)
                .forEach(position -> queue.holdPayout(createPayout(position, 0, true), NOW_MS));
        assertThat(queue.takeRescanPosition(NOW_MS)).isEmpty();

        assertThat(queue.takeRescanPosition(NOW_MS + 11_000)).hasValue(50_001);
        assertThat(queue.takeDueKeys(NOW_MS + 11_000)).hasSize(50_000);
    }

    private static StoredPayout createPayout(long position, long ageMs, boolean wasAlone) {
        Rejection rejection = Rejections.addRejection(
                Rejection.newBuilder().setBackoffMs(Rejections.MAX_BACKOFF_MS).build(),
                "422",
                wasAlone,
                NOW_MS - ageMs);
        return StoredPayout.newBuilder()
                .setEvidence(PayoutEvidence.newBuilder().setIdempotencyKey("k" + position))
                .setCommitPosition(position)
                .setRejection(Rejections.markVerified(rejection, NOW_MS))
                .build();
    }
}
