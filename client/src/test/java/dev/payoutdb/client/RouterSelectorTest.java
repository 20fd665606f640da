package dev.payoutdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RouterSelectorTest {
    private static final boolean READ = true;
    private static final boolean WRITE = false;

    private long nowNanos;
    private final RouterSelector selector = new RouterSelector(2, () -> ++nowNanos);

    @Test
    void returnsToUnresponsiveRouterOnlyAfterSuccessfulProbe() {
        selector.recordMissingAnswer(0);
        nowNanos += Duration.ofHours(1).toNanos();
        selector.recordAnswer(1, WRITE, true);
        assertThat(selector.selectRouter(WRITE)).isEqualTo(1);
        assertThat(selector.beginProbe(0)).isTrue();
        assertThat(selector.beginProbe(0)).isFalse();
        selector.finishProbe(0, true);
        assertThat(selector.selectRouter(WRITE)).isZero();
    }

    @Test
    void keepsWritesOnRouterThatRefusedRead() {
        selector.recordAnswer(0, READ, true);
        assertThat(selector.selectRouter(READ)).isEqualTo(1);
        assertThat(selector.selectRouter(WRITE)).isZero();
    }

    @Test
    void keepsLongerDelayAfterConcurrentReply() {
        selector.recordDelay(0, Duration.ofSeconds(5));
        selector.recordDelay(0, Duration.ZERO);
        assertThat(selector.getDelay(0)).isGreaterThan(Duration.ofSeconds(4));
        nowNanos += Duration.ofSeconds(5).toNanos();
        assertThat(selector.getDelay(0)).isZero();
    }

    @Test
    void alternatesWhileAllRoutersRefuse() {
        for (int attempt = 0; attempt < 6; attempt++) {
            assertThat(selector.selectRouter(WRITE)).isEqualTo(attempt % 2);
            selector.recordAnswer(attempt % 2, WRITE, true);
        }
    }

    @Test
    void triesRefusingRouterWithOneRequest() {
        selector.recordAnswer(0, WRITE, true);
        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(selector.selectRouter(WRITE)).isZero();
        assertThat(selector.selectRouter(WRITE)).isEqualTo(1);
        selector.recordAnswer(0, WRITE, false);
        assertThat(selector.selectRouter(WRITE)).isZero();
    }

    @Test
    void avoidsSlowRouterUntilItsProbesAreFastAgain() {
        assertThat(selector.beginComparison(Duration.ofMillis(300).toNanos()))
                .as("too early")
                .isFalse();
        compareRouters(2, 300, 70);
        assertThat(selector.selectRouter(READ)).isZero();
        compareRouters(1, 300, 70);
        assertThat(selector.selectRouter(READ)).isEqualTo(1);
        compareRouters(3, 1, 70);
        assertThat(selector.selectRouter(READ)).isZero();
    }

    @Test
    void keepsSlowRouterWhenTheOtherIsNoBetter() {
        compareRouters(5, 300, 200);
        assertThat(selector.selectRouter(READ)).isZero();
        compareRouters(5, 300, 70);
        selector.recordMissingAnswer(1);
        assertThat(selector.selectRouter(READ)).isZero();
    }

    private void compareRouters(int roundCount, long firstMs, long secondMs) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += Duration.ofSeconds(4).toNanos();
            assertThat(selector.beginComparison(Duration.ofMillis(firstMs).toNanos()))
                    .isTrue();
            selector.recordLatency(0, Duration.ofMillis(firstMs).toNanos());
            selector.recordLatency(1, Duration.ofMillis(secondMs).toNanos());
        }
    }
}
