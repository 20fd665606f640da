package dev.payoutdb.server.security;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.ZooKeeperConfig;
import dev.payoutdb.server.security.CertificateAuthority.IssuedCertificate;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Generates a deployment's secrets directory.
 *
 * <p>{@code authority/} holds the keys that issue certificates, and no process needs it. {@code clients/} holds the
 * initial API tokens and the certificate that HTTPS clients trust. {@code processes/NAME/} holds all that one process
 * needs. The transport, ZooKeeper and HTTPS have separate authorities, because ZooKeeper admits any certificate that
 * its authority signed.
 */
public final class DeploymentSecrets {
    private static final String ZOOKEEPER_PURPOSE = "zookeeper";

    private final TopologyFile file;
    private final Topology topology;
    private final Path directory;
    private final CertificateAuthority transportAuthority;
    private final CertificateAuthority zooKeeperAuthority;
    private final CertificateAuthority httpsAuthority;

    /** The initial API credentials. A token is null if its file has been removed. */
    public record Tokens(
            @Nullable String clientToken,
            @Nullable String auditorToken,
            @Nullable String operatorToken,
            @Nullable String backupToken) {
        @Override
        public String toString() {
            return "Tokens[redacted]";
        }
    }

    private DeploymentSecrets(TopologyFile file, Path directory) throws IOException, GeneralSecurityException {
        this.file = file;
        this.topology = file.toTopology();
        this.directory = directory;
        Path authorityDirectory = getAuthorityDirectory(directory);
        for (Path path : List.of(directory, authorityDirectory, directory.resolve("clients"))) {
            Directories.createPrivateDirectory(path);
        }
        transportAuthority = CertificateAuthority.open(authorityDirectory, "transport", file.clusterId());
        zooKeeperAuthority = CertificateAuthority.open(authorityDirectory, ZOOKEEPER_PURPOSE, file.clusterId());
        httpsAuthority = CertificateAuthority.open(authorityDirectory, "https", file.clusterId());
    }

    /**
     * Creates the secrets that {@code directory} lacks, and keeps those that it has.
     *
     * @param bankToken replaces the gateways' credential for the current provider; null leaves it as it is
     */
    public static Tokens generate(TopologyFile file, Path directory, @Nullable String bankToken) {
        if (bankToken != null) {
            file.provider().checkTokenFiles();
        }
        try {
            DeploymentSecrets secrets = new DeploymentSecrets(file, directory);
            secrets.recordCoordinatorOrder();
            DurableFiles.writePrivateFile(getHttpsAuthorityFile(directory), secrets.httpsAuthority.getCertificatePem());
            Tokens tokens = new Tokens(
                    secrets.ensureToken(Role.CLIENT),
                    secrets.ensureToken(Role.AUDITOR),
                    secrets.ensureToken(Role.OPERATOR),
                    secrets.ensureToken(Role.BACKUP));
            for (ProcessConfig process : file.processes()) {
                secrets.generateProcessSecrets(process, bankToken);
            }
            return tokens;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException("Cannot generate the secrets in %s: %s".formatted(directory, e), e);
        }
    }

    /**
     * Replaces the keys of {@code processName}, and keeps its credentials. ZooKeeper checks no revocation list, so for a
     * coordinator this also replaces ZooKeeper's authority and the other coordinators' ZooKeeper keys.
     */
    public static void replaceKeys(TopologyFile file, Path directory, String processName) {
        Path authorityDirectory = getAuthorityDirectory(directory);
        ProcessSecrets secrets = ProcessSecrets.locate(directory, processName);
        ProcessConfig process = file.getProcess(processName);
        boolean isCoordinator = process.kind() == ProcessKind.COORDINATOR;
        try {
            if (isCoordinator) {
                CertificateAuthority.delete(authorityDirectory, ZOOKEEPER_PURPOSE);
                for (ProcessConfig coordinator : file.getProcesses(ProcessKind.COORDINATOR)) {
                    Files.deleteIfExists(
                            ProcessSecrets.locate(directory, coordinator.name()).getZooKeeperKeyStore());
                }
            }
            // Unlike generate, this reads no token and no unrelated process, which could fail after the deletion.
            DeploymentSecrets deployment = new DeploymentSecrets(file, directory);
            Files.deleteIfExists(secrets.getHttpsCertificate());
            Files.deleteIfExists(secrets.getCertificate());
            deployment.generateProcessSecrets(process, null);
            if (isCoordinator) {
                for (ProcessConfig coordinator : file.getProcesses(ProcessKind.COORDINATOR)) {
                    deployment.generateProcessSecrets(coordinator, null);
                }
            }
            DurableFiles.writePrivateFile(
                    getHttpsAuthorityFile(directory), deployment.httpsAuthority.getCertificatePem());
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException("Cannot replace the keys in %s: %s".formatted(directory, e), e);
        }
    }

    private static Path getAuthorityDirectory(Path directory) {
        Path authorityDirectory = directory.resolve("authority");
        if (Files.exists(directory.resolve("processes")) && !Files.exists(authorityDirectory)) {
            throw new ConfigurationException(
                    "%s has processes/ but no authority/. Restore it, because the processes would not trust a new one."
                            .formatted(directory));
        }
        return authorityDirectory;
    }

