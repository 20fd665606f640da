package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.cluster.ClusterApi.Reply;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.HoldRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Held runs on real processes, of which every node and one witness are an hour ahead. */
class WrongClockIT extends AbstractClusterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** The recorder's lead times repeat after seven runs of five payouts. */
    private static final int PAYOUTS_PER_CYCLE = 35;

    private void awaitPayouts(long count) {
        Polling.waitUntil(
                "%d payouts".formatted(count),
                TIMEOUT,
                Duration.ofMillis(200),
                () -> listCreationTimes().size() >= count);
    }

    private List<Instant> listCreationTimes() {
        Reply reply = cluster.createOperatorApi(LocalCluster.WEST).get("/v1/payouts?limit=1000");
        return reply.requireSuccess().findValuesAsText("created_at").stream()
                .map(Instant::parse)
                .toList();
    }

    @Test
    void releasesNoRunEarlyAcrossAFailover(@TempDir Path agentDirectory) throws IOException {
        String agentOptions = FastClockAgent.createJvmOptions(agentDirectory);
        startCluster(
                createOptions().putJvmOptions("node-*", agentOptions).putJvmOptions("witness-0-central", agentOptions));
        String token = cluster.addCredential("clerk", Role.CLIENT, List.of(HoldRecorder.EMPLOYER));

        try (HoldRecorder holds =
                new HoldRecorder(ClusterEndpoints.readClusterDirectory(cluster.getDirectory()), token)) {
            awaitPayouts(PAYOUTS_PER_CYCLE);
            assertThat(listCreationTimes().getFirst()).isAfter(Instant.now().plusMillis(FastClockAgent.OFFSET_MS / 2));
            long epoch = getEpoch();
            cluster.kill(FIRST_PRIMARY);
            scenario.awaitSignedOffLedger(0, epoch);
            awaitPayouts(listCreationTimes().size() + PAYOUTS_PER_CYCLE);
            holds.stopTraffic();

            assertThat(holds.listViolations()).isEmpty();
        }
    }
}
