package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createRefusal;
import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.EmployerView;
import dev.payoutdb.core.proto.PayFileReply;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeTokenTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"/v1/employers", "/v1/employers/default", "/v1/held-pay-runs", "/v1/pay-runs/january/held-rows"})
    void checksTheTokenOfAnEmployersReply(String path, @TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (_, request) -> request.getTokenCount() > 0
                    ? createRefusal(AdminResult.Code.TOKEN_LOST)
                    : createReply(1)
                            .setPayFile(PayFileReply.newBuilder()
                                    .addEmployers(EmployerView.newBuilder().setEmployer("default")));
            String token = api.get("/v1/employers/default", "")
                    .headers()
                    .firstValue("Session-Token")
                    .orElseThrow();

            assertThat(api.get(path, token).body()).contains("token_lost");
        }
    }
}
