package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The endpoints of payroll files. The simulation's {@code PayFileTest} has the rules themselves. */
abstract class PayFileCases {
    private static final Map<String, String> JANUARY = Map.of("start", "2027-01-01", "end", "2027-01-31");

    private final ApiFixture api;
    private final ContractClient client;

    PayFileCases(ApiFixture api) {
        this.api = api;
        client = api.client;
    }

    @Test
    void paysADeclaredFileAndReportsItsMissingRows() {
        List<ObjectNode> rows = ApiFixture.createPayRun("declared", 1_300);
        String path = uploadFile(
                Map.of("pay_run_id", "declared", "period", JANUARY, "control_total", Map.of("row_count", 1_300)), rows);
        assertThat(sealFile(path, Map.of("row_count", 1_300, "dry_run", true))
                        .expectStatus(200)
                        .get("state")
                        .asText())
                .isEqualTo("passed");
        client.get("/v1/pay-runs/declared").expectProblem(404, "not_found");
        sealFile(path, Map.of("row_count", 1_300)).expectStatus(200);

        api.submit(rows.subList(0, 1_000));
        JsonNode run = awaitSettled("declared");
        assertThat(run.get("missing_count").asLong()).isEqualTo(300);
        assertThat(run.get("fully_paid").asBoolean()).isFalse();
        assertThat(run.get("control_total").asText()).isEqualTo("verified");
        assertThat(run.at("/period/end").asText()).isEqualTo("2027-01-31");

        // The counts are now equal, so only the keys show the missing rows.
        api.submit(ApiFixture.createPayRun("undeclared", 300).stream()
                .map(row -> row.put("pay_run_id", "declared"))
                .toList());
        run = awaitSettled("declared");
        assertThat(run.get("missing_count").asLong()).isEqualTo(300);
        assertThat(run.get("control_total").asText()).isEqualTo("none");

        api.submit(rows);
        assertThat(awaitSettled("declared").get("fully_paid").asBoolean()).isTrue();
    }

    @Test
    void refusesARepeatedFileUntilItIsConfirmed() {
        api.submit(ApiFixture.createPayRun("first", 300));
        List<ObjectNode> rows = ApiFixture.createPayRun("first", 300).stream()
                .map(row -> row.put("pay_run_id", "again")
                        .put("idempotency_key", "again-" + row.get("account_id").asText()))
                .toList();
        JsonNode results =
                client.post("/v1/payout-batches", Map.of("payouts", rows)).expectStatus(200);
        assertThat(results.findValuesAsText("code")).hasSize(300).containsOnly("precondition_failed");
        assertThat(results.at("/results/0/error/detail").asText()).contains("first-0 in the pay run first");

        String path = uploadFile(Map.of("pay_run_id", "again"), rows);
        JsonNode refusal = sealFile(path, Map.of("row_count", 300)).expectStatus(409);
        assertThat(refusal.get("finding_count").asLong()).isEqualTo(300);
        assertThat(client.listAll(path + "/findings?limit=70"))
                .extracting(finding -> finding.at("/earlier/idempotency_key").asText())
                .isEqualTo(ApiFixture.getKeys(ApiFixture.createPayRun("first", 300)));
        sealFile(path, Map.of("row_count", 300, "confirmation", "0123")).expectStatus(409);
        sealFile(path, Map.of("row_count", 300, "confirmation", refusal.get("confirmation")))
                .expectStatus(200);
        api.submit(rows);
        awaitSettled("first");
        assertThat(awaitSettled("again").get("fully_paid").asBoolean()).isTrue();
    }

    @Test
    void acceptsRepeatedWagesWithTheWaiverOrAnotherSplit() {
        ObjectNode wage = ApiFixture.createPayRun("waived", 1).getFirst();
        api.submit(List.of(wage));
        client.post("/v1/payouts", wage.put("idempotency_key", "waived-savings").put("split", "savings"))
                .expectStatus(201);
        client.post("/v1/payouts", wage.put("idempotency_key", "waived-second"))
                .expectProblem(409, "precondition_failed");
        client.post("/v1/payouts?allow_repeated_wages=true", wage).expectStatus(201);
        JsonNode results = client.post(
                        "/v1/payout-batches",
                        Map.of(
                                "allow_repeated_wages",
                                true,
                                "payouts",
                                List.of(wage.put("idempotency_key", "waived-third"))))
                .expectStatus(200);
        assertThat(results.findValues("error")).isEmpty();
        assertThat(awaitSettled("waived").get("payout_count").asLong()).isEqualTo(4);
    }

    @Test
    void namesTheFieldOfABadRequest() {
        List<ObjectNode> rows = ApiFixture.createPayRun("bad", 2);
        assertField(client.post("/v1/pay-files", Map.of("corrects", List.of("bad"))), 400, "corrects");
        assertField(client.post("/v1/pay-files", Map.of("run_type", "bonus")), 400, "run_type");
        assertField(
                client.post("/v1/pay-files", Map.of("period", Map.of("start", "2027-02-01", "end", "2027-01-31"))),
                400,
                "period");
        client.post("/v1/pay-files/7-0000000000000000/seal", Map.of("row_count", 1))
                .expectProblem(404, "not_found");

        String path = uploadFile(
                Map.of("control_total", Map.of("amounts", List.of(Map.of("currency", "USD", "amount_minor", 5)))),
                rows);
        assertField(sealFile(path, Map.of("row_count", 3)), 409, "row_count");
        assertField(sealFile(path, Map.of("row_count", 2)), 409, "control_total");
        assertField(client.post(path + "/rows", Map.of("first_row_index", 2, "payouts", rows)), 409, "first_row_index");
        assertField(
                sealFile(
                        uploadFile(Map.of("pay_run_id", "bad", "corrects", List.of("absent")), rows),
                        Map.of("row_count", 2)),
                409,
                "corrects");
        rows.getLast().put("currency", "ZZZ");
        assertField(
                client.post(path + "/rows", Map.of("first_row_index", 0, "payouts", rows)), 400, "payouts[1].currency");
    }

    private static void assertField(ContractClient.Reply reply, int status, String field) {
        assertThat(reply.expectStatus(status).path("field").asText()).isEqualTo(field);
    }

    /** Uploads the last row first, and returns the file's path. */
    private String uploadFile(Map<String, ?> declaration, List<ObjectNode> rows) {
        String path = "/v1/pay-files/"
                + client.post("/v1/pay-files", declaration)
                        .expectStatus(201)
                        .get("pay_file_id")
                        .asText();
        int lastIndex = rows.size() - 1;
        client.post(path + "/rows", Map.of("first_row_index", lastIndex, "payouts", List.of(rows.getLast())))
                .expectStatus(200);
        client.post(path + "/rows", Map.of("first_row_index", 0, "payouts", rows.subList(0, lastIndex)))
                .expectStatus(200);
        return path;
    }

    private ContractClient.Reply sealFile(String path, Map<String, ?> request) {
        return ApiFixture.awaitCluster()
                .until(() -> client.post(path + "/seal", request), reply -> reply.status() != 202);
    }

    private JsonNode awaitSettled(String payRunId) {
        return ApiFixture.awaitCluster()
                .until(
                        () -> client.getJson("/v1/pay-runs/" + payRunId),
                        run -> run.get("settled").asBoolean());
    }
}
