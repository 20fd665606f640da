package dev.payoutdb.testbed.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.ZooKeeperConfig;
import dev.payoutdb.server.process.DataDirectoryInitializer;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults of the coordinators' files. */
class CoordinatorFaultIT extends AbstractClusterTest {
    private static final String EAST = "coordinator-east";
    private static final String WEST = "coordinator-west";
    private static final String CENTRAL = "coordinator-central";

    @Test
    void excludesARevokedZooKeeperKeyWithoutARestart() throws IOException {
        startCluster(createOptions());
        ClusterDirectory paths = new ClusterDirectory(directory);
        Path keyStore = ProcessSecrets.locate(paths.getSecretsDirectory(), WEST).getZooKeeperKeyStore();

        // West finds no usable key store, and so keeps the revoked key.
        cluster.pause(WEST);
        DeploymentSecrets.replaceKeys(TopologyFile.read(paths.getTopologyFile()), paths.getSecretsDirectory(), WEST);
        String newKeyStore = Files.readString(keyStore);
        Files.writeString(keyStore, "");
        cluster.resume(WEST);
        waitForCondition("zookeeper_secrets_rejected", WEST);
        waitForCondition("coordinator_without_quorum", WEST);
        assertFailsOver();
        assertThat(hasCondition("coordinator_without_quorum", WEST)).isTrue();

        Files.writeString(keyStore, newKeyStore);
        Scenario.waitUntil("west joins with its new key", () -> !hasCondition("coordinator_without_quorum", WEST));
    }

    @Test
    void keepsItsZooKeeperCertificatesAcrossAnElection() throws IOException {
        startCluster(createOptions());
        Files.writeString(getKeyStore(WEST), "");
        waitForCondition("zookeeper_secrets_rejected", WEST);

        cluster.kill(CENTRAL, EAST);
        waitForCondition("coordinator_without_quorum", WEST);
        cluster.start(EAST);

        Scenario.waitUntil("west is in a quorum", () -> !hasCondition("coordinator_without_quorum", WEST));
        assertFailsOver();
    }

    @Test
    void reloadsZooKeeperCertificatesWhileItsAddressChangeIsPending() throws IOException {
        startCluster(createOptions());
        Path topologyPath = new ClusterDirectory(directory).getCoordinatorTopologyFile(WEST);
        TopologyFile topology = TopologyFile.read(topologyPath);
        ProcessConfig west = topology.getProcess(WEST);
        ZooKeeperConfig member = requireNonNull(west.zookeeper());
        ProcessConfig changed = west.withZooKeeper(new ZooKeeperConfig(
                member.id(),
                member.quorumAddress(),
                member.electionAddress(),
                new Address(member.clientAddress().host(), 1)));
        topology.withProcesses(topology.processes().stream()
                        .map(process -> process.equals(west) ? changed : process)
                        .toList())
                .write(topologyPath);
        waitForCondition("restart_pending", WEST);

        // The end of the warning shows that the changed file has been read.
        String keyStore = Files.readString(getKeyStore(WEST));
        Files.writeString(getKeyStore(WEST), "");
        waitForCondition("zookeeper_secrets_rejected", WEST);
        Files.writeString(getKeyStore(WEST), keyStore + "\n");
        Scenario.waitUntil("west accepts the file", () -> !hasCondition("zookeeper_secrets_rejected", WEST));

        cluster.kill(CENTRAL);
        assertFailsOver();
        assertThat(cluster.isRunning(WEST)).isTrue();
    }

    @Test
    void formsNoQuorumOfTwoFormattedReplacements() throws IOException {
        startCluster(createOptions());
        ClusterDirectory paths = new ClusterDirectory(directory);
        cluster.terminate(EAST);
        cluster.destroy(WEST, CENTRAL);
        for (String name : List.of(WEST, CENTRAL)) {
            DataDirectoryInitializer.format(paths.getTopologyFile(), name, paths.getDataDirectory(name));
            cluster.start(name);
        }
        waitForCondition("coordinators_formatted_twice", CENTRAL);

        cluster.destroy(CENTRAL);
        cluster.start(EAST, CENTRAL);

        cluster.awaitReady();
        assertFailsOver();
    }

    @Test
    void stopsAndCatchesUpAfterItsTransactionLogIsDeleted() throws IOException {
        startCluster(createOptions());
        try (Stream<Path> files = Files.walk(new ClusterDirectory(directory).getDataDirectory(WEST))) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().startsWith("log.")) {
                    Files.delete(file);
                }
            }
        }
        Scenario.waitUntil("the coordinator stops", () -> !cluster.isRunning(WEST));

        cluster.start(WEST);
        cluster.awaitReady();
        cluster.kill(CENTRAL);
        assertFailsOver();
    }

    private Path getKeyStore(String process) {
        return ProcessSecrets.locate(new ClusterDirectory(directory).getSecretsDirectory(), process)
                .getZooKeeperKeyStore();
    }

    private void assertFailsOver() {
        long epoch = getEpoch();
        cluster.kill(scenario.getPrimary(0));
        scenario.awaitSignedOffLedger(0, epoch);
        payNewPayroll();
    }

    private void waitForCondition(String code, String process) {
        Scenario.waitUntil("%s has code=%s".formatted(process, code), () -> hasCondition(code, process));
    }

    private boolean hasCondition(String code, String process) {
        return cluster.getClusterFile().getProcess("router-east").readMetricLines().stream()
                .anyMatch(line -> line.contains("code=\"%s\"".formatted(code))
                        && line.contains("subject=\"%s\"".formatted(process)));
    }
}
