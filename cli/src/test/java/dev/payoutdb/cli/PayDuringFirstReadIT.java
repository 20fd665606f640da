package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.ApiJson;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs a payroll while a new cluster waits for the bank's lag bound. */
class PayDuringFirstReadIT extends AbstractCommandTest {
    private void startClusterInFirstRead() {
        startCluster(
                createOptions()
                        .putSetting(Setting.ASSUME_UNUSED_BANK, 0)
                        .putProviderSetting("visibility_delay_ms", "3600000"),
                "east");
    }

    private String writePayroll() throws Exception {
        return Files.write(
                        directory.resolve("run.csv"),
                        List.of(
                                "account_id,amount,currency,routing_number,account_number,holder_name",
                                "w7,12.00,USD,011000015,987654321012,Ada Lovelace"))
                .toString();
    }

    private void endFirstRead() throws Exception {
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("visibility_delay_ms", 0))
                .requireSuccess();
    }

    @Test
    void acceptsAndCancelsPayRunsDuringTheFirstRead() throws Exception {
        startClusterInFirstRead();
        String file = writePayroll();

        runCommand(0, "pay", file, "--pay-run=january", "--retry-timeout=10");
        runCommand(5, "pay", file, "--pay-run=again", "--retry-timeout=10");
        runCommand(0, "pay", file, "--pay-run=mistake", "--retry-timeout=10", "--allow-repeated-wages");
        runCommand("pay-run", "cancel", "mistake", "--reason=wrong file", "--yes", "--retry-timeout=5");
        endFirstRead();

        runCommand(0, "pay", file, "--pay-run=january", "--wait");
        assertThat(runCommand(ExitCodes.ATTENTION, "pay", file, "--pay-run=mistake", "--wait")
                        .errorOutput())
                .contains("cancelled, key mistake:w7");
    }

    @Test
    void omitsADeclinedPayoutWithADeferredCancellationFromADryRun() throws Exception {
        startClusterInFirstRead();
        PayoutRequest request = new PayoutRequest("wage", "w7", 1200, "USD", DESTINATION);
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("visibility_delay_ms", 3_600_000, "decline_probability", 1))
                .requireSuccess();
        cluster.createProviderApi()
                .post(
                        "/v1/submissions",
                        new ObjectMapper().readTree(ApiJson.encode(Map.of("payouts", List.of(request)))))
                .requireSuccess();
        client.openSession().submitPayout(request);
        runCommand("cancel", "wage", "--reason=wrong file", "--yes", "--retry-timeout=5");
        endFirstRead();
        await().atMost(TIMEOUT)
                .until(() -> runCommand("reissue", "wage", "--yes", "--json")
                        .output()
                        .contains("wrong file"));

        CommandRun run = runCommand(0, "reissue", "--all", "--include-declined", "--dry-run", "--json");

        assertThat(run.parseJson().get("selected")).isEmpty();
    }
}
