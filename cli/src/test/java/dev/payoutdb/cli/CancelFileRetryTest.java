package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retries of some keys of a file must not delay the first attempt of the others. */
class CancelFileRetryTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"cancel", "write-off"})
    void attemptsTheLastKeyBeforeItRetriesTheFirst(String command) throws IOException {
        AtomicBoolean hasSentLastKey = new AtomicBoolean();
        AtomicInteger firstKeyAttemptCount = new AtomicInteger();
        AtomicBoolean hasRetriedEarly = new AtomicBoolean();
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            String key = item.asText();
            if (!endpoint.endsWith("-lookups") && key.equals("k8000")) {
                hasSentLastKey.set(true);
            } else if (!endpoint.endsWith("-lookups") && key.equals("k0")) {
                if (firstKeyAttemptCount.incrementAndGet() == 1) {
                    return ScriptedRouter.UNAVAILABLE;
                }
                hasRetriedEarly.set(!hasSentLastKey.get());
            }
            return formatPayout(key);
        });

        runOnFile(router, command, 8_001).expectExit(0);

        assertThat(hasRetriedEarly).isFalse();
        assertThat(firstKeyAttemptCount).hasValue(2);
        assertThat(Files.readAllLines(directory.resolve("report.csv")))
                .hasSize(8_002)
                .doesNotHaveDuplicates();
    }

    @Test
    void sharesOneTimeoutAmongTheLookupsOfAnUnavailableShard() throws IOException {
        Set<String> unavailableKeys = Set.of("k0", "k1000");
        AtomicInteger secondBatchLookupCount = new AtomicInteger();
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (endpoint.endsWith("-lookups") && item.asText().equals("k1000")) {
                secondBatchLookupCount.incrementAndGet();
            }
            return unavailableKeys.contains(item.asText()) ? ScriptedRouter.UNAVAILABLE : formatPayout(item.asText());
        });

        CommandRun run = runOnFile(router, "cancel", 1_001, "--retry-timeout=2").expectExit(6);

        assertThat(secondBatchLookupCount).hasValue(1);
        assertThat(run.output()).contains("999 cancelled, 2 shard_unavailable");
        assertThat(run.errorOutput()).contains("The totals lack 2 payouts");
    }

    @Test
    void changesNothingIfARetriedLookupFindsNoPayout() throws IOException {
        Set<String> endpoints = ConcurrentHashMap.newKeySet();
        AtomicInteger attemptCount = new AtomicInteger();
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, _) -> {
            endpoints.add(endpoint);
            return switch (attemptCount.incrementAndGet()) {
                case 1 -> ScriptedRouter.THROTTLED;
                case 2 -> ScriptedRouter.UNAVAILABLE;
                default -> ScriptedRouter.NOT_FOUND;
            };
        });

        assertThat(runOnFile(router, "cancel", 1).errorOutput()).contains("No payout has the key 'k0'");
        assertThat(endpoints).containsExactly("/v1/payout-lookups");
    }

    @Test
    void repeatsNoKeyBeforeARoutersRetryAfter() throws IOException {
        AtomicInteger writeCount = new AtomicInteger();
        ScriptedRouter router = new ScriptedRouter(
                directory,
                (endpoint, item) -> !endpoint.endsWith("-lookups") && writeCount.incrementAndGet() == 1
                        ? ScriptedRouter.OVERLOADED
                        : formatPayout(item.asText()));

        assertThat(runOnFile(router, "cancel", 1).expectExit(6).output()).contains("1 overloaded");
        assertThat(writeCount).hasValue(1);
    }

    private CommandRun runOnFile(ScriptedRouter router, String command, int keyCount, String... options)
            throws IOException {
        Path path = Files.write(
                directory.resolve("keys.csv"),
                Stream.concat(
                                Stream.of("idempotency_key"),
                                IntStream.range(0, keyCount).mapToObj(index -> "k" + index))
                        .toList());
        return router.runCommand(Stream.concat(
                        Stream.of(
                                command,
                                "--file=" + path,
                                "--reason=test",
                                "--yes",
                                "--report=" + directory.resolve("report.csv")),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private static String formatPayout(String key) {
        return "{'payout': {'idempotency_key': '%s', 'account_id': 'w1', 'amount_minor': 100, 'currency': 'USD', 'version': 9, 'state': 'cancelled'}}"
                .formatted(key)
                .replace('\'', '"');
    }
}
