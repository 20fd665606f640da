package dev.payoutdb.testbed.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Node;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times how long the standby of shard 0 takes to become current under load.
 *
 * @param stallDuration how long the standby's replication is stalled first
 * @param emptyDisk whether the standby is instead destroyed, and timed from the start of its new process
 */
public record CatchUpBenchmark(Duration stallDuration, boolean emptyDisk) {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

    /** A follower is current when it has applied what the primary had applied this long ago. */
    private static final long CURRENT_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        return benchmark.measure(stallDuration.plus(CATCH_UP_TIMEOUT), (_, measurements) -> {
            LocalCluster cluster = benchmark.getCluster();
            ApiClient api = new ApiClient(benchmark.getGenerator().getEndpoints());
            String standby = requireNonNull(api.listShards().getFirst().standby(), "shard 0 has no standby");
            benchmark.logProgress((emptyDisk ? "Destroying " : "Stalling ") + standby);
            if (emptyDisk) {
                cluster.destroy(standby);
            } else {
                measurements.beginPhase("standby stalled");
                cluster.stallReplication(ReplicationScope.ofFollower(standby));
                Uninterruptibles.sleepUninterruptibly(stallDuration);
            }
            Shard shard = api.listShards().getFirst();
            measurements.figures.put("positions_behind", (double)
                    (getPosition(shard, shard.primary()) - (emptyDisk ? 0 : getPosition(shard, standby))));
            measurements.beginPhase("catching up");
            long startNanos = System.nanoTime();
            cluster.resumeReplication(ReplicationScope.ofFollower(standby));
            cluster.start(standby);
            waitUntilCurrent(api, standby);
            measurements.figures.put("catch_up_ms", (System.nanoTime() - startNanos) / 1e6);
        });
    }

    private static void waitUntilCurrent(ApiClient api, String follower) {
        NavigableMap<Long, Long> primaryPositionsByNanos = new TreeMap<>();
        Polling.waitUntil(follower + " to become current", CATCH_UP_TIMEOUT, Duration.ofMillis(50), () -> {
            Shard shard = api.listShards().getFirst();
            if (shard.primary() != null) {
                primaryPositionsByNanos.put(System.nanoTime(), getPosition(shard, shard.primary()));
            }
            Map.Entry<Long, Long> target = primaryPositionsByNanos.floorEntry(System.nanoTime() - CURRENT_LAG_NANOS);
            return target != null && getPosition(shard, follower) >= target.getValue();
        });
    }

    private static long getPosition(Shard shard, @Nullable String nodeName) {
        return shard.nodes().stream()
                .filter(node -> node.name().equals(nodeName))
                .mapToLong(Node::getAppliedPosition)
                .findFirst()
                .orElse(-1);
    }
}
