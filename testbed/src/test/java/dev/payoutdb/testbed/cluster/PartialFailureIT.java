package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.testbed.chaos.PartialFault;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Metric;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Processes that are slow or partly cut off, on real sockets and disks. */
class PartialFailureIT extends AbstractClusterTest {
    @Test
    void namesSlowProcessesAndReplacesPrimaryThatGatewaysCannotReach() throws IOException {
        startCluster(createOptions());
        long epoch = getEpoch();
        Load load = startLoad();

        List<Runnable> repairs = Stream.of(
                        "slow-disk:witness-0-west",
                        "slow-process:coordinator-west",
                        "slow-network:node-0-4",
                        "cut:node-0-1:coordinator-central")
                .map(fault -> PartialFault.parse(fault).inject(cluster, FIRST_PRIMARY))
                .toList();
        awaitCondition("disk_slow", "witness-0-west");
        awaitCondition("process_slow", "coordinator-west");
        awaitCondition("link_slow", "node-0-4");
        awaitCondition("link_cut", "coordinator-central");
        assertThat(getEpoch()).isEqualTo(epoch);
        repairs.forEach(Runnable::run);

        Runnable repair = PartialFault.parse("cut:primary:gateways").inject(cluster, FIRST_PRIMARY);
        awaitCondition("node_quarantined", FIRST_PRIMARY);
        payNewPayroll();
        repair.run();

        assertThat(load.stop().summarize().getCount(Metric.PAYOUTS_FAILED)).isZero();
        assertPromisesKept();
    }

    private void awaitCondition(String code, String subject) {
        ClusterProcess router = cluster.getClusterFile().getProcess("router-east");
        Polling.waitUntil(
                code + " for " + subject,
                Duration.ofMinutes(1),
                Duration.ofMillis(250),
                () -> router.readMetricLines().stream()
                        .anyMatch(line -> line.contains("code=\"%s\"".formatted(code))
                                && line.contains("subject=\"%s\"".formatted(subject))));
    }
}
