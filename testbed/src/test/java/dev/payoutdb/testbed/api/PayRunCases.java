package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pay runs, manifests, cancellations, reissues and the change feed. Each case leaves nothing owed. */
abstract class PayRunCases {
    private static final Map<String, String> REASON = Map.of("reason", "Wrong file");

    private final ApiFixture api;
    private final ContractClient client;

    PayRunCases(ApiFixture api) {
        this.api = api;
        client = api.client;
    }

    @Test
    void sumsARunAndKeepsTheFirstWritesLabels() {
        List<ObjectNode> payouts = ApiFixture.createPayRun("sum", 300);
        api.submit(payouts);
        JsonNode run = awaitFullyPaid("sum");
        assertThat(run.at("/totals/0/count").asLong()).isEqualTo(300);
        assertThat(run.at("/totals/0/amount_minor").asLong())
                .isEqualTo(payouts.stream()
                        .mapToLong(payout -> payout.get("amount_minor").asLong())
                        .sum());
        assertThat(getKeys(client.listAll("/v1/pay-runs/sum/payouts?limit=70")))
                .containsExactlyInAnyOrderElementsOf(getKeys(payouts));

        JsonNode replay = api.operator
                .post("/v1/payouts", payouts.getFirst().put("pay_run_id", "other"))
                .expectStatus(200);
        assertThat(replay.get("pay_run_id").asText()).isEqualTo("sum");
        assertThat(replay.get("submitted_by").asText()).isEqualTo("client");
        client.get("/v1/pay-runs/other").expectProblem(404, "not_found");
        client.post("/v1/pay-runs/other/cancel", REASON).expectProblem(404, "not_found");
        client.post("/v1/payouts", payouts.getFirst().put("pay_run_id", "sum ")).expectProblem(400, "invalid_request");
    }

    @Test
    void listsTheRunsWhoseIdContainsAText() {
        List<String> payRunIds = List.of("a-Listed", "listed-b", "listed-c");
        for (String payRunId : payRunIds) {
            api.submit(ApiFixture.createPayRun(payRunId, 20));
            awaitFullyPaid(payRunId);
        }
        for (int limit : List.of(1, 2, 100)) {
            List<JsonNode> runs = api.auditor.listAll("/v1/pay-runs?search=LISTED&limit=" + limit);
            assertThat(runs).map(run -> run.get("pay_run_id").asText()).isEqualTo(payRunIds);
            assertThat(runs).map(run -> run.at("/totals/0/count").asInt()).containsOnly(20);
        }
        assertThat(api.auditor.listAll("/v1/pay-runs?search=absent&limit=100")).isEmpty();
        String cursor = api.auditor
                .get("/v1/pay-runs?limit=1")
                .expectStatus(200)
                .get("next_cursor")
                .asText();
        api.auditor.get("/v1/pay-runs?search=listed&cursor=" + cursor).expectProblem(400, "invalid_request");
    }

