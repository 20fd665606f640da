package dev.payoutdb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PeakTest {
    @Test
    void compressesOnlyTheArrivalsOfThePeak() {
        Peak peak = new Peak(Duration.ofSeconds(10), Duration.ofSeconds(2), 3);

        assertThat(peak.computeOffsetMicros(4e6)).isEqualTo(4e6);
        assertThat(peak.computeOffsetMicros(13e6)).isEqualTo(11e6);
        assertThat(peak.computeOffsetMicros(16e6)).isEqualTo(12e6);
        assertThat(peak.computeOffsetMicros(21e6)).isEqualTo(17e6);
    }

    @Test
    void rejectsAFactorBelowOne() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Peak(Duration.ZERO, Duration.ofSeconds(1), 0))
                .withMessageContaining("factor");
    }
}
