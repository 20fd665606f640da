package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.model.CancellationGroup;
import dev.payoutdb.client.model.Payout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repeats a payroll, its cancellation and a resolution after a restore that has lost them. */
class LostResolutionIT extends AbstractCommandTest {
    private static final String KEY = "january:w7";

    @Test
    void reportsAStoppedPayoutAsResolvedOnlyOnceItHasAResolution() throws Exception {
        startCluster(createOptions(), "east");
        restoreEmptyBackup();
        Path payroll = Files.write(
                directory.resolve("run.csv"),
                List.of(
                        "account_id,amount,currency,routing_number,account_number,holder_name",
                        "w7,12.00,USD,011000015,987654321012,Ada Lovelace"));
        Path answers = Files.write(
                directory.resolve("answers.csv"),
                List.of("idempotency_key,resolve_as,bank_confirmation", KEY + ",cancelled,case 1"));
        runCommand(0, "pay", payroll.toString(), "--pay-run", "january");
        runCommand("pay-run", "cancel", "january", "--reason", "wrong file", "--yes");
        assertThat(readPayout().cancellationGroup()).isEqualTo(CancellationGroup.STOPPED);
        Path staleAnswers = Files.write(
                directory.resolve("stale.csv"),
                List.of("idempotency_key,version,resolve_as,bank_confirmation", KEY + ",1,cancelled,case 1"));
        runCommand(ExitCodes.ATTENTION, "uncertain", "resolve", staleAnswers.toString(), "--reason", "stale", "--yes");
        assertThat(readPayout().resolution()).isNull();
        String[] resolveArguments = {"uncertain", "resolve", answers.toString(), "--reason", "bank file", "--yes"};

        runCommand(0, resolveArguments);

        Payout resolved = readPayout();
        assertThat(resolved.resolution()).isNotNull();
        assertThat(resolved.owed()).isTrue();
        runCommand(0, resolveArguments);
        assertThat(readPayout().version()).isEqualTo(resolved.version());
    }

    private void restoreEmptyBackup() {
        String backup = directory.resolve("backup").toString();
        runCommand(0, "backup", "create", backup);
        cluster.destroy("east", "west", "central");
        runCommand(0, "restore", backup);
        cluster.start("east", "west", "central");
        awaitSuccess("ledger", "confirm-fence", "latest", "--reason", "fenced", "--yes");
        awaitSuccess("ledger", "sign-off", "latest", "--reason", "receipts read");
    }

    private void awaitSuccess(String... arguments) {
        await().atMost(TIMEOUT).untilAsserted(() -> runCommand(0, arguments));
    }

    private Payout readPayout() {
        return PayoutLookup.findPayouts(client, List.of(KEY)).get(KEY);
    }
}
