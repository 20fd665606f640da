package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Metric;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Faults that must neither fail a shard over nor stop its payouts. */
class FalseFailoverIT extends AbstractClusterTest {
    @Test
    void keepsPrimaryWhileStandbyIsStalledOrRegionsAreCut() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();

        cluster.stallReplication(ReplicationScope.ofFollower(FIRST_STANDBY));
        assertKeepsPaying(epoch);
        JsonNode shard = cluster.createOperatorApi(EAST).get("/v1/shards/0").requireSuccess();
        assertThat(shard.required("payouts_at_risk").asLong()).isGreaterThanOrEqualTo(PAYROLL_SIZE);
        cluster.resumeReplication(ReplicationScope.ALL);
        scenario.awaitReplication(0);

        cluster.partition(EAST, WEST);
        assertKeepsPaying(epoch);
        cluster.heal();
        cluster.awaitReady();
        scenario.awaitReplication(0);

        assertThat(load.stop().summarize().getCount(Metric.PAYOUTS_FAILED)).isZero();
        assertThat(getEpoch()).isEqualTo(epoch);
        assertPromisesKept();
    }

    @Test
    void replicatesThroughTheThirdSiteWhileRegionsAreCut() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        cluster.partition(EAST, WEST);
        payNewPayroll();

        long position = getAppliedPosition(EAST, FIRST_PRIMARY);
        Polling.waitUntil(
                "the standby reaches position=" + position,
                Duration.ofSeconds(30),
                Duration.ofMillis(100),
                () -> getAppliedPosition(WEST, FIRST_STANDBY) >= position);

        // The primary has confirmed nothing, so the ledger lists the payroll.
        cluster.destroy(Death.SILENT, EAST);
        assertThat(scenario.awaitSignedOffLedger(0, epoch).getCount("recovered"))
                .isEqualTo(PAYROLL_SIZE);
        assertPromisesKept();
    }

    private long getAppliedPosition(String routerSite, String nodeName) {
        return cluster.createOperatorApi(routerSite)
                .get("/v1/shards/0")
                .requireSuccess()
                .required("nodes")
                .valueStream()
                .filter(node -> node.required("name").asText().equals(nodeName))
                .mapToLong(node -> node.path("applied_position").asLong())
                .sum();
    }

    @Test
    void keepsPrimaryThroughPausesUnderOneSecond() throws IOException {
        assumeFalse(ClusterOptions.isSmallMachine(), "needs the default failure timeout, and processors to spare");
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();
        for (int round = 0; round < 3; round++) {
            payNewPayroll();
            cluster.pause(FIRST_PRIMARY);
            Polling.sleep(Duration.ofMillis(800));
            cluster.resume(FIRST_PRIMARY);
        }
        assertKeepsPaying(epoch);
        load.stop();
        assertPromisesKept();
    }

    @Test
    void keepsPayingWithoutZooKeeperAndFailsOverWhenItReturns() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();
        String[] coordinators = {"coordinator-east", "coordinator-west", "coordinator-central"};
        cluster.kill(coordinators);
        assertKeepsPaying(epoch);

        cluster.kill(FIRST_PRIMARY);
        cluster.start(coordinators);
        scenario.awaitSignedOffLedger(0, epoch);
        payNewPayroll();
        load.stop();
        assertPromisesKept();
    }

    private void assertKeepsPaying(long epoch) {
        waitOutFailureDetection();
        payNewPayroll();
        assertThat(getEpoch()).isEqualTo(epoch);
        assertThat(scenario.getPrimary(0)).isEqualTo(FIRST_PRIMARY);
    }
}
