package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminResult;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActionIdTest {
    @ParameterizedTest
    @ValueSource(strings = {"outbox/pause", "pin", "unpin", "receipts/declare-other-systems"})
    void passesTheActionIdToThePrimary(String action, @TempDir Path directory) throws Exception {
        String body =
                action.startsWith("receipts") ? "{\"reason\": \"r\", \"key_prefixes\": []}" : "{\"reason\": \"r\"}";
        List<Long> actionIds = new CopyOnWriteArrayList<>();
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (_, request) -> {
                if (request.hasAct()) {
                    actionIds.add(request.getAct().getActionId());
                }
                return createReply(1)
                        .addActionResults(AdminResult.newBuilder().setCode(AdminResult.Code.PRECONDITION_FAILED));
            };

            for (String actionId : List.of("first", "first", "second")) {
                assertThat(api.postAction("/v1/shards/0/" + action, body, actionId)
                                .body())
                        .contains("precondition_failed");
            }
        }

        assertThat(actionIds).hasSize(3).doesNotContain(0L);
        assertThat(actionIds.get(0)).isEqualTo(actionIds.get(1)).isNotEqualTo(actionIds.get(2));
    }
}
