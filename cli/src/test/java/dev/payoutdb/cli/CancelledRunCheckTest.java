package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The check of a corrected file with unavailable shards and long histories. The cancelled run is {@code jan}. */
class CancelledRunCheckTest {
    private static final String CANCELLATION = "\"cancellation\": {\"actor\": \"a\", \"reason\": \"first\"}";
    private static final String PAID = "\"state\": \"paid\"";
    private static final String TOO_LATE = PAID + ", \"pay_run_id\": \"jan\"";
    private static final String STOPPED_GROUP =
            "\"state\": \"cancelled\", \"pay_run_id\": \"jan\", \"cancellation_group\": \"stopped\", ";
    private static final String STOPPED = STOPPED_GROUP + CANCELLATION;

    @TempDir
    Path directory;

    private final Map<String, String> payoutsByKey = new HashMap<>();
    private final Map<String, List<String>> keysByAccount = new HashMap<>();
    private final Set<String> unavailableAccountIds = ConcurrentHashMap.newKeySet();
    private final Set<String> submittedAccountIds = ConcurrentHashMap.newKeySet();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void defersTooLateRowWhileStoppedAccountsAreUnavailable(boolean isListingPartial) throws IOException {
        addRunWithOneRepaidAccount();
        unavailableAccountIds.addAll(List.of("s2", "s3"));

        CommandRun run = createRouter(() ->
                        isListingPartial ? formatPage("[1]", "jan-s1") : formatPage("[]", "jan-s1", "jan-s2", "jan-s3"))
                .runCommand("pay", writePayroll(List.of("late", "s1")), "--retry-timeout=0");

        assertThat(submittedAccountIds).containsExactly("s1");
        assertThat(run.output() + run.errorOutput()).contains("shard_unavailable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void decidesDeferredRowOnceShardAnswers(boolean isCorrected) throws IOException {
        addRunWithOneRepaidAccount();
        if (isCorrected) {
            addPayout("repaid-s2", "s2", 950, PAID);
        }

        createRouter(() -> submittedAccountIds.isEmpty()
                        ? formatPage("[1]", "jan-s1")
                        : formatPage("[]", "jan-s1", "jan-s2", "jan-s3"))
                .runCommand("pay", writePayroll(List.of("late", "s1")), "--retry-timeout=60")
                .expectExit(4);

        assertThat(submittedAccountIds).isEqualTo(isCorrected ? Set.of("late", "s1") : Set.of("s1"));
    }

    @Test
    void defersOldTooLateRowWhileAllStoppedAccountsAreUnavailable() throws IOException {
        addRunWithOneRepaidAccount();

        createRouter(() -> formatPage("[1]"))
                .runCommand("pay", writePayroll(List.of("late")), "--retry-timeout=0")
                .expectExit(6);

        assertThat(submittedAccountIds).isEmpty();
    }

    @Test
    void paysStoppedRowWhoseShardHasAnotherCancellationReason() throws IOException {
        addPayout("jan-s1", "s1", 950, STOPPED_GROUP + "\"write_off\": {\"actor\": \"a\", \"reason\": \"second\"}");
        addPayout("jan-s2", "s2", 950, STOPPED);

        createRouter(() -> formatPage("[]", "jan-s1", "jan-s2")).runCommand("pay", writePayroll(List.of("s1", "s2")));

        assertThat(submittedAccountIds).containsExactlyInAnyOrder("s1", "s2");
    }

    @Test
    void refusesOldTooLateRowOfRunWhoseRowsWereCancelledByKey() throws IOException {
        addPayout("jan-late", "late", 950, TOO_LATE);
        addPayout("jan-s1", "s1", 950, STOPPED.replace("stopped", "cancelled_earlier"));

        createRouter(() -> formatPage("[]", "jan-s1"))
                .runCommand("pay", writePayroll(List.of("late", "s1")))
                .expectExit(5);

        assertThat(submittedAccountIds).isEmpty();
    }

    @Test
    void paysNextPeriodWithoutAccountWhoseRowWasCancelledByKey() throws IOException {
        addPayout("jan-late", "late", 950, TOO_LATE);
        addPayout("jan-s1", "s1", 950, STOPPED.replace("stopped", "cancelled_earlier"));

        createRouter(() -> formatPage("[]", "jan-s1")).runCommand("pay", writePayroll(List.of("late")));

        assertThat(submittedAccountIds).containsExactly("late");
    }

    @Test
    void paysNextPeriodAfterPromotionHasRaisedStoppedVersion() throws IOException {
        checkNextPeriodIsPaid(STOPPED + ", \"gap\": {\"status\": \"recovered\"}");
    }

    @Test
    @ExpectedToFail(
            value = "Only payouts after the cancellation count as its correction",
            withExceptions = AssertionError.class)
    void paysNextPeriodAfterCorrectionThatPrecededCancellation() throws IOException {
        checkNextPeriodIsPaid(STOPPED);
    }

    /** The stopped payout has {@code stoppedFields}, and a version beyond the position of its correction. */
    private void checkNextPeriodIsPaid(String stoppedFields) throws IOException {
        addPayout("jan-late", "late", 950, TOO_LATE);
        addPayout("jan-s1", "s1", 950, stoppedFields);
        payoutsByKey.compute("jan-s1", (_, json) -> json.replace("\"version\": 2", "\"version\": 9"));
        addPayout("repaid-s1", "s1", 900, PAID);

        createRouter(() -> formatPage("[]", "jan-s1")).runCommand("pay", writePayroll(List.of("late", "s1")));

        assertThat(submittedAccountIds).containsExactlyInAnyOrder("late", "s1");
    }

    /** {@code pay} checks up to 16 batches at once in a heap of 1 GiB. */
    @Test
    void checksBatchOfLongHistoriesInSixteenthOfHeap() throws IOException {
        List<String> accountIds =
                IntStream.range(0, 1_000).mapToObj(index -> "w" + index).toList();
        String fields =
                PAID + ", \"reference\": \"%1$s\", \"metadata\": {\"note\": \"%1$s\"}".formatted("x".repeat(140));
        for (String accountId : accountIds) {
            for (int week = 0; week < 101; week++) {
                addPayout("week" + week + "-" + accountId, accountId, 100, fields);
            }
        }
        addPayout("jan-w0", "w0", 950, STOPPED);

        CommandRun run = createRouter(() -> formatPage("[]", "jan-w0"))
                .launchCommand(CancelledRunCheckTest::runWithSmallHeap, "pay", writePayroll(accountIds));

        assertThat(submittedAccountIds).as(run.output()).hasSameSizeAs(accountIds);
    }

    private static CommandRun runWithSmallHeap(String[] arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                PayoutdbCommand.class.getName()));
        command.addAll(List.of(arguments));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return new CommandRun(process.onExit().join().exitValue(), output, "");
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void addRunWithOneRepaidAccount() {
        addPayout("jan-late", "late", 950, TOO_LATE);
        for (String accountId : List.of("s1", "s2", "s3")) {
            addPayout("jan-" + accountId, accountId, 950, STOPPED);
        }
        addPayout("expense-s1", "s1", 120, PAID);
    }

