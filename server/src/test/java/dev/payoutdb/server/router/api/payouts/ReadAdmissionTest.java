package dev.payoutdb.server.router.api.payouts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAdmissionTest {
    private static final int READS_PER_ITERATION = ReadAdmission.ITERATION_COST / (ReadAdmission.REQUEST_COST + 1);

    private final ManualLoop loop = new ManualLoop();
    private final ReadAdmission admission = new ReadAdmission(loop, () -> this.pendingQueryCount);
    private final List<Integer> startedIndexes = new ArrayList<>();
    private final List<Problem> refusals = new ArrayList<>();
    private int pendingQueryCount;

    @Test
    void runsOtherTasksBetweenTheBatchesOfAQueueAndKeepsItsOrder() {
        submitReads(1_000, 1);
        assertThat(startedIndexes).hasSize(READS_PER_ITERATION);
        loop.execute(() -> assertThat(startedIndexes).hasSize(2 * READS_PER_ITERATION));
        loop.advance(0);
        assertThat(startedIndexes).isEqualTo(IntStream.range(0, 1_000).boxed().toList());
        assertThat(refusals).isEmpty();
    }

    @Test
    void startsAReadThatIsLargerThanAnIterationAndDelaysTheNext() {
        submitReads(2, ApiLimits.MAX_ITEM_COUNT);
        loop.execute(() -> assertThat(startedIndexes).containsExactly(0));
        loop.advance(0);
        assertThat(startedIndexes).containsExactly(0, 1);
    }

    @Test
    void holdsReadsWhileTooManyQueriesArePending() {
        pendingQueryCount = ReadAdmission.MAX_PENDING_QUERY_COUNT;
        submitReads(3, 1);
        loop.advance(ReadAdmission.MAX_QUEUE_DELAY_MS / 2);
        assertThat(startedIndexes).isEmpty();
        pendingQueryCount--;
        loop.advance(1);
        assertThat(startedIndexes).containsExactly(0, 1, 2);
    }

    @Test
    void refusesReadsOnlyAfterTheLongestQueueDelay() {
        pendingQueryCount = ReadAdmission.MAX_PENDING_QUERY_COUNT;
        submitReads(100, 1);
        loop.advance(ReadAdmission.MAX_QUEUE_DELAY_MS - 1);
        assertThat(refusals).isEmpty();
        loop.advance(10);
        assertThat(refusals).hasSize(100).allMatch(problem -> problem.getCode() == ProblemCode.OVERLOADED);
        assertThat(startedIndexes).isEmpty();
    }

    private void submitReads(int count, int rowCount) {
        IntStream.range(0, count)
                .forEach(index -> admission.submit(rowCount, () -> startedIndexes.add(index), refusals::add));
    }
}
