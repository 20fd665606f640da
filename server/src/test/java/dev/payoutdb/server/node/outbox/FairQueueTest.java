package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.server.node.state.store.IndexEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final int CAPACITY = 1_000;

    private final List<Long> evictedPositions = new ArrayList<>();
    private final FairQueue queue = new FairQueue(CAPACITY, evictedPositions::add);
    private long position;

    private void addRun(String employer, String payRunId, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            position++;
            queue.addPayout(
                    new IndexEntry(position, Employers.toStoredId(employer, payRunId + ":" + position)),
                    Employers.toStoredId(employer, payRunId));
        }
    }

    private List<String> takeRunIds(int count) {
        return Stream.generate(queue::takeKey)
                .limit(count)
                .map(key -> Employers.toLocalId(key).replaceAll(":.*", ""))
                .toList();
    }

    @Test
    void evictsALargeRunAndKeepsASmallOne() {
        addRun("acme", "small", 3);
        addRun("acme", "large", 5 * CAPACITY);

        assertThat(evictedPositions).hasSizeGreaterThan(4 * CAPACITY).allMatch(evicted -> evicted > 3);
        assertThat(takeRunIds(FairQueue.TURN_SIZE + 3)).endsWith("small", "small", "small");
    }

    @Test
    void givesAnEmployerWithManyRunsOneTurnAtATime() {
        addRun("bolt", "other", 3);
        addRun("acme", "first", 150);
        List<String> takenRunIds = new ArrayList<>();
        for (int runIndex = 0; runIndex < 11; runIndex++) {
            addRun("acme", "run" + runIndex, 10);
            takenRunIds.addAll(takeRunIds(10));
        }

        assertThat(takenRunIds.subList(FairQueue.TURN_SIZE, FairQueue.TURN_SIZE + 3))
                .containsOnly("other");
    }

    @Test
    void returnsOrEvictsEachPayoutOnceWithinItsCapacity() {
        Random random = new Random(1);
        Set<Long> takenPositions = new HashSet<>();
        for (int step = 0; step < 2_000 || !queue.isEmpty(); step++) {
            if (step < 2_000) {
                addRun("e" + random.nextInt(20), "r" + random.nextInt(9), random.nextInt(step % 50 == 0 ? 900 : 9));
            }
            assertThat(position - takenPositions.size() - evictedPositions.size())
                    .isLessThanOrEqualTo(CAPACITY);
            for (int count = random.nextInt(12); count > 0 && !queue.isEmpty(); count--) {
                assertThat(takenPositions.add(Long.parseLong(queue.takeKey().replaceAll(".*:", ""))))
                        .isTrue();
            }
        }

        assertThat(Stream.concat(takenPositions.stream(), evictedPositions.stream())
                        .sorted()
                        .toList())
                .isEqualTo(LongStream.rangeClosed(1, position).boxed().toList());
    }
}
