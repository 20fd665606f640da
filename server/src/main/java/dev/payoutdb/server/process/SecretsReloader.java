package dev.payoutdb.server.process;

import com.google.common.hash.HashCode;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.transport.TlsIdentity;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changed transport certificates without a restart, and reports the changed secrets that need one. */
final class SecretsReloader {
    private static final Logger LOG = LoggerFactory.getLogger(SecretsReloader.class);

    private final String processName;
    private final ProcessSecrets secrets;
    private final TopologySource topologySource;
    private final TlsIdentity identity;
    private final Conditions conditions;
    /** The files that only a start reads. */
    private final Map<Path, HashCode> startChecksums = new TreeMap<>();

    private List<HashCode> transportChecksums;

    SecretsReloader(
            ProcessConfig process,
            ProcessSecrets secrets,
            TopologySource topologySource,
            TlsIdentity identity,
            Conditions conditions) {
        this.processName = process.name();
        this.secrets = secrets;
        this.topologySource = topologySource;
        this.identity = identity;
        this.conditions = conditions;
        transportChecksums = computeTransportChecksums();
        if (Stream.of(process.apiAddress(), process.monitoringAddress())
                .anyMatch(address -> address != null && !address.isLoopback())) {
            startChecksums.put(
                    secrets.getHttpsCertificate(), TopologyReloader.computeChecksum(secrets.getHttpsCertificate()));
        }
    }

    void reloadIfChanged() {
        reloadIdentity();
        List<String> changedNames = startChecksums.entrySet().stream()
                .filter(entry ->
                        !TopologyReloader.computeChecksum(entry.getKey()).equals(entry.getValue()))
                .map(entry -> String.valueOf(entry.getKey().getFileName()))
                .toList();
        if (changedNames.isEmpty()) {
            conditions.clear("secrets_restart_pending", processName);
        } else {
            conditions.raise(
                    "secrets_restart_pending",
                    Severity.WARNING,
                    processName,
                    "Its secrets %s have changed, which applies only at a restart.".formatted(changedNames),
                    "Restart the named processes, one at a time.");
        }
    }

    private void reloadIdentity() {
        List<HashCode> checksums = computeTransportChecksums();
        try {
            if (!checksums.equals(transportChecksums)) {
                if (topologySource.isRevoked(secrets.verify(topologySource.getTopology(), processName))) {
                    throw new ConfigurationException(secrets.getCertificate()
                            + " is in revoked_certificates, or below certificate_generations.");
                }
                identity.reload();
                transportChecksums = checksums;
                LOG.info("Reloaded the transport certificates in {}", secrets.directory());
            }
            conditions.clear("secrets_rejected", processName);
        } catch (ConfigurationException e) {
            LOG.warn("Kept the previous transport certificates: {}", e.getMessage());
            conditions.raise(
                    "secrets_rejected",
                    Severity.WARNING,
                    processName,
                    "It keeps its previous transport certificates, and could not restart: " + e.getMessage(),
                    "Install the process's secrets directory again, whole.");
        }
    }

    private List<HashCode> computeTransportChecksums() {
        return Stream.of(secrets.getAuthorityCertificate(), secrets.getCertificate(), secrets.getPrivateKey())
                .map(TopologyReloader::computeChecksum)
                .toList();
    }
}
