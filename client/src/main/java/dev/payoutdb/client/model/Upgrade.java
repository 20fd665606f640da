package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster versions of all processes and shards.
 *
 * @param state {@code current}, {@code installing}, {@code ready_to_finalize} or {@code finalizing}
 * @param newestVersion the newest cluster version that any process supports
 * @param blockers the processes that lack {@code newestVersion} or do not answer
 */
public record Upgrade(
        String state,
        int clusterVersion,
        int newestVersion,
        List<String> blockers,
        List<ProcessVersions> processes,
        List<ShardVersion> shards) {
    /** One process of the topology. Its release and its versions are null if it is unreachable. */
    public record ProcessVersions(
            String name,
            boolean reachable,
            @Nullable String release,
            @Nullable Integer oldestVersion,
            @Nullable Integer newestVersion,
            @Nullable Integer clusterVersion) {}

    /** {@code rulesVersion} is null if the shard is unavailable. */
    public record ShardVersion(int shard, @Nullable Integer rulesVersion) {}
}