    @Test
    void cancelsUnsentPayoutsAndARunsLaterOnes() {
        List<ObjectNode> payouts = ApiFixture.createPayRun("wrong", 20);
        api.submit(payouts.subList(0, 2));
        api.awaitState(payouts.subList(0, 2), "paid");
        List<JsonNode> pauses = IntStream.range(0, ApiFixture.SHARD_COUNT)
                .mapToObj(shard -> api.operator
                        .post("/v1/shards/%d/outbox/pause".formatted(shard), REASON)
                        .expectStatus(200))
                .toList();
        api.submit(payouts.subList(2, 15));
        assertThat(client.post("/v1/payouts/wrong-2/cancel", REASON)
                        .expectStatus(200)
                        .at("/cancellation/actor")
                        .asText())
                .isEqualTo("client");
        JsonNode results = client.post(
                        "/v1/payout-cancellations",
                        Map.of(
                                "reason",
                                "Wrong file",
                                "idempotency_keys",
                                List.of("wrong-0", "wrong-2", "wrong-3", "absent")))
                .expectStatus(200);
        assertThat(describeResults(results))
                .containsExactly("precondition_failed", "cancelled", "cancelled", "not_found");
        api.auditor.post("/v1/pay-runs/wrong/cancel", REASON).expectProblem(403, "forbidden");
        client.post("/v1/pay-runs/wrong/close", Map.of()).expectProblem(409, "precondition_failed");

        JsonNode run = client.post("/v1/pay-runs/wrong/cancel", REASON).expectStatus(200);
        assertThat(run.get("closures")).isEmpty();
        Map<String, String> closure = Map.of("corrected_by", "right");
        api.auditor.post("/v1/pay-runs/wrong/close", closure).expectProblem(403, "forbidden");
        client.post("/v1/pay-runs/wrong/close", closure).expectStatus(200);
        assertThat(client.post("/v1/pay-runs/wrong/close", closure)
                        .expectStatus(200)
                        .findValuesAsText("corrected_by"))
                .containsExactly("right");
        assertThat(run.get("totals").findValuesAsText("state")).containsExactly("paid", "cancelled");
        assertThat(run.get("totals").findValuesAsText("count")).containsExactly("2", "13");
        assertThat(run.get("owed")).isEmpty();
        assertThat(run.get("fully_paid").asBoolean()).isFalse();
        pauses.forEach(pause -> api.operator
                .post(
                        "/v1/shards/%s/outbox/resume".formatted(pause.get("shard")),
                        Map.of("reason", "Cancelled", "expected_version", pause.get("pause_version")))
                .expectStatus(200));
        api.submit(payouts);
        api.awaitState(payouts.subList(2, 20), "cancelled");
    }

    @Test
    void reissuesEachFailedPayoutOnce() {
        List<ObjectNode> payouts = ApiFixture.createPayRun("retry", 4);
        List<JsonNode> uncertain = api.submitUncertain(payouts);
        client.post("/v1/payouts/retry-0/reissue", Map.of()).expectProblem(409, "precondition_failed");
        uncertain.forEach(payout -> resolvePayout(payout, "cancelled").expectStatus(200));
        assertThat(client.listAll("/v1/pay-runs/retry/payouts?owed=true")).hasSize(4);

        JsonNode replacement =
                client.post("/v1/payouts/retry-0/reissue", Map.of()).expectStatus(201);
        assertThat(replacement.get("replaces").asText()).isEqualTo("retry-0");
        JsonNode results = client.post("/v1/payout-reissues", Map.of("idempotency_keys", getKeys(payouts)))
                .expectStatus(200);
        assertThat(results.findValuesAsText("replayed")).containsExactly("true", "false", "false", "false");
        assertThat(awaitFullyPaid("retry").get("replacement_count").asLong()).isEqualTo(4);
    }

    @Test
    void writesOffADeclinedPayout() {
        List<ObjectNode> payouts = ApiFixture.createPayRun("cheque", 1);
        resolvePayout(api.submitUncertain(payouts).getFirst(), "declined").expectStatus(200);
        client.post("/v1/payouts/cheque-0/reissue", Map.of()).expectProblem(409, "precondition_failed");
        Map<String, Object> request = Map.of("reason", "Paid by cheque", "idempotency_keys", getKeys(payouts));
        client.post("/v1/payout-write-offs", request).expectProblem(403, "forbidden");
        assertThat(describeResults(
                        api.operator.post("/v1/payout-write-offs", request).expectStatus(200)))
                .containsExactly("declined");
        assertThat(client.getJson("/v1/pay-runs/cheque").get("owed")).isEmpty();
    }

