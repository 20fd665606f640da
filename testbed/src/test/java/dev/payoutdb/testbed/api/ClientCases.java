package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static dev.payoutdb.testbed.api.ApiFixture.getKeys;
import static dev.payoutdb.testbed.api.ContractClient.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.testbed.api.ContractClient.Reply;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations of a client credential. */
abstract class ClientCases {
    private final ApiFixture api;
    private final ContractClient client;

    ClientCases(ApiFixture api) {
        this.api = api;
        this.client = api.client;
    }

    @Test
    void createsReplaysAndRefusesAConflict() {
        ObjectNode request = createPayout("single", "single-worker", 215_075).put("reference", "January salary");
        request.putObject("metadata").put("pay_run", "2027-01-15");

        JsonNode created = client.post("/v1/payouts", request).expectStatus(201);
        JsonNode replayed = client.post("/v1/payouts", request.deepCopy().putNull("replaces"))
                .expectStatus(200);
        JsonNode conflict = client.post("/v1/payouts", request.deepCopy().put("amount_minor", 1))
                .expectProblem(409, "idempotency_conflict");

        assertThat(created.at("/destination/account_number").asText()).isEqualTo("****6789");
        assertThat(created.at("/destination/holder_name").asText()).isEqualTo("Zoë Example");
        assertThat(created.get("metadata")).isEqualTo(request.get("metadata"));
        assertThat(created.get("replayed").asBoolean()).isFalse();
        assertThat(replayed.get("replayed").asBoolean()).isTrue();
        assertThat(replayed.get("commit")).isEqualTo(created.get("commit"));
        assertThat(conflict.get("field").asText()).isEqualTo("amount_minor");
        assertThat(conflict.get("outcome").asText()).isEqualTo("not_committed");
    }

