package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After 15 s without progress, another command may take a file's unsent rows for abandoned, and pay their workers. */
class StalledPayTest {
    /** The attempts are at least 0.5 s apart, so these take over 15 s. */
    private static final int REFUSED_ATTEMPT_COUNT = 32;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resumesAfterStallOnlyIfManifestIsUnchanged(boolean isFileAdded, @TempDir Path directory) throws IOException {
        assertResumption(isFileAdded, REFUSED_ATTEMPT_COUNT, directory);
    }

    /** The other command's 15 s may have begun before this one started. */
    @Test
    void stopsBrieflyDelayedRerunIfManifestHasChanged(@TempDir Path directory) throws IOException {
        assertResumption(true, 1, directory);
    }

    private static void assertResumption(boolean isFileAdded, int refusedAttemptCount, Path directory)
            throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                account_id,amount,currency,routing_number,account_number,holder_name
                w1,1.00,USD,011000015,123,Ann
                """);
        AtomicInteger attemptCount = new AtomicInteger();
        ScriptedRouter router = new ScriptedRouter(
                directory,
                (endpoint, _) -> {
                    if (endpoint.endsWith("-lookups")) {
                        return ScriptedRouter.NOT_FOUND;
                    }
                    return attemptCount.incrementAndGet() <= refusedAttemptCount ? ScriptedRouter.UNAVAILABLE : """
                            {"payout": {"idempotency_key": "may:w1", "account_id": "w1", "amount_minor": 100,
                             "currency": "USD", "state": "pending", "pay_run_id": "may",
                             "commit": {"shard": 0, "epoch": 1, "position": 1}}}""";
                },
                _ -> "{\"version\": %d, \"key_sets\": [], \"new_indexes\": [], \"unavailable_indexes\": []}"
                        .formatted(isFileAdded && attemptCount.get() > 0 ? 3 : 1));

        CommandRun run = router.runCommand("pay", path.toString(), "--pay-run=may", "--retry-timeout=120");

        assertThat(attemptCount.get() > refusedAttemptCount)
                .as("the row is committed")
                .isEqualTo(!isFileAdded);
        run.expectExit(isFileAdded ? 6 : 0);
    }
}
