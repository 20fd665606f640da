package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createRefusal;
import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.session.SessionToken;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcome and the session token in the reply to an operator request that takes several steps. */
class OperatorOutcomeTest {
    private static final String UNKNOWN = "\"outcome\":\"unknown\"";
    private static final String NOT_COMMITTED = "\"outcome\":\"not_committed\"";
    private static final String REASON = "{\"reason\": \"Wrong file\"}";
    private static final String DECLARATION = "{\"reason\": \"Migration\", \"key_prefixes\": [\"old-\"]}";
    private static final String DECLARATION_PATH = "/v1/shards/0/receipts/declare-other-systems";
    private static final PayRunReply KNOWN_RUN = PayRunReply.newBuilder()
            .setPayRun(StoredPayRun.newBuilder().setPayoutCount(1))
            .build();

    private ScriptedApi api;

    @BeforeEach
    void startApi(@TempDir Path directory) throws IOException {
        api = new ScriptedApi(directory);
    }

    @AfterEach
    void stopApi() {
        api.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void answersUnknownIfOnlyOneShardRefusesAPayRunsCancellation(int refusingShard) throws Exception {
        api.primaries = (shard, request) ->
                shard == refusingShard && request.getPayRun().hasCancel()
                        ? createRefusal(Code.TOKEN_LOST)
                        : createReply(1).setPayRun(KNOWN_RUN);

        assertThat(api.post("/v1/pay-runs/run/cancel", REASON).body()).contains("token_lost", UNKNOWN);
    }

    @Test
    void answersUnknownIfOnlyOneShardRefusesAManifestsKeys() throws Exception {
        api.primaries = (shard, _) -> shard == 0 ? createRefusal(Code.TOKEN_LOST) : createReply(1);

        assertThat(api.post(
                                "/v1/pay-runs/run/manifest/keys",
                                "{\"idempotency_keys\": [\"a\", \"b\", \"c\", \"d\", \"e\", \"f\"]}")
                        .body())
                .contains("token_lost", UNKNOWN);
    }

    @Test
    void answersUnknownIfTheReadAfterAnActionFails() throws Exception {
        api.primaries = (_, request) -> request.hasListUnexplainedReceipts()
                ? createRefusal(Code.TOKEN_NOT_REACHED)
                : createReply(1).addActionResults(AdminResult.getDefaultInstance());

        assertThat(api.post(DECLARATION_PATH, DECLARATION).body()).contains(UNKNOWN);
    }

    @Test
    void answersUnknownIfARefusedActionHasHadAnEffect() throws Exception {
        api.primaries = (_, _) -> createReply(1)
                .addActionResults(AdminResult.newBuilder()
                        .setCode(Code.PRECONDITION_FAILED)
                        .setPartlyApplied(true));

        assertThat(api.post(DECLARATION_PATH, DECLARATION).body()).contains("precondition_failed", UNKNOWN);
    }

    @Test
    void answersUnknownIfOnlyALaterAttemptIsRefused() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        api.primaries =
                (_, _) -> createRefusal(attemptCount.incrementAndGet() == 1 ? Code.NOT_PRIMARY : Code.TOKEN_LOST);

        assertThat(api.post("/v1/pay-runs/run/manifest/keys", "{\"idempotency_keys\": [\"a\"]}")
                        .body())
                .contains("token_lost", UNKNOWN);
    }

    @Test
    void answersNotCommittedIfEveryChangeWasRefused() throws Exception {
        api.primaries = (_, _) ->
                createReply(1).addActionResults(AdminResult.newBuilder().setCode(Code.PRECONDITION_FAILED));
        assertThat(api.post(DECLARATION_PATH, DECLARATION).body()).contains(NOT_COMMITTED);
        assertThat(api.post("/v1/pay-runs/unknown/cancel", REASON).body()).contains("not_found", NOT_COMMITTED);
        assertThat(api.post("/v1/pay-runs/run/manifest/key-sets", createKeySet("digest"))
                        .body())
                .contains("version_conflict", NOT_COMMITTED);

        api.primaries = (_, request) -> request.hasAct() ? createRefusal(Code.TOKEN_LOST) : createReply(1);
        assertThat(api.post(DECLARATION_PATH, DECLARATION).body()).contains("token_lost", NOT_COMMITTED);
    }

    @Test
    void refusesTextThatWouldBeStoredAsOtherText() throws Exception {
        assertThat(api.post("/v1/pay-runs/run/manifest/key-sets", createKeySet("\\ud800"))
                        .body())
                .contains("invalid_request", "digest", NOT_COMMITTED);
        assertThat(api.post(DECLARATION_PATH, DECLARATION.replace("old-", "\\ud800"))
                        .body())
                .contains("invalid_request", "key_prefixes", NOT_COMMITTED);
    }

    private static String createKeySet(String digest) {
        return "{\"expected_version\": 0, \"key_count\": 1, \"digest\": \"" + digest + "\"}";
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/pay-runs/run", "/v1/payout-changes", "/v1/gap-ledgers"})
    void keepsOneTokenEntryForEachShardThroughManyPromotions(String path) throws Exception {
        String token = "";
        for (int epoch = 1; epoch <= 40; epoch++) {
            int currentEpoch = epoch;
            api.primaries = (_, _) -> createReply(currentEpoch).setPayRun(KNOWN_RUN);

            HttpResponse<String> reply = api.get(path, token);

            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            token = reply.headers().firstValue("Session-Token").orElseThrow();
            assertThat(SessionToken.decode(token, "test", 2).getPoints(1))
                    .containsExactly(createReply(epoch).getApplied());
        }
    }
}
