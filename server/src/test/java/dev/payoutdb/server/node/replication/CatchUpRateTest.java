package dev.payoutdb.server.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class CatchUpRateTest {
    private final CatchUpRate rate = new CatchUpRate();

    @Test
    void staysNearTheRateAtWhichCommitsBeginToSlow() {
        runWindows(false, _ -> 15);

        runWindows(true, factor -> factor > 10 ? 40 : 15);

        assertThat(rate.getFactor()).isBetween(6.0, 12.5);
    }

    @Test
    void keepsItsMinimumAndStartsTheNextCatchUpFromIt() {
        runWindows(true, _ -> 15);
        assertThat(rate.getFactor()).isGreaterThan(100);

        runWindows(false, _ -> 15);
        assertThat(rate.getFactor()).isEqualTo(1);
        runWindows(true, _ -> 40);
        assertThat(rate.getFactor()).isEqualTo(1);
    }

    private void runWindows(boolean isCatchingUp, DoubleUnaryOperator commitMsByFactor) {
        for (int count = 0; count < 50; count++) {
            rate.recordWindow(commitMsByFactor.applyAsDouble(rate.getFactor()), isCatchingUp);
        }
    }
}
