package dev.payoutdb.testbed.api;

import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The console shows a pay run as the API counts it. pay-runs.test.js has the steps and the assertions. */
class ConsolePayRunsIT {
    @Test
    void showsTheCountsOfTheApi(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ApiFixture api = new ApiFixture(new ClusterOptions(directory))) {
            ClusterFile file = api.cluster.getClusterFile();
            NodeProject.runBrowserScript(
                    "test-pay-runs",
                    Map.of(
                            "PAYOUTDB_URL", api.client.url(),
                            "OPERATOR_TOKEN", api.operator.token(),
                            "PROVIDER_URL", file.providerUrl(),
                            "PROVIDER_TOKEN", file.providerToken()));
        }
    }
}
