package dev.payoutdb.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.Relay;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.security.ProcessSubject;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.KeyAgreement;

/**
 * Authenticates a relayed message from end to end, so that the gateway between a router and a node cannot forge one. Each
 * message has its source's certificate, and the two ends derive their key by ECDH. A status query needs no MAC, because a
 * gateway may send one itself. So a router's probe and its reply exchange the certificates. This class is thread-safe.
 */
final class RelayAuthenticator {
    private record Peer(ByteString encodedCertificate, X509Certificate certificate, HashFunction macFunction) {}

    private final PrivateKey privateKey;
    private final ByteString encodedCertificate;
    private final Map<String, Peer> peersByProcessName = new ConcurrentHashMap<>();

    RelayAuthenticator(PrivateKey privateKey, X509Certificate certificate) throws GeneralSecurityException {
        this.privateKey = privateKey;
        encodedCertificate = ByteString.copyFrom(certificate.getEncoded());
    }

    /** Adds the certificate and the MAC to {@code relay}, which the peer {@code source} sends. */
    Relay authenticateRelay(String source, Relay relay) {
        Relay.Builder authenticated = relay.toBuilder().setCertificate(encodedCertificate);
        Peer peer = peersByProcessName.get(Network.getProcessName(relay.getPeer()));
        if (peer != null) {
            authenticated.setMac(ByteString.copyFrom(computeMac(peer, source, relay.getPeer(), relay.getContent())));
        }
        return authenticated.build();
    }

    /** Returns whether {@code relay}, which {@code receiver} got from a gateway, is from the peer that it names. */
    boolean isAuthentic(NettyNetwork receiver, Relay relay) {
        Optional<Peer> peer = findPeer(receiver, Network.getProcessName(relay.getPeer()), relay.getCertificate());
        return peer.isPresent()
                && (MessageDigest.isEqual(
                                computeMac(peer.get(), relay.getPeer(), receiver.getPeerName(), relay.getContent()),
                                relay.getMac().toByteArray())
                        || Relays.parseContent(relay).hasStatusQuery());
    }

    /** Returns the peer with {@code encoded}, and remembers it, if that is a valid certificate of {@code processName}. */
    private Optional<Peer> findPeer(NettyNetwork receiver, String processName, ByteString encoded) {
        Peer known = peersByProcessName.get(processName);
        boolean isKnown = known != null && known.encodedCertificate().equals(encoded);
        try {
            X509Certificate certificate = known != null && isKnown
                    ? known.certificate()
                    : (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded.newInput());
            certificate.checkValidity();
            if (!certificate
                            .getSubjectX500Principal()
                            .equals(ProcessSubject.create(receiver.getTopology(), processName))
                    || receiver.isRevoked(certificate)) {
                return Optional.empty();
            }
            if (isKnown) {
                return Optional.ofNullable(known);
            }
            Peer peer = new Peer(encoded, certificate, createMacFunction(certificate));
            peersByProcessName.put(processName, peer);
            return Optional.of(peer);
        } catch (GeneralSecurityException _) {
            return Optional.empty();
        }
    }

    private HashFunction createMacFunction(X509Certificate peerCertificate) throws GeneralSecurityException {
        KeyAgreement agreement = KeyAgreement.getInstance("ECDH");
        agreement.init(privateKey);
        agreement.doPhase(peerCertificate.getPublicKey(), true);
        return Hashing.hmacSha256(Hashing.hmacSha256(agreement.generateSecret())
                .hashString("payoutdb relay", UTF_8)
                .asBytes());
    }

    /** No peer name has a line feed. */
    private static byte[] computeMac(Peer peer, String source, String destination, ByteString content) {
        return peer.macFunction()
                .newHasher()
                .putString(source + '\n' + destination + '\n', UTF_8)
                .putBytes(content.asReadOnlyByteBuffer())
                .hash()
                .asBytes();
    }
}
