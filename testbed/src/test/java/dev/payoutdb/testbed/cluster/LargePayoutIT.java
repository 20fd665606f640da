package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LargePayoutIT extends AbstractClusterTest {
    /** The bodies of this many payouts exceed a node's heap. */
    private static final int GAP_SIZE = 70_000;

    @Test
    void recoversAndPaysAGapThatIsLargerThanTheHeap() throws IOException {
        cluster = LocalCluster.up(createOptions().setLatencyEnabled(false));
        scenario = new Scenario(cluster, new KeySpace(1, 0, true));
        long epoch = getEpoch();
        cluster.stallReplication(ReplicationScope.ALL);
        scenario.submitNewPayroll(GAP_SIZE, 0);

        cluster.destroy(FIRST_PRIMARY);
        cluster.resumeReplication(ReplicationScope.ALL);

        assertThat(scenario.awaitSignedOffLedger(0, epoch).getCount("recovered"))
                .isEqualTo(GAP_SIZE);
        Scenario.waitUntil(
                "every payout is paid",
                () -> cluster.createProviderApi()
                                .get("/v1/stats")
                                .requireSuccess()
                                .required("receipt_count")
                                .asLong()
                        == GAP_SIZE);
        scenario.awaitReplication(0);
        assertThat(scenario.countDuplicateArrivals()).isZero();
        assertThat(cluster.getClusterFile().getProcessNames(process -> !cluster.isRunning(process.name())))
                .containsExactly(FIRST_PRIMARY);
    }
}
