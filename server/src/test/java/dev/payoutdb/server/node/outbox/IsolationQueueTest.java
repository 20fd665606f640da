package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayout;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IsolationQueueTest {
    private final IsolationQueue queue = new IsolationQueue();

    @Test
    void alternatesBetweenTheOldestAndTheNewestOfTheLeastRefused() {
        addPayout(1, 2);
        LongStream.rangeClosed(2, 5).forEach(position -> addPayout(position, 1));
        addPayout(6, 2);

        assertThat(takePositions(6)).containsExactly(2L, 5L, 3L, 4L, 1L, 6L);
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void requestsARescanOnceAnEvictedPayoutIsNext() {
        LongStream.rangeClosed(1, 50_002).forEach(position -> addPayout(position, 1));
        assertThat(queue.takeRescanPosition()).isEmpty();

        assertThat(takePositions(50_000)).hasSize(50_000);

        assertThat(queue.isEmpty()).isFalse();
        assertThat(queue.takeRescanPosition()).hasValue(50_001);
        assertThat(queue.isEmpty()).isTrue();
    }

    private void addPayout(long position, int refusalCount) {
        queue.addPayout(StoredPayout.newBuilder()
                .setEvidence(PayoutEvidence.newBuilder().setIdempotencyKey("k" + position))
                .setCommitPosition(position)
                .setRefusalCount(refusalCount));
    }

    private List<Long> takePositions(int count) {
        return Stream.generate(() -> queue.selectCandidates().removeFirst().commitPosition())
                .limit(count)
                .toList();
    }
}
