package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.payoutdb.core.proto.AdminReply;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SparseExportTest {
    @Test
    @ExpectedToFail(value = "Only a written chunk restarts an export's timeouts", withExceptions = AssertionError.class)
    void countsAPageWithoutAMatchAsProgress(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            List<Runnable> earlyTimeouts = new ArrayList<>();
            api.primaries = (shard, request) -> {
                AdminReply.Builder reply = createReply(1);
                if (!request.hasListPayouts()) {
                    reply.addLedgersBuilder().getLedgerBuilder().setNewEpoch(1);
                    return reply;
                }
                long position = request.getListPayouts().getAfterPosition();
                if (shard == 0 && position == 2) {
                    earlyTimeouts.addAll(api.loop.longTimeouts);
                } else if (shard == 0 && position == 8) {
                    earlyTimeouts.stream()
                            .filter(api.loop.longTimeouts::contains)
                            .toList()
                            .forEach(Runnable::run);
                }
                return reply.setNextPosition(position + 1);
            };

            assertThatCode(() -> assertThat(api.get("/v1/payout-export?state=uncertain", "")
                                    .body())
                            .contains("#sha256"))
                    .doesNotThrowAnyException();
            assertThat(earlyTimeouts).isNotEmpty();
        }
    }
}
