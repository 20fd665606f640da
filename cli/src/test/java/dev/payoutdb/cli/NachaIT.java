package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.history.Tally;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pays through NACHA files. The simulated bank's own log of arrivals decides whether each entry has arrived once. */
class NachaIT extends AbstractCommandTest {
    private static final int PAYROLL_SIZE = 500;

    private ClusterOptions createNachaOptions() {
        return createOptions().setRail(Rail.NACHA).putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 500);
    }

    @Test
    void deliversEachEntryOnceWhileAPrimaryAGatewayAndARegionAreDestroyed() throws IOException {
        startCluster(
                createNachaOptions()
                        .putProviderSetting("decline_probability", "0.02")
                        .putProviderSetting("change_notice_probability", "0.02"),
                "west");
        try (Scenario scenario = new Scenario(cluster, 1)) {
            Load load = scenario.startLoad(50, 20);
            long epoch = scenario.getShard(0).epoch();
            scenario.submitNewPayroll(PAYROLL_SIZE, 0);
            destroyAndRestart(scenario, "gateway-central");
            scenario.submitNewPayroll(PAYROLL_SIZE, 0);
            destroyAndRestart(scenario, scenario.getPrimary(0));
            scenario.awaitSignedOffLedger(0, epoch);
            scenario.submitNewPayroll(PAYROLL_SIZE, 0);
            cluster.destroy("east");
            scenario.submitNewPayroll(PAYROLL_SIZE, 0);
            load.stop();

            Verdict verdict = scenario.checkHistory();

            assertThat(verdict.isPassed() && verdict.isSettled())
                    .as(verdict.format())
                    .isTrue();
            assertThat(verdict.getCount(Tally.SUBMITTED)).as(verdict.format()).isZero();
            assertThat(scenario.countDuplicateArrivals()).isZero();
        }
    }

    private void destroyAndRestart(Scenario scenario, String processName) {
        cluster.destroy(processName);
        scenario.submitNewPayroll(1, 0);
        cluster.start(processName);
        cluster.awaitReady();
        scenario.awaitReplication(0);
    }

    @Test
    void paysAFileOnceAcrossARestoreAndRecordsAReturn() throws IOException {
        startCluster(createNachaOptions(), "east", "west");
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "create", backup.toString());
        setCollecting(false);
        String payroll =
                Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name,account_type
                wage-ada,ada,1200.50,USD,011000015,100200300,Ada Example,Savings
                wage-zoe,zoe,980.25,USD,021000021,400500600,Zoë Example,checking
                """).toString();
        assertRefusesAFileWithARowInEuros(payroll);
        runCommand(0, "outbox", "pause", "--all", "--reason", "The bank is down");
        runCommand(0, "pay", payroll, "--pay-run", "january");
        assertThat(runCommand("outbox", "resume", "--all", "--reason", "The bank is back")
                        .toString())
                .contains("cannot see a payment by other means");
        assertThat(client.createOperatorClient().listShards().getFirst().outboxPaused())
                .isTrue();
        runCommand(0, "outbox", "resume", "--all", "--confirm-undelivered", "--reason", "The bank is back");
        List<String> keys = List.of("wage-ada", "wage-zoe");
        keys.forEach(key -> awaitState(key, PayoutState.SUBMITTED));

        cluster.destroy("east", "west", "central");
        restoreBackup(backup);
        setCollecting(true);
        runCommand(0, "pay", payroll, "--pay-run", "january", "--wait");

        assertThat(awaitState("wage-ada", PayoutState.PAID).destination().accountType())
                .isEqualTo("savings");
        assertThat(cluster.createProviderApi()
                        .post("/v1/receipts/lookup", Map.of("idempotency_keys", keys))
                        .requireSuccess()
                        .findValuesAsText("account_type"))
                .containsOnly("savings");
        assertThat(runCommand(0, "audit").output()).contains("2 payouts, 2 receipts");
        String archive = new ClusterDirectory(cluster.getDirectory())
                .getArchiveDirectory()
                .toString();
        assertThat(runCommand(
                                0,
                                "audit",
                                "--adapter",
                                "nacha",
                                "--provider-url",
                                "sftp://bank.invalid/",
                                "--adapter-option",
                                "archive=" + archive)
                        .output())
                .contains("2 payouts, 2 receipts");

        cluster.createProviderApi()
                .post("/v1/returns?code=R02", Map.of("idempotency_keys", List.of("wage-ada")))
                .requireSuccess();
        assertThat(awaitState("wage-ada", PayoutState.DECLINED).bankReturn().code())
                .isEqualTo("R02");
        assertThatThrownBy(() -> client.openSession()
                        .submitPayout(new PayoutRequest(
                                "euros", "eve", 100, "EUR", new Destination("", "DE89370400440532013000", "Eve"))))
                .hasMessageContaining("must be USD");
    }

    private void assertRefusesAFileWithARowInEuros(String payroll) throws IOException {
        Path file = Files.writeString(
                directory.resolve("euros.csv"),
                Files.readString(Path.of(payroll)) + "wage-eve,eve,700.00,EUR,,DE89370400440532013000,Eve Example,\n");

        assertThat(runCommand("pay", file.toString(), "--pay-run", "january").toString())
                .contains("wage-eve", "currency must be USD");

        assertThat(client.openSession().withMaxStaleness(Duration.ZERO).findPayout("wage-ada"))
                .isEmpty();
    }

    private void setCollecting(boolean isCollecting) {
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("outage_status", isCollecting ? 0 : 503))
                .requireSuccess();
    }

    private Payout awaitState(String key, PayoutState state) {
        return awaitPayout(key, payout -> payout.state() == state);
    }
}
