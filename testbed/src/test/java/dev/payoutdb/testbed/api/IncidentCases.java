package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The loss of the east region, and then of a whole shard. The steps build on each other. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class IncidentCases {
    private final ApiFixture api;

    IncidentCases(ApiFixture api) {
        this.api = api;
    }

    /** console.test.js expects these counts. */
    @Test
    @Order(1)
    void groupsTheLedgersOfALostRegionIntoOneIncident() {
        api.cluster.stallReplication(ReplicationScope.ALL);
        List<ObjectNode> paid = new ArrayList<>(createPayroll("payroll-paid", 1_238));
        paid.add(createPayout("<img src=x onerror=alert(1)>", "=HYPERLINK(\"x\")", 100));
        paid.add(createPayout("payroll-yen", "worker-tokyo", 350_000).put("currency", "JPY"));
        api.submit(paid);
        api.awaitState(paid, "paid");
        api.submitUncertain(createPayroll("payroll-uncertain", 6));
        changeOutboxes("pause");
        List<ObjectNode> unsent = createPayroll("payroll-unsent", 480);
        api.submit(unsent);

        api.cluster.destroy(LocalCluster.EAST);
        api.cluster.resumeReplication(ReplicationScope.ALL);

        List<JsonNode> ledgers = awaitCluster()
                .until(
                        () -> api.auditor.listAll("/v1/gap-ledgers?allow_partial=true").stream()
                                .filter(ledger -> !ledger.get("signed_off").asBoolean()
                                        && ledger.get("sign_off_blockers").isEmpty())
                                .toList(),
                        found -> found.size() == ApiFixture.SHARD_COUNT);
        assertThat(ledgers.getFirst().get("incident_id"))
                .isEqualTo(ledgers.getLast().get("incident_id"));
        changeOutboxes("resume");
        api.submit(unsent.subList(0, 300));
        assertThat(Stream.of("recovered", "reconstructed", "unresolved")
                        .map(status -> api.auditor.listAll("/v1/gap-ledgers?limit=1").stream()
                                .filter(ledger -> !ledger.get("signed_off").asBoolean())
                                .mapToInt(ledger ->
                                        ledger.get("counts").get(status).asInt())
                                .sum()))
                .containsExactly(300, 1_240, 186);
    }

    private void changeOutboxes(String action) {
        for (int shard = 0; shard < ApiFixture.SHARD_COUNT; shard++) {
            ObjectNode request = ContractClient.JSON.createObjectNode().put("reason", "Payroll review");
            if (action.equals("resume")) {
                request.set(
                        "expected_version",
                        api.auditor.getJson("/v1/shards/" + shard).get("pause_version"));
            }
            api.operator
                    .post("/v1/shards/" + shard + "/outbox/" + action, request)
                    .expectStatus(200);
        }
    }

    @Test
    @Order(2)
    void exportsWhatTheListsShow() throws Exception {
        List<JsonNode> ledgers = api.auditor.listAll("/v1/gap-ledgers?limit=100").stream()
                .filter(ledger -> !ledger.get("signed_off").asBoolean())
                .toList();
        List<JsonNode> entries = new ArrayList<>();
        for (JsonNode ledger : ledgers) {
            String path = "/v1/gap-ledgers/" + ledger.get("id").asText();
            List<JsonNode> ledgerEntries = api.auditor.listAll(path + "/entries?limit=1000");
            entries.addAll(ledgerEntries);
            assertThat(readExport(path + "/export?format=jsonl&status=unresolved"))
                    .isEqualTo(api.auditor.listAll(path + "/entries?status=unresolved"))
                    .isEqualTo(ledgerEntries.stream()
                            .filter(entry -> entry.at("/gap/status").asText().equals("unresolved"))
                            .toList());
        }
        assertThat(readExport("/v1/incidents/%s/export?format=jsonl"
                        .formatted(ledgers.getFirst().get("incident_id").asText())))
                .hasSize(1_726)
                .isEqualTo(entries);
        assertThat(removeStoredIds(readExport("/v1/payout-export?format=jsonl")))
                .isEqualTo(api.auditor.listAll("/v1/payouts?limit=10000"));
        api.auditor.get("/v1/incidents/incident-s0-e99/export").expectProblem(404, "not_found");
        api.auditor.get("/v1/payout-export?format=xlsx").expectProblem(400, "invalid_request");
    }

    /** An employer's lines also have the IDs that the bank sees, which equal those of a cluster-wide list. */
    private static List<JsonNode> removeStoredIds(List<JsonNode> lines) {
        for (JsonNode line : lines) {
            if (line.has("stored_idempotency_key")) {
                for (String field : List.of("idempotency_key", "account_id", "replaces")) {
                    assertThat(((ObjectNode) line).remove("stored_" + field)).isEqualTo(line.get(field));
                }
            }
        }
        return lines;
    }

    /** Returns the payouts of an export, after checking its digest and its sum. */
    private List<JsonNode> readExport(String path) throws IOException {
        String text = api.auditor.getJson(path).asText();
        List<JsonNode> lines = ContractClient.JSON
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(text)
                .readAll();
        assertThat(lines.removeLast().get("sha256").asText())
                .isEqualTo(Hashing.sha256()
                        .hashString(text.substring(0, text.lastIndexOf('{')), StandardCharsets.UTF_8)
                        .toString());
        JsonNode summary = lines.removeLast().get("summary");
        assertThat(summary.get("count").asInt()).isEqualTo(lines.size());
        assertThat(sumAmounts(summary.get("totals").valueStream())).isEqualTo(sumAmounts(lines.stream()));
        return lines;
    }

    private static BigInteger sumAmounts(Stream<JsonNode> items) {
        return items.map(item -> item.get("amount_minor").bigIntegerValue()).reduce(BigInteger.ZERO, BigInteger::add);
    }

    @Test
    @Order(3)
    void listsEachPayoutInExactlyOneRange() {
        List<JsonNode> payouts = api.auditor.listAll("/v1/payouts?shard=0&limit=10000");
        int middleIndex = payouts.size() / 2;
        long position = payouts.get(middleIndex).at("/commit/position").asLong();

        assertThat(api.auditor.listAll("/v1/payouts?shard=0&limit=300&through_position=" + position))
                .isEqualTo(payouts.subList(0, middleIndex + 1));
        assertThat(api.auditor.listAll("/v1/payouts?shard=0&limit=300&after_position=" + position))
                .isEqualTo(payouts.subList(middleIndex + 1, payouts.size()));
        api.auditor.get("/v1/payouts?after_position=1").expectProblem(400, "invalid_request");
    }

    @Test
    @Order(4)
    void followsTheIncidentToSignOffInTheConsole() throws Exception {
        NodeProject.runBrowserScript(
                "test-console",
                Map.of(
                        "PAYOUTDB_URL", api.client.url(),
                        "CLIENT_TOKEN", api.client.token(),
                        "AUDITOR_TOKEN", api.auditor.token(),
                        "OPERATOR_TOKEN", api.operator.token()));

        assertThat(api.auditor.listAll("/v1/gap-ledgers?limit=100"))
                .allMatch(ledger -> ledger.get("signed_off").asBoolean());
        api.awaitState(createPayroll("payroll-unsent", 300), "paid");
    }

    @Test
    @Order(5)
    void neverOmitsAnUnavailableShardSilently() {
        api.cluster.kill("node-1-1", "node-1-4");
        awaitCluster()
                .until(() -> api.auditor
                        .getJson("/v1/shards/1")
                        .get("state")
                        .asText()
                        .equals("unavailable"));

        JsonNode problem = api.auditor.get("/v1/gap-ledgers").expectProblem(503, "shard_unavailable");
        JsonNode page = api.auditor.getJson("/v1/payouts?state=uncertain&allow_partial=true");

        assertThat(problem.get("unavailable_shards")).hasToString("[1]");
        assertThat(page.get("unavailable_shards")).hasToString("[1]");
        assertThat(api.auditor.getJson("/v1/shards/1").get("payouts_at_risk").isNull())
                .isTrue();
        api.auditor.get("/v1/payout-export?state=uncertain").expectProblem(503, "shard_unavailable");
        api.auditor.get("/v1/gap-ledgers?shard=0").expectStatus(200);
    }
}
