package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Receipts that the cluster did not cause, and the stream of a backup. */
abstract class ReceiptCases {
    private final ApiFixture api;

    ReceiptCases(ApiFixture api) {
        this.api = api;
    }

    @Test
    void listsAcceptsAndImportsThePaymentsOfAnotherSystem() {
        List<ObjectNode> payouts = ApiFixture.createPayroll("earlier-system", 7);
        api.cluster
                .createProviderApi()
                .post("/v1/submissions", Map.of("payouts", payouts))
                .requireSuccess();

        List<JsonNode> receipts = ApiFixture.awaitCluster()
                .until(
                        () -> api.auditor.listAll("/v1/unexplained-receipts?limit=2"),
                        found -> found.size() >= payouts.size());

        assertThat(ApiFixture.getKeys(receipts)).containsExactlyInAnyOrderElementsOf(ApiFixture.getKeys(payouts));
        for (int shard = 0; shard < ApiFixture.SHARD_COUNT; shard++) {
            String path = "/v1/shards/" + shard + "/receipts";
            JsonNode lastSequence = api.auditor.getJson(path).get("last_sequence");
            api.operator
                    .post(path + "/accept", Map.of("through_sequence", lastSequence, "reason", "known"))
                    .expectStatus(200);
        }
        assertThat(api.auditor.listAll("/v1/unexplained-receipts?limit=2")).isEmpty();
        assertThat(api.auditor.listAll("/v1/unexplained-receipts?include_accepted=true"))
                .hasSameSizeAs(payouts);
        api.submit(payouts);
        api.awaitState(payouts, "paid");
        assertThat(api.cluster
                        .createProviderApi()
                        .get("/v1/stats")
                        .requireSuccess()
                        .get("duplicate_count")
                        .asInt())
                .isZero();
    }

    @Test
    void declaresOtherSystems() {
        String path = "/v1/shards/0/receipts/declare-other-systems";
        api.operator.post(path, Map.of("reason", "no prefixes")).expectProblem(400, "invalid_request");

        JsonNode status = api.operator
                .post(path, Map.of("key_prefixes", List.of("vendor-"), "reason", "vendors"))
                .expectStatus(200);

        assertThat(status.at("/other_system_key_prefixes/0").asText()).isEqualTo("vendor-");
    }

    @Test
    void streamsABackupToItsOwnRoleOnly() {
        ContractClient backup =
                api.client.withToken(api.cluster.getClusterFile().backupToken());

        assertThat(backup.getJson("/v1/shards/0/backup").asText()).isNotEmpty();
        assertThat(backup.getJson("/v1/revoked-tokens").get("token_sha256").isArray())
                .isTrue();

        backup.post("/v1/payouts", ApiFixture.createPayout("by-backup-role", "w1", 100))
                .expectStatus(403);
        backup.post("/v1/shards/0/outbox/pause", Map.of("reason", "not permitted"))
                .expectStatus(403);
    }
}
