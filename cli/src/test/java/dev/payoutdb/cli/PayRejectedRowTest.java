package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayRejectedRowTest {
    private static final String INVALID_REQUEST = """
            {"error": {"status": 400, "code": "invalid_request", "detail": "invalid row", "outcome": "not_committed"}}""";

    @Test
    void countsAnInvalidRowOfAnAdmittedFileAsRejected(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                acme-w1,w1,1.00,USD,011000015,123,Ann
                """);
        ScriptedRouter router = new ScriptedRouter(
                directory,
                (endpoint, _) -> endpoint.equals("/v1/payout-batches") ? INVALID_REQUEST : ScriptedRouter.NOT_FOUND);

        assertThat(router.runCommand("pay", path.toString()).expectExit(4).output())
                .contains("0 new", "1 rejected");
    }
}