    /** Adds the newest payout of {@code accountId}. {@code fields} has its further JSON fields. */
    private void addPayout(String key, String accountId, long amountMinor, String fields) {
        payoutsByKey.put(key, """
                {"idempotency_key": "%1$s", "account_id": "%2$s", "amount_minor": %3$d, "currency": "USD", "version": %4$d,
                 "commit": {"shard": 0, "epoch": 1, "position": %4$d}, "created_at": "2020-01-31T00:00:00Z", %5$s}""".formatted(key, accountId, amountMinor, payoutsByKey.size() + 1, fields));
        keysByAccount.computeIfAbsent(accountId, _ -> new ArrayList<>()).addFirst(key);
    }

    private String formatPage(String unavailableShards, String... keys) {
        return "{\"data\": %s, \"next_cursor\": null, \"unavailable_shards\": %s}"
                .formatted(List.of(keys).stream().map(payoutsByKey::get).toList(), unavailableShards);
    }

    private ScriptedRouter createRouter(Supplier<String> cancelledPage) {
        return new ScriptedRouter(
                directory,
                (endpoint, item) -> switch (endpoint) {
                    case "/v1/account-key-lookups" -> formatAccountKeys(item.asText());
                    case "/v1/payout-lookups" ->
                        payoutsByKey.containsKey(item.asText())
                                ? "{\"payout\": " + payoutsByKey.get(item.asText()) + "}"
                                : ScriptedRouter.NOT_FOUND;
                    default -> {
                        submittedAccountIds.add(item.get("account_id").asText());
                        yield "{\"error\": {\"status\": 400, \"code\": \"invalid_request\", \"detail\": \"recorded\", \"outcome\": \"not_committed\"}}";
                    }
                },
                path -> path.endsWith("/payouts")
                        ? cancelledPage.get()
                        : "{\"pay_run_id\": \"jan\", " + CANCELLATION + "}");
    }

    private String formatAccountKeys(String accountId) {
        if (unavailableAccountIds.contains(accountId)) {
            return ScriptedRouter.UNAVAILABLE;
        }
        return keysByAccount.containsKey(accountId)
                ? "{\"idempotency_keys\": [\"" + String.join("\", \"", keysByAccount.get(accountId)) + "\"]}"
                : ScriptedRouter.NOT_FOUND;
    }

    private String writePayroll(List<String> accountIds) throws IOException {
        return Files.writeString(
                        directory.resolve("payroll.csv"),
                        "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n"
                                + accountIds.stream()
                                        .map("fixed-%1$s,%1$s,9.50,USD,011000015,777,Bo\n"::formatted)
                                        .collect(Collectors.joining()))
                .toString();
    }
}
