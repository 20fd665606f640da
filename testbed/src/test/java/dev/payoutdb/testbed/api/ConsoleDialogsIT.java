package dev.payoutdb.testbed.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The console stays true while others change the cluster. dialogs.test.js has the steps and the assertions. */
class ConsoleDialogsIT {
    @Test
    void showsWhatEachActionDoes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ApiFixture api = new ApiFixture(new ClusterOptions(directory))) {
            List<ObjectNode> payouts = ApiFixture.createPayroll("uncertain", 3);
            payouts.forEach(payout -> payout.put("pay_run_id", "uncertain-run"));
            api.submitUncertain(payouts);

            NodeProject.runBrowserScript(
                    "test-dialogs", Map.of("PAYOUTDB_URL", api.client.url(), "OPERATOR_TOKEN", api.operator.token()));
        }
    }
}
