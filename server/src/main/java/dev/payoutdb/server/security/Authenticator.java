package dev.payoutdb.server.security;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks bearer tokens against the latest content of a {@link CredentialFile}. Thread-safe. */
public final class Authenticator {
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
    private static final String SCHEME = "Bearer ";

    private final CredentialFile file;
    private volatile Map<HashCode, Credential> credentialsByHash;
    private volatile List<String> fileRevocations = List.of();
    private volatile Set<HashCode> clusterRevocations = Set.of();
    private volatile boolean awaitsClusterRevocations;
    private FileVersion loadedVersion;
    private volatile @Nullable String failure;

    /** Changes with every edit. Reading it needs no file descriptor, so it works while they are exhausted. */
    private record FileVersion(
            @Nullable Object fileKey, FileTime modifiedAt, long byteCount, Set<PosixFilePermission> permissions) {
        static FileVersion read(CredentialFile file) throws IOException {
            PosixFileAttributes attributes = Files.readAttributes(file.getPath(), PosixFileAttributes.class);
            return new FileVersion(
                    attributes.fileKey(), attributes.lastModifiedTime(), attributes.size(), attributes.permissions());
        }
    }

    public Authenticator(CredentialFile file) throws IOException {
        this.file = file;
        this.loadedVersion = FileVersion.read(file);
        this.credentialsByHash = readCredentials(file);
    }

    /** Rereads the file. While it is changed and unreadable no token is accepted, because the edit may revoke any. */
    public synchronized void reload() {
        try {
            FileVersion version = FileVersion.read(file);
            Map<HashCode, Credential> credentials = readCredentials(file);
            if (!credentials.equals(credentialsByHash)) {
                LOG.info("Reloaded {}: credentialCount={}", file.getPath(), credentials.size());
                credentialsByHash = credentials;
            }
            loadedVersion = version;
            failure = null;
        } catch (IOException e) {
            if (!isFileUnchanged() && !e.toString().equals(failure)) {
                failure = e.toString();
                credentialsByHash = Map.of();
                LOG.error("Refusing every token until the credential file is readable: {}", failure);
            }
        }
    }

    private boolean isFileUnchanged() {
        try {
            return FileVersion.read(file).equals(loadedVersion);
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns why no token can be checked now. */
    public Optional<String> findFailure() {
        return awaitsClusterRevocations
                ? Optional.of("It has not yet read the revoked tokens, which needs two running coordinators.")
                : Optional.ofNullable(failure);
    }

    public boolean awaitsClusterRevocations() {
        return awaitsClusterRevocations;
    }

    /** Returns the token hashes that the file lists as revoked. */
    public List<String> getFileRevocations() {
        return fileRevocations;
    }

    /** Refuses these tokens whatever the file says, and every token until the list {@code isCurrent}. */
    public void setClusterRevocations(List<String> tokenHashes, boolean isCurrent) {
        clusterRevocations = tokenHashes.stream().map(HashCode::fromString).collect(Collectors.toSet());
        awaitsClusterRevocations = !isCurrent;
    }

    /** Returns the hashes of all tokens that this router knows to be revoked, sorted. */
    public List<String> listRevocations() {
        return Stream.concat(
                        fileRevocations.stream(), clusterRevocations.stream().map(HashCode::toString))
                .distinct()
                .sorted()
                .toList();
    }

    /** Writes {@code tokenHashes} to the credential file, so that they outlive the coordinators' data. It blocks. */
    public void storeRevocations(List<String> tokenHashes) {
        try {
            file.addRevocations(tokenHashes);
        } catch (IOException | UncheckedIOException e) {
            LOG.info(
                    "Only the coordinators and backups keep other routers' revocations, because {} is not writable: {}",
                    file.getPath(),
                    e.toString());
        }
    }

    public int getCredentialCount() {
        return credentialsByHash.size();
    }

    /** Returns the credential of an Authorization header. Only hashes are compared, so timing reveals no token. */
    public @Nullable Credential authenticate(@Nullable String authorization, MessageDigest sha256) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return null;
        }
        byte[] header = authorization.getBytes(StandardCharsets.ISO_8859_1);
        sha256.update(header, SCHEME.length(), header.length - SCHEME.length());
        HashCode hash = HashCode.fromBytes(sha256.digest());
        return awaitsClusterRevocations || clusterRevocations.contains(hash) ? null : credentialsByHash.get(hash);
    }

    private Map<HashCode, Credential> readCredentials(CredentialFile file) throws IOException {
        Map<HashCode, Credential> credentials = new HashMap<>();
        CredentialFile.Content content = file.readContent();
        fileRevocations = content.revokedTokenHashes();
        for (Credential credential : content.credentials()) {
            credentials.put(HashCode.fromString(credential.tokenSha256()), credential);
        }
        return credentials;
    }
}
