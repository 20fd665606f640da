package dev.payoutdb.postgres;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A local payoutdb cluster of one shard, with TLS and the latency between sites. */
final class PayoutdbDeployment implements Deployment {
    private static final Set<String> TESTBED_KINDS = Set.of(ClusterProcess.PROVIDER, ClusterProcess.PROXY);

    private final LocalCluster cluster;
    private final ClusterEndpoints endpoints;

    PayoutdbDeployment(ClusterOptions options) throws IOException {
        cluster = LocalCluster.up(options.setShardCount(1));
        endpoints = ClusterEndpoints.readClusterDirectory(cluster.getDirectory());
    }

    @Override
    public ClusterEndpoints getEndpoints() {
        return endpoints;
    }

    @Override
    public Map<String, List<Long>> getProcesses() {
        return cluster.getClusterFile().processes().stream()
                .filter(process -> !TESTBED_KINDS.contains(process.kind()))
                .collect(Collectors.groupingBy(
                        PayoutdbDeployment::getRole,
                        Collectors.mapping(process -> requireNonNull(process.pid()), Collectors.toList())));
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static String getRole(ClusterProcess process) {
        if (!process.kind().equals(ClusterProcess.NODE)) {
            return process.kind();
        }
        return process.name().equals(LocalCluster.getNodeName(0, 0)) ? "primary" : "followers";
    }
}
