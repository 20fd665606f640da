package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncidentIdTest {
    @Test
    void namesAnIncidentAfterTheFirstLedgerOfASlowShard(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.secondShardDelayMs = 500;
            api.primaries = (shard, _) -> {
                AdminReply.Builder reply = createReply(1);
                reply.addLedgersBuilder().getLedgerBuilder().setNewEpoch(1).setPromotedAtMs(2_000 - shard);
                return reply;
            };

            assertThat(api.get("/v1/gap-ledgers/s0-e1", "").body()).contains("incident-s1-e1");
        }
    }
}
