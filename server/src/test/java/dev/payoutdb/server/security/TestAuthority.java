package dev.payoutdb.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/** Gives tests in other packages the key material that a coordinator would get. */
public final class TestAuthority {
    private TestAuthority() {}

    /** Creates an authority in {@code directory}, and writes {@code key-store.pem} and {@code trust-store.pem} there. */
    public static void writeStores(Path directory) throws IOException, GeneralSecurityException {
        Files.createDirectories(directory);
        CertificateAuthority authority = CertificateAuthority.open(directory, "zookeeper", "test");
        CertificateAuthority.IssuedCertificate issued =
                authority.issue(new X500Principal("CN=coordinator"), List.of("127.0.0.1"), 0);
        Files.writeString(directory.resolve("key-store.pem"), issued.privateKeyPem() + issued.certificatePem());
        Files.writeString(directory.resolve("trust-store.pem"), authority.getCertificatePem());
    }
}
