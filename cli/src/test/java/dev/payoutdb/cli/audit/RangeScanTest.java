package dev.payoutdb.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.cli.audit.RangeScan.Range;
import dev.payoutdb.client.model.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeScanTest {
    @ParameterizedTest(name = "reportedPosition={0}, matches from {1} to {2}")
    @CsvSource({
        "0, 1, 0",
        "24000, 1, 24000",
        "3000000, 1, 3000000",
        "3000000, 1, 12000000",
        "3000000, 1, 2000000",
        "300000000, 200000001, 200100000"
    })
    void readsEveryMatchOnceInFewRanges(long reportedPosition, long firstMatch, long lastMatch) throws Exception {
        NavigableSet<Long> matches = new TreeSet<>();
        LongStream.iterate(firstMatch, position -> position <= lastMatch, position -> position + 999)
                .forEach(matches::add);
        Queue<Range> ranges = new ConcurrentLinkedQueue<>();

        RangeScan.scanShards(List.of(createShard(0, reportedPosition), createShard(1, null)), new RangeScan.Source() {
            @Override
            public Optional<Long> findNextPosition(int shard, long afterPosition) {
                return Optional.ofNullable(matches.higher(afterPosition));
            }

            @Override
            public void readRange(Range range) {
                ranges.add(range);
            }
        });

        for (int shard : List.of(0, 1)) {
            assertThat(ranges.stream()
                            .filter(range -> range.shard() == shard)
                            .sorted(Comparator.comparingLong(Range::afterPosition))
                            .flatMap(range ->
                                    matches
                                            .subSet(range.afterPosition(), false, range.throughPosition(), true)
                                            .stream()))
                    .isEqualTo(List.copyOf(matches));
        }
        assertThat(ranges).hasSizeLessThan(200);
    }

    private static Shard createShard(int shard, Long position) {
        Shard.Node node = new Shard.Node(
                "node", "primary", true, "east", 1L, position, position == null ? null : position / 3, 0L, null);
        return new Shard(
                shard,
                1,
                "serving",
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                List.of(node),
                List.of(),
                List.of());
    }
}
