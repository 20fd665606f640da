package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code pay --corrects} against a scripted router, whose cancelled run has {@code may_omit_payouts}. */
class IncompleteRunCorrectionTest {
    private static final String RUN = """
            {"pay_run_id": "january", "cancellation": {"actor": "a", "reason": "r"}, "cancelled": true, "may_omit_payouts": true}
            """;

    private final List<String> submittedKeys = new CopyOnWriteArrayList<>();

    @Test
    void submitsNoRowWithoutAllowMissingRows(@TempDir Path directory) throws IOException {
        String path = Files.writeString(directory.resolve("payroll.csv"), """
                        idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                        fixed-w1,w1,1.00,USD,011000015,123,Ann
                        """).toString();
        ScriptedRouter router = new ScriptedRouter(
                directory,
                (_, item) -> {
                    submittedKeys.add(item.path("idempotency_key").asText());
                    return ScriptedRouter.NOT_FOUND;
                },
                requestPath -> requestPath.startsWith("/v1/pay-runs") ? RUN : ScriptedRouter.ADMITTED_FILE);

        CommandRun refusal = router.runCommand("pay", path, "--pay-run=fixed", "--corrects=january");

        assertThat(refusal.expectExit(5).errorOutput()).contains("keep --corrects and add --allow-missing-rows");
        assertThat(submittedKeys).isEmpty();

        router.runCommand("pay", path, "--pay-run=fixed", "--corrects=january", "--allow-missing-rows");

        assertThat(submittedKeys).containsExactly("fixed-w1");
    }
}
