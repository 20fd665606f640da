package dev.payoutdb.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlownessWindowTest {
    private final SlownessWindow window = new SlownessWindow();
    private long nowMs;

    @Test
    void ignoresSlownessOfTwoSeconds() {
        addSamples(25, false);
        addSamples(10, true);
        assertThat(window.isSlow()).isFalse();
        assertThat(window.isUndecided()).isTrue();
    }

    @Test
    void reportsLastingSlownessUntilMostSamplesAreFast() {
        addSamples(25, false);
        addSamples(15, true);
        assertThat(window.isSlow()).isTrue();
        addSamples(15, false);
        assertThat(window.isSlow()).isTrue();
        addSamples(10, false);
        assertThat(window.isSlow()).isFalse();
    }

    private void addSamples(int count, boolean slow) {
        for (int index = 0; index < count; index++) {
            nowMs += 200;
            window.addSample(nowMs, slow);
        }
    }
}
