package dev.payoutdb.server.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenamedSiteTest {
    @Test
    void keepsALostSiteKnownAfterItHasLeftTheTopology(@TempDir Path directory) throws Exception {
        DeclareSite lost = DeclareSite.newBuilder()
                .setSite("south")
                .setLost(true)
                .setVersion(7)
                .build();
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.coordinatorReply = CoordinatorReply.newBuilder()
                    .putSiteRecords("south", lost)
                    .addLostSites(lost)
                    .build();

            assertThat(api.get("/v1/sites", "").body()).contains("\"site\":\"south\",\"lost\":true");
            assertThat(api.post(
                                    "/v1/sites/south/declare-restored",
                                    "{\"reason\": \"Rebuilt\", \"expected_version\": 6}")
                            .body())
                    .contains("version_conflict");
        }
    }
}
