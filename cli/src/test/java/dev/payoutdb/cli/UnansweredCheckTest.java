package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A check that gets no answer at first still decides what a command may send. */
class UnansweredCheckTest {
    private static final String PAYOUT = """
            {"payout": {"idempotency_key": "%s", "account_id": "w1", "amount_minor": 100, "currency": "USD", "version": 9, %s}}""";

    @TempDir
    Path directory;

    private final Set<String> readItems = ConcurrentHashMap.newKeySet();
    private final AtomicInteger writeCount = new AtomicInteger();

    @Test
    void paysNoRowOfRewrittenRunWhoseSampleIsCheckedLate() throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + IntStream.range(0, 1_100)
                                .mapToObj("w%d,1.00,USD,011000015,123,Ann\n"::formatted)
                                .collect(Collectors.joining()));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> switch (endpoint) {
            // The first worker is new, and the only one whose shard answers at once.
            case "/v1/account-key-lookups" ->
                item.asText().equalsIgnoreCase("w0")
                        ? ScriptedRouter.NOT_FOUND
                        : readItems.add(item.asText())
                                ? ScriptedRouter.UNAVAILABLE
                                : "{\"idempotency_keys\": [\"january:%s\"]}".formatted(item.asText());
            case "/v1/payout-lookups" ->
                item.asText().startsWith("january:")
                        ? PAYOUT.formatted(item.asText(), "\"state\": \"paid\"")
                        : ScriptedRouter.NOT_FOUND;
            default -> refuseWrite();
        });

        router.runCommand("pay", path.toString(), "--pay-run=January").expectExit(4);

        assertThat(writeCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"60,5", "0,6"})
    void sendsNoRowBeforeThrottledFileCheckCompletes(int retryTimeoutSeconds, int expectedExitCode) throws IOException {
        CommandRun run = repeatFileWithoutKeyColumn(ScriptedRouter.THROTTLED, retryTimeoutSeconds);

        assertThat(writeCount).hasValue(0);
        run.expectExit(expectedExitCode);
    }

    @Test
    void sendsNoRowWithIgnoredKeyColumnAfterUnavailableSample() throws IOException {
        repeatFileWithoutKeyColumn(ScriptedRouter.UNAVAILABLE, 60);

        assertThat(writeCount).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"idempotency_key,W1020,--retry-timeout=0", "payment_id,w1020,--pay-run=january"})
    void refusesOnlyPaidRowAfterSampleOfNewAccounts(String keyColumn, String lastAccountId, String option)
            throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "team," + keyColumn + ",account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + IntStream.rangeClosed(0, 1_020)
                                .mapToObj(index -> index < 1_020 ? "w" + index : lastAccountId)
                                .map("sales,wage-%1$s,%1$s,1.00,USD,011000015,123,Ann\n"::formatted)
                                .collect(Collectors.joining()));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> switch (item.asText()) {
            case "w1020" -> "{\"idempotency_keys\": [\"wage-w1020\"]}";
            case "wage-w1020" ->
                PAYOUT.formatted(
                        "wage-w1020",
                        "\"state\": \"paid\", \"destination\": {\"routing_number\": \"011000015\", \"account_number\": \"123\", \"holder_name\": \"Ann\"}");
            default -> endpoint.endsWith("-lookups") ? ScriptedRouter.NOT_FOUND : refuseWrite();
        });

        CommandRun run = router.runCommand("pay", path.toString(), option);

        assertThat(writeCount).hasValue(0);
        assertThat(run.expectExit(5).errorOutput()).contains("wage-w1020").doesNotContain("column team has");
    }

    /** Every row is paid under its {@code batch_line}. The first lookup of each of the first 1,000 accounts gets {@code firstReply}. */
    private CommandRun repeatFileWithoutKeyColumn(String firstReply, int retryTimeoutSeconds) throws IOException {
        // The proxy throttles only one request.
        boolean isThrottled = firstReply.equals(ScriptedRouter.THROTTLED);
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "batch_line,account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + IntStream.range(0, 1_050)
                                .mapToObj("wage-w%1$d,w%1$d,1.00,USD,011000015,123,Ann\n"::formatted)
                                .collect(Collectors.joining()));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> switch (endpoint) {
            case "/v1/account-key-lookups" ->
                item.asText().matches("w\\d{1,3}") && readItems.add(isThrottled ? "" : item.asText())
                        ? firstReply
                        : "{\"idempotency_keys\": [\"wage-%s\"]}".formatted(item.asText());
            case "/v1/payout-lookups" ->
                item.asText().startsWith("wage-")
                        ? PAYOUT.formatted(item.asText(), "\"state\": \"paid\"")
                        : ScriptedRouter.NOT_FOUND;
            default -> refuseWrite();
        });
        return router.runCommand("pay", path.toString(), "--pay-run=january", "--retry-timeout=" + retryTimeoutSeconds);
    }

    @Test
    void waitsForUnavailableSpellingIfLaterBatchHasKnownAccount() throws IOException {
        payNewAccounts(1_100, "W1050", "w0");

        assertThat(writeCount).hasValue(1_100);
    }

    @ParameterizedTest
    @CsvSource({"X5,x5", "x5,X5", "644,acme-00644"})
    void paysNoNewAccountWhileAnotherSpellingIsUnavailable(String accountId, String unavailableItem)
            throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + "acme-%1$s,%1$s,1.00,USD,011000015,123,Ann\n".formatted(accountId));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (!endpoint.endsWith("-lookups")) {
                return refuseWrite();
            }
            return item.asText().equals(unavailableItem) ? ScriptedRouter.UNAVAILABLE : ScriptedRouter.NOT_FOUND;
        });

        CommandRun run = router.runCommand("pay", path.toString(), "--retry-timeout=0");

        assertThat(writeCount).hasValue(0);
        run.expectExit(6);
    }

    @ParameterizedTest
    @CsvSource({"100,none,100", "99,none,99", "200,W7,200", "200,w7,200"})
    void defersOnlyRowWithUnavailableSpelling(int checkedRowCount, String knownAccountId, int expectedWriteCount)
            throws IOException {
        payNewAccounts(checkedRowCount, knownAccountId);

        assertThat(writeCount).hasValue(expectedWriteCount);
    }

    /** The unavailable spelling has a payout here. The router's answers equal those for a new worker. */
    @Test
    void paysNoRetypedRowAmongNewAccountsWhileItsEarlierSpellingIsUnavailable() throws IOException {
        payNewAccounts(200, "none");

        assertThat(writeCount).hasValue(200);
    }

    @Test
    @ExpectedToFail(
            value = "The available shards cannot tell a new worker from a retyped row",
            withExceptions = AssertionError.class)
    void submitsNewAccountWhileShardOfAnotherSpellingIsUnavailable() throws IOException {
        payNewAccounts(1, "none");

        assertThat(writeCount).hasValue(2);
    }

    /** The lower-case spelling of the last account is unavailable. Of the others, only {@code knownAccountId} has a payout. */
    private void payNewAccounts(int checkedRowCount, String knownAccountId) throws IOException {
        payNewAccounts(checkedRowCount, knownAccountId, "w" + checkedRowCount);
    }

    private void payNewAccounts(int checkedRowCount, String knownAccountId, String unavailableAccountId)
            throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n"
                        + IntStream.rangeClosed(0, checkedRowCount)
                                .mapToObj("acme-W%1$d,W%1$d,1.00,USD,011000015,123,Ann\n"::formatted)
                                .collect(Collectors.joining()));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (!endpoint.endsWith("-lookups")) {
                return refuseWrite();
            } else if (item.asText().equals(knownAccountId)) {
                return "{\"idempotency_keys\": [\"earlier\"]}";
            } else if (item.asText().equals("earlier")) {
                return PAYOUT.formatted("earlier", "\"state\": \"paid\"");
            }
            return item.asText().equals(unavailableAccountId) ? ScriptedRouter.UNAVAILABLE : ScriptedRouter.NOT_FOUND;
        });

        router.runCommand("pay", path.toString(), "--retry-timeout=0");
    }

    @Test
    void reissuesNoPayoutThatWasCancelledSinceItsExport() throws IOException {
        Path path = Files.writeString(
                directory.resolve("owed.csv"), "idempotency_key,shard,version,resolve_as\nk1,0,7,\n#count,1,,\n");
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (!endpoint.equals("/v1/payout-lookups")) {
                return refuseWrite();
            }
            return readItems.add(item.asText())
                    ? ScriptedRouter.UNAVAILABLE
                    : PAYOUT.formatted(
                            "k1", "\"state\": \"cancelled\", \"cancellation\": {\"actor\": \"a\", \"reason\": \"r\"}");
        });

        CommandRun run = router.runCommand("reissue", "--file=" + path, "--yes", "--retry-timeout=0");

        assertThat(writeCount).hasValue(0);
        assertThat(run.expectExit(4).output()).contains("cancelled on request");
    }

    private String refuseWrite() {
        writeCount.incrementAndGet();
        return "{\"error\": {\"status\": 400, \"code\": \"invalid_request\", \"detail\": \"counted\", \"outcome\": \"not_committed\"}}";
    }
}
