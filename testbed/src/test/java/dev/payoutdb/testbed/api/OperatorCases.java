package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static dev.payoutdb.testbed.api.ApiFixture.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The operations of an operator credential. Each test leaves every shard serving from east. */
abstract class OperatorCases {
    private static final Map<String, String> REASON = Map.of("reason", "Ticket 4711");

    private final ApiFixture api;
    private final ContractClient operator;

    OperatorCases(ApiFixture api) {
        this.api = api;
        this.operator = api.operator;
    }

    @Test
    void assessesTheClusterForAuditorsOnly() {
        assertThat(api.auditor.getJson("/v1/health").get("shards")).hasSize(ApiFixture.SHARD_COUNT);
        api.client.get("/v1/health").expectProblem(403, "forbidden");
    }

    @Test
    void endsAListAlthoughWritesOutpaceIt() {
        api.submit(ApiFixture.createPayroll("list-earlier", 40));
        List<JsonNode> payouts = api.auditor.listAll("/v1/payouts?shard=0&limit=10000");
        List<JsonNode> lastPayouts = payouts.subList(payouts.size() - 6, payouts.size());
        String path = "/v1/payouts?shard=0&limit=2&after_position="
                + lastPayouts.getFirst().at("/commit/position");
        List<String> keys = new ArrayList<>();
        String cursor = null;
        int pageCount = 0;
        do {
            JsonNode page = api.auditor.getJson(cursor == null ? path : path + "&cursor=" + cursor);
            keys.addAll(page.get("data").findValuesAsText("idempotency_key"));
            cursor = page.get("next_cursor").textValue();
            List<ObjectNode> laterPayouts = ApiFixture.createPayroll("list-later-" + pageCount, 40);
            api.submit(laterPayouts);
            api.awaitState(laterPayouts, "paid");
            assertThat(++pageCount).isLessThan(10);
        } while (cursor != null);

        assertThat(keys)
                .containsAll(lastPayouts.stream()
                        .skip(1)
                        .map(payout -> payout.get("idempotency_key").asText())
                        .toList());
    }

    @Test
    void showsShardsAndReadRouting() {
        api.client.get("/v1/accounts/absent-account").expectProblem(404, "not_found");

        List<JsonNode> shards = api.auditor.listAll("/v1/shards?limit=1");

        assertThat(shards).extracting(shard -> shard.get("shard").asInt()).containsExactly(0, 1);
        assertThat(shards.getFirst().get("nodes").findValuesAsText("role"))
                .containsExactlyInAnyOrder("primary", "standby", "replica", "replica", "replica");
        assertThat(shards.getFirst().get("witnesses")).hasSize(3);
        assertThat(api.auditor.getJson("/v1/router-statistics").get("reads_answered"))
                .anyMatch(count -> count.asLong() > 0);
        operator.get("/v1/shards/2").expectProblem(404, "not_found");
    }

    @Test
    void finalizesOnlyAClusterVersionThatEveryProcessSupports() {
        JsonNode upgrade = api.auditor.getJson("/v1/upgrade");
        int version = upgrade.get("newest_version").asInt();
        assertThat(upgrade.findValues("cluster_version")).hasSizeGreaterThan(20);

        operator.post("/v1/upgrade/finalize", REASON).expectProblem(400, "invalid_request");
        for (long otherVersion : List.of(version + 1L, version - 2L, version + (1L << 32))) {
            operator.post("/v1/upgrade/finalize", Map.of("cluster_version", otherVersion, "reason", "Tested"))
                    .expectProblem(409, "precondition_failed");
        }
        assertThat(operator.post("/v1/upgrade/finalize", Map.of("cluster_version", version, "reason", "Tested"))
                        .expectStatus(200)
                        .get("cluster_version")
                        .asInt())
                .isEqualTo(version);
    }

    @Test
    void pinsAPrimaryAndShowsWhoAndWhy() {
        operator.post("/v1/shards/0/pin", Map.of()).expectProblem(400, "invalid_request");
        assertThat(operator.post("/v1/shards/0/pin", REASON)
                        .expectStatus(200)
                        .get("pinned")
                        .asBoolean())
                .isTrue();
        assertThat(operator.getJson("/v1/shards/0")
                        .at("/placement/pinned_by/reason")
                        .asText())
                .isEqualTo(REASON.get("reason"));

        operator.post("/v1/shards/0/unpin", REASON).expectStatus(200);
        assertThat(operator.getJson("/v1/shards/0").at("/placement/pinned_by").isNull())
                .isTrue();
    }

