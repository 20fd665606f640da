package dev.payoutdb.testbed.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
 * @param monitoringUrl the base URL of the health check, and of a product process's metrics
 */
public record ClusterProcess(
        String name,
        String kind,
        @Nullable String site,
        @Nullable Integer shard,
        @Nullable Long pid,
        @Nullable String startId,
        Path dataDirectory,
        Path logFile,
        String monitoringUrl) {
    public static final String NODE = "node";
    public static final String WITNESS = "witness";
    public static final String GATEWAY = "gateway";
    public static final String ROUTER = "router";
    public static final String COORDINATOR = "coordinator";
    public static final String PROVIDER = "provider";
    public static final String PROXY = "proxy";

    /** Returns whether the process exists now, paused or not. */
    @JsonIgnore
    public boolean isRunning() {
        return findOsProcess().filter(OsProcess::isRunning).isPresent();
    }

    /** Fetches the process's metrics, in Prometheus's text format. */
    public List<String> readMetricLines() {
        try {
            return Resources.readLines(URI.create(monitoringUrl + "/metrics").toURL(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read the metrics of " + name, exception);
        }
    }

    Optional<OsProcess> findOsProcess() {
        return pid == null || startId == null ? Optional.empty() : Optional.of(new OsProcess(pid, startId));
    }

    ClusterProcess withOsProcess(@Nullable OsProcess process) {
        return new ClusterProcess(
                name,
                kind,
                site,
                shard,
                process == null ? null : process.pid(),
                process == null ? null : process.startId(),
                dataDirectory,
                logFile,
                monitoringUrl);
    }
}
