package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.ApiJson;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Backs up a cluster under load, loses every disk, restores it, and runs the payrolls again. */
class BackupIT extends AbstractCommandTest {
    private static final int PAYROLL_SIZE = 200;
    private static final String LOST_RUN = "lost-run";
    private static final String PARTLY_LOST_RUN = "partly-lost-run";
    private static final PayoutRequest FOREIGN_PAYOUT = new PayoutRequest("foreign", "w1", 100, "USD", DESTINATION);

    private final AtomicInteger payrollCount = new AtomicInteger();

    @Test
    void paysEveryoneOnceAcrossARestore() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        cluster.createProviderApi()
                .post(
                        "/v1/submissions",
                        new ObjectMapper().readTree(ApiJson.encode(Map.of("payouts", List.of(FOREIGN_PAYOUT)))))
                .requireSuccess();
        Path backup = directory.resolve("backup");

        backUpUnderLoadAndDestroyAllSites(backup);
        checkDamagedBackupIsRefused(backup);
        restoreAndSignOff(backup);
        IntStream.range(0, payrollCount.get()).parallel().forEach(this::submitPayroll);
        assertThat(readPartlyLostRun().fullyPaid()).isFalse();
        repeatLostCancellationAndResume();
        checkPartlyLostRunIsFlaggedUntilItsFileIsPaid();

