package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.ApiJson;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.topology.Setting;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    /** Returns a {@code pay} of the run january that waits for the first read. */
    private CompletableFuture<CommandRun> startWaitingRun() throws Exception {
        startClusterInFirstRead();
        String file = writePayroll();

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(
                () -> runCommand("pay", file, "--pay-run", "january"), Thread::startVirtualThread);
        // This refusal takes longer than the first attempt of the other command.
        assertThat(runCommand(ExitCodes.UNAVAILABLE, "pay", file, "--pay-run", "january", "--retry-timeout", "10")
                        .errorOutput())
                .contains(Blockers.describeBlocker(Blocker.FIRST_READ_PENDING));
        return run;
    }

    private void endFirstRead() throws Exception {
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("visibility_delay_ms", 0))
                .requireSuccess();
    }

    @Test
    void namesTheOptionThatCancelsAWaitingRun() throws Exception {
        CompletableFuture<CommandRun> run = startWaitingRun();

        assertThat(runCommand(ExitCodes.NOT_FOUND, "pay-run", "cancel", "january", "--reason=wrong file", "--yes")
                        .errorOutput())
                .contains("waiting to submit", "--allow-unknown");
        runCommand(0, "pay-run", "cancel", "january", "--reason=wrong file", "--yes", "--allow-unknown");
        endFirstRead();

        assertThat(run.join().expectExit(ExitCodes.ATTENTION).errorOutput()).contains("cancelled, key january:w7");
    }

    @Test
    @ExpectedToFail(
            value = "A run's manifest cannot be read during the first read",
            withExceptions = AssertionError.class)
    void acceptsAPayRunDuringTheFirstRead() throws Exception {
        startClusterInFirstRead();

        runCommand(0, "pay", writePayroll(), "--pay-run=january", "--retry-timeout=10");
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

    @Test
    void waitsForTheFirstReadAndPrintsTheCause() throws Exception {
        CompletableFuture<CommandRun> run = startWaitingRun();

        endFirstRead();

        assertThat(run.join().expectExit(0).errorOutput())
                .contains("Waiting. " + Blockers.describeBlocker(Blocker.FIRST_READ_PENDING));
    }
}
