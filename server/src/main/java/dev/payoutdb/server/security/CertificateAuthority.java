package dev.payoutdb.server.security;

import com.google.common.net.InetAddresses;
import dev.payoutdb.server.config.CertificateGenerations;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A self-signed authority that issues ECDSA P-256 certificates. */
final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(825);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final List<String> ROTATION_DIRECTORY_NAMES =
            List.of(AuthorityRotation.NEXT_DIRECTORY_NAME, AuthorityRotation.PREVIOUS_DIRECTORY_NAME);

    private final X509Certificate certificate;
    private final PrivateKey privateKey;
    private final String otherCertificatesPem;

    record IssuedCertificate(String certificatePem, String privateKeyPem) {
        @Override
        public String toString() {
            return certificatePem;
        }
    }

    private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey, String otherCertificatesPem) {
        this.otherCertificatesPem = otherCertificatesPem;
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /** Reads the authority of {@code purpose} from {@code directory}, after creating it if it has no certificate. */
    static CertificateAuthority open(Path directory, String purpose, String clusterId)
            throws IOException, GeneralSecurityException {
        Path certificateFile = getCertificateFile(directory, purpose);
        Path keyFile = getKeyFile(directory, purpose);
        X500Principal subject = new X500Principal("CN=payoutdb " + purpose + " authority,O=" + clusterId);
        if (!Files.exists(certificateFile)) {
            // ZooKeeper keeps one trusted certificate for each subject, and a rotation needs two.
            X500Principal uniqueSubject =
                    new X500Principal("OU=" + Long.toHexString(RANDOM.nextLong()) + "," + subject.getName());
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(
                            uniqueSubject, uniqueSubject, keys.getPublic(), AUTHORITY_VALIDITY, 0)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            DurableFiles.writePrivateFile(keyFile, Pem.encode(keys.getPrivate()));
            DurableFiles.writePrivateFile(certificateFile, Pem.encode(sign(builder, keys.getPrivate())));
        }
        X509Certificate certificate = Pem.readCertificate(certificateFile);
        if (!certificate.getSubjectX500Principal().getName().endsWith(subject.getName())) {
            throw new ConfigurationException("%s has the subject %s, which is not that of cluster_id=%s"
                    .formatted(certificateFile, certificate.getSubjectX500Principal(), clusterId));
        }
        StringBuilder otherCertificatesPem = new StringBuilder();
        for (String name : ROTATION_DIRECTORY_NAMES) {
            Path otherFile = getCertificateFile(directory.resolve(name), purpose);
            otherCertificatesPem.append(Files.exists(otherFile) ? Files.readString(otherFile) : "");
        }
        return new CertificateAuthority(certificate, Pem.readPrivateKey(keyFile), otherCertificatesPem.toString());
    }

    /** Makes the next {@link #open} create a new authority of {@code purpose}, and ends a rotation with its trust in another. */
    static void delete(Path directory, String purpose) throws IOException {
        for (String name : ROTATION_DIRECTORY_NAMES) {
            Files.deleteIfExists(getCertificateFile(directory.resolve(name), purpose));
        }
        Files.deleteIfExists(getCertificateFile(directory, purpose));
    }

    static Path getKeyFile(Path directory, String purpose) {
        return directory.resolve(purpose + "-ca-key.pem");
    }

    static Path getCertificateFile(Path directory, String purpose) {
        return directory.resolve(purpose + "-ca.pem");
    }

    /** Returns this certificate, and during a rotation also that of the other authority. */
    String getCertificatePem() throws GeneralSecurityException {
        return Pem.encode(certificate) + otherCertificatesPem;
    }

    /** Issues a certificate for TLS clients and servers, with {@code hosts} as its alternative names. */
    IssuedCertificate issue(X500Principal subject, Collection<String> hosts, int generation)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeyPair();
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubjectX500Principal(),
                        subject,
                        keys.getPublic(),
                        CERTIFICATE_VALIDITY,
                        generation)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        if (!hosts.isEmpty()) {
            GeneralName[] names = hosts.stream()
                    .map(host -> new GeneralName(
                            InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        return new IssuedCertificate(Pem.encode(sign(builder, privateKey)), Pem.encode(keys.getPrivate()));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity, int generation)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        CertificateGenerations.createSerialNumber(generation),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }
}
