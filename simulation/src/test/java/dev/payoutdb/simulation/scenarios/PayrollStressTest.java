package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.workload.Cancellations;
import dev.payoutdb.simulation.workload.PayrollWorkload;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The random clerks without machine faults, and so often that their requests race. The random runs reach such races rarely. */
class PayrollStressTest extends Scenario {
    private static final long MAX_INTERVAL_MS = 40;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("simulation.payroll-seeds", 3));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void paysNoWageTwice(long seed) {
        start(seed, new ClusterConfig().setShardCount(2).setDeclineProbability(0.1));
        PayrollWorkload payrolls = new PayrollWorkload(clients, operator, new Cancellations(cluster, operator));
        Scheduler scheduler = cluster.getWorld().scheduler();
        long endMs = scheduler.getNowMs() + 12_000;
        payrolls.start(MAX_INTERVAL_MS, 12, () -> scheduler.getNowMs() < endMs);

        // A backlog lets cancellations stop payouts.
        for (boolean isPaused = true; scheduler.getNowMs() < endMs; isPaused = !isPaused) {
            operator.setOutboxPaused(0, isPaused);
            operator.setOutboxPaused(1, !isPaused);
            cluster.runFor(1_000);
        }
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, false));
        cluster.runFor(5_000);

        payrolls.verifyNetPayments();
        assertThat(countPath("client.file.corrected")).isPositive();
    }
}
