package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.Release;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Injects one fault at a time into a cluster of real processes, and checks that the assessment names it. */
@Execution(ExecutionMode.SAME_THREAD)
class HealthIT {
    private static ApiFixture api;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        api = new ApiFixture(new ClusterOptions(directory).putSetting(Setting.RETURN_DELAY_MS, 0));
    }

    @AfterAll
    static void stopCluster() {
        if (api != null) {
            api.close();
        }
    }

    /** A fault that ends can be followed by a failover, whose ledger waits under the manual policy, and by a return. */
    @BeforeEach
    void awaitHealthyCluster() {
        awaitCluster().untilAsserted(() -> {
            for (JsonNode ledger : api.auditor.listAll("/v1/gap-ledgers?allow_partial=true")) {
                if (!ledger.get("signed_off").asBoolean()) {
                    api.operator.post(
                            "/v1/gap-ledgers/" + ledger.get("id").asText() + "/sign-off", Map.of("reason", "Test"));
                }
            }
            assertThat(api.auditor.getJson("/v1/health").get("conditions"))
                    .allMatch(condition -> condition.get("code").asText().equals("gateway_impaired"));
        });
        // After repeated faults, a gateway stays impaired for 60 s beyond the last one.
        awaitCluster()
                .atMost(Duration.ofSeconds(75))
                .untilAsserted(
                        () -> assertThat(api.auditor.getJson("/v1/health").get("conditions"))
                                .isEmpty());
    }

    @AfterEach
    void endFaults() {
        api.cluster.heal();
        api.cluster.resumeReplication(ReplicationScope.ALL);
        api.cluster.resume("witness-0-west", "witness-0-central");
    }

    @Test
    void knowsEveryVersionAndDescribesEveryMetric() throws IOException {
        List<ObjectNode> payroll = createPayroll("metrics", 10);
        api.submit(payroll);
        api.awaitState(payroll, "paid");
        JsonNode health = api.auditor.getJson("/v1/health");

        assertThat(health.get("processes").findValuesAsText("version")).containsOnly(Release.VERSION);
        assertThat(health.get("processes").findValuesAsText("url"))
                .contains(api.cluster.getClusterFile().getApiUrl(LocalCluster.EAST));
        Set<String> undescribed = new TreeSet<>();
        for (String process : health.get("processes").findValuesAsText("name")) {
            readMetrics(process)
                    .lines()
                    .filter(line -> line.matches("# HELP \\S+\\s*"))
                    .forEach(undescribed::add);
        }
        assertThat(undescribed).as("Metrics that metrics.properties lacks").isEmpty();
        assertThat(readMetrics("router-west")).contains("# HELP payoutdb_http_connections Open API connections.");
    }

    @Test
    void reportsAStalledStandbyAfterItsRestart() {
        api.cluster.stallReplication(ReplicationScope.ALL);
        api.submit(createPayroll("stalled", 100));
        api.cluster.kill("node-0-1");
        api.cluster.start("node-0-1");

        assertThat(awaitCondition("standby_lag_unknown").get("message").asText())
                .contains("Not replicated");
    }

    @Test
    void reportsOneCoordinatorAndThenTheirQuorum() throws IOException {
        api.cluster.kill("coordinator-east");
        assertThat(awaitCondition("process_unreachable").get("title").asText()).isEqualTo("coordinator-east");

        api.cluster.kill("coordinator-central");
        awaitCondition("no_coordinator_quorum");
        assertThat(readMetrics("router-west"))
                .contains("payoutdb_health_status 2", "code=\"no_coordinator_quorum\",level=\"critical\"");
        api.cluster.start("coordinator-east", "coordinator-central");
        awaitHealthyCluster();
        assertThat(readMetrics("router-west")).doesNotContain("no_coordinator_quorum");
    }

    @Test
    void namesACoordinatorThatRestartsWithoutItsPeers() {
        api.cluster.kill("coordinator-east", "coordinator-west", "coordinator-central");
        awaitCondition("no_coordinator_quorum");
        api.cluster.start("coordinator-east");

        assertThat(awaitCondition("coordinator_without_quorum").get("title").asText())
                .isEqualTo("coordinator-east");
        api.cluster.start("coordinator-west", "coordinator-central");
    }

    @Test
    void publishesTheExpiryOfTheZooKeeperCertificates() throws IOException {
        assertThat(readMetrics("coordinator-east"))
                .containsPattern("payoutdb_certificate_expiry_time_seconds\\{.*purpose=\"zookeeper\".*} [12]")
                .contains("purpose=\"zookeeper_authority\"");
    }

    @Test
    void givesOperatorsAndClientsTheCauseOfRefusedWrites() {
        api.cluster.pause("witness-0-west", "witness-0-central");

        JsonNode problem = api.client
                .post("/v1/payouts", createPayout("refused", "worker", 100))
                .expectProblem(503, "shard_unavailable");

        assertThat(problem.get("detail").asText()).contains("fewer than two witnesses");
        assertThat(awaitCondition("no_witness_quorum").get("title").asText()).isEqualTo("Shards 0,1");
        assertThat(api.auditor.getJson("/v1/health").at("/owed/count").isNull()).isTrue();
    }

    @Test
    void reportsItsOwnIsolationInsteadOfAnOutage() {
        // No node reaches both routers then, so the primary role does not move.
        api.cluster.partition("router-east", LocalCluster.WEST);
        awaitCondition("link_cut");

        api.cluster.partition("router-west", LocalCluster.EAST);
        awaitCondition("primary_relayed");
        api.cluster.partition("router-west", "gateway-west");
        api.cluster.partition("router-west", "gateway-central");
        awaitCondition("primary_unreachable");
        api.cluster.partition(LocalCluster.WEST, LocalCluster.EAST);
        api.cluster.partition(LocalCluster.WEST, LocalCluster.CENTRAL);

        assertThat(awaitCondition("router_isolated").get("remedy").asText()).contains("router-east");
    }

    @Test
    void reportsADeclarationUntilItIsWithdrawn() {
        JsonNode site = api.operator
                .post("/v1/sites/west/declare-lost", Map.of("reason", "Test", "expected_version", 0))
                .expectStatus(200);
        assertThat(awaitCondition("site_declared_lost").get("title").asText()).isEqualTo("site west");

        api.operator
                .post(
                        "/v1/sites/west/declare-restored",
                        Map.of("reason", "Test", "expected_version", site.get("version")))
                .expectStatus(200);
        awaitHealthyCluster();
    }

    @Test
    void namesTheBankAndWhatIsOwedWhileItIsDownOrThrottles() {
        api.cluster.kill(ClusterProcess.PROVIDER);
        List<ObjectNode> owed = List.of(createPayout("bank-down", "worker", 123_456));
        api.submit(owed);
        awaitBankProblem("bank-down", "pending");
        api.cluster.start(ClusterProcess.PROVIDER);
        api.awaitState(owed, "paid");
        awaitHealthyCluster();

        api.configureProvider("throttle_probability", 1);
        List<ObjectNode> throttled = List.of(createPayout("bank-throttles", "worker", 123_456));
        api.submit(throttled);
        // It stays pending if the bank refuses before the body is written. Otherwise it awaits a lookup, which is
        // throttled too.
        awaitBankProblem("bank-throttles", "pending", "uncertain");
        api.configureProvider("throttle_probability", 0);
        api.awaitState(throttled, "paid");
    }

    private static void awaitBankProblem(String key, String... expectedStates) {
        awaitCluster().untilAsserted(() -> {
            JsonNode health = api.auditor.getJson("/v1/health");
            assertThat(health.get("conditions"))
                    .anyMatch(condition -> condition.get("title").asText().startsWith("bank"));
            assertThat(health.get("status").asText()).isEqualTo("critical");
            String state =
                    api.auditor.getJson("/v1/payouts/" + key).get("state").asText();
            assertThat(expectedStates).contains(state);
            assertThat(health.at("/owed/summary").asText()).isEqualTo("1 payout (1,234.56 USD): 1 " + state + ".");
        });
    }

    @CanIgnoreReturnValue
    private static JsonNode awaitCondition(String code) {
        JsonNode conditions = awaitCluster()
                .until(
                        () -> api.auditor.getJson("/v1/health").get("conditions"),
                        found -> found.findValuesAsText("code").contains(code));
        return conditions.get(conditions.findValuesAsText("code").indexOf(code));
    }

    private static String readMetrics(String process) throws IOException {
        String url = api.cluster.getClusterFile().getProcess(process).monitoringUrl() + "/metrics";
        return Resources.toString(URI.create(url).toURL(), StandardCharsets.UTF_8);
    }
}
