package dev.payoutdb.server.security;

import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProviderConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** The files in one process's secrets directory. Certificates and keys are PEM, and keys are PKCS#8. */
public record ProcessSecrets(Path directory) {
    public static ProcessSecrets locate(Path secretsDirectory, String processName) {
        return new ProcessSecrets(secretsDirectory.resolve("processes").resolve(processName));
    }

    public Path getAuthorityCertificate() {
        return directory.resolve("transport-ca.pem");
    }

    public Path getCertificate() {
        return directory.resolve("transport-certificate.pem");
    }

    public Path getPrivateKey() {
        return directory.resolve("transport-key.pem");
    }

    /** Returns the certificate of the API and of the monitoring endpoint, where they are not bound to loopback. */
    public Path getHttpsCertificate() {
        return directory.resolve("https-certificate.pem");
    }

    public Path getHttpsPrivateKey() {
        return directory.resolve("https-key.pem");
    }

    /** Returns a coordinator's key and certificate, in one file. */
    public Path getZooKeeperKeyStore() {
        return directory.resolve("zookeeper-keystore.pem");
    }

    public Path getZooKeeperTrustStore() {
        return directory.resolve("zookeeper-ca.pem");
    }

    /** Returns a router's API credentials. */
    public Path getCredentialFile() {
        return directory.resolve("credentials.json");
    }

    /** Returns the file of the bank credential, which only gateways have. */
    public Path getBankTokenFile() {
        return directory.resolve(ProviderConfig.DEFAULT_TOKEN_FILE);
    }

    /** Returns the file that a provider's {@code token_file} names, or the default file if that is null. */
    public Path getBankTokenFile(@Nullable String fileName) {
        return fileName == null ? getBankTokenFile() : directory.resolve(fileName);
    }

    /** Reads a file that the topology's provider section names, or returns an empty string if {@code fileName} is null. */
    public String readProviderFile(@Nullable String fileName, boolean isSecret) {
        if (fileName == null) {
            return "";
        }
        Path file = directory.resolve(fileName);
        try {
            return isSecret ? readSecret(file) : readText(file);
        } catch (IOException e) {
            throw new ConfigurationException("provider: Cannot read %s: %s".formatted(fileName, e), e);
        }
    }

    private static String readSecret(Path file) throws IOException {
        SecretFiles.checkPermissions(file);
        return readText(file);
    }

    private static String readText(Path file) throws IOException {
        String text = Files.readString(file).strip();
        if (text.isEmpty()) {
            throw new IOException(file + " is empty");
        }
        return text;
    }

    /** Reads the credential in {@code fileName}, or in the default file if that is null. */
    public String readBankToken(@Nullable String fileName) {
        try {
            return readSecret(getBankTokenFile(fileName));
        } catch (IOException e) {
            throw new ConfigurationException(
                    "Cannot read the bank credential: %s. Copy that file from another gateway. 'payoutdb init --bank-token-file FILE' writes only the current provider's credential."
                            .formatted(e),
                    e);
        }
    }

    public X509Certificate readCertificate() {
        try {
            return Pem.readCertificate(getCertificate());
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException("Cannot read the certificate %s: %s".formatted(getCertificate(), e), e);
        }
    }

    /** Checks that the secrets are private, and that the certificate is valid for {@code processName}. */
    public X509Certificate verify(Topology topology, String processName) {
        if (!Files.isRegularFile(getCertificate())) {
            throw new ConfigurationException("%s does not exist. Run 'payoutdb init', and copy the secrets of %s there."
                    .formatted(getCertificate(), processName));
        }
        try {
            for (Path file : List.of(
                    getPrivateKey(),
                    getHttpsPrivateKey(),
                    getZooKeeperKeyStore(),
                    getCredentialFile(),
                    getBankTokenFile())) {
                if (Files.exists(file)) {
                    SecretFiles.checkPermissions(file);
                }
            }
            for (Path path : List.of(
                    directory,
                    getAuthorityCertificate(),
                    getCertificate(),
                    getHttpsCertificate(),
                    getZooKeeperTrustStore())) {
                if (Files.exists(path)) {
                    SecretFiles.checkWriteAccess(path);
                }
            }
            X509Certificate certificate = readCertificate();
            certificate.checkValidity();
            X500Principal expected = ProcessSubject.create(topology, processName);
            if (!certificate.getSubjectX500Principal().equals(expected)) {
                throw new ConfigurationException("%s has the subject %s, but the topology requires %s"
                        .formatted(getCertificate(), certificate.getSubjectX500Principal(), expected));
            }
            return certificate;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException(
                    "Cannot use the certificate %s or its secrets: %s".formatted(getCertificate(), e), e);
        }
    }
}
