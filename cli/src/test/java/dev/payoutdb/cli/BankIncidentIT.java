package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An outage, a sandbox and rejections of the simulated provider, on real processes. */
class BankIncidentIT extends AbstractCommandTest {
    private static final String[] GATEWAYS = {"gateway-east", "gateway-west", "gateway-central"};
    private static final ObjectMapper JSON = new ObjectMapper();

    @Test
    void paysOnceAfterManualPaymentsDuringAnOutageWithAFailover() throws IOException {
        startCluster(createOptions().putProviderSetting("visibility_delay_ms", "6000"), "east", "west");
        try (Scenario scenario = new Scenario(cluster, 1)) {
            awaitHistoryWithoutViolations(scenario, scenario.submitNewPayroll(10, 0));
            updateProvider("outage_status", 460);
            awaitCondition("no_gateway");
            Payroll payroll = scenario.submitNewPayroll(40, 0);
            long epoch = scenario.getShard(0).epoch();
            cluster.kill(scenario.getPrimary(0));
            scenario.awaitSignedOffLedger(0, epoch);
            cluster.terminate(GATEWAYS);
            cluster.start(GATEWAYS);
            List<ApiModel.Request> manualPayments = IntStream.range(payroll.firstIndex(), payroll.firstIndex() + 20)
                    .mapToObj(scenario.getGenerator().getHistory()::getRequest)
                    .toList();
            cluster.createProviderApi()
                    .post("/v1/manual-payments", ApiModel.JSON.valueToTree(Map.of("payouts", manualPayments)))
                    .requireSuccess();

            updateProvider("outage_status", 0);

            awaitHistoryWithoutViolations(scenario, payroll);
        }
    }

    @Test
    void sendsNothingToASandboxAndPaysOnceTheRouteIsRepaired() throws IOException {
        startCluster(createOptions().putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000), "east");
        try (Scenario scenario = new Scenario(cluster, 2)) {
            scenario.awaitPaidOnce(scenario.submitNewPayroll(10, 0));
            // A shard polls its gateways for anchors once a second.
            await().pollDelay(Duration.ofSeconds(4)).atMost(TIMEOUT).until(() -> true);
            cluster.terminate(GATEWAYS);
            updateProvider("serves_sandbox", true);
            cluster.start(GATEWAYS);

            Payroll payroll = scenario.submitNewPayroll(40, 0);

            awaitCondition("bank_identity_mismatch");
            assertThat(scenario.listArrivals(payroll))
                    .as("receipts of the sandbox")
                    .isEmpty();
            assertThat(scenario.lookUpPayouts(payroll))
                    .allMatch(payout -> payout.state().equals("pending"));
            updateProvider("serves_sandbox", false);
            awaitHistoryWithoutViolations(scenario, payroll);
        }
    }

    @Test
    void sendsOnlyToTheConfiguredAccountUntilAnOperatorConfirmsItsNewName() throws IOException {
        startCluster(createOptions().putProviderSetting("bank_account_id", "\"sandbox-7\""), "east");
        client.openSession().submitPayout(new PayoutRequest("first", "w1", 100, "USD", DESTINATION));
        awaitState("first", PayoutState.PAID);
        editProviderSection(Map.of("bank_account_id", "live-7"));
        awaitCondition("bank_identity_mismatch");
        awaitCondition("no_gateway");
        updateProvider("bank_account_id", "live-7");
        client.openSession().submitPayout(new PayoutRequest("second", "w2", 100, "USD", DESTINATION));
        await().atMost(TIMEOUT).until(() -> runCommand("status").output().contains("'sandbox-7' is expected"));
        assertThat(readPayout("second").state()).isEqualTo(PayoutState.PENDING);

        runCommand("configuration", "confirm", "bank_identity=http://other", "--all", "--reason=typo")
                .expectExit(ExitCodes.REFUSED);
        runCommand(0, "configuration", "confirm", "bank_identity=" + readProviderUrl(), "--all", "--reason=renamed");

        awaitState("second", PayoutState.PAID);
    }

    @Test
    void listsARejectedPayoutUntilItIsCancelled() throws IOException {
        startCluster(createOptions(), "east");
        editProviderSection(Map.of("not_processed_statuses", List.of(422)));
        updateProvider("rejected_account_number", "111122223333");
        cluster.terminate(GATEWAYS);
        cluster.start(GATEWAYS);
        Destination closedAccount = new Destination("011000015", "111122223333", "Bo Example");
        client.openSession()
                .submitPayouts(List.of(
                        new PayoutRequest("bad", "w1", 100, "USD", closedAccount),
                        new PayoutRequest("good", "w2", 100, "USD", DESTINATION)));

        awaitState("good", PayoutState.PAID);
        await().atMost(TIMEOUT)
                .until(() -> readPayout("bad").rejection(), rejection -> rejection != null && rejection.count() > 5);

        awaitCondition("rejected_payouts");
        assertThat(runCommand(ExitCodes.ATTENTION, "rejected", "list").output())
                .contains("bad", "pending", "rejected alone", "invalid_destination")
                .doesNotContain("good");
        await().atMost(TIMEOUT).until(() -> {
            runCommand("cancel", "bad", "--reason=closed account", "--yes");
            return readPayout("bad").state() == PayoutState.CANCELLED;
        });
        runCommand(0, "rejected", "list");
        await().atMost(TIMEOUT).until(() -> !runCommand("status").output().contains("rejected_payouts"));
    }

    private void awaitHistoryWithoutViolations(Scenario scenario, Payroll payroll) {
        Scenario.waitUntil(
                "the provider shows every receipt",
                () -> scenario.listArrivals(payroll).size() >= payroll.payoutCount());
        scenario.awaitPaidOnce(payroll);
        assertThat(scenario.countDuplicateArrivals()).isZero();
        assertThat(scenario.checkHistory().violations()).isEmpty();
    }

    private Payout readPayout(String key) {
        return client.openSession().findPayout(key).orElseThrow();
    }

    private void awaitState(String key, PayoutState state) {
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> readPayout(key).state() == state);
    }

    private void awaitCondition(String code) {
        await().atMost(TIMEOUT)
                .until(() -> runCommand("status", "--json").output().contains(code));
    }

    private void updateProvider(String setting, Object value) {
        cluster.createProviderApi().put("/v1/settings", Map.of(setting, value)).requireSuccess();
    }

    private Path getTopologyFile() {
        return new ClusterDirectory(cluster.getDirectory()).getTopologyFile();
    }

    private String readProviderUrl() throws IOException {
        return JSON.readTree(getTopologyFile().toFile()).at("/provider/url").asText();
    }

    private void editProviderSection(Map<String, Object> fields) throws IOException {
        JsonNode topology = JSON.readTree(getTopologyFile().toFile());
        ((ObjectNode) topology.required("provider")).setAll(JSON.<ObjectNode>valueToTree(fields));
        Path edited = Files.writeString(directory.resolve("topology.json"), topology.toString());
        Files.move(edited, getTopologyFile(), StandardCopyOption.ATOMIC_MOVE);
    }
}
