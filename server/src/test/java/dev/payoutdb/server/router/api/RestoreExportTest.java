package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PromotionCause;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreExportTest {
    @ParameterizedTest
    @CsvSource({
        "RESTORE, false, owed=true, 503",
        "FORCED_FAILOVER, false, format=csv, 503",
        "RESTORE, false, state=uncertain, 200",
        "RESTORE, true, owed=true, 200",
        "SWITCHOVER, false, owed=true, 200"
    })
    void refusesAnExportUntilTheClaimsAreRebuilt(
            PromotionCause cause, boolean areClaimsRebuilt, String query, int expectedStatus, @TempDir Path directory)
            throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (_, _) -> {
                AdminReply.Builder reply = createReply(10);
                reply.addLedgersBuilder()
                        .getLedgerBuilder()
                        .setNewEpoch(1)
                        .setClaimsRebuilt(areClaimsRebuilt)
                        .getStartBuilder()
                        .setCause(cause);
                return reply;
            };

            assertThat(api.get("/v1/payout-export?" + query, "").statusCode()).isEqualTo(expectedStatus);
        }
    }
}
