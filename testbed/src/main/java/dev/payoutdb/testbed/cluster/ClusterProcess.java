package dev.payoutdb.testbed.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code processes} in cluster.json.
 *
 * @param kind {@code node}, {@code witness}, {@code gateway}, {@code router}, {@code coordinator}, {@code provider}
 *     or {@code proxy}
 * @param site null for the provider and the proxy
 * @param shard null except for a node
 * @param pid null while the process is stopped
 * @param startId distinguishes this process from a later one with the same {@code pid}
 */
public record ClusterProcess(
        String name,
        String kind,
        @Nullable String site,
        @Nullable Integer shard,
        @Nullable Long pid,
        @Nullable String startId,
        Path dataDirectory,
        Path logFile) {
    public static final String NODE = "node";
    public static final String WITNESS = "witness";
    public static final String GATEWAY = "gateway";
    public static final String ROUTER = "router";
    public static final String COORDINATOR = "coordinator";
    public static final String PROVIDER = "provider";
    public static final String PROXY = "proxy";

    ClusterProcess withPid(@Nullable Long newPid, @Nullable String newStartId) {
        return new ClusterProcess(name, kind, site, shard, newPid, newStartId, dataDirectory, logFile);
    }
}
