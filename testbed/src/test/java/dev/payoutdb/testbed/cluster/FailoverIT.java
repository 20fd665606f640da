package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Metric;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailoverIT extends AbstractClusterTest {
    @Test
    void sendsNothingUntilOperatorSignsOff() throws IOException {
        startCluster(createOptions().setManualSignOff(true));
        long epoch = getEpoch();
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll lostPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        cluster.destroy(FIRST_PRIMARY);

        Ledger ledger = scenario.awaitLedger(0, epoch, "is reconciled", found -> found.reconciledAt() != null);
        assertThat(ledger.getCount("recovered")).isEqualTo(PAYROLL_SIZE);
        Payroll heldPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        Polling.sleep(Duration.ofSeconds(3));
        assertThat(scenario.getShard(0).state()).isEqualTo("awaiting_sign_off");
        assertThat(scenario.listArrivals(heldPayroll)).isEmpty();

        JsonNode signed = postAsOperator(
                        "/v1/gap-ledgers/" + ledger.id() + "/sign-off", Map.of("reason", "totals match"))
                .requireSuccess();
        assertThat(signed.required("signed_off_by").required("reason").asText()).isEqualTo("totals match");
        scenario.awaitPaidOnce(lostPayroll);
        scenario.awaitPaidOnce(heldPayroll);
        assertPromisesKept();
    }

    @Test
    void keepsThePromisesAtABankThatSettlesLater() throws IOException {
        startCluster(createOptions()
                .putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 500)
                .putProviderSetting("settlement_delay_ms", "2000")
                .putProviderSetting("decline_probability", "0.05")
                .putProviderSetting("repeated_event_probability", "0.2")
                .putProviderSetting("change_notice_probability", "0.05")
                .putProviderSetting("masks_account_numbers", "true"));
        long epoch = getEpoch();
        cluster.stallReplication(ReplicationScope.ALL);
        scenario.submitNewPayroll(PAYROLL_SIZE, 0);

        cluster.destroy(FIRST_PRIMARY);

        Ledger ledger = scenario.awaitSignedOffLedger(0, epoch);
        assertThat(ledger.getCount("recovered")).isEqualTo(PAYROLL_SIZE);
        assertThat(ledger.contradictionCount()).isZero();
        assertPromisesKept();
    }

    @Test
    void rejoinsOldPrimaryAsStandbyThatCanTakeOverAgain() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll payroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        cluster.kill(FIRST_PRIMARY);
        Ledger ledger = scenario.awaitSignedOffLedger(0, epoch);
        assertThat(scenario.readEntries(ledger))
                .containsKeys(scenario.getKeys(payroll).toArray(String[]::new));

        cluster.resumeReplication(ReplicationScope.ALL);
        cluster.start(FIRST_PRIMARY);
        scenario.awaitRole(0, FIRST_PRIMARY, "standby");
        scenario.awaitReplication(0);
        cluster.kill(scenario.getPrimary(0));
        scenario.awaitRole(0, FIRST_PRIMARY, "primary");
        payNewPayroll();
        load.stop();
        assertPromisesKept();
    }

    @Test
    void losesNothingInSwitchoverAndFailback() throws IOException {
        startCluster(createOptions());
        Load load = startLoad();
        for (String target : List.of(FIRST_STANDBY, FIRST_PRIMARY)) {
            payNewPayroll();
            long epoch = getEpoch();
            postAsOperator(
                            "/v1/shards/0/switchover",
                            Map.of("expected_epoch", epoch, "target", target, "reason", "maintenance"))
                    .requireSuccess();
            assertThat(scenario.awaitSignedOffLedger(0, epoch).getEntryCount()).isZero();
            scenario.awaitRole(0, target, "primary");
            cluster.awaitReady();
        }
        assertThat(load.stop().summarize().getCount(Metric.PAYOUTS_FAILED)).isZero();
        assertPromisesKept();
    }

    @Test
    void needsForceAfterLossOfRegionWithAllWitnesses() throws IOException {
        startCluster(createOptions().setWitnessLayout(WitnessLayout.ONE_REGION));
        long epoch = getEpoch();
        Payroll replicatedPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        scenario.awaitPaidOnce(replicatedPayroll);
        scenario.awaitReplication(0);
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll lostPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, 0);
        scenario.awaitPaidOnce(lostPayroll);
        cluster.destroy(Death.SILENT, EAST);
        cluster.resumeReplication(ReplicationScope.ALL);
        waitOutFailureDetection();
        assertThat(scenario.getShard(0).state()).isEqualTo("unavailable");

        postAsOperator(
                        "/v1/shards/0/failover",
                        Map.of(
                                "expected_epoch",
                                epoch,
                                "force",
                                true,
                                "witness_group",
                                "0-spare",
                                "lost_witnesses",
                                List.of("witness-0-east-0", "witness-0-east-1", "witness-0-east-2"),
                                "statement",
                                "east is destroyed",
                                "reason",
                                "region loss"))
                .requireSuccess();
        Ledger ledger = scenario.awaitLedger(0, epoch, "exists", _ -> true);
        assertThat(ledger.complete()).isFalse();
        assertThat(ledger.signedOff()).isFalse();

        // An operator's confirmation states that the gateways of the old epoch have stopped.
        cluster.terminate("gateway-west", "gateway-central");
        cluster.start("gateway-west", "gateway-central");
        String ledgerPath = "/v1/gap-ledgers/" + ledger.id();
        postAsOperator(ledgerPath + "/confirm-fence", Map.of("reason", "the bank confirmed"))
                .requireSuccess();
        Scenario.waitUntil(
                "the ledger can be signed off",
                () -> postAsOperator(ledgerPath + "/sign-off", Map.of("reason", "receipts read"))
                                .status()
                        == 200);
        assertThat(scenario.awaitSignedOffLedger(0, epoch).getCount("reconstructed"))
                .isEqualTo(PAYROLL_SIZE);

        for (Payroll payroll : List.of(replicatedPayroll, lostPayroll)) {
            assertThat(scenario.submitPayroll(payroll).createdCount()).isZero();
            scenario.awaitPaidOnce(payroll);
        }
        long pauseVersion = cluster.createOperatorApi(WEST)
                .get("/v1/shards/0")
                .requireSuccess()
                .required("pause_version")
                .asLong();
        postAsOperator(
                        "/v1/shards/0/outbox/resume",
                        Map.of("reason", "no order was lost", "expected_version", pauseVersion))
                .requireSuccess();
        payNewPayroll();
        assertThat(scenario.countDuplicateArrivals()).isZero();
    }
}