    @Test
    void pausesTheOutboxAndRecordsWhoAndWhy() {
        operator.post("/v1/shards/0/outbox/pause", Map.of()).expectProblem(400, "invalid_request");
        operator.post("/v1/shards/0/outbox/pause", Map.of("reason", " ")).expectProblem(400, "invalid_request");
        long version = operator.post("/v1/shards/0/outbox/pause", REASON)
                .expectStatus(200)
                .get("pause_version")
                .asLong();
        assertThat(operator.getJson("/v1/shards/0").get("pause_version").asLong())
                .isEqualTo(version);
        operator.post("/v1/shards/0/outbox/resume", Map.of("reason", "Late", "expected_version", version - 1))
                .expectProblem(409, "version_conflict");
        operator.post("/v1/shards/0/outbox/resume", Map.of("reason", "Late", "elapsed_ms", 3_600_000))
                .expectProblem(400, "invalid_request");
        awaitCluster()
                .until(() ->
                        operator.getJson("/v1/shards/0").get("outbox_paused").asBoolean());
        List<ObjectNode> payouts = createPayroll("paused", 20);
        api.submit(payouts);
        assertThat(operator.listAll("/v1/payouts?state=pending&shard=0")).isNotEmpty();

        operator.post(
                        "/v1/shards/0/outbox/resume",
                        Map.of("reason", "Ticket 4711", "expected_version", version, "elapsed_ms", 5))
                .expectStatus(200);

        api.awaitState(payouts, "paid");
        List<JsonNode> actions = api.auditor.listAll("/v1/operator-actions?shard=0&limit=1");
        assertThat(actions)
                .extracting(action -> action.get("action").asText())
                .endsWith("pause_outbox", "resume_outbox");
        assertThat(actions.getLast().get("actor").asText()).isEqualTo("operator");
        assertThat(actions.getLast().get("reason").asText()).isEqualTo("Ticket 4711");
        assertThat(api.auditor.listAll("/v1/operator-actions?shard=0&newest_per_shard=1"))
                .containsExactly(actions.getLast());
        assertThat(api.auditor.listAll("/v1/operator-actions?shard=0&limit=1&newest_per_shard=2000"))
                .isEqualTo(actions);
    }

    @Test
    void resolvesUncertainPayoutsAndReplacesACancelledOne() {
        List<ObjectNode> requests = createPayroll("uncertain", 12);
        List<JsonNode> payouts = api.submitUncertain(requests);
        assertThat(getKeys(operator.listAll("/v1/payouts?state=uncertain&limit=5")))
                .containsExactlyInAnyOrderElementsOf(getKeys(requests));

        ObjectNode cancellation =
                createResolution(payouts.getFirst(), "cancelled").put("reason", "Never arrived");
        cancellation.remove("idempotency_key");
        operator.post("/v1/payouts/uncertain-0/resolve", cancellation.deepCopy().put("expected_version", 1))
                .expectProblem(409, "version_conflict");
        JsonNode cancelled =
                operator.post("/v1/payouts/uncertain-0/resolve", cancellation).expectStatus(200);
        assertThat(cancelled.at("/resolution/actor").asText()).isEqualTo("operator");
        api.client
                .post(
                        "/v1/payouts",
                        requests.getFirst()
                                .deepCopy()
                                .put("idempotency_key", "second")
                                .put("replaces", "uncertain-0"))
                .expectStatus(201);

        List<ObjectNode> resolutions =
                payouts.stream().map(payout -> createResolution(payout, "paid")).toList();
        resolutions.get(1).put("idempotency_key", "absent-key");
        resolutions.get(2).set("account_id", requests.get(2).get("account_id"));
        JsonNode results = operator.post(
                        "/v1/payout-resolutions", Map.of("reason", "Statement", "resolutions", resolutions))
                .expectStatus(200);
        assertThat(results.findValuesAsText("code")).containsExactly("version_conflict", "not_found");
        assertThat(results.findValuesAsText("idempotency_key")).isEqualTo(getKeys(requests.subList(2, 12)));
        assertThat(getKeys(operator.listAll("/v1/payouts?state=uncertain"))).containsExactly("uncertain-1");
        operator.post(
                        "/v1/payout-resolutions",
                        Map.of(
                                "reason",
                                "Statement",
                                "resolutions",
                                List.of(createResolution(payouts.get(1), "declined"))))
                .expectStatus(200);
    }

