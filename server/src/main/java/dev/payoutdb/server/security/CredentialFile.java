package dev.payoutdb.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The file of API credentials. It holds the hash of each bearer token, never the token, and only its owner may access
 * it. A token has 256 random bits, so a fast hash is enough. Changes are atomic and durable.
 */
public final class CredentialFile {
    private static final int FORMAT_VERSION = 1;
    private static final int TOKEN_BYTES = 32;
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    private static final FileAttribute<Set<PosixFilePermission>> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    record Content(List<Credential> credentials, List<String> revokedTokenHashes) {}

    private final Path path;

    public CredentialFile(Path path) {
        this.path = path.toAbsolutePath();
    }

    public Path getPath() {
        return path;
    }

    /** Adds a credential, creating the file if necessary, and returns its bearer token, which is stored nowhere. */
    public String add(String name, Role role) throws IOException {
        return addToAll(List.of(this), name, role, List.of());
    }

    /** Adds one credential to each of {@code files}, and returns its bearer token. */
    public static String addToAll(List<CredentialFile> files, String name, Role role, List<String> employers)
            throws IOException {
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        String token = "pdb_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
        Credential credential = new Credential(
                name,
                role,
                Hashing.sha256().hashString(token, StandardCharsets.US_ASCII).toString(),
                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
                employers);
        for (CredentialFile file : files) {
            file.updateContent(content -> {
                List<Credential> credentials = content.credentials();
                checkArgument(
                        credentials.stream()
                                .noneMatch(existing -> existing.name().equals(name)),
                        "%s already has a credential with name=%s. Revoke it, or choose another name.",
                        file.path,
                        name);
                credentials.add(credential);
            });
        }
        return token;
    }

    /** Removes a credential, and lists its hash as revoked. A router that reads this file revokes it in the whole cluster. */
    public void revoke(String name) throws IOException {
        updateContent(content -> {
            List<Credential> matches = content.credentials().stream()
                    .filter(credential -> credential.name().equals(name))
                    .toList();
            checkArgument(!matches.isEmpty(), "%s has no credential with name=%s", path, name);
            content.credentials().removeAll(matches);
            matches.forEach(credential -> content.revokedTokenHashes().add(credential.tokenSha256()));
        });
    }

    /** Lists {@code tokenHashes}, which other routers have revoked, as revoked in this file too. */
    void addRevocations(List<String> tokenHashes) throws IOException {
        SecretFiles.checkPermissions(path);
        if (Files.isSymbolicLink(path)
                || !Files.getAttribute(path, "unix:nlink").equals(1)) {
            // Replacing it would cut this router off from later edits through the other name.
            throw new IOException(path + " is a link to a file that is managed elsewhere");
        }
        updateContent(content -> content.revokedTokenHashes()
                .addAll(tokenHashes.stream()
                        .filter(hash -> !content.revokedTokenHashes().contains(hash))
                        .toList()));
    }

    /** Reads the credentials, and throws if the file is missing, malformed or accessible to other users. */
    public List<Credential> read() throws IOException {
        return readContent().credentials();
    }

    /** Returns the hashes of the revoked tokens. Another router's revocation leaves the credential itself in the file. */
    public List<String> readRevokedTokenHashes() throws IOException {
        return readContent().revokedTokenHashes();
    }

    Content readContent() throws IOException {
        SecretFiles.checkPermissions(path);
        try {
            JsonNode root = JSON.readTree(Files.readAllBytes(path));
            checkArgument(root.path("version").asInt() == FORMAT_VERSION, "version must be %s", FORMAT_VERSION);
            List<Credential> credentials = new ArrayList<>();
            for (JsonNode entry : root.required("credentials")) {
                credentials.add(new Credential(
                        entry.required("name").asText(),
                        Role.parse(entry.required("role").asText()),
                        entry.required("token_sha256").asText(),
                        entry.required("created_at").asText(),
                        readEmployers(entry)));
            }
            List<String> revokedTokenHashes = new ArrayList<>();
            root.path("revoked_token_sha256")
                    .forEach(hash -> revokedTokenHashes.add(
                            HashCode.fromString(hash.asText()).toString()));
            return new Content(credentials, revokedTokenHashes);
        } catch (JacksonException | IllegalArgumentException e) {
            throw new IOException("%s is not a valid credential file: %s".formatted(path, e.getMessage()), e);
        }
    }

    /** A malformed list must not read as none, which may permit more. */
    private static List<String> readEmployers(JsonNode entry) {
        JsonNode employers = entry.path("employers");
        checkArgument(
                employers.isMissingNode() || (employers.isArray() && !employers.isEmpty()),
                "employers must be an array of at least 1 employer");
        return employers.valueStream().map(JsonNode::asText).toList();
    }

    /** Holds a file lock, so that a concurrent {@link #add} cannot undo a {@link #revoke}. */
    private void updateContent(Consumer<Content> change) throws IOException {
        if (Files.isSymbolicLink(path)) {
            new CredentialFile(path.toRealPath()).updateContent(change);
            return;
        }
        Path lockPath = path.resolveSibling(path.getFileName() + ".lock");
        try (FileChannel lockFile =
                FileChannel.open(lockPath, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), OWNER_ONLY)) {
            lockFile.lock();
            DurableFiles.inheritOwner(lockPath, path);
            Content content = Files.exists(path) ? readContent() : new Content(new ArrayList<>(), new ArrayList<>());
            change.accept(content);
            writeContent(content);
        }
    }

    private void writeContent(Content content) throws IOException {
        ObjectNode root = JSON.createObjectNode().put("version", FORMAT_VERSION);
        ArrayNode entries = root.putArray("credentials");
        content.revokedTokenHashes().forEach(root.putArray("revoked_token_sha256")::add);
        for (Credential credential : content.credentials()) {
            ObjectNode entry = entries.addObject()
                    .put("name", credential.name())
                    .put("role", credential.role().getLabel())
                    .put("token_sha256", credential.tokenSha256())
                    .put("created_at", credential.createdAt());
            if (!credential.employers().isEmpty()) {
                credential.employers().forEach(entry.putArray("employers")::add);
            }
        }
        DurableFiles.writePrivateFile(path, root.toPrettyString() + "\n");
    }
}
