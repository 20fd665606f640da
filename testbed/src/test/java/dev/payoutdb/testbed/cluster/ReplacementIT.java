package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.CENTRAL;
import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.process.DataDirectoryInitializer;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

    /** Follows "A lost region" and "Failback" of docs/runbook.md. */
    @Test
    void survivesLossOfSecondRegionAfterFirstIsReplaced() throws IOException {
        startCluster(createOptions());
        Load load = startLoad();
        payNewPayroll();
        destroyRegion(EAST, WEST);
        changeSite(EAST, "declare-lost");
        payNewPayroll();

        cluster.start(EAST);
        cluster.awaitReady();
        scenario.awaitReplication(0);
        changeSite(EAST, "declare-restored");

        // Every quorum now needs east's new witness and coordinator, and only its new nodes have the data.
        destroyRegion(WEST, EAST);
        payNewPayroll();
        load.stop();
        // A region takes with it the bodies of the payouts that it had not replicated.
        scenario.submitPayroll(
                new Payroll(0, scenario.getGenerator().getHistory().getPayoutCount()));
        assertPromisesKept();
    }

    /** Follows "A lost coordinator quorum" of docs/runbook.md, with one survivor and then with none. */
    @Test
    void failsOverWithRebuiltCoordinatorQuorum() throws IOException {
        startCluster(createOptions());
        Load load = startLoad();
        changeSite(CENTRAL, "declare-lost");
        payNewPayroll();
        // The survivor has the lowest ID, so that only its data can make it the leader.
        cluster.destroy("coordinator-west", "coordinator-central");
        formatCoordinator("coordinator-central");
        cluster.start("coordinator-central");
        cluster.awaitReady();
        cluster.start("coordinator-west");
        cluster.awaitReady();
        assertThat(isDeclaredLost(CENTRAL)).as("the survivor's data is kept").isTrue();
        changeSite(CENTRAL, "declare-restored");
        assertFailsOver();

        String[] coordinators = {"coordinator-east", "coordinator-west", "coordinator-central"};
        cluster.destroy(coordinators);
        Stream.of(coordinators).forEach(this::formatCoordinator);
        cluster.start(coordinators);
        cluster.awaitReady();
        assertFailsOver();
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

    private void destroyRegion(String site, String survivingSite) {
        long epoch = getEpoch();
        cluster.destroy(Death.SILENT, site);
        scenario.awaitSignedOffLedger(0, epoch);
        assertThat(cluster.getClusterFile().getProcess(scenario.getPrimary(0)).site())
                .isEqualTo(survivingSite);
    }

    private void assertFailsOver() {
        long epoch = getEpoch();
        String primary = scenario.getPrimary(0);
        cluster.kill(primary);
        scenario.awaitSignedOffLedger(0, epoch);
        payNewPayroll();
        cluster.start(primary);
        cluster.awaitReady();
    }

    private void changeSite(String site, String action) {
        long version = readSite(site).get("version").asLong();
        postAsOperator(
                        "/v1/sites/%s/%s".formatted(site, action),
                        Map.of("reason", "replacement test", "expected_version", version))
                .requireSuccess();
    }

    private boolean isDeclaredLost(String site) {
        return readSite(site).required("lost").asBoolean();
    }

    private JsonNode readSite(String site) {
        return cluster.createOperatorApi(WEST)
                .get("/v1/sites")
                .requireSuccess()
                .required("data")
                .valueStream()
                .filter(entry -> entry.required("site").asText().equals(site))
                .findFirst()
                .orElseThrow();
    }

    private void formatCoordinator(String name) {
        ClusterDirectory clusterDirectory = new ClusterDirectory(cluster.getDirectory());
        DataDirectoryInitializer.format(
                clusterDirectory.getTopologyFile(), name, clusterDirectory.getDataDirectory(name));
    }
}
