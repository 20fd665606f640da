package dev.payoutdb.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The JSON file that describes a cluster. It holds no secrets. {@link #read} and {@link #write} validate it.
 *
 * @param shardWitnessGroups the initial witness group of each shard; its size is the shard count
 * @param settings overrides, by the lower-case name of a {@link Setting}
 * @param secretsDirectory holds one directory for each process; a relative path starts at the file's directory
 * @param revokedCertificates the serial numbers of the process certificates that no peer accepts, in hexadecimal
 * @param certificateGenerations by process name, the lowest generation of its certificates that peers accept; absent means 0
 * @param processes every process; the first node of a shard is its first primary
 */
public record TopologyFile(
        String clusterId,
        SignOffPolicy signOff,
        List<String> shardWitnessGroups,
        Map<String, Long> settings,
        ProviderConfig provider,
        String secretsDirectory,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> revokedCertificates,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> certificateGenerations,
        List<ProcessConfig> processes) {

    public TopologyFile {
        signOff = Objects.requireNonNullElse(signOff, SignOffPolicy.AUTO);
        settings = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(settings, Map.of())));
        secretsDirectory = Objects.requireNonNullElse(secretsDirectory, "secrets");
        revokedCertificates = Objects.requireNonNullElse(revokedCertificates, List.of());
        certificateGenerations = Collections.unmodifiableMap(
                new TreeMap<>(Objects.requireNonNullElse(certificateGenerations, Map.of())));
    }

    /** Reads {@code path}, and throws a {@link ConfigurationException} that names the field if it is invalid. */
    public static TopologyFile read(Path path) {
        try {
            TopologyFile file = TopologyJson.parse(Files.readAllBytes(path));
            TopologyValidator.validate(file);
            return file;
        } catch (NoSuchFileException e) {
            throw new ConfigurationException("The topology file %s does not exist".formatted(path), e);
        } catch (IOException e) {
            throw new ConfigurationException("Cannot read the topology file %s: %s".formatted(path, e), e);
        } catch (ConfigurationException e) {
            throw new ConfigurationException("Invalid topology file %s: %s".formatted(path, e.getMessage()), e);
        }
    }

    /** Replaces {@code path} atomically, so that a running process never reloads a partial file. */
    public void write(Path path) {
        TopologyValidator.validate(this);
        try {
            DurableFiles.writePublicFile(path, TopologyJson.serialize(this));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the topology file " + path, e);
        }
    }

    public Topology toTopology() {
        Map<Setting, Long> overrides = new EnumMap<>(Setting.class);
        if (NachaLimits.ADAPTER_NAME.equals(provider.adapter())) {
            // An ACH entry settles on the banking day after its file.
            overrides.put(Setting.BANK_LEAD_DAYS, 1L);
        }
        settings.forEach((name, value) -> overrides.put(Setting.valueOf(name.toUpperCase(Locale.ROOT)), value));
        return new Topology(
                clusterId,
                shardWitnessGroups,
                processes.stream().map(ProcessConfig::toSpec).toList(),
                signOff == SignOffPolicy.MANUAL,
                overrides,
                provider.toSpec());
    }

    public Optional<ProcessConfig> findProcess(String name) {
        return processes.stream().filter(process -> process.name().equals(name)).findFirst();
    }

    public ProcessConfig getProcess(String name) {
        return findProcess(name)
                .orElseThrow(() -> new ConfigurationException("The topology has no process with name=" + name));
    }

    public List<ProcessConfig> getProcesses(ProcessKind kind) {
        return processes.stream().filter(process -> process.kind() == kind).toList();
    }

    /** Returns the coordinators' names in the order of their {@code zookeeper.id}, which gives them their ZooKeeper server IDs. */
    public List<String> listCoordinatorOrder() {
        return getProcesses(ProcessKind.COORDINATOR).stream()
                .sorted(Comparator.comparingInt(
                        process -> Objects.requireNonNull(process.zookeeper()).id()))
                .map(ProcessConfig::name)
                .toList();
    }

    /** Throws if a coordinator of {@code previousOrder} has another index now, and so the server ID of another member. */
    public void checkCoordinatorOrder(List<String> previousOrder) {
        List<String> order = listCoordinatorOrder();
        if (order.stream()
                .anyMatch(name -> previousOrder.contains(name) && previousOrder.indexOf(name) != order.indexOf(name))) {
            throw new ConfigurationException(
                    "the coordinators' order by zookeeper.id cannot change from %s to %s. Give a replacement the ID of its predecessor."
                            .formatted(previousOrder, order));
        }
    }

    public TopologyFile withProcesses(List<ProcessConfig> newProcesses) {
        return new TopologyFile(
                clusterId,
                signOff,
                shardWitnessGroups,
                settings,
                provider,
                secretsDirectory,
                revokedCertificates,
                certificateGenerations,
                newProcesses);
    }

    public TopologyFile withRevokedCertificate(String serialNumber) {
        List<String> serialNumbers = Stream.concat(revokedCertificates.stream(), Stream.of(serialNumber))
                .distinct()
                .toList();
        return withRevocations(serialNumbers, certificateGenerations);
    }

    /** Returns this topology with the certificates of {@code processName} below {@code generation} revoked. */
    public TopologyFile withCertificateGeneration(String processName, int generation) {
        Map<String, Integer> generations = new TreeMap<>(certificateGenerations);
        generations.merge(processName, generation, Math::max);
        return withRevocations(revokedCertificates, generations);
    }

    public int getCertificateGeneration(String processName) {
        return certificateGenerations.getOrDefault(processName, 0);
    }

    private TopologyFile withRevocations(List<String> serialNumbers, Map<String, Integer> generations) {
        return new TopologyFile(
                clusterId,
                signOff,
                shardWitnessGroups,
                settings,
                provider,
                secretsDirectory,
                serialNumbers,
                generations,
                processes);
    }

    /** Returns the serial number of {@code certificate} as an element of {@code revokedCertificates}. */
    public static String formatSerialNumber(X509Certificate certificate) {
        return certificate.getSerialNumber().toString(16);
    }

    /** Returns the secrets directory of a topology that was read from {@code topologyPath}. */
    public Path resolveSecretsDirectory(Path topologyPath) {
        return topologyPath.toAbsolutePath().resolveSibling(secretsDirectory).normalize();
    }
}
