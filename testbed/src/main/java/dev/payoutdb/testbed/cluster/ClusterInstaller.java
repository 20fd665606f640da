package dev.payoutdb.testbed.cluster;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.ProviderConfig;
import dev.payoutdb.server.config.SignOffPolicy;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.process.DataDirectoryInitializer;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.testbed.json.JsonFiles;
import dev.payoutdb.testbed.provider.AchBank;
import dev.payoutdb.testbed.provider.ProviderSettings;
import dev.payoutdb.testbed.proxy.NetworkFaults;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes the configuration, secrets and cluster.json of a stopped cluster, and formats the disks of a new one. */
final class ClusterInstaller {

    private final ClusterDirectory directory;
    private final ClusterSpec spec;
    private final ClusterLayout layout;

    ClusterInstaller(ClusterDirectory directory, ClusterSpec spec) {
        this.directory = directory;
        this.spec = spec;
        layout = new ClusterLayout(spec);
    }

    /** The caller holds the directory's lock. */
    void install() throws IOException {

        if (spec.formatPending()) {
            // No process has run yet, so all that can exist is the output of an interrupted format.
            directory.writeSpec(spec);
            ClusterDirectory.deleteRecursively(directory.getDataRoot());
        }
        directory.createSubdirectories();
        TopologyFile topology = createTopology();
        topology.write(directory.getTopologyFile());
        for (ProcessConfig coordinator : topology.getProcesses(ProcessKind.COORDINATOR)) {
            topology.withProcesses(layout.getProcessesSeenBy(coordinator.name()))
                    .write(directory.getCoordinatorTopologyFile(coordinator.name()));
        }
        DeploymentSecrets.Tokens secrets =
                DeploymentSecrets.generate(topology, directory.getSecretsDirectory(), spec.providerToken());
        DurableFiles.writePrivateFile(directory.getProviderTokenFile(), spec.providerToken());
        String proxyToken = ClusterSpec.createToken();
        JsonFiles.write(directory.getProxyConfigFile(), layout.createProxyConfig(proxyToken));
        if (spec.formatPending()) {
            formatDisks(topology);
        }
        directory.writeSpec(spec.markFormatted());
        directory.writeClusterFile(new ClusterFile(
                getApiUrls(topology),
                requireNonNull(secrets.clientToken(), "secrets/clients/client-token is missing"),
                requireNonNull(secrets.auditorToken(), "secrets/clients/auditor-token is missing"),
                requireNonNull(secrets.operatorToken(), "secrets/clients/operator-token is missing"),
                requireNonNull(secrets.backupToken(), "secrets/clients/backup-token is missing"),
                Objects.requireNonNullElse(spec.providerUrl(), formatUrl(layout.getProviderAddress())),
                spec.providerToken(),
                spec.shardCount(),
                proxyToken,
                NetworkFaults.NONE,
                listProcesses()));
    }

    private ProviderConfig createHttpProvider() {
        ProviderSettings limits = ProviderSettings.DEFAULTS.merge(spec.formatProviderSettings());
        List<String> earlierUrls = spec.earlierBasePorts().stream()
                .map(port -> formatUrl(new ClusterLayout(spec.withBasePort(port)).getProviderAddress()))
                .toList();
        // The gateways keep to the limits that the simulated provider enforces.
        return new ProviderConfig(
                Objects.requireNonNullElse(spec.providerUrl(), formatUrl(layout.getProviderAddress())),
                limits.maxPayoutsPerRequest(),
                limits.maxRequestsPerSecond(),
                earlierUrls.isEmpty() || spec.providerUrl() != null ? null : earlierUrls);
    }

    private ProviderConfig createNachaProvider() throws IOException {
        List<String> earlierUrls = spec.earlierBasePorts().stream()
                .map(port -> formatSftpUrl(new ClusterLayout(spec.withBasePort(port))))
                .toList();
        Map<String, String> options = new TreeMap<>(AchBank.createAdapterOptions(
                directory.getDataDirectory(ClusterProcess.PROVIDER), directory.getArchiveDirectory()));
        // The archive belongs to one URL, and a later start may have other ports.
        options.put("original_url", "sftp://" + spec.clusterId() + ".invalid/");
        ProviderSettings limits = ProviderSettings.DEFAULTS.merge(spec.formatProviderSettings());
        return new ProviderConfig(
                        formatSftpUrl(layout),
                        limits.maxPayoutsPerRequest(),
                        0,
                        earlierUrls.isEmpty() ? null : earlierUrls)
                .withAdapter(NachaLimits.ADAPTER_NAME, options);
    }

    private static String formatSftpUrl(ClusterLayout layout) {
        return "sftp://" + layout.getSftpAddress() + "/";
    }

    private TopologyFile createTopology() throws IOException {
        ProviderConfig provider = spec.rail() == Rail.NACHA ? createNachaProvider() : createHttpProvider();
        return new TopologyFile(
                spec.clusterId(),
                spec.manualSignOff() ? SignOffPolicy.MANUAL : SignOffPolicy.AUTO,
                layout.getShardWitnessGroups(),
                spec.settings(),
                provider,
                "../secrets",
                List.of(),
                Map.of(),
                layout.getProcesses());
    }

    private void formatDisks(TopologyFile topology) throws IOException {
        for (ProcessKind kind : List.of(ProcessKind.WITNESS, ProcessKind.COORDINATOR)) {
            for (ProcessConfig process : topology.getProcesses(kind)) {
                DataDirectoryInitializer.format(
                        directory.getTopologyFile(), process.name(), directory.getDataDirectory(process.name()));
            }
        }
    }

    private static Map<String, String> getApiUrls(TopologyFile topology) {
        Map<String, String> urls = new LinkedHashMap<>();
        for (ProcessConfig router : topology.getProcesses(ProcessKind.ROUTER)) {
            urls.put(router.site(), formatUrl(requireNonNull(router.apiAddress())));
        }
        return urls;
    }

    private List<ClusterProcess> listProcesses() {
        List<ClusterProcess> processes = new ArrayList<>();
        for (ProcessConfig process : layout.getProcesses()) {
            processes.add(createProcess(
                    process.name(),
                    process.kind().name().toLowerCase(Locale.ROOT),
                    process.site(),
                    process.shard(),
                    requireNonNull(process.monitoringAddress())));
        }
        if (spec.providerUrl() == null) {
            processes.add(createProcess(
                    ClusterProcess.PROVIDER, ClusterProcess.PROVIDER, null, null, layout.getProviderAddress()));
        }
        processes.add(
                createProcess(ClusterProcess.PROXY, ClusterProcess.PROXY, null, null, layout.getProxyControlAddress()));
        return processes;
    }

    private ClusterProcess createProcess(
            String name, String kind, @Nullable String site, @Nullable Integer shard, Address monitoringAddress) {
        return new ClusterProcess(
                name,
                kind,
                site,
                shard,
                null,
                null,
                directory.getDataDirectory(name),
                directory.getLogFile(name),
                formatUrl(monitoringAddress));
    }

    private static String formatUrl(Address address) {
        return "http://" + address;
    }
}