    private static ObjectNode createResolution(JsonNode payout, String state) {
        return ContractClient.JSON
                .createObjectNode()
                .put("idempotency_key", payout.get("idempotency_key").asText())
                .put("expected_version", payout.get("version").asLong())
                .put("state", state)
                .put("bank_confirmation", "Case 17");
    }

    @Test
    void declaresASiteLostAndRestored() {
        operator.post("/v1/sites/north/declare-lost", REASON).expectProblem(404, "not_found");
        JsonNode lost = operator.post("/v1/sites/central/declare-lost", REASON).expectStatus(200);
        assertThat(lost.at("/declared_by/actor").asText()).isEqualTo("operator");
        assertThat(api.auditor.getJson("/v1/sites").findValuesAsText("lost")).containsExactly("true", "false", "false");

        operator.post("/v1/sites/central/declare-restored", Map.of("reason", "Late", "expected_version", 0))
                .expectProblem(409, "version_conflict");
        JsonNode restored = operator.post(
                        "/v1/sites/central/declare-restored",
                        Map.of(
                                "reason",
                                "Ticket 4711",
                                "expected_version",
                                lost.get("version").asLong()))
                .expectStatus(200);
        operator.post("/v1/sites/central/declare-lost", REASON).expectProblem(409, "version_conflict");
        assertThat(restored.get("declarations").findValuesAsText("action"))
                .containsExactly("declare_restored", "declare_lost");
        assertThat(restored.get("declarations").findValuesAsText("reason")).containsOnly("Ticket 4711");

        assertThat(api.auditor.getJson("/v1/sites").findValuesAsText("lost")).containsOnly("false");
    }

    @Test
    void failsOverListsTheGapAndKeepsCursorsValid() {
        api.cluster.stallReplication(ReplicationScope.ofShard(0));
        List<ObjectNode> payouts = ApiFixture.createPayRun("gap", 60);
        api.submit(payouts);
        List<String> gapKeys = getKeys(api.awaitState(payouts, "paid").stream()
                .filter(payout -> payout.at("/commit/shard").asInt() == 0)
                .toList());
        List<String> allKeys = getKeys(operator.listAll("/v1/payouts?shard=0&limit=10000"));
        String cursor = operator.getJson("/v1/payouts?shard=0&limit=" + (allKeys.size() - 10))
                .get("next_cursor")
                .asText();
        long epoch = getEpoch(0);

        operator.post("/v1/shards/0/failover", Map.of("expected_epoch", epoch + 1, "reason", "Drill"))
                .expectProblem(409, "version_conflict");
        JsonNode promotion = operator.post("/v1/shards/0/failover", Map.of("expected_epoch", epoch, "reason", "Drill"))
                .expectStatus(200);
        operator.post("/v1/shards/0/failover", Map.of("expected_epoch", epoch, "reason", "Drill"))
                .expectProblem(409, "version_conflict");
        api.cluster.resumeReplication(ReplicationScope.ofShard(0));

        assertThat(promotion.get("primary").asText()).isEqualTo("node-0-1");
        String path = "/v1/gap-ledgers/" + promotion.get("ledger_id").asText();
        JsonNode ledger = awaitNoBlockers(path);
        assertThat(ledger.get("complete").asBoolean()).isTrue();
        assertThat(ledger.at("/requested_by/reason").asText()).isEqualTo("Drill");
        assertThat(ledger.at("/counts/recovered").asInt()).isEqualTo(gapKeys.size());
        assertThat(getKeys(operator.listAll(path + "/entries?limit=7&status=recovered&state=paid")))
                .containsExactlyInAnyOrderElementsOf(gapKeys);
        assertThat(operator.listAll(path + "/entries?status=unresolved")).isEmpty();
        assertThat(operator.listAll("/v1/incidents/%s/pay-runs"
                        .formatted(ledger.get("incident_id").asText())))
                .extracting(run -> run.get("pay_run_id").asText() + " " + run.get("payout_count"))
                .containsExactly("gap " + gapKeys.size());
        assertThat(getKeys(operator.getJson("/v1/payouts?shard=0&cursor=" + cursor)
                        .get("data")
                        .valueStream()
                        .toList()))
                .isEqualTo(allKeys.subList(allKeys.size() - 10, allKeys.size()));
        operator.get("/v1/payouts?state=paid&cursor=" + cursor).expectProblem(400, "invalid_request");

        operator.post(path + "/confirm-fence", REASON).expectProblem(409, "precondition_failed");
        operator.post(path + "/settle-contradictions", REASON).expectProblem(400, "invalid_request");
        operator.post(path + "/settle-contradictions", Map.of("contradiction_count", 0, "reason", "Drill"))
                .expectStatus(200);
        for (Object keys : List.of("k1", List.of(7), List.of(""))) {
            operator.post(
                            path + "/settle-contradictions",
                            Map.of("contradiction_count", 0, "reason", "Drill", "withhold_keys", keys))
                    .expectProblem(400, "invalid_request");
        }
        operator.post(
                        path + "/settle-contradictions",
                        Map.of("contradiction_count", 0, "reason", "Drill", "withhold_keys", List.of("k1")))
                .expectProblem(409, "precondition_failed");
        JsonNode signedOff = operator.post(path + "/sign-off", REASON).expectStatus(200);
        JsonNode repeated =
                operator.post(path + "/sign-off", Map.of("reason", "Again")).expectStatus(200);
        assertThat(signedOff.get("signed_off_totals")).isEqualTo(ledger.get("totals"));
        assertThat(repeated.at("/signed_off_by/reason").asText()).isEqualTo("Ticket 4711");
        switchOverToEast(0);
    }

