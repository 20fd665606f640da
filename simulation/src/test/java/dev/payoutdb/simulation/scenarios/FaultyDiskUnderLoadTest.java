package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's load is above the limit at which it explains slow commits. */
class FaultyDiskUnderLoadTest extends DegradationScenario {
    @Test
    void movesThePrimaryWhoseDiskIsSlow() {
        startSettled(1);
        writeContinuously(700, 250);

        slowDisks(List.of(firstPrimary));

        awaitPrimary(eastReplica, DECISION_MS);
    }

    @Test
    void keepsThePrimaryWhoseEventLoopIsSlow() {
        startSettled(1);
        writeContinuously(700, 250);

        firstPrimary.getLoop().pausePeriodically(280, 30);

        cluster.runFor(DECISION_MS);
        assertThat(countPromotions()).isZero();
        assertThat(getDegradation(eastReplica).getShardBlocker()).contains("load");
        firstPrimary.getLoop().pausePeriodically(0, 0);
    }
}
