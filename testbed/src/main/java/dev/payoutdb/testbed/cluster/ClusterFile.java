package dev.payoutdb.testbed.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.testbed.proxy.NetworkFaults;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The content of cluster.json.
 *
 * @param apiUrls the base URL of each region's router, by site
 */
public record ClusterFile(
        Map<String, String> apiUrls,
        String clientToken,
        String auditorToken,
        String operatorToken,
        String backupToken,
        String providerUrl,
        String providerToken,
        int shardCount,
        String proxyToken,
        NetworkFaults faults,
        List<ClusterProcess> processes) {
    public static final String FILE_NAME = "cluster.json";

    /** Reads cluster.json of the cluster in {@code directory}. */
    public static ClusterFile read(Path directory) {
        return new ClusterDirectory(directory).readClusterFile();
    }

    public String getApiUrl(String site) {
        String url = apiUrls.get(site);
        checkArgument(url != null, "site=%s has no router; sites with one: %s", site, apiUrls.keySet());
        return url;
    }

    public ClusterProcess getProcess(String name) {
        return processes.stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "The cluster has no process with name=%s. %s lists the names.".formatted(name, FILE_NAME)));
    }

    /** Returns the names of the processes that match {@code filter}. */
    public List<String> getProcessNames(Predicate<ClusterProcess> filter) {
        return processes.stream().filter(filter).map(ClusterProcess::name).toList();
    }

    ClusterFile withFaults(NetworkFaults newFaults) {
        return createCopy(newFaults, processes);
    }

    ClusterFile mapProcesses(UnaryOperator<ClusterProcess> mapper) {
        return createCopy(faults, processes.stream().map(mapper).toList());
    }

    private ClusterFile createCopy(NetworkFaults newFaults, List<ClusterProcess> newProcesses) {
        return new ClusterFile(
                apiUrls,
                clientToken,
                auditorToken,
                operatorToken,
                backupToken,
                providerUrl,
                providerToken,
                shardCount,
                proxyToken,
                newFaults,
                newProcesses);
    }

    /** Omits the tokens, so that a log or a failed assertion does not show them. */
    @Override
    public String toString() {
        return "ClusterFile[apiUrls=%s, shardCount=%d]".formatted(apiUrls, shardCount);
    }
}
