package dev.payoutdb.server.transport;

import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.security.Pem;
import dev.payoutdb.server.security.ProcessSecrets;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A process's certificate and trusted authorities, for mutual TLS 1.3. All its event loops share one. */
public final class TlsIdentity {
    private static final String PROTOCOL = "TLSv1.3";

    /** {@code verdicts} remembers for each peer's certificate whether one of {@code authorities} signed it. */
    private record Contexts(
            SslContext client,
            SslContext server,
            X509Certificate certificate,
            List<X509Certificate> authorities,
            Map<X509Certificate, Boolean> verdicts,
            RelayAuthenticator relayAuthenticator) {}

    private final ProcessSecrets secrets;
    private volatile Contexts contexts;

    public TlsIdentity(ProcessSecrets secrets) {
        this.secrets = secrets;
        contexts = loadContexts(secrets);
    }

    /** Reads the files again, for later handshakes. If they are unusable, it throws and changes nothing. */
    public void reload() {
        contexts = loadContexts(secrets);
    }

    public Instant getCertificateExpiry() {
        return contexts.certificate().getNotAfter().toInstant();
    }

    public Instant getAuthorityExpiry() {
        return contexts.authorities().stream()
                .map(authority -> authority.getNotAfter().toInstant())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    RelayAuthenticator getRelayAuthenticator() {
        return contexts.relayAuthenticator();
    }

    /** Returns whether the authority of a certificate that passed a handshake is still trusted. */
    boolean isStillTrusted(X509Certificate certificate) {
        Contexts current = contexts;
        return current.verdicts().computeIfAbsent(certificate, _ -> isSignedByAny(certificate, current.authorities()));
    }

    private static boolean isSignedByAny(X509Certificate certificate, List<X509Certificate> authorities) {
        return authorities.stream().anyMatch(authority -> {
            try {
                certificate.verify(authority.getPublicKey());
                return true;
            } catch (GeneralSecurityException _) {
                return false;
            }
        });
    }

    /** The files are copied one by one, so a reload can find a new key beside an old certificate. */
    private static void checkKeyPair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new GeneralSecurityException("transport-key.pem is not the key of transport-certificate.pem");
        }
    }

    /** Uses BoringSSL where its native library loads, and otherwise the JDK. See journal/transport.md. */
    private static Contexts loadContexts(ProcessSecrets secrets) {
        SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
        try {
            List<X509Certificate> authorities = Pem.readCertificates(secrets.getAuthorityCertificate());
            X509Certificate certificate = Pem.readCertificate(secrets.getCertificate());
            PrivateKey key = Pem.readPrivateKey(secrets.getPrivateKey());
            checkKeyPair(key, certificate);
            SslContext clientContext = SslContextBuilder.forClient()
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .keyManager(key, certificate)
                    .trustManager(authorities)
                    // A certificate names a process, not a host. Connection compares that name after the handshake.
                    .endpointIdentificationAlgorithm(null)
                    .build();
            SslContext serverContext = SslContextBuilder.forServer(key, certificate)
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .trustManager(authorities)
                    .clientAuth(ClientAuth.REQUIRE)
                    .build();
            return new Contexts(
                    clientContext,
                    serverContext,
                    certificate,
                    authorities,
                    new ConcurrentHashMap<>(),
                    new RelayAuthenticator(key, certificate));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigurationException(
                    "Cannot load the TLS files in %s: %s".formatted(secrets.directory(), e), e);
        }
    }

    SslHandler createHandler(ByteBufAllocator allocator, boolean isClient) {
        SslHandler handler = (isClient ? contexts.client() : contexts.server()).newHandler(allocator);
        // Connection enforces the timeout, in ticks, so that a pause of this process does not count.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    static X509Certificate getPeerCertificate(SslHandler handler) throws SSLPeerUnverifiedException {
        return (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    }
}
