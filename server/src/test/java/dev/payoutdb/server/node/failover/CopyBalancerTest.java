package dev.payoutdb.server.node.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyBalancerTest {
    private static final List<String> GROUPS = List.of("a", "b", "a", "b", "a", "b", "a", "b");

    @Test
    void movesHalfOfEachGroupAfterTheFirstInterval() {
        assertThat(IntStream.range(0, GROUPS.size())
                        .filter(shard ->
                                new CopyBalancer(GROUPS, shard).shouldChangeSource("near", "far", 100, 1_000_000)))
                .containsExactly(0, 1, 4, 5);
    }

    @Test
    void keepsASourceThatEndsSoon() {
        assertThat(new CopyBalancer(GROUPS, 0).shouldChangeSource("near", "far", 600, 1_000_000))
                .isFalse();
    }

    @Test
    void movesTheOtherHalfOnlyFromASourceThatStaysVerySlow() {
        CopyBalancer balancer = new CopyBalancer(GROUPS, 2);

        assertThat(IntStream.of(30, 30, 30, 200, 30)
                        .mapToObj(rate -> balancer.shouldChangeSource("near", "far", rate, 1_000_000)))
                .containsExactly(false, false, false, false, true);
    }

    @Test
    void returnsOnlyToAClearlyFasterSource() {
        CopyBalancer balancer = new CopyBalancer(GROUPS, 0);
        assertThat(balancer.shouldChangeSource("near", "far", 100, 1_000_000)).isTrue();

        assertThat(balancer.shouldChangeSource("far", "near", 80, 1_000_000)).isFalse();
        assertThat(balancer.shouldChangeSource("far", "near", 0, 1_000_000)).isTrue();
        assertThat(balancer.shouldChangeSource("near", "far", 0, 1_000_000)).isFalse();
    }
}
