package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Node;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the operator API for each shard's primary and lag, and records each promotion that a ledger reports. */
final class ClusterObserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterObserver.class);

    private final ApiClient api;
    private final History history;
    private final ShardMap shardMap;
    private final Map<Integer, Long> promotedEpochs = new HashMap<>();
    private volatile Set<String> primaries = Set.of();
    private volatile long maxStalenessMs;

    ClusterObserver(ClusterEndpoints endpoints, History history) {
        this.api = new ApiClient(endpoints, Duration.ofSeconds(1));
        this.history = history;
        List<Shard> shards = new ApiClient(endpoints, Duration.ofSeconds(15)).listShards();
        checkState(!shards.isEmpty(), "apiUrls=%s list no shards", endpoints.apiUrls());
        this.shardMap = new ShardMap(shards.size());
        updateNodes(shards);
    }

    ShardMap getShardMap() {
        return shardMap;
    }

    boolean isPrimary(String nodeName) {
        return primaries.contains(nodeName);
    }

    long getMaxStalenessMs() {
        return maxStalenessMs;
    }

    void poll() {
        try {
            List<Shard> shards = api.listShards();
            updateNodes(shards);
            for (Shard shard : shards) {
                if (!shard.state().equals("unavailable")
                        && shard.epoch() > promotedEpochs.getOrDefault(shard.shard(), 0L)) {
                    recordPromotion(shard.shard());
                }
            }
        } catch (UncheckedIOException e) {
            LOGGER.debug("The operator API did not answer; the next poll retries", e);
        }
    }

    private void updateNodes(List<Shard> shards) {
        List<Node> nodes =
                shards.stream().flatMap(shard -> shard.nodes().stream()).toList();
        primaries = nodes.stream()
                .filter(node -> node.role().equals("primary"))
                .map(Node::name)
                .collect(Collectors.toSet());
        maxStalenessMs = nodes.stream()
                .mapToLong(node -> Objects.requireNonNullElse(node.stalenessMs(), 0L))
                .max()
                .orElse(0);
    }

    private void recordPromotion(int shard) {
        api.listLedgers(shard).stream()
                .filter(ledger -> ledger.promotedAt() != null)
                .mapToLong(Ledger::newEpoch)
                .max()
                .ifPresent(epoch -> {
                    history.recordPromotion(shard, epoch, history.getTimeMicros());
                    promotedEpochs.put(shard, epoch);
                });
    }
}
