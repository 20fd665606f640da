package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectionPolicyTest {
    private static final Isolation PREVIOUS = Isolation.newBuilder()
            .setFirstReturnPosition(10)
            .setFirstSoleBatchPosition(20)
            .setSoleRejectionCount(2)
            .build();

    private final RejectionPolicy policy = new RejectionPolicy();

    @ParameterizedTest
    @CsvSource({"5, 2, 3", "5, 3, 2", "15, 3, 2", "25, 31, 3", "25, 32, 2"})
    void countsASoleRejectionOnlyOutsideAnOutage(long acceptedPosition, int rejectedRequestCount, int expectedCount) {
        policy.recordAcceptedBatch(acceptedPosition, true);

        Isolation next = rejectBatch(1, Refusal.newBuilder().setRejectedRequestCount(rejectedRequestCount));

        assertThat(next.getSoleRejectionCount()).isEqualTo(expectedCount);
    }

    @Test
    void countsNoRejectionOfASharedRequest() {
        assertThat(rejectBatch(1, Refusal.newBuilder().setSharesRequest(true)).getSoleRejectionCount())
                .isEqualTo(2);
    }

    @Test
    void resetsTheCountIfFundsMayBeLacking() {
        assertThat(rejectBatch(1, Refusal.newBuilder().setMayLackFunds(true)).getSoleRejectionCount())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"2000, 32", "100, 10", "32, 1"})
    void splitsARejectedBatch(int payoutCount, int expectedBatchSize) {
        assertThat(rejectBatch(payoutCount, Refusal.newBuilder()).getMaxBatchSize())
                .isEqualTo(expectedBatchSize);
    }

    @Test
    void limitsTheRateDuringALongOutageUntilAnAcceptance() {
        rejectBatch(1, Refusal.newBuilder().setRejectedRequestCount(1_000));
        policy.recordIsolatedBatch(0, 2);
        assertThat(policy.isBatchDue(499)).isFalse();
        assertThat(policy.isBatchDue(500)).isTrue();

        policy.recordAcceptance();

        assertThat(policy.isBatchDue(1)).isTrue();
    }

    private Isolation rejectBatch(int payoutCount, Refusal.Builder refusal) {
        return policy.recordRejection(30, payoutCount, refusal.build(), PREVIOUS)
                .getIsolation();
    }
}