    @Test
    void takesTheKeyFromTheHeader() {
        ObjectNode request = createPayout("header-body", "header-worker", 100);

        client.post("/v1/payouts", request, "Idempotency-Key", "header").expectProblem(400, "invalid_request");
        request.remove("idempotency_key");
        JsonNode created =
                client.post("/v1/payouts", request, "Idempotency-Key", "header").expectStatus(201);

        assertThat(created.get("idempotency_key").asText()).isEqualTo("header");
        client.get("/v1/payouts/header-body").expectProblem(404, "not_found");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/b/resolve", "..", "50% +?#&=", "Zoë 給与 💶", "\"\\"})
    void readsItsOwnWriteByAnyKey(String key) {
        String accountId = "worker " + key;
        Reply written = client.post("/v1/payouts", createPayout(key, accountId, 100));
        written.expectStatus(201);

        for (String query : List.of("", "?account_id=" + encode(accountId), "?max_staleness_ms=600000")) {
            Reply read = client.get("/v1/payouts/" + encode(key) + query, "Session-Token", written.getSessionToken());
            assertThat(read.expectStatus(200).get("idempotency_key").asText()).isEqualTo(key);
            assertThat(read.headers().firstValue("Served-By").orElseThrow()).startsWith("node-");
        }
        assertThat(client.getJson("/v1/accounts/" + encode(accountId))
                        .get("payout_count")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void keepsTheSessionTokenInErrors() {
        String token = client.post("/v1/payouts", createPayout("session", "session-worker", 100))
                .getSessionToken();
        assertThat(token).isNotEqualTo(client.get("/v1/credential").getSessionToken());

        Reply invalid = client.get("/v1/accounts/session-worker?staleness=1", "Session-Token", token);
        Reply unauthenticated = client.withToken("unknown").get("/v1/accounts/session-worker", "Session-Token", token);

        invalid.expectProblem(400, "invalid_request");
        assertThat(List.of(invalid.getSessionToken(), unauthenticated.getSessionToken()))
                .containsOnly(token);
    }

    @Test
    void answersEachItemOfABatchInOrder() {
        ObjectNode first = createPayout("batch", "batch-worker", 100);
        List<Object> items = List.of(
                first,
                createPayout("batch-invalid", "batch-worker", 0),
                first,
                List.of(1, 2),
                createPayout("batch", "other-worker", 100),
                createPayout("batch-last", "batch-worker", 100));

        JsonNode results = client.post("/v1/payout-batches", Map.of("payouts", items))
                .expectStatus(200)
                .get("results");
        JsonNode found = client.post(
                        "/v1/payout-lookups",
                        Map.of("idempotency_keys", List.of("batch-last", "", "batch-invalid", "batch")))
                .expectStatus(200)
                .get("results");

        assertThat(results.valueStream()
                        .map(result -> result.at("/error/code").asText()
                                + result.at("/payout/replayed").asText()))
                .containsExactly(
                        "false", "invalid_request", "true", "invalid_request", "idempotency_conflict", "false");
        assertThat(found.valueStream()
                        .map(result -> result.at("/error/code").asText()
                                + result.at("/payout/idempotency_key").asText()))
                .containsExactly("batch-last", "invalid_request", "not_found", "batch");
    }

    @Test
    void readsTheNewestKeysOfSeveralAccounts() {
        List<ObjectNode> payouts = ApiFixture.createPayroll("history", 3);
        payouts.forEach(payout -> api.submit(List.of(payout.put("account_id", "history"))));
        Map<String, List<String>> body = Map.of("account_ids", List.of("history", "", "no-history"));

        JsonNode results = client.post("/v1/account-key-lookups?limit=2", body)
                .expectStatus(200)
                .get("results");

        assertThat(results.at("/0/idempotency_keys").valueStream().map(JsonNode::asText))
                .containsExactlyElementsOf(getKeys(payouts.reversed().subList(0, 2)));
        assertThat(results.findValuesAsText("code")).containsExactly("invalid_request", "not_found");
        client.post("/v1/account-key-lookups?limit=5000", body).expectProblem(400, "invalid_request");
    }

    @Test
    void writesReadsAndListsTheLargestBatch() {
        List<ObjectNode> payouts = ApiFixture.createPayroll("largest", 10_000);

        api.submit(payouts);

        assertThat(getKeys(api.awaitState(payouts, "paid"))).isEqualTo(getKeys(payouts));
        assertThat(api.auditor.getJson("/v1/payouts?limit=10000").get("data")).hasSize(10_000);
        List<String> listedKeys = getKeys(api.auditor.listAll("/v1/payouts?limit=3001"));
        assertThat(new HashSet<>(listedKeys))
                .hasSameSizeAs(listedKeys)
                .matches(keys -> keys.containsAll(getKeys(payouts)));
    }

    @Test
    void readsPayoutsOfTheLargestSize() {
        List<ObjectNode> payouts = IntStream.range(0, 300)
                .mapToObj(index -> createPayout("padded-" + index, "padded-worker", 100))
                .toList();
        ObjectNode metadata = ContractClient.JSON.createObjectNode();
        IntStream.range(0, 15).forEach(index -> metadata.put("field-" + index, "x".repeat(500)));
        payouts.forEach(payout -> payout.set("metadata", metadata));

        api.submit(payouts);

        assertThat(api.awaitState(payouts, "paid"))
                .allMatch(payout -> payout.get("metadata").equals(metadata));
        assertThat(client.listAll("/v1/accounts/padded-worker/payouts?limit=260"))
                .hasSize(300);
    }

    @Test
    void listsAnAccountNewestFirstAndSumsItExactly() {
        long amountMinor = (1L << 53) - 1;
        List<ObjectNode> payouts = IntStream.range(0, 7)
                .mapToObj(index -> createPayout("account-" + index, "large-account", amountMinor))
                .toList();
        api.submit(payouts);
        api.awaitState(payouts, "paid");

        JsonNode total = client.getJson("/v1/accounts/large-account").at("/totals/0");

        assertThat(total.get("amount_minor").asLong()).isEqualTo(7 * amountMinor);
        assertThat(total.get("amount").asText()).isEqualTo("630503947831869.37");
        assertThat(getKeys(client.listAll("/v1/accounts/large-account/payouts?limit=3")))
                .isEqualTo(getKeys(payouts).reversed());
        client.get("/v1/accounts/absent-account").expectProblem(404, "not_found");
    }

    @Test
    void storesNothingOfInvalidRequests() {
        String valid = createPayout("invalid", "invalid-worker", 100).toString();
        List<String> invalidPayouts = List.of(
                "",
                "[]",
                valid + "{}",
                valid.substring(0, valid.length() - 1),
                valid.replace(":100,", ":0,"),
                valid.replace(":100,", ":1.5,"),
                valid.replace(":100,", ":\"100\","),
                valid.replace(":100,", ":9007199254740992,"),
                valid.replace(":100,", ":100,\"amount_minor\":100,"),
                valid.replace(":100,", ":100,\"amount\":100,"),
                valid.replace(":100,", ":100,\"metadata\":" + "[".repeat(5_000) + "]".repeat(5_000) + ","),
                valid.replace("USD", "usd"),
                valid.replace("Zoë", "\\ud800"),
                valid.replace("\"" + ApiFixture.ACCOUNT_NUMBER + "\"", "x" + ApiFixture.ACCOUNT_NUMBER));
        List<String> invalidBatches = List.of(
                "{\"payouts\":[]}",
                "{\"payouts\":[" + valid + ",",
                "{\"payouts\":[" + valid + "],\"atomic\":true}",
                "{\"payouts\":[" + String.join(",", Collections.nCopies(10_001, valid)) + "]}");

        invalidPayouts.forEach(body -> client.send("POST", "/v1/payouts", body).expectProblem(400, "invalid_request"));
        invalidBatches.forEach(
                body -> client.send("POST", "/v1/payout-batches", body).expectProblem(400, "invalid_request"));
        client.send("POST", "/v1/payouts?dry_run=true", valid).expectProblem(400, "invalid_request");
        client.send("POST", "/v1/payouts", valid, "Session-Token", "damaged").expectProblem(400, "invalid_token");
        client.send("POST", "/v1/payouts", valid + " ".repeat(64 << 10)).expectProblem(413, "request_too_large");
        client.send("POST", "/v1/payout-batches", "{\"payouts\":[" + valid + "]}" + " ".repeat(16 << 20))
                .expectProblem(413, "request_too_large");

        client.get("/v1/accounts/invalid-worker").expectProblem(404, "not_found");
        // A stored key claim would make this a conflict.
        client.post("/v1/payouts", createPayout("invalid", "another-worker", 100))
                .expectStatus(201);
    }

    @Test
    void answersMutatedBodiesWithoutAnInternalError() {
        Map<String, Object> resolution =
                Map.of("idempotency_key", "absent", "state", "paid", "expected_version", 1, "bank_confirmation", "b");
        Map<String, Object> bodiesByPath = new TreeMap<>(Map.of(
                "/v1/payout-batches", Map.of("payouts", List.of(createPayout("mutated", "mutated-worker", 100))),
                "/v1/payout-lookups", Map.of("idempotency_keys", List.of("first", "second")),
                "/v1/payout-resolutions",
                        new TreeMap<>(Map.of("reason", "r", "resolutions", List.of(new TreeMap<>(resolution))))));
        List<String> fragments =
                List.of("", "\"", "{", "}", "[", "]", ",", ":", "null", "-1", "1e999", "\\", "\\u0000", "💶");
        Random random = new Random(1);
        bodiesByPath.forEach((path, body) -> {
            for (int iteration = 0; iteration < 200; iteration++) {
                StringBuilder text =
                        new StringBuilder(ContractClient.JSON.valueToTree(body).toString());
                int offset = random.nextInt(text.length());
                text.replace(offset, offset + random.nextInt(4), fragments.get(random.nextInt(fragments.size())));
                assertThat(api.operator.send("POST", path, text.toString()).status())
                        .as("%s", text)
                        .isIn(200, 400);
            }
        });
    }

    @Test
    void distinguishesAnUnknownPathFromAnAbsentPayout() {
        client.get("/v1/payout/single").expectProblem(404, "unknown_path");
        client.send("DELETE", "/v1/payouts/single", "").expectProblem(405, "method_not_allowed");
    }
}
