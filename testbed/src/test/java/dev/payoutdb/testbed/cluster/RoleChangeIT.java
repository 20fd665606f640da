package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Metric;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The moves of the primary role that need neither a timeout nor an operator. */
class RoleChangeIT extends AbstractClusterTest {
    private static final Map<String, String> REASON = Map.of("reason", "maintenance");

    @Test
    void switchesOverOnSigtermFailsOverOnExitAndReturnsOnceUnpinned() throws IOException {
        // With this timeout, only the exit verdict can start a failover.
        startCluster(createOptions()
                .setManualSignOff(true)
                .putSetting(Setting.FAILURE_TIMEOUT_MS, 3_600_000)
                .putSetting(Setting.RETURN_DELAY_MS, 0));
        Load load = startLoad();
        payNewPayroll();

        long epoch = getEpoch();
        cluster.terminate(FIRST_PRIMARY);
        assertEmptySwitchover(epoch, "shutdown");
        cluster.awaitReady();

        postAsOperator("/v1/shards/0/pin", REASON).requireSuccess();
        epoch = getEpoch();
        cluster.kill(scenario.getPrimary(0));
        Ledger ledger = scenario.awaitLedger(0, epoch, "is reconciled", found -> found.reconciledAt() != null);
        assertThat(ledger.cause()).isEqualTo("automatic_failover");
        postAsOperator("/v1/gap-ledgers/" + ledger.id() + "/sign-off", REASON).requireSuccess();
        payNewPayroll();
        Polling.sleep(Duration.ofSeconds(1));
        JsonNode shard =
                cluster.createOperatorApi(LocalCluster.WEST).get("/v1/shards/0").requireSuccess();
        assertThat(shard.required("primary").asText()).isEqualTo(FIRST_STANDBY);
        assertThat(shard.at("/placement/pinned_by/reason").asText()).isEqualTo("maintenance");

        postAsOperator("/v1/shards/0/unpin", REASON).requireSuccess();
        assertEmptySwitchover(ledger.newEpoch(), "preferred_site");
        assertThat(load.stop().summarize().getCount(Metric.PAYOUTS_FAILED)).isZero();
        assertPromisesKept();
    }

    private void assertEmptySwitchover(long oldEpoch, String expectedTrigger) {
        Ledger ledger = scenario.awaitSignedOffLedger(0, oldEpoch);
        assertThat(ledger.trigger()).isEqualTo(expectedTrigger);
        assertThat(ledger.getEntryCount()).isZero();
        assertThat(cluster.getClusterFile().getProcess(scenario.getPrimary(0)).site())
                .isEqualTo(LocalCluster.EAST);
    }
}
