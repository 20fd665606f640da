package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.Refusal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectionPolicyTest {
    private static final int SHARD_COUNT = 2;

    private final RejectionPolicy policy = new RejectionPolicy(SHARD_COUNT);

    @ParameterizedTest
    @CsvSource({"2000, false, 32", "100, false, 10", "32, false, 1", "100, true, 100"})
    void splitsARejectedBatchThatHadItsOwnRequest(int payoutCount, boolean sharesRequest, int expectedBatchSize) {
        Refusal refusal = Refusal.newBuilder().setSharesRequest(sharesRequest).build();

        assertThat(policy.recordRejection(payoutCount, refusal).getMaxBatchSize())
                .isEqualTo(expectedBatchSize);
    }

    @Test
    void growsAcceptedBatchesUntilTheNextRejection() {
        Isolation isolation = rejectSinglePayout();
        IntStream.range(0, 64).forEach(_ -> policy.recordAcceptedIsolatedBatch());
        assertThat(policy.getMaxBatchSize(isolation)).isEqualTo(1);

        IntStream.range(0, 5).forEach(_ -> policy.recordAcceptedIsolatedBatch());
        assertThat(policy.getMaxBatchSize(isolation)).isEqualTo(32);

        rejectSinglePayout();
        assertThat(policy.getMaxBatchSize(isolation)).isEqualTo(1);
    }

    @Test
    void limitsTheRateAfterManyRejectionsUntilAnAcceptance() {
        IntStream.range(0, 1_000 / SHARD_COUNT - 1).forEach(_ -> rejectSinglePayout());
        policy.recordIsolatedBatch(0);
        assertThat(policy.isBatchDue(1)).isTrue();

        rejectSinglePayout();
        assertThat(policy.isBatchDue(499)).isFalse();
        assertThat(policy.isBatchDue(500)).isTrue();

        policy.recordAcceptance();
        assertThat(policy.isBatchDue(1)).isTrue();
    }

    private Isolation rejectSinglePayout() {
        return policy.recordRejection(1, Refusal.getDefaultInstance());
    }
}
