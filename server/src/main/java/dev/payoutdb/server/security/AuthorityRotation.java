package dev.payoutdb.server.security;

import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * Replaces a certificate authority in a secrets directory. Processes of any two consecutive steps trust each other, so the
 * cluster keeps running if each step reaches every machine before the next begins. An interrupted step can be repeated.
 */
public final class AuthorityRotation {
    static final String NEXT_DIRECTORY_NAME = "next";
    static final String PREVIOUS_DIRECTORY_NAME = "previous";

    public enum Purpose {
        TRANSPORT,
        ZOOKEEPER,
        HTTPS
    }

    public enum Step {
        /** Creates the new authority, and makes everyone trust both. */
        TRUST,
        /** Issues every certificate again, from the new authority. */
        ISSUE,
        /** Ends the trust in the old authority. */
        RETIRE
    }

    private final TopologyFile topology;
    private final Path directory;
    private final Purpose purpose;
    private final String purposeName;
    private final Path current;
    private final Path next;
    private final Path previousCertificate;

    public AuthorityRotation(TopologyFile topology, Path secretsDirectory, Purpose purpose) {
        this.topology = topology;
        this.directory = secretsDirectory;
        this.purpose = purpose;
        purposeName = purpose.name().toLowerCase(Locale.ROOT);
        current = secretsDirectory.resolve("authority");
        next = current.resolve(NEXT_DIRECTORY_NAME);
        previousCertificate =
                CertificateAuthority.getCertificateFile(current.resolve(PREVIOUS_DIRECTORY_NAME), purposeName);
    }

    public void runStep(Step step) {
        if (!Files.exists(getCertificateFile(current))) {
            throw new ConfigurationException(
                    getCertificateFile(current) + " does not exist. Run this where 'payoutdb init' ran.");
        }
        Step expected = Files.exists(getCertificateFile(next))
                ? Step.ISSUE
                : Files.exists(previousCertificate) ? Step.RETIRE : Step.TRUST;
        boolean isRepetition =
                (step == Step.TRUST && expected == Step.ISSUE) || (step == Step.RETIRE && expected == Step.TRUST);
        if (step != expected && !isRepetition) {
            throw new ConfigurationException("The next step for the %s authority is '%s'."
                    .formatted(purposeName, expected.name().toLowerCase(Locale.ROOT)));
        }
        try {
            switch (step) {
                case TRUST -> {
                    Directories.createPrivateDirectory(next);
                    CertificateAuthority _ = CertificateAuthority.open(next, purposeName, topology.clusterId());
                }
                case ISSUE -> issueCertificates();
                case RETIRE -> Files.deleteIfExists(previousCertificate);
            }
            String trustedPem = CertificateAuthority.open(current, purposeName, topology.clusterId())
                    .getCertificatePem();
            for (Path file : listTrustFiles()) {
                DurableFiles.writePrivateFile(file, trustedPem);
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException("Cannot rotate the authority in %s: %s".formatted(directory, e), e);
        }
    }

    private void issueCertificates() throws IOException {
        if (!Files.exists(previousCertificate)) {
            Directories.createPrivateDirectory(current.resolve(PREVIOUS_DIRECTORY_NAME));
            copyFile(getCertificateFile(current), previousCertificate);
        }
        copyFile(
                CertificateAuthority.getKeyFile(next, purposeName),
                CertificateAuthority.getKeyFile(current, purposeName));
        copyFile(getCertificateFile(next), getCertificateFile(current));
        for (Path file : listProcessFiles(
                switch (purpose) {
                    case TRANSPORT -> ProcessSecrets::getCertificate;
                    case ZOOKEEPER -> ProcessSecrets::getZooKeeperKeyStore;
                    case HTTPS -> ProcessSecrets::getHttpsCertificate;
                })) {
            Files.delete(file);
        }
        DeploymentSecrets.generate(topology, directory, null);
        Files.delete(getCertificateFile(next));
        Files.delete(CertificateAuthority.getKeyFile(next, purposeName));
    }

    private List<Path> listTrustFiles() {
        return switch (purpose) {
            case TRANSPORT -> listProcessFiles(ProcessSecrets::getAuthorityCertificate);
            case ZOOKEEPER -> listProcessFiles(ProcessSecrets::getZooKeeperTrustStore);
            case HTTPS -> List.of(DeploymentSecrets.getHttpsAuthorityFile(directory));
        };
    }

    private List<Path> listProcessFiles(Function<ProcessSecrets, Path> selector) {
        return topology.processes().stream()
                .map(process -> selector.apply(ProcessSecrets.locate(directory, process.name())))
                .filter(Files::exists)
                .toList();
    }

    private Path getCertificateFile(Path authorityDirectory) {
        return CertificateAuthority.getCertificateFile(authorityDirectory, purposeName);
    }

    private static void copyFile(Path source, Path target) throws IOException {
        DurableFiles.writePrivateFile(target, Files.readString(source));
    }
}
