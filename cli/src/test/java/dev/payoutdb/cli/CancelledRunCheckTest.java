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
import java.util.concurrent.atomic.AtomicInteger;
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
    private static final String COMPLETE_CANCELLATION = CANCELLATION + ", \"cancelled\": true";
    private static final String CLOSURE = CANCELLATION + ", \"closures\": [{\"submitted_by\": \"a\"}]";
    private static final String PAID = "\"state\": \"paid\"";
    private static final String TOO_LATE = PAID + ", \"pay_run_id\": \"jan\"";
    private static final String STOPPED_GROUP =
            "\"state\": \"cancelled\", \"pay_run_id\": \"jan\", \"cancellation_group\": \"stopped\", ";
    private static final String STOPPED = STOPPED_GROUP + CANCELLATION;

    @TempDir
    Path directory;

    private final Map<String, String> payoutsByKey = new HashMap<>();
    private final Map<String, List<String>> keysByAccount = new HashMap<>();
    private final Map<String, String> failuresByAccount = new HashMap<>();
    private final AtomicInteger remainingOverloadCount = new AtomicInteger();
    private final Set<String> submittedAccountIds = ConcurrentHashMap.newKeySet();

    @Test
    void asksAboutEqualWageWhileAnotherShardIsUnavailable() throws IOException {
        addRunWithOneRepaidAccount();

        CommandRun run = createRouter(() -> CANCELLATION + ", \"unavailable_shards\": [1]")
                .runCommand("pay", writePayroll(List.of("late", "s1")), "--retry-timeout=0");

        assertThat(submittedAccountIds).isEmpty();
        assertThat(run.expectExit(5).errorOutput())
                .contains("--corrects jan", "--close-run jan")
                .doesNotContain("Remove the row");
    }

    @ParameterizedTest
    @ValueSource(strings = {CLOSURE, "\"cancellation\": null"})
    void paysEqualWageWhileAnotherShardIsUnavailable(String runFields) throws IOException {
        addRunWithOneRepaidAccount();

        createRouter(() -> runFields + ", \"unavailable_shards\": [1]")
                .runCommand("pay", writePayroll(List.of("late", "s1")), "--retry-timeout=0");

        assertThat(submittedAccountIds).containsExactlyInAnyOrder("late", "s1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--corrects=jan", "--close-run=jan"})
    void refusesNamedRunWhoseCancellationMissedShard(String option) throws IOException {
        CommandRun run = createRouter(() -> CANCELLATION + ", \"cancelled\": false")
                .runCommand("pay", writePayroll(List.of("other")), option);

        assertThat(submittedAccountIds).isEmpty();
        assertThat(run.expectExit(5).errorOutput()).contains("Repeat pay-run cancel jan");
    }

    /** The shard of {@code other} has neither the cancellation nor that row, so a rerun of the first file would pay it too. */
    @Test
    @ExpectedToFail(
            value = "Only the runs of --corrects and --close-run are checked for a complete cancellation",
            withExceptions = AssertionError.class)
    void refusesUndeclaredCorrectionOfRunWhoseCancellationMissedShard() throws IOException {
        addPayout("jan-s1", "s1", 950, STOPPED);

        createRouter(() -> CANCELLATION + ", \"cancelled\": false")
                .runCommand("pay", writePayroll(List.of("s1", "other")));

        assertThat(submittedAccountIds).doesNotContain("other");
    }

    @Test
    void defersEqualWageWhileItsShardOmitsRun() throws IOException {
        addRunWithOneRepaidAccount();

        createRouter(() -> "\"unavailable_shards\": [0]")
                .runCommand("pay", writePayroll(List.of("late", "other")), "--retry-timeout=0")
                .expectExit(6);

        assertThat(submittedAccountIds).containsExactly("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void decidesDeferredRowOnceShardAnswers(boolean isClosed) throws IOException {
        addRunWithOneRepaidAccount();
        String runFields = isClosed ? CLOSURE : CANCELLATION;

        createRouter(() -> submittedAccountIds.isEmpty() ? "\"unavailable_shards\": [0]" : runFields)
                .runCommand("pay", writePayroll(List.of("late", "other")), "--retry-timeout=60")
                .expectExit(4);

        assertThat(submittedAccountIds).isEqualTo(isClosed ? Set.of("late", "other") : Set.of("other"));
    }

    @Test
    void defersNewAccountWhileListOfOpenRunOmitsShard() throws IOException {
        addRunWithOneRepaidAccount();

        CommandRun run = createRouter(() -> CANCELLATION + ", \"unavailable_shards\": [1]")
                .runCommand("pay", writePayroll(List.of("other", "s2")), "--retry-timeout=0");

        assertThat(submittedAccountIds).containsExactly("s2");
        run.expectExit(6);
    }

    @Test
    void paysNewAccountOnceListOfOpenRunIsComplete() throws IOException {
        addRunWithOneRepaidAccount();

        createRouter(() -> CANCELLATION + (submittedAccountIds.isEmpty() ? ", \"unavailable_shards\": [1]" : ""))
                .runCommand("pay", writePayroll(List.of("other", "s2")), "--retry-timeout=60");

        assertThat(submittedAccountIds).containsExactlyInAnyOrder("other", "s2");
    }

    @ParameterizedTest
    @ValueSource(strings = {ScriptedRouter.UNAVAILABLE, ScriptedRouter.BRIEFLY_OVERLOADED})
    void defersKnownAccountWhileLookupOfTooLateSpellingFails(String reply) throws IOException {
        addRunWithOneRepaidAccount();
        addPayout("dec-late", "LA-TE", 950, PAID);
        failuresByAccount.put("late", reply);

        CommandRun run = createRouter(() -> CANCELLATION)
                .runCommand("pay", writePayroll(List.of("LA-TE", "s2")), "--retry-timeout=0");

        assertThat(submittedAccountIds).doesNotContain("LA-TE");
        run.expectExit(6);
    }

    @Test
    void defersKnownAccountWhileRouterRefusesGuessedSpelling() throws IOException {
        addPayout("jan-late", "100", 950, TOO_LATE);
        addPayout("dec-late", "00100", 950, PAID);
        failuresByAccount.put("100", ScriptedRouter.BRIEFLY_OVERLOADED);

        CommandRun run =
                createRouter(() -> CANCELLATION).runCommand("pay", writePayroll(List.of("00100")), "--retry-timeout=0");

        assertThat(submittedAccountIds).isEmpty();
        run.expectExit(6);
    }

    @Test
    void defersKnownAccountWithoutStoppedWageWhileListOfOpenRunOmitsShard() throws IOException {
        addRunWithOneRepaidAccount();
        addPayout("dec-other", "other", 950, PAID);

        CommandRun run = createRouter(() -> CANCELLATION + ", \"unavailable_shards\": [1]")
                .runCommand("pay", writePayroll(List.of("other", "s2")), "--retry-timeout=0");

        assertThat(submittedAccountIds).containsExactly("s2");
        run.expectExit(6);
    }

    @Test
    void refusesWholeFileAfterRouterWasOverloaded() throws IOException {
        addRunWithOneRepaidAccount();
        remainingOverloadCount.set(1);

        createRouter(() -> CANCELLATION)
                .runCommand("pay", writePayroll(List.of("late", "s1")))
                .expectExit(5);

        assertThat(submittedAccountIds).isEmpty();
    }

    @Test
    void refusesCorrectionOfRunThatMayOmitPayouts() throws IOException {
        createRouter(() -> COMPLETE_CANCELLATION + ", \"may_omit_payouts\": true")
                .runCommand("pay", writePayroll(List.of("late")), "--corrects=jan")
                .expectExit(5);

        assertThat(submittedAccountIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {", \"may_omit_payouts\": true", ", \"missing_count\": 1"})
    void refusesRespelledTooLateRowOfRunWithMissingRows(String runFields) throws IOException {
        addPayout("jan-late", "laTe_01", 950, TOO_LATE);
        ScriptedRouter router = createRouter(() -> COMPLETE_CANCELLATION + runFields);
        String path = writePayroll(List.of("LATE-1"));

        assertThat(router.runCommand("pay", path, "--corrects=jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("keep --corrects and add --allow-missing-rows");
        assertThat(createRouter(() -> COMPLETE_CANCELLATION + runFields)
                        .runCommand("pay", path, "--corrects=jan", "--allow-missing-rows")
                        .expectExit(5)
                        .errorOutput())
                .contains("what the key jan-late has paid");
        assertThat(submittedAccountIds).isEmpty();
    }

    @Test
    void advisesNoRemovalOfUndecidedRow() throws IOException {
        addPayout("jan-late", "late", 950, TOO_LATE.replace("paid", "uncertain"));

        CommandRun run = createRouter(() -> COMPLETE_CANCELLATION)
                .runCommand("pay", writePayroll(List.of("late")), "--corrects=jan");

        assertThat(run.expectExit(5).errorOutput()).contains("undecided").doesNotContain("Remove the row");
    }

    @Test
    void paysStoppedRowWhoseShardHasAnotherCancellationReason() throws IOException {
        addPayout("jan-s1", "s1", 950, STOPPED_GROUP + "\"write_off\": {\"actor\": \"a\", \"reason\": \"second\"}");
        addPayout("jan-s2", "s2", 950, STOPPED);

        createRouter(() -> CANCELLATION).runCommand("pay", writePayroll(List.of("s1", "s2")));

        assertThat(submittedAccountIds).containsExactlyInAnyOrder("s1", "s2");
    }

    @Test
    void refusesOldTooLateRowOfRunWhoseRowsWereCancelledByKey() throws IOException {
        addPayout("jan-late", "late", 950, TOO_LATE);
        addPayout("jan-s1", "s1", 950, STOPPED.replace("stopped", "cancelled_earlier"));

        createRouter(() -> CANCELLATION)
                .runCommand("pay", writePayroll(List.of("late", "s1")))
                .expectExit(5);

        assertThat(submittedAccountIds).isEmpty();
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

        CommandRun run = createRouter(() -> CANCELLATION)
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

    /** {@code runFields} supplies the JSON fields of the summary of {@code jan}. */
    private ScriptedRouter createRouter(Supplier<String> runFields) {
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
                path -> "{%s, %s}"
                        .formatted(
                                path.endsWith("/payouts") ? formatRunPayouts() : "\"pay_run_id\": \"jan\"",
                                runFields.get()));
    }

    private String formatRunPayouts() {
        return payoutsByKey.values().stream()
                .filter(payout -> payout.contains("pay_run_id"))
                .collect(Collectors.joining(",", "\"next_cursor\": null, \"data\": [", "]"));
    }

    private String formatAccountKeys(String accountId) {
        if (remainingOverloadCount.getAndDecrement() > 0) {
            return ScriptedRouter.BRIEFLY_OVERLOADED;
        }
        if (failuresByAccount.containsKey(accountId)) {
            return failuresByAccount.get(accountId);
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
