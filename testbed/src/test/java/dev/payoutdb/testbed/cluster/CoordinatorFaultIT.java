package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.process.Formatter;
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
    void formsNoQuorumOfTwoFormattedReplacements() throws IOException {
        startCluster(createOptions());
        ClusterDirectory paths = new ClusterDirectory(directory);
        cluster.terminate(EAST);
        cluster.destroy(WEST, CENTRAL);
        for (String name : List.of(WEST, CENTRAL)) {
            Formatter.format(paths.getTopologyFile(), name, paths.getDataDirectory(name));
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