    /** Returns the certificate that clients of the API and of the monitoring endpoints trust. */
    public static Path getHttpsAuthorityFile(Path directory) {
        return directory.resolve("clients").resolve("https-ca.pem");
    }

    /** An empty replacement has nothing to compare its topology with, so a changed order is refused before it is installed. */
    private void recordCoordinatorOrder() throws IOException {
        Path orderFile = directory.resolve("authority").resolve("coordinator-order");
        if (Files.exists(orderFile)) {
            try {
                file.checkCoordinatorOrder(Files.readAllLines(orderFile));
            } catch (ConfigurationException e) {
                throw new ConfigurationException(
                        "%s If no coordinator has data yet, delete %s.".formatted(e.getMessage(), orderFile), e);
            }
        }
        DurableFiles.writePrivateFile(orderFile, String.join("\n", file.listCoordinatorOrder()) + "\n");
    }

    private Path getInitialCredentialFile() {
        return directory.resolve("authority").resolve("credentials.json");
    }

    private @Nullable String ensureToken(Role role) throws IOException {
        String name = role.name().toLowerCase(Locale.ROOT);
        Path issuedTokenFile = directory.resolve("clients").resolve(name + "-token");
        if (!Files.exists(issuedTokenFile)) {
            CredentialFile credentials = new CredentialFile(getInitialCredentialFile());
            if (Files.exists(credentials.getPath())
                    && credentials.read().stream().map(Credential::name).anyMatch(name::equals)) {
                return null;
            }
            DurableFiles.writePrivateFile(issuedTokenFile, credentials.add(name, role) + "\n");
        }
        return Files.readString(issuedTokenFile).strip();
    }

    private void generateProcessSecrets(ProcessConfig process, @Nullable String bankToken)
            throws IOException, GeneralSecurityException {
        ProcessSecrets secrets = ProcessSecrets.locate(directory, process.name());
        X500Principal subject = ProcessSubject.create(topology, process.name());
        int generation = file.getCertificateGeneration(process.name());
        Directories.createPrivateDirectory(secrets.directory());
        if (!Files.exists(secrets.getCertificate())) {
            DurableFiles.writePrivateFile(secrets.getAuthorityCertificate(), transportAuthority.getCertificatePem());
            writeKeyPair(
                    transportAuthority.issue(subject, List.of(), generation),
                    secrets.getCertificate(),
                    secrets.getPrivateKey());
        }
        secrets.verify(topology, process.name());
        boolean servesHttps = process.kind() == ProcessKind.ROUTER
                || (process.monitoringAddress() != null
                        && !process.monitoringAddress().isLoopback());
        if (servesHttps && !Files.exists(secrets.getHttpsCertificate())) {
            writeKeyPair(
                    httpsAuthority.issue(subject, listHosts(process), generation),
                    secrets.getHttpsCertificate(),
                    secrets.getHttpsPrivateKey());
        }
        if (process.kind() == ProcessKind.COORDINATOR && !Files.exists(secrets.getZooKeeperKeyStore())) {
            IssuedCertificate issued = zooKeeperAuthority.issue(subject, listHosts(process), generation);
            DurableFiles.writePrivateFile(secrets.getZooKeeperTrustStore(), zooKeeperAuthority.getCertificatePem());
            DurableFiles.writePrivateFile(
                    secrets.getZooKeeperKeyStore(), issued.privateKeyPem() + issued.certificatePem());
        }
        if (process.kind() == ProcessKind.ROUTER && !Files.exists(secrets.getCredentialFile())) {
            DurableFiles.writePrivateFile(secrets.getCredentialFile(), Files.readString(findCurrentCredentialFile()));
        }
        if (process.kind() == ProcessKind.GATEWAY && bankToken != null) {
            DurableFiles.writePrivateFile(
                    secrets.getBankTokenFile(file.provider().tokenFile()), bankToken + "\n");
        }
    }

    /** Prefers an existing router's file, so that an added router does not accept a revoked credential. */
    private Path findCurrentCredentialFile() {
        return file.getProcesses(ProcessKind.ROUTER).stream()
                .map(router -> ProcessSecrets.locate(directory, router.name()).getCredentialFile())
                .filter(Files::exists)
                .findFirst()
                .orElse(getInitialCredentialFile());
    }

    /** Writes the certificate last, because its presence marks the pair as complete. */
    private static void writeKeyPair(IssuedCertificate issued, Path certificateFile, Path keyFile) throws IOException {
        DurableFiles.writePrivateFile(keyFile, issued.privateKeyPem());
        DurableFiles.writePrivateFile(certificateFile, issued.certificatePem());
    }

    private static Set<String> listHosts(ProcessConfig process) {
        List<@Nullable Address> addresses = new ArrayList<>();
        Collections.addAll(
                addresses,
                process.listenAddress(),
                process.advertisedAddress(),
                process.apiAddress(),
                process.monitoringAddress());
        ZooKeeperConfig member = process.zookeeper();
        if (member != null) {
            Collections.addAll(addresses, member.quorumAddress(), member.electionAddress(), member.clientAddress());
        }
        Set<String> hosts = new TreeSet<>(List.of("localhost", "127.0.0.1"));
        hosts.addAll(Objects.requireNonNullElse(process.certificateHosts(), List.of()));
        for (Address address : addresses) {
            if (address != null && !address.isWildcard()) {
                hosts.add(address.host());
            }
        }
        return hosts;
    }
}