    @Test
    void marksTheLedgerOfAForcedFailoverIncomplete() throws IOException {
        Map<String, Object> request = new HashMap<>(
                Map.of("expected_epoch", getEpoch(1), "reason", "Drill", "force", true, "target", "node-1-1"));
        operator.post("/v1/shards/1/failover", request).expectProblem(400, "invalid_request");
        request.put("statement", "The old primary is dead");
        // A follower that lags behind a token of these tests would make that token lost.
        awaitCluster()
                .until(() -> Set.copyOf(operator.getJson("/v1/shards/1").findValuesAsText("applied_position"))
                                .size()
                        == 1);
        // No automatic failover may apply the new value before the forced one.
        long failureTimeoutMs = new ObjectMapper()
                .readTree(new ClusterDirectory(api.cluster.getDirectory())
                        .getTopologyFile()
                        .toFile())
                .at("/settings/failure_timeout_ms")
                .asLong(Setting.FAILURE_TIMEOUT_MS.getDefaultValue());
        changeSettingInAllFiles("failure_timeout_ms", 600_000);
        api.cluster.kill(Death.SILENT, "node-1-0");
        changeSettingInAllFiles("provider_request_bound_ms", 3_600_000);

        String path = "/v1/gap-ledgers/"
                + operator.post("/v1/shards/1/failover", request)
                        .expectStatus(200)
                        .get("ledger_id")
                        .asText();

        JsonNode ledger = operator.getJson(path);
        assertThat(ledger.get("complete").asBoolean()).isFalse();
        assertThat(ledger.at("/unknown_range/after_position")).isEqualTo(ledger.get("end_position"));
        assertThat(ledger.at("/requested_by/reason").asText()).contains("Drill", "The old primary is dead");
        operator.post(path + "/sign-off", REASON).expectProblem(409, "precondition_failed");
        operator.post(path + "/confirm-fence", REASON).expectStatus(200);
        awaitNoBlockers(path);
        assertThat(operator.post(path + "/sign-off", REASON)
                        .expectStatus(200)
                        .get("awaits_resume")
                        .asBoolean())
                .isTrue();
        checkSalvageIsEmpty(path, ledger.get("incident_id").asText());
        long pauseVersion =
                operator.getJson("/v1/shards/1").get("pause_version").asLong();
        operator.post("/v1/shards/1/outbox/resume", Map.of("reason", "Drill", "expected_version", pauseVersion))
                .expectStatus(200);
        Function<String, Map<String, String>> createConfirmation =
                value -> Map.of("reason", "Contract", "field", "settings.provider_request_bound_ms", "value", value);
        operator.post("/v1/shards/1/configuration/confirm", createConfirmation.apply("5000"))
                .expectProblem(409, "precondition_failed");
        operator.post("/v1/shards/1/configuration/confirm", createConfirmation.apply("3600000"))
                .expectStatus(200);
        changeSettingInAllFiles("failure_timeout_ms", failureTimeoutMs);
        api.cluster.start("node-1-0");
        switchOverToEast(1);
    }

