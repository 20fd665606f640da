package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.EmployerCases.addCredential;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The console shows a pay run as the API counts it. pay-runs.test.js has the steps and the assertions. */
class ConsolePayRunsIT {
    @Test
    void showsTheCountsOfTheApi(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ApiFixture api = new ApiFixture(new ClusterOptions(directory))) {
            declareRejectionStatus(api.cluster);
            ClusterFile file = api.cluster.getClusterFile();
            NodeProject.runBrowserScript(
                    "test-pay-runs",
                    Map.of(
                            "PAYOUTDB_URL",
                            api.client.url(),
                            "OPERATOR_TOKEN",
                            api.operator.token(),
                            "CLIENT_TOKEN",
                            addCredential(api, "clerk", Role.CLIENT, "acme").token(),
                            "APPROVER_TOKEN",
                            addCredential(api, "boss", Role.APPROVER, "acme").token(),
                            "PROVIDER_URL",
                            file.providerUrl(),
                            "PROVIDER_TOKEN",
                            file.providerToken()));
        }
    }

    /** Without this, the simulated provider's 422 leaves a payout uncertain instead of rejected. */
    private static void declareRejectionStatus(LocalCluster cluster) throws IOException {
        Path topologyFile = new ClusterDirectory(cluster.getDirectory()).getTopologyFile();
        JsonNode topology = ContractClient.JSON.readTree(topologyFile.toFile());
        topology.withObjectProperty("provider")
                .putArray("not_processed_statuses")
                .add(422);
        Path edited = Files.writeString(topologyFile.resolveSibling("edited.json"), topology.toString());
        Files.move(edited, topologyFile, StandardCopyOption.ATOMIC_MOVE);
        String[] gateways = {"gateway-east", "gateway-west", "gateway-central"};
        cluster.terminate(gateways);
        cluster.start(gateways);
    }
}
