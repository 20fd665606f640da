package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.CENTRAL;
import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class LifecycleIT extends AbstractClusterTest {
    @Test
    void resumesWithDataAndPrimaryInEastAfterDown() throws IOException {
        // The reservation keeps parallel tests off the ports while the cluster is down.
        try (PortRange ports = PortRange.reserve(100)) {
            startCluster(createOptions().setBasePort(ports.getBasePort()));
            assertThat(Files.getPosixFilePermissions(directory.resolve(ClusterFile.FILE_NAME)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
            assertThatThrownBy(() -> LocalCluster.up(createOptions())).hasMessageContaining("already up");
            Payroll paidPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
            scenario.awaitPaidOnce(paidPayroll);
            cluster.pause(FIRST_PRIMARY);
            scenario.awaitRole(0, FIRST_STANDBY, "primary");
            Payroll payrollInFlight = scenario.submitNewPayroll(10 * PAYROLL_SIZE, 0);

            List<ClusterProcess> processes = cluster.getClusterFile().processes();
            cluster.down();
            assertThat(processes).noneMatch(ClusterProcess::isRunning);
            assertThat(cluster.getClusterFile().processes()).allMatch(process -> process.pid() == null);
            assertThatThrownBy(() -> LocalCluster.up(createOptions().setShardCount(3)))
                    .hasMessageContaining("shardCount=1");

            cluster = LocalCluster.up(new ClusterOptions(directory));
            assertThat(scenario.getPrimary(0)).isEqualTo(FIRST_PRIMARY);
            assertThat(scenario.submitPayroll(paidPayroll).replayedCount()).isEqualTo(PAYROLL_SIZE);
            scenario.awaitPaidOnce(payrollInFlight);
            assertPromisesKept();
        }
    }

    @Test
    void resumesAfterEverySiteIsKilled() throws IOException {
        try (PortRange ports = PortRange.reserve(100)) {
            startCluster(createOptions().setBasePort(ports.getBasePort()));
            cluster.stallReplication(ReplicationScope.ALL);
            scenario.awaitPaidOnce(scenario.submitNewPayroll(PAYROLL_SIZE, 0));
            try (LocalCluster killedCluster = cluster) {
                killedCluster.kill(EAST, WEST, CENTRAL);
                cluster = LocalCluster.up(new ClusterOptions(directory));
                payNewPayroll();
                assertPromisesKept();
            }
        }
    }

    @Test
    void namesBusyPort() throws IOException {
        try (PortRange ports = PortRange.reserve(100);
                ServerSocket socket = new ServerSocket(ports.getBasePort() + 7, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> LocalCluster.up(createOptions().setBasePort(ports.getBasePort())))
                    .hasMessageContainingAll("Port " + socket.getLocalPort() + " is in use", "--base-port");
        }
    }

    @Test
    void showsLogOfProcessThatFailsToStartAndStopsTheOthers() {
        assertThatThrownBy(() -> LocalCluster.up(createOptions().putJvmOptions("gateway-west", "-XX:+NoSuchOption")))
                .hasMessageContainingAll("gateway-west has exited", "Unrecognized VM option 'NoSuchOption'");
        assertThat(ClusterFile.read(directory).processes()).allMatch(process -> process.pid() == null);
    }
}