    @Test
    void showsAMismatchedReceiptAndRefusesTheCancellation() {
        List<ObjectNode> payouts = ApiFixture.createPayroll("mismatch", 1);
        api.submitUncertain(payouts);
        api.cluster
                .createProviderApi()
                .post(
                        "/v1/submissions",
                        Map.of("payouts", List.of(payouts.getFirst().put("amount_minor", 7))))
                .requireSuccess();
        JsonNode payout = awaitCluster()
                .until(() -> api.auditor.listAll("/v1/payouts?conflict=true"), listed -> !listed.isEmpty())
                .getFirst();
        assertThat(payout.at("/conflicting_receipts/0/amount_minor").asLong()).isEqualTo(7);
        assertThat(api.auditor.getJson("/v1/health").toString()).contains("mismatch-0");
        resolvePayout(payout, "cancelled").expectProblem(409, "precondition_failed");

        JsonNode settled = api.operator
                .post(
                        "/v1/payouts/mismatch-0/settle-conflict",
                        Map.of(
                                "reason",
                                "Reviewed",
                                "bank_confirmation",
                                "Letter 1",
                                "expected_version",
                                payout.get("version")))
                .expectStatus(200);
        assertThat(api.auditor.listAll("/v1/payouts?conflict=true")).isEmpty();
        resolvePayout(settled, "cancelled").expectProblem(409, "precondition_failed");
        resolvePayout(settled, "paid").expectStatus(200);
    }

    @Test
    void letsOneKeySetTakeEachVersionOfAManifest() {
        String path = "/v1/pay-runs/a%3Ab/";
        api.submit(List.of(ApiFixture.createPayout("a%3Ab:w1", "w1", 100)));
        assertThat(client.getJson(path + "derived-key-count").get("key_count").asLong())
                .isEqualTo(1);
        assertThat(client.getJson(path + "manifest").get("version").asLong()).isZero();
        for (int attempt = 0; attempt < 2; attempt++) {
            client.post(path + "manifest/key-sets", Map.of("expected_version", 0, "digest", "a", "key_count", 2))
                    .expectStatus(200);
        }
        client.post(path + "manifest/key-sets", Map.of("expected_version", 0, "digest", "b", "key_count", 2))
                .expectProblem(409, "version_conflict");
        client.post(path + "manifest/keys", Map.of("idempotency_keys", List.of("00417")))
                .expectStatus(200);
        assertThat(client.post(
                                path + "manifest/key-lookups",
                                Map.of("idempotency_keys", List.of("00417", "417", "a%3Ab:w1")))
                        .expectStatus(200)
                        .get("new_indexes"))
                .hasToString("[1]");
        assertThat(client.getJson("/v1/pay-runs/a%3Ab").get("missing_count").asLong())
                .isEqualTo(2);
    }

    @Test
    void deliversEverySettlementAtAnyPageSize() {
        String start = client.getJson("/v1/payout-changes?start=now")
                .get("next_cursor")
                .asText();
        List<ObjectNode> payouts = ApiFixture.createPayRun("feed", 15);
        api.submit(payouts);
        awaitFullyPaid("feed");
        for (int limit : List.of(1, 3, 100)) {
            List<JsonNode> changes = new ArrayList<>();
            String cursor = start;
            JsonNode page;
            do {
                page = client.getJson("/v1/payout-changes?limit=%d&cursor=%s".formatted(limit, cursor));
                assertThat(page.get("data")).hasSizeLessThanOrEqualTo(limit);
                page.get("data")
                        .valueStream()
                        .filter(payout -> payout.path("pay_run_id").asText().equals("feed"))
                        .forEach(changes::add);
                cursor = page.get("next_cursor").asText();
            } while (page.get("has_more").asBoolean());
            assertThat(getKeys(changes)).containsExactlyInAnyOrderElementsOf(getKeys(payouts));
        }
        client.get("/v1/payout-changes?shard=0&cursor=" + start).expectProblem(400, "invalid_request");
    }

    private JsonNode awaitFullyPaid(String payRunId) {
        return awaitCluster()
                .until(
                        () -> client.getJson("/v1/pay-runs/" + payRunId),
                        run -> run.get("fully_paid").asBoolean());
    }

    private ContractClient.Reply resolvePayout(JsonNode payout, String state) {
        return api.operator.post(
                "/v1/payouts/%s/resolve".formatted(payout.get("idempotency_key").asText()),
                Map.of(
                        "state",
                        state,
                        "expected_version",
                        payout.get("version"),
                        "bank_confirmation",
                        "Letter 1",
                        "reason",
                        "Asked the bank"));
    }

    private static List<String> describeResults(JsonNode reply) {
        return reply.get("results")
                .valueStream()
                .map(result -> result.at("/payout/state")
                        .asText(result.at("/error/code").asText()))
                .toList();
    }
}
