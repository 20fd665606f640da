package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code pay} confirms a refusal of two findings only after it has read both, and an option has answered each. */
class PayConfirmationTest {
    private static final String REFUSAL = """
            {"status": 409, "code": "precondition_failed", "detail": "Refused.", "finding_count": 2, "confirmation": "abc"}""";
    private static final String FINDING = """
            {"kind": "respelled_key", "row_index": 0, "idempotency_key": "acme-w1", "account_id": "w1", "detail": "Similar."}""";

    private final AtomicInteger sealCount = new AtomicInteger();
    private final AtomicInteger writeCount = new AtomicInteger();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void confirmsNothingIfFindingsAreMissing(int listedCount) throws IOException {
        CommandRun run = payFile(listedCount);

        assertThat(sealCount).hasValue(1);
        assertThat(writeCount).hasValue(0);
        run.expectExit(5);
    }

    @Test
    void confirmsFindingsThatAnOptionAnswers() throws IOException {
        payFile(2);

        assertThat(sealCount).hasValue(2);
        assertThat(writeCount).hasValue(1);
    }

    private CommandRun payFile(int listedCount) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                acme-w1,w1,1.00,USD,011000015,123,Ann
                """);
        ScriptedRouter router = new ScriptedRouter(
                directory,
                (requestPath, _) -> {
                    if (requestPath.equals("/v1/payout-batches")) {
                        writeCount.incrementAndGet();
                    }
                    return ScriptedRouter.NOT_FOUND;
                },
                requestPath -> {
                    if (requestPath.endsWith("/findings")) {
                        return "{\"data\": [%s]}"
                                .formatted(String.join(",", Collections.nCopies(listedCount, FINDING)));
                    }
                    return requestPath.endsWith("/seal") && sealCount.incrementAndGet() == 1
                            ? ScriptedRouter.CONFLICT_PREFIX + REFUSAL
                            : ScriptedRouter.ADMITTED_FILE;
                });
        return router.runCommand("pay", path.toString(), "--allow-similar-keys");
    }
}