        assertThat(client.openSession().submitPayout(FOREIGN_PAYOUT).state()).isEqualTo(PayoutState.PAID);
        // The outbox is fair, so the paid run may have passed the payrolls' backlog.
        int expectedCount = payrollCount.get() * PAYROLL_SIZE + 3;
        await().atMost(TIMEOUT)
                .until(() -> readBankStatistics().get("receipt_count").asInt() >= expectedCount);
        runCommand(0, "audit");
        JsonNode statistics = readBankStatistics();
        assertThat(statistics.get("receipt_count").asInt()).isEqualTo(expectedCount);
        assertThat(statistics.get("duplicate_count").asInt()).isZero();
    }

    @Test
    void flagsARunThatHasLostAFurtherFile() throws Exception {
        startCluster(createOptions().setShardCount(2), "east", "west");
        runCommand(0, "pay", writePayroll("before"), "--pay-run", PARTLY_LOST_RUN, "--wait");
        payAndRestoreEarlierBackup();
        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(1);
        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isTrue();

        payLostFile();

        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(2);
        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isFalse();
    }

    @Test
    void flagsAWhollyLostRunThatGetsOnlyNewRows() throws IOException {
        startWithOriginEcho();
        payAndRestoreEarlierBackup();
        payIntoPartlyLostRun("new");
        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(1);

        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isTrue();

        payLostFile();
        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isFalse();
    }

    @Test
    void doesNotFlagARunThatTheBackupHasWhole() throws IOException {
        startWithOriginEcho();
        runCommand(0, "pay", writePayroll("whole"), "--pay-run", "whole", "--wait");
        awaitFollowers();
        payAndRestoreEarlierBackup();

        assertThat(client.openSession().openPayRun("whole").getSummary().mayOmitPayouts())
                .as("may_omit_payouts")
                .isFalse();
    }

    @Test
    void flagsAWhollyLostRunWithoutOriginTags() throws IOException {
        startCluster(createOptions().setShardCount(2), "east", "west");
        payAndRestoreEarlierBackup();
        payIntoPartlyLostRun("new");
        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(1);

        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isTrue();

        payLostFile();
        assertThat(readPartlyLostRun().mayOmitPayouts()).as("may_omit_payouts").isFalse();
    }

    /** The restored state equals that of {@link #flagsARunThatHasLostAFurtherFile}, apart from names. */
    @Test
    void flagsAWholeRunWithoutOriginTagsAndPaysItsCorrection() throws IOException {
        startCluster(createOptions().setShardCount(2), "east");
        runCommand(0, "outbox", "pause", "--all", "--reason", "keep unsent");
        runCommand(0, "pay", writePayroll("whole"), "--pay-run", "whole");
        runCommand(0, "pay-run", "cancel", "whole", "--reason", "wrong file", "--yes");
        runCommand(0, "outbox", "resume", "--all", "--reason", "cancelled");
        awaitFollowers();
        payAndRestoreEarlierBackup();
        PayRunClient run = client.openSession().openPayRun("whole");
        assertThat(run.getSummary().mayOmitPayouts()).as("may_omit_payouts").isTrue();
        Path correction = Path.of(writePayroll("whole"));
        Files.writeString(correction, Files.readString(correction).replace("whole,whole", "corrected,whole"));

        runCommand(0, "pay", correction.toString(), "--pay-run", "v2", "--corrects", "whole", "--wait");

        payLostFile();
        assertThat(run.getSummary().mayOmitPayouts()).as("may_omit_payouts").isFalse();
    }

    private JsonNode readBankStatistics() {
        return cluster.createProviderApi().get("/v1/stats").requireSuccess();
    }

    private void startWithOriginEcho() {
        startCluster(createOptions().setShardCount(2).putProviderSetting("echoes_origin", "true"), "east", "west");
    }

    @Test
    void recordsALostResolutionAsCancelledAfterTheCancellationOfItsRun() throws IOException {
        startCluster(createOptions().setShardCount(2), "east");
        runCommand(0, "outbox", "pause", "--all", "--reason", "keep unsent");
        runCommand(0, "pay", writePayroll("wage"), "--pay-run", LOST_RUN);
        awaitFollowers();
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "create", backup.toString());
        cluster.destroy("east", "west", "central");
        restoreAndSignOff(backup);
        runCommand(0, "pay-run", "cancel", LOST_RUN, "--reason", "wrong file", "--yes");
        String answers = Files.write(
                        directory.resolve("answers.csv"),
                        List.of("idempotency_key,resolve_as,bank_confirmation", "wage,cancelled,case 1"))
                .toString();

        for (int round = 0; round < 2; round++) {
            runCommand(0, "uncertain", "resolve", answers, "--reason", "never received", "--yes");

            assertThat(runCommand("payout", "wage", "--json").output()).contains("case 1", "undecided");
        }
    }

    /** A backup has the position that the follower last reported to the router. */
    private void awaitFollowers() {
        await().atMost(TIMEOUT)
                .until(() -> client.createOperatorClient().listShards().stream()
                        .allMatch(shard -> shard.nodes().stream()
                                        .map(node -> node.appliedPosition())
                                        .distinct()
                                        .count()
                                == 1));
    }

    /** Takes a backup, pays a file into {@link #PARTLY_LOST_RUN}, and finishes a restore of that backup. */
    private void payAndRestoreEarlierBackup() throws IOException {
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "create", backup.toString());
        payLostFile();
        cluster.destroy("east", "west", "central");
        restoreAndSignOff(backup);
        runCommand(0, "outbox", "resume", "--all", "--reason", "no order was lost");
    }

    private void payLostFile() throws IOException {

        runCommand(0, "pay", writePayroll("lost"), "--pay-run", PARTLY_LOST_RUN, "--add-rows", "--wait");
    }

    /** Each worker has a destination of its own, so that no wage repeats another. */
    private static Destination createDestination(String key) {
        return new Destination(
                DESTINATION.routingNumber(), "77" + Integer.toUnsignedString(key.hashCode()), DESTINATION.holderName());
    }

    private static String formatRow(String key) {
        Destination destination = createDestination(key);
        return String.join(
                ",",
                key,
                key,
                "1.00",
                "USD",
                destination.routingNumber(),
                destination.accountNumber(),
                destination.holderName());
    }

    /** Writes a payroll file with one row for each of {@code keys}, and returns its path. */
    private String writePayroll(String... keys) throws IOException {
        List<String> lines = Stream.concat(
                        Stream.of(
                                "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name"),
                        Stream.of(keys).map(BackupIT::formatRow))
                .toList();
        return Files.write(directory.resolve("partly-lost.csv"), lines).toString();
    }

    private void repeatLostCancellationAndResume() {
        assertThat(runCommand("status").output()).contains("may have lost cancellations");
        assertThat(runCommand(0, "ledger", "show", "latest").output())
                .contains("repeat every cancellation", "in their original order");
        assertThat(runCommand(4, "pay-run", "cancel", LOST_RUN, "--reason", "wrong file", "--yes")
                        .output())
                .contains("These counts may omit rows");
        runCommand(0, "outbox", "resume", "--all", "--reason", "the lost orders are repeated");
        assertThat(client.openSession()
                        .submitPayout(new PayoutRequest("late", "w1", 100, "USD", createDestination("late"))
                                .withPayRunId(LOST_RUN))
                        .state())
                .isEqualTo(PayoutState.CANCELLED);
    }

    private void payIntoPartlyLostRun(String key) {
        client.openSession()
                .submitPayout(
                        new PayoutRequest(key, key, 100, "USD", createDestination(key)).withPayRunId(PARTLY_LOST_RUN));
        await().atMost(TIMEOUT)
                .until(
                        this::readPartlyLostRun,
                        run -> run.settled() && run.owed().isEmpty() && run.fullyPaid() != run.mayOmitPayouts());
    }

    private PayRun readPartlyLostRun() {
        return client.openSession().openPayRun(PARTLY_LOST_RUN).getSummary();
    }

    private void checkPartlyLostRunIsFlaggedUntilItsFileIsPaid() throws IOException {
        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(1);
        assertThat(readPartlyLostRun().mayOmitPayouts()).isTrue();
        await().atMost(TIMEOUT).until(() -> readPartlyLostRun().owed().isEmpty());
        assertThat(readPartlyLostRun().fullyPaid()).isFalse();

        runCommand(0, "pay", writePayroll("before", "after"), "--pay-run", PARTLY_LOST_RUN);

        assertThat(readPartlyLostRun().payoutCount()).isEqualTo(2);
        assertThat(readPartlyLostRun().mayOmitPayouts()).isFalse();
        await().atMost(TIMEOUT).until(() -> readPartlyLostRun().fullyPaid());
    }

    private void submitPayroll(int payrollIndex) {
        List<PayoutRequest> requests = IntStream.range(0, PAYROLL_SIZE)
                .mapToObj(index -> new PayoutRequest(
                        "run" + payrollIndex + "-w" + index, "w" + index, 1_000 + index, "USD", DESTINATION))
                .toList();
        assertThat(client.openSession().submitPayouts(requests)).allMatch(result -> result.error() == null);
    }

    private void backUpUnderLoadAndDestroyAllSites(Path backup) {
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Void> load = CompletableFuture.runAsync(
                () -> {
                    while (!stopped.get()) {
                        submitPayroll(payrollCount.getAndIncrement());
                    }
                },
                Thread::startVirtualThread);
        try {
            acceptForeignReceipt();
            payIntoPartlyLostRun("before");
            awaitFurtherPayrolls();
            runCommand(0, "backup", "create", backup.toString());
            runCommand(ExitCodes.REFUSED, "backup", "create", backup.toString());
            runCommand(ExitCodes.REFUSED, "restore", backup.toString());
            payIntoPartlyLostRun("after");
            awaitFurtherPayrolls();
            // These payrolls are acknowledged, and never reach the bank.
            runCommand(0, "outbox", "pause", "--all", "--reason", "keep unsent");
            assertThat(runCommand("pay-run", "cancel", LOST_RUN, "--reason", "wrong file", "--yes")
                            .errorOutput())
                    .contains("nothing was cancelled");
            runCommand(0, "pay-run", "cancel", LOST_RUN, "--reason", "wrong file", "--yes", "--allow-unknown");
            awaitFurtherPayrolls();
        } finally {
            stopped.set(true);
        }
        load.join();
        cluster.destroy("east", "west", "central");
    }

    private void awaitFurtherPayrolls() {
        int expectedCount = payrollCount.get() + 10;
        await().atMost(TIMEOUT).until(() -> payrollCount.get() >= expectedCount);
    }

    private void acceptForeignReceipt() {
        await().atMost(TIMEOUT)
                .until(() -> runCommand("status", "--json").output().contains("unexplained_receipts"));
        assertThat(runCommand(0, "receipts", "list").output())
                .contains("unknown_key", "foreign", "1.00 USD", "accept: 1");
        runCommand(0, "receipts", "accept", "--reason", "manual payment", "--yes");
        assertThat(runCommand(0, "receipts", "list", "--json").output()).isEmpty();
    }

    private void checkDamagedBackupIsRefused(Path backup) throws IOException {
        Path file = backup.resolve("shard-1.zst");
        byte[] intact = Files.readAllBytes(file);
        byte[] flipped = intact.clone();
        flipped[intact.length / 2] ^= 1;
        for (byte[] damaged : List.of(
                flipped, Arrays.copyOf(intact, intact.length / 2), Files.readAllBytes(backup.resolve("shard-0.zst")))) {
            Files.write(file, damaged);
            CommandRun.run("backup", "verify", backup.toString()).expectExit(ExitCodes.INVALID_INPUT);
            assertThat(runCommand(ExitCodes.INVALID_INPUT, "restore", backup.toString())
                            .errorOutput())
                    .contains("shard-1.zst");
        }
        Files.write(file, intact);
        try (InputStream rows = new ZstdInputStream(Files.newInputStream(file))) {
            assertThat(new String(rows.readAllBytes(), StandardCharsets.ISO_8859_1))
                    .contains(DESTINATION.accountNumber())
                    .doesNotContain(cluster.getClusterFile().providerToken());
        }
    }

    private void restoreAndSignOff(Path backup) {
        runCommand(0, "restore", backup.toString());
        cluster.start("east", "west", "central");
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.createOperatorClient().listLedgers(null).stream()
                                .filter(ledger -> ledger.cause().equals("restore"))
                                .map(GapLedger::shard)
                                .distinct()
                                .count()
                        == 2);
        List<String> ledgerIds = client.createOperatorClient().listLedgers(null).stream()
                .filter(ledger -> ledger.forced() != null)
                .map(GapLedger::id)
                .toList();
        for (String id : ledgerIds) {
            runCommand(ExitCodes.REFUSED, "ledger", "sign-off", id, "--reason", "too early");
            assertThat(runCommand(0, "ledger", "confirm-fence", id, "--reason", "all gateways are destroyed", "--yes")
                            .errorOutput())
                    .contains("went to no bank but " + cluster.getClusterFile().providerUrl());
        }
        for (String id : ledgerIds) {
            await().atMost(TIMEOUT)
                    .until(() -> runCommand("ledger", "sign-off", id, "--reason", "reviewed")
                                    .exitCode()
                            == 0);
        }
    }
}