    private void checkSalvageIsEmpty(String ledgerPath, String incidentId) {
        awaitCluster()
                .untilAsserted(() -> assertThat(operator.getJson(ledgerPath + "/salvaged-payouts")
                                .get("data"))
                        .isEmpty());
        for (String path : List.of(ledgerPath, "/v1/incidents/" + incidentId)) {
            awaitCluster()
                    .untilAsserted(() -> assertThat(operator.getJson(path + "/salvage-export")
                                    .asText()
                                    .lines())
                            .hasSize(2)
                            .first()
                            .asString()
                            .startsWith("{\"summary\":"));
        }
        operator.post(ledgerPath + "/dismiss-salvage", REASON).expectProblem(400, "invalid_request");
        operator.post(ledgerPath + "/dismiss-salvage", Map.of("salvaged_count", 0, "reason", "Drill"))
                .expectStatus(200);
        operator.post(ledgerPath + "/waive-bank", Map.of("provider", "http://127.0.0.1:1", "reason", "Drill"))
                .expectProblem(409, "precondition_failed");
    }

    private void changeSettingInAllFiles(String name, long value) throws IOException {
        Map<Path, Integer> logSizes = new HashMap<>();
        for (ClusterProcess process : api.cluster.getClusterFile().processes()) {
            if (process.isRunning() && process.name().matches("witness.*|node-1-.*")) {
                Path log = api.cluster.getDirectory().resolve("logs/" + process.name() + ".log");
                logSizes.put(log, Files.readString(log).length());
            }
        }
        ObjectMapper mapper = new ObjectMapper();
        Path configDirectory = new ClusterDirectory(api.cluster.getDirectory())
                .getTopologyFile()
                .getParent();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(configDirectory, "topology*.json")) {
            for (Path file : files) {
                JsonNode topology = mapper.readTree(file.toFile());
                topology.withObject("/settings").put(name, value);
                mapper.writeValue(file.toFile(), topology);
            }
        }
        logSizes.forEach((log, size) ->
                awaitCluster().until(() -> Files.readString(log).lastIndexOf("Reloaded the topology file") >= size));
    }

    private long getEpoch(int shard) {
        return operator.getJson("/v1/shards/" + shard).get("epoch").asLong();
    }

    private JsonNode awaitNoBlockers(String path) {
        return awaitCluster()
                .until(
                        () -> operator.getJson(path),
                        ledger -> ledger.get("sign_off_blockers").isEmpty());
    }

    private void switchOverToEast(int shard) {
        String target = LocalCluster.getNodeName(shard, 0);
        // A switchover to a standby that has not caught up is refused.
        awaitCluster()
                .until(
                        () -> operator.getJson("/v1/shards/" + shard),
                        status -> status.get("standby").asText().equals(target)
                                && Set.copyOf(status.findValuesAsText("applied_position"))
                                                .size()
                                        == 1);
        JsonNode promotion = operator.post(
                        "/v1/shards/" + shard + "/switchover",
                        Map.of("expected_epoch", getEpoch(shard), "reason", "Failback"))
                .expectStatus(200);
        assertThat(promotion.get("primary").asText()).isEqualTo(target);
        assertThat(operator.getJson(
                                "/v1/gap-ledgers/" + promotion.get("ledger_id").asText())
                        .get("totals"))
                .isEmpty();
        api.cluster.awaitReady();
    }
}
