package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.nio.file.Path;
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
            api.operator
                    .post("/v1/shards/" + shard + "/outbox/" + action, Map.of("reason", "Payroll review"))
                    .expectStatus(200);
        }
    }

    @Test
    @Order(2)
    void followsTheIncidentToSignOffInTheConsole() throws Exception {
        Path chromium = NodeProject.findProgram("chromium", "chromium-browser", "google-chrome");

        NodeProject.runScript(
                "test-console",
                Map.of(
                        "CHROMIUM", chromium.toString(),
                        "PAYOUTDB_URL", api.client.url(),
                        "CLIENT_TOKEN", api.client.token(),
                        "AUDITOR_TOKEN", api.auditor.token(),
                        "OPERATOR_TOKEN", api.operator.token()));

        assertThat(api.auditor.listAll("/v1/gap-ledgers?limit=100"))
                .allMatch(ledger -> ledger.get("signed_off").asBoolean());
        api.awaitState(createPayroll("payroll-unsent", 300), "paid");
    }

    @Test
    @Order(3)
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
        api.auditor.get("/v1/gap-ledgers?shard=0").expectStatus(200);
    }
}
