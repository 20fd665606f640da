package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import io.vertx.core.json.JsonObject;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeCursorTest {
    private static final String PATH = "/v1/payout-changes";
    /** A shard's number and its fingerprint. */
    private static final int ORIGIN_BYTES = 5;

    @Test
    void refusesTheCursorOfAnEarlierClusterWithTheSameId(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (shard, _) -> createReply(1).setOriginFingerprint(100 + shard);
            String cursor = getCursor(api.get(PATH, ""));
            api.primaries = (shard, _) -> createReply(2).setOriginFingerprint(100 + shard);
            cursor = getCursor(api.get(PATH + "?cursor=" + cursor, ""));

            api.primaries = (shard, _) -> createReply(1).setOriginFingerprint(200 + shard);

            assertThat(api.get(PATH + "?cursor=" + cursor, "").body()).contains("invalid_request", "earlier cluster");
        }
    }

    @Test
    void passesTheEpochIdOfACursorToThePrimary(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            Set<Integer> requestedIds = ConcurrentHashMap.newKeySet();
            api.primaries = (_, request) -> {
                requestedIds.add(request.getListChanges().getEpochId());
                return createReply(1).setApplied(new Epoch(2, Epoch.MAX_ID).createPoint(1));
            };

            getCursor(api.get(PATH + "?cursor=" + getCursor(api.get(PATH, "")), ""));

            assertThat(requestedIds).containsExactlyInAnyOrder(Epoch.NO_ID, Epoch.MAX_ID);
        }
    }

    @Test
    void acceptsACursorOfRelease040(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            String cursor = getCursor(api.get(PATH, ""));
            byte[] bytes = Base64.getUrlDecoder().decode(cursor);
            String released = Base64.getUrlEncoder()
                    .withoutPadding()
                    .encodeToString(Arrays.copyOf(bytes, bytes.length - ORIGIN_BYTES));

            assertThat(getCursor(api.get(PATH + "?cursor=" + released, "")))
                    .isEqualTo(getCursor(api.get(PATH + "?cursor=" + cursor, "")));
        }
    }

    private static String getCursor(HttpResponse<String> page) {
        assertThat(page.statusCode()).as(page.body()).isEqualTo(200);
        return new JsonObject(page.body()).getString("next_cursor");
    }
}
