package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.bench.state.ShardFiller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** The paths of a shard with years of history, with their thresholds lowered. */
class LargeShardIT extends AbstractClusterTest {
    private static final int HISTORY_PAYOUT_COUNT = 5_000;

    @Test
    void copiesAFilledShardAsFilesAndServesItsHistory() throws IOException {
        ClusterOptions options = createOptions()
                .setLatencyEnabled(false)
                .putSetting(Setting.FILE_COPY_MIN_POSITIONS, HISTORY_PAYOUT_COUNT)
                .putSetting(Setting.ROW_TAIL_BYTES, 64 << 10)
                .putSetting(Setting.PREFETCH_MIN_POSITIONS, HISTORY_PAYOUT_COUNT);
        startCluster(options);
        scenario.awaitReplication(0);
        String[] stores = cluster.getClusterFile()
                .getProcessNames(process -> List.of("node", "witness").contains(process.kind()))
                .toArray(String[]::new);
        cluster.kill(stores);
        ClusterDirectory files = new ClusterDirectory(directory);
        new ShardFiller(HISTORY_PAYOUT_COUNT, 1, false, _ -> {}).fillCluster(files);
        cluster.start(stores);
        payNewPayroll();

        cluster.destroy(FIRST_STANDBY);
        cluster.start(FIRST_STANDBY);

        Path logFile = cluster.getClusterFile().getProcess(FIRST_STANDBY).logFile();
        Awaitility.await()
                .atMost(Duration.ofSeconds(90))
                .until(() -> Files.readString(logFile).contains("Installing the snapshot"));
        assertThat(logFile).content().contains("Loading a snapshot from node=node-0-4");
        scenario.awaitRole(0, FIRST_STANDBY, "standby");
        cluster.destroy(FIRST_PRIMARY, "node-0-2", "node-0-3", "node-0-4");
        scenario.awaitRole(0, FIRST_STANDBY, "primary");
        payNewPayroll();
        assertThat(cluster.createOperatorApi(LocalCluster.WEST).listAll("/v1/accounts/w0/payouts"))
                .filteredOn(
                        payout -> payout.required("idempotency_key").asText().startsWith("history"))
                .hasSize(HISTORY_PAYOUT_COUNT);
        assertThat(cluster.createOperatorApi(LocalCluster.WEST)
                        .get("/v1/pay-runs/unused/derived-key-count")
                        .requireSuccess()
                        .required("key_count")
                        .asLong())
                .isZero();
    }
}
