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
}
