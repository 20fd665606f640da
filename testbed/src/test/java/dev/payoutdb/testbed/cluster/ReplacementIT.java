package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Processes that restart, with their disks or with empty ones. */
class ReplacementIT extends AbstractClusterTest {
    @Test
    void reloadsWipedNodeFromSnapshot() throws IOException {
        startCluster(createOptions()
                .putSetting(Setting.WITNESS_RETENTION_POSITIONS, 100)
                .putSetting(Setting.NODE_RETENTION_POSITIONS, 100)
                .putSetting(Setting.STATE_FLUSH_POSITIONS, 500)
                .putSetting(Setting.STATE_WRITE_INTERVAL_MS, 100));
        Load load = startLoad();
        for (int round = 0; round < 5; round++) {
            payNewPayroll();
            scenario.awaitReplication(0);
        }
        cluster.destroy(FIRST_STANDBY);
        cluster.start(FIRST_STANDBY);
        scenario.awaitReplication(0);
        assertThat(cluster.getClusterFile().getProcess(FIRST_STANDBY).logFile())
                .content()
                .contains("Loading a snapshot");

        // The checker then reads everything from the reloaded copy.
        scenario.awaitRole(0, FIRST_STANDBY, "standby");
        cluster.destroy(FIRST_PRIMARY, "node-0-2", "node-0-3", "node-0-4");
        scenario.awaitRole(0, FIRST_STANDBY, "primary");
        load.stop();
        assertPromisesKept();
    }

    @Test
    void failsOverWithReplacedWitnessAndCoordinatorInQuorums() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll payroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        for (String name : List.of("coordinator-west", "witness-0-central")) {
            cluster.destroy(name);
            cluster.start(name);
            cluster.awaitReady();
        }

        // Each remaining quorum needs the replaced member.
        cluster.kill("witness-0-west", "coordinator-central");
        cluster.destroy(FIRST_PRIMARY);
        Ledger ledger = scenario.awaitSignedOffLedger(0, epoch);
        assertThat(scenario.readEntries(ledger))
                .containsKeys(scenario.getKeys(payroll).toArray(String[]::new));
        scenario.awaitPaidOnce(payroll);
        load.stop();
        assertPromisesKept();
    }

    @Test
    void leavesNothingUncertainInRollingRestart() throws IOException {
        startCluster(createOptions());
        Load load = startLoad();
        for (String name : cluster.getClusterFile().getProcessNames(process -> process.site() != null)) {
            cluster.terminate(name);
            cluster.start(name);
            cluster.awaitReady();
        }
        payNewPayroll();
        load.stop();
        assertPromisesKept();
    }
}
