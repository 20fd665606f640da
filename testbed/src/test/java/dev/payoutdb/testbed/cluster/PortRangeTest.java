package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortRangeTest {
    private static final int PORT_COUNT = 150;

    @Test
    void givesConcurrentCallersDisjointRanges() {
        List<PortRange> ranges = IntStream.range(0, 12)
                .parallel()
                .mapToObj(_ -> PortRange.reserve(PORT_COUNT))
                .toList();
        try {
            assertThat(ranges.stream()
                            .flatMapToInt(
                                    range -> IntStream.range(range.getBasePort(), range.getBasePort() + PORT_COUNT))
                            .distinct()
                            .count())
                    .isEqualTo((long) ranges.size() * PORT_COUNT);
        } finally {
            ranges.forEach(PortRange::close);
        }
    }
}
