package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PromotionCause;
import java.util.List;

/** The coordinators answer local reads at once, and take longer for a write than a candidacy's first timeout. */
class SlowCoordinatorTest extends Scenario {
    private static final long WRITE_DELAY_MS = 5_000;

    @SeededTest
    void keepsAHealthyPrimary(long seed) {
        start(seed);
        cluster.getEnsemble().setWriteDelayMs(WRITE_DELAY_MS);
        cluster.runFor(WRITE_DELAY_MS);

        operator.switchOver(0, "");

        assertNoPromotion();
        assertThat(cluster.getPrimary(0)).isSameAs(firstPrimary);
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void handsOverTheRoleOfAStoppingPrimary(long seed) {
        start(seed);
        cluster.getEnsemble().setWriteDelayMs(2_500);
        cluster.runFor(WRITE_DELAY_MS);

        awaitPromotionAfter(() -> firstPrimary.stopInOrder(() -> {}));

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.SWITCHOVER);
    }

    @SeededTest
    void replacesADeadPrimary(long seed) {
        start(seed);
        cluster.getEnsemble().setWriteDelayMs(WRITE_DELAY_MS);

        awaitPromotionAfter(firstPrimary::crash);

        awaitReceipts(List.of(writePayout()));
    }
}
