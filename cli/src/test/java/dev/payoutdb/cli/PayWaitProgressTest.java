package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code pay --wait} polls four batches of 2,000 rows at a time. The first row of each of the first four batches is delayed. */
class PayWaitProgressTest {
    private static final int ROW_COUNT = 8_001;
    private static final Set<String> DELAYED_KEYS = Set.of("acme-w0", "acme-w2000", "acme-w4000", "acme-w6000");

    @TempDir
    Path directory;

    private final Map<String, Integer> pollCountsByKey = new ConcurrentHashMap<>();

    @Test
    void readsLaterRowsBeforeItGivesUp() throws IOException {
        runPayroll(key -> DELAYED_KEYS.contains(key) && pollCountsByKey.get("acme-w8000") == 0, 5)
                .expectExit(0);
    }

    @Test
    void reportsEachUnsettledRowOnce() throws IOException {
        runPayroll(DELAYED_KEYS::contains, 1).expectExit(4);

        assertThat(Files.readAllLines(directory.resolve("report.csv")).stream().skip(1))
                .hasSize(DELAYED_KEYS.size())
                .allMatch(line -> line.contains("did not settle within --wait-timeout"));
    }

    private CommandRun runPayroll(Predicate<String> isPending, int waitTimeoutSeconds) throws IOException {
        Path path = Files.write(
                directory.resolve("payroll.csv"),
                Stream.concat(
                                Stream.of(
                                        "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name"),
                                IntStream.range(0, ROW_COUNT)
                                        .mapToObj(index ->
                                                "acme-w%1$d,w%1$d,1.00,USD,011000015,123%1$d,Ann".formatted(index)))
                        .toList());
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            if (!endpoint.endsWith("-lookups")) {
                String key = item.get("idempotency_key").asText();
                pollCountsByKey.put(key, 0);
                return formatPayout(key, "pending");
            }
            String key = item.asText();
            return pollCountsByKey.computeIfPresent(key, (_, count) -> count + 1) == null
                    ? ScriptedRouter.NOT_FOUND
                    : formatPayout(key, isPending.test(key) ? "pending" : "paid");
        });
        return router.runCommand(
                "pay",
                path.toString(),
                "--wait",
                "--retry-timeout=30",
                "--wait-timeout=" + waitTimeoutSeconds,
                "--report=" + directory.resolve("report.csv"));
    }

    private static String formatPayout(String key, String state) {
        return "{'payout': {'idempotency_key': '%s', 'account_id': '%s', 'amount_minor': 100, 'currency': 'USD', 'version': 9, 'state': '%3$s', 'wage_status': '%3$s', 'commit': {'shard': 0, 'epoch': 1, 'position': 1}}}"
                .formatted(key, key.substring("acme-".length()), state)
                .replace('\'', '"');
    }
}
