package dev.payoutdb.server.config;

import dev.payoutdb.core.topology.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The current topology of a running process. Any thread may read it. */
public final class TopologySource {
    private final HostResolver resolver = new HostResolver(InetAddress::getByName);
    private volatile Version current;

    private record Version(
            TopologyFile file,
            Topology topology,
            Map<String, Address> dialAddresses,
            Set<BigInteger> revokedSerialNumbers) {
        static Version create(TopologyFile file) {
            Map<String, Address> addresses = new HashMap<>();
            file.processes()
                    .forEach(process ->
                            process.findDialAddress().ifPresent(address -> addresses.put(process.name(), address)));
            return new Version(
                    file,
                    file.toTopology(),
                    addresses,
                    file.revokedCertificates().stream()
                            .map(serialNumber -> new BigInteger(serialNumber, 16))
                            .collect(Collectors.toSet()));
        }
    }

    public TopologySource(TopologyFile file) {
        current = Version.create(file);
    }

    public TopologyFile getFile() {
        return current.file();
    }

    public Topology getTopology() {
        return current.topology();
    }

    public Optional<Address> findDialAddress(String processName) {
        return Optional.ofNullable(current.dialAddresses().get(processName));
    }

    public HostResolver getResolver() {
        return resolver;
    }

    /** Starts the lookups of the peers' host names that are new, old or failing. */
    public void refreshHosts() {
        resolver.refreshHosts(current.dialAddresses().values());
    }

    public boolean isRevoked(X509Certificate certificate) {
        Version version = current;
        return version.revokedSerialNumbers().contains(certificate.getSerialNumber())
                || CertificateGenerations.isSuperseded(
                        certificate, version.file().certificateGenerations());
    }

    /** Adopts {@code next}, or throws a {@link ConfigurationException} if a running process cannot. */
    public synchronized void update(TopologyFile next) {
        TopologyFile previous = current.file();
        checkUnchanged("cluster_id", previous.clusterId(), next.clusterId());
        checkUnchanged(
                "the shard count",
                previous.shardWitnessGroups().size(),
                next.shardWitnessGroups().size());
        checkUnchanged("shard_witness_groups", previous.shardWitnessGroups(), next.shardWitnessGroups());
        next.checkCoordinatorOrder(previous.listCoordinatorOrder());
        for (ProcessConfig process : previous.processes()) {
            String field = "processes[" + process.name() + "]";
            ProcessConfig successor = next.findProcess(process.name()).orElse(process);
            checkUnchanged(field + ".kind", process.kind(), successor.kind());
            checkUnchanged(field + ".shard", process.shard(), successor.shard());
            checkUnchanged(field + ".witness_group", process.witnessGroup(), successor.witnessGroup());
        }
        current = Version.create(next);
    }

    /** Adopts only the revocations in the rejected topology file at {@code path}. */
    public synchronized void addRevocations(Path path) {
        try {
            current = Version.create(TopologyJson.addRevocations(current.file(), Files.readAllBytes(path)));
        } catch (IOException _) {
            // The file is unreadable or not JSON, which its rejection has reported.
        }
    }

    private static void checkUnchanged(String field, @Nullable Object previous, @Nullable Object next) {
        if (!Objects.equals(previous, next)) {
            throw new ConfigurationException("%s cannot change from %s to %s".formatted(field, previous, next));
        }
    }
}
