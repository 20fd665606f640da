package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs payrolls while the restarted cluster waits for the bank's lag bound. */
class PayAfterRestartIT extends AbstractCommandTest {
    private static final String HEADER = "account_id,amount,currency,routing_number,account_number,holder_name";
    private static final String ROW = "w7,12.00,USD,011000015,987654321012,Ada Lovelace";

    @Test
    void waitsForTheReceiptLogAndSaysWhy() throws Exception {
        startCluster(createOptions(), "east");
        // A bank that hides a receipt which it has shown is refused as another bank.
        setReceiptLagMs(3_600_000);
        client.openSession().submitPayout(new PayoutRequest("earlier", "w1", 100, "USD", DESTINATION));
        awaitShard(shard -> Long.valueOf(0).equals(shard.pendingCount()));
        cluster.kill("east", "west", "central");
        cluster.start("east", "west", "central");
        await().atMost(TIMEOUT).until(() -> runCommand("status").output().contains("Nothing is sent for another"));
        Path runFile = Files.write(directory.resolve("run.csv"), List.of(HEADER, ROW));
        Path keyedFile = Files.write(
                directory.resolve("keyed.csv"),
                List.of("idempotency_key," + HEADER, "wage-a," + ROW.replace("w7,12.00", "w8,13.00")));

        List<CompletableFuture<CommandRun>> runs = Stream.of(
                        List.of("pay", runFile.toString(), "--pay-run", "january"),
                        List.of("pay", keyedFile.toString()))
                .map(arguments -> CompletableFuture.supplyAsync(
                        () -> runCommand(arguments.toArray(String[]::new)), Thread::startVirtualThread))
                .toList();
        // Together, these refusals take longer than the first attempt of each payroll.
        assertThat(runCommand(6, "pay", keyedFile.toString(), "--retry-timeout=1")
                        .errorOutput())
                .contains(Blockers.describeBlocker(Blocker.RESTORE_CHECK_PENDING));
        assertThat(runCommand("payout", "absent").errorOutput())
                .contains(Blockers.describeBlocker(Blocker.RESTORE_CHECK_PENDING));
        setReceiptLagMs(0);

        for (CompletableFuture<CommandRun> run : runs) {
            assertThat(run.join().expectExit(0).errorOutput())
                    .contains("Waiting. " + Blockers.describeBlocker(Blocker.RESTORE_CHECK_PENDING));
        }
    }

    private void setReceiptLagMs(int lagMs) {
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("visibility_delay_ms", lagMs))
                .requireSuccess();
    }
}
