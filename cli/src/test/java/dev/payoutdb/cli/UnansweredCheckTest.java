package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A check that gets no answer at first still decides what a command may send. */
class UnansweredCheckTest {
    @TempDir
    Path directory;

    private final Set<String> readItems = ConcurrentHashMap.newKeySet();
    private final AtomicInteger writeCount = new AtomicInteger();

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
                    : """
            {"payout": {"idempotency_key": "%s", "account_id": "w1", "amount_minor": 100, "currency": "USD", "version": 9, %s}}""".formatted(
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
