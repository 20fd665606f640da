package dev.payoutdb.server.process;

import com.google.common.hash.HashCode;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.coordinator.zookeeper.ZooKeeperStore;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches a coordinator's ZooKeeper key store and trust store, and reports the expiry of those in use. ZooKeeper reads its
 * files again for each session, so it gets copies of the accepted ones, in the data directory.
 */
final class ZooKeeperSecrets {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperSecrets.class);
    private static final String REJECTED_CODE = "zookeeper_secrets_rejected";

    private record Version(List<HashCode> checksums, Instant memberExpiry, Instant authorityExpiry) {}

    private final ProcessContext context;
    private final DataDirectory directory;
    private final Path keyStoreFile;
    private final Path trustStoreFile;
    private volatile Version loaded;

    ZooKeeperSecrets(ProcessContext context, DataDirectory directory) {
        this.context = context;
        this.directory = directory;
        keyStoreFile = context.secrets().getZooKeeperKeyStore();
        trustStoreFile = context.secrets().getZooKeeperTrustStore();
        loaded = readVersion();
        copyFiles(loaded);
        CertificateExpiry.register(context, "zookeeper", () -> loaded.memberExpiry());
        CertificateExpiry.register(context, "zookeeper_authority", () -> loaded.authorityExpiry());
    }

    /** Runs {@code restartMember} if the files have changed and are usable. That also disconnects a peer with a revoked key. */
    void reloadIfChanged(Runnable restartMember) {
        String name = context.config().name();
        Version previous = loaded;
        try {
            if (!computeChecksums().equals(previous.checksums())) {
                Version changed = readVersion();
                ZooKeeperStore.checkTlsFiles(keyStoreFile, trustStoreFile);
                copyFiles(changed);
                loaded = changed;
            }
            context.conditions().clear(REJECTED_CODE, name);
        } catch (ConfigurationException | GeneralSecurityException e) {
            context.conditions()
                    .raise(
                            REJECTED_CODE,
                            Severity.WARNING,
                            name,
                            "It keeps its previous ZooKeeper certificates, and could not restart: " + e.getMessage(),
                            "Install the process's secrets directory again, whole.");
        }
        if (!loaded.equals(previous)) {
            LOG.info(
                    "Reloading the ZooKeeper certificates in {}",
                    context.secrets().directory());
            restartMember.run();
        }
    }

    private void copyFiles(Version expected) {
        try {
            String keyStore = Files.readString(keyStoreFile);
            String trustStore = Files.readString(trustStoreFile);
            if (!computeChecksums().equals(expected.checksums())) {
                throw new IOException("They changed while they were read");
            }
            DurableFiles.writePrivateFile(directory.getZooKeeperKeyStorePath(), keyStore);
            DurableFiles.writePrivateFile(directory.getZooKeeperTrustStorePath(), trustStore);
        } catch (IOException e) {
            throw new ConfigurationException(
                    "Cannot copy %s and %s to the data directory: %s".formatted(keyStoreFile, trustStoreFile, e), e);
        }
    }

    private Version readVersion() {
        return new Version(
                computeChecksums(),
                CertificateExpiry.readExpiry(keyStoreFile),
                CertificateExpiry.readExpiry(trustStoreFile));
    }

    private List<HashCode> computeChecksums() {
        return List.of(
                TopologyReloader.computeChecksum(keyStoreFile), TopologyReloader.computeChecksum(trustStoreFile));
    }
}
