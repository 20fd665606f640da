package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.Ledger;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs a payroll while a new cluster waits for the bank's lag bound. */
class PayDuringFirstReadIT extends AbstractCommandTest {
    @Test
    void waitsForTheFirstReadAndPrintsTheCause() throws Exception {
        startCluster(
                createOptions()
                        .putSetting(Setting.ASSUME_UNUSED_BANK, 0)
                        .putProviderSetting("visibility_delay_ms", "3600000"),
                "east");
        String file = Files.write(
                        directory.resolve("run.csv"),
                        List.of(
                                "account_id,amount,currency,routing_number,account_number,holder_name",
                                "w7,12.00,USD,011000015,987654321012,Ada Lovelace"))
                .toString();

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(
                () -> runCommand("pay", file, "--pay-run", "january"), Thread::startVirtualThread);
        // This refusal takes longer than the first attempt of the other command.
        assertThat(runCommand(ExitCodes.UNAVAILABLE, "pay", file, "--pay-run", "january", "--retry-timeout", "10")
                        .errorOutput())
                .contains(Ledger.FIRST_READ_CAUSE);
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("visibility_delay_ms", 0))
                .requireSuccess();

        assertThat(run.join().expectExit(0).errorOutput()).contains("Waiting. " + Ledger.FIRST_READ_CAUSE);
    }
}
