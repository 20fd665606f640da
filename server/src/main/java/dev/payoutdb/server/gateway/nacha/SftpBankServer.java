package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.server.gateway.nacha.RailOptions.Name;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.sshd.client.SshClient;
import org.apache.sshd.client.auth.password.UserAuthPasswordFactory;
import org.apache.sshd.client.auth.pubkey.UserAuthPublicKeyFactory;
import org.apache.sshd.client.config.hosts.HostConfigEntryResolver;
import org.apache.sshd.client.session.ClientSession;
import org.apache.sshd.common.NamedResource;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.PublicKeyEntryResolver;
import org.apache.sshd.common.keyprovider.KeyIdentityProvider;
import org.apache.sshd.common.util.security.SecurityUtils;
import org.apache.sshd.core.CoreModuleProperties;
import org.apache.sshd.sftp.SftpModuleProperties;
import org.apache.sshd.sftp.client.SftpClient;
import org.apache.sshd.sftp.client.SftpClient.OpenMode;
import org.apache.sshd.sftp.client.SftpClientFactory;
import org.apache.sshd.sftp.client.extensions.openssh.OpenSSHPosixRenameExtension;
import org.apache.sshd.sftp.common.SftpConstants;
import org.apache.sshd.sftp.common.SftpException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches the bank over SFTP, and only with a pinned host key. */
final class SftpBankServer implements BankServer {
    private static final Logger LOG = LoggerFactory.getLogger(SftpBankServer.class);
    private static final int DEFAULT_PORT = 22;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_REPORT_COUNT = 100_000;
    private static final int MAX_DIRECTORY_DEPTH = 5;

    private final URI url;
    private final String user;
    private final String relativeStagingDirectory;
    private final String stagingDirectory;
    private final String inboundDirectory;
    private final String outboundDirectory;
    private final List<PublicKey> hostKeys;
    private final SshClient client = SshClient.setUpDefaultClient();
    private volatile @Nullable String refusedFingerprint;
    private @Nullable ClientSession session;
    private @Nullable SftpClient sftp;

    /** {@code credential} is a password, or an unencrypted private key in PEM or OpenSSH format. */
    SftpBankServer(URI url, String credential, RailOptions options) {
        checkArgument("sftp".equals(url.getScheme()), "url must be sftp://HOST[:PORT]/DIRECTORY, was %s", url);
        this.url = url;
        user = options.getText(Name.USER);
        relativeStagingDirectory = options.getText(Name.STAGING_DIRECTORY);
        stagingDirectory = resolveDirectory(options, Name.STAGING_DIRECTORY);
        inboundDirectory = resolveDirectory(options, Name.INBOUND_DIRECTORY);
        outboundDirectory = resolveDirectory(options, Name.OUTBOUND_DIRECTORY);
        checkArgument(
                !Ascii.toLowerCase(stagingDirectory).startsWith(Ascii.toLowerCase(inboundDirectory)),
                "options.staging_directory must be outside options.inbound_directory, or the bank could process an abandoned file");
        hostKeys = options.parseValue(
                Name.HOST_KEY, "public keys such as 'ssh-ed25519 AAAA...', separated by commas", _ -> {
                    checkArgument(!options.getList(Name.HOST_KEY).isEmpty());
                    return options.getList(Name.HOST_KEY).stream()
                            .map(SftpBankServer::parseHostKey)
                            .toList();
                });
        configureClient(credential);
    }

    private String resolveDirectory(RailOptions options, Name name) {
        String relativePath = options.getMatchingText(
                name, "a relative path without . or ..", text -> text.matches("[\\w-][\\w .-]*(/[\\w-][\\w .-]*)*"));
        return resolveDirectory(relativePath);
    }

    private String resolveDirectory(String relativePath) {
        String base = CharMatcher.is('/').trimTrailingFrom(url.getPath());
        return (url.getPath().isEmpty() ? "" : base + "/") + relativePath + "/";
    }

    private static PublicKey parseHostKey(String text) {
        try {
            return PublicKeyEntry.parsePublicKeyEntry(text)
                    .resolvePublicKey(null, Map.of(), PublicKeyEntryResolver.FAILING);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private void configureClient(String credential) {
        // The files in the user's .ssh directory must not redirect the connection, or add identities.
        client.setHostConfigEntryResolver(HostConfigEntryResolver.EMPTY);
        client.setKeyIdentityProvider(KeyIdentityProvider.EMPTY_KEYS_PROVIDER);
        client.setServerKeyVerifier((_, _, key) -> {
            boolean isPinned = hostKeys.stream().anyMatch(pinned -> KeyUtils.compareKeys(pinned, key));
            refusedFingerprint = isPinned ? null : KeyUtils.getFingerPrint(key);
            return isPinned;
        });
        // A server has keys of several types, and shows the first one that the client names.
        Set<String> pinnedTypes = hostKeys.stream().map(KeyUtils::getKeyType).collect(Collectors.toSet());
        client.setSignatureFactories(client.getSignatureFactories().stream()
                .sorted(Comparator.comparing(
                        factory -> !pinnedTypes.contains(KeyUtils.getCanonicalKeyType(factory.getName()))))
                .toList());
        if (credential.startsWith("-----BEGIN")) {
            client.setUserAuthFactories(List.of(UserAuthPublicKeyFactory.INSTANCE));
            client.setKeyIdentityProvider(KeyIdentityProvider.wrapKeyPairs(parsePrivateKey(credential)));
        } else {
            client.setUserAuthFactories(List.of(UserAuthPasswordFactory.INSTANCE));
            client.addPasswordIdentity(credential);
        }
        CoreModuleProperties.NIO_WORKERS.set(client, 1);
        CoreModuleProperties.IDLE_TIMEOUT.set(client, TIMEOUT);
        SftpModuleProperties.SFTP_CHANNEL_OPEN_TIMEOUT.set(client, TIMEOUT);
    }

    private static Iterable<KeyPair> parsePrivateKey(String text) {
        try {
            Iterable<KeyPair> keys = SecurityUtils.loadKeyPairIdentities(
                    null,
                    NamedResource.ofName("token_file"),
                    new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                    null);
            checkArgument(keys != null, "token_file has no private key in PEM or OpenSSH format");
            return keys;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("token_file has no unencrypted private key: " + e.getMessage(), e);
        }
    }

    private SftpClient connect() throws IOException {
        if (sftp != null && sftp.isOpen()) {
            return sftp;
        }
        disconnect();
        if (!client.isStarted()) {
            client.start();
        }
        ClientSession opened = client.connect(user, url.getHost(), url.getPort() == -1 ? DEFAULT_PORT : url.getPort())
                .verify(TIMEOUT)
                .getSession();
        session = opened;
        try {
            opened.auth().verify(TIMEOUT);
        } catch (IOException e) {
            throw refusedFingerprint == null
                    ? e
                    : new IOException(
                            "The server's host key %s is not in options.host_key".formatted(refusedFingerprint), e);
        }
        sftp = SftpClientFactory.instance().createSftpClient(opened);
        return sftp;
    }

    /** The standard rename may link and then unlink, so that two gateways could each deliver the file. */
    private OpenSSHPosixRenameExtension getAtomicRename() throws IOException {
        OpenSSHPosixRenameExtension rename = connect().getExtension(OpenSSHPosixRenameExtension.class);
        if (!rename.isSupported()) {
            throw new IOException(
                    "The server lacks the extension posix-rename@openssh.com, without which a file could be delivered twice");
        }
        return rename;
    }

    @Override
    public void checkConnection() throws IOException {
        getAtomicRename();
        for (String directory : List.of(stagingDirectory, inboundDirectory)) {
            if (!exists(directory)) {
                throw new IOException("The server has no directory " + directory);
            }
        }
        if (Path.of(connect().canonicalPath(stagingDirectory))
                .startsWith(connect().canonicalPath(inboundDirectory))) {
            throw new IOException("The server's staging directory is a link into its inbound directory");
        }
    }

    private boolean exists(String path) throws IOException {
        return findAttributes(path).isPresent();
    }

    private Optional<SftpClient.Attributes> findAttributes(String path) throws IOException {
        try {
            return Optional.of(connect().stat(path));
        } catch (SftpException e) {
            if (e.getStatus() == SftpConstants.SSH_FX_NO_SUCH_FILE) {
                return Optional.empty();
            }
            throw e;
        }
    }

    @Override
    public RailFile.Builder setStagingLocation(RailFile.Builder file) {
        return file.setServer(user + " at " + url).setStagingDirectory(relativeStagingDirectory);
    }

    private String getStagedPath(RailFile file) {
        return (file.getStagingDirectory().isEmpty() ? stagingDirectory : resolveDirectory(file.getStagingDirectory()))
                + file.getName();
    }

    @Override
    public void stageFile(String name, ByteSource content) throws IOException {
        try (OutputStream output =
                connect().write(stagingDirectory + name, OpenMode.Write, OpenMode.Create, OpenMode.Exclusive)) {
            content.copyTo(output);
        }
        long stagedBytes = connect().stat(stagingDirectory + name).getSize();
        if (stagedBytes != content.size()) {
            throw new IOException(
                    "The server has %d of the %d bytes of %s".formatted(stagedBytes, content.size(), name));
        }
    }

    @Override
    public boolean releaseFile(RailFile file) throws IOException {
        checkConnection();
        String source = getStagedPath(file);
        String target = inboundDirectory + file.getName();
        if (isVisibleFile(target) && exists(source)) {
            throw new UncertainReleaseException("the staging and the inbound directory both have it");
        }
        try {
            getAtomicRename().posixRename(source, target);
            return true;
        } catch (SftpException e) {
            try {
                if (!exists(source)) {
                    return false;
                }
                if (!wasRefusedBeforeCopying(e, source, target)) {
                    throw new UncertainReleaseException("the server has answered its rename with " + e);
                }
            } catch (UncertainReleaseException uncertain) {
                throw uncertain;
            } catch (IOException other) {
                throw new UncertainReleaseException(
                        "the server has answered its rename with %s, and then failed with %s".formatted(e, other));
            }
            throw e;
        }
    }

    /** A bank may hide the content of its inbound directory. */
    private boolean isVisibleFile(String path) throws IOException {
        try {
            return connect().stat(path).isRegularFile();
        } catch (SftpException _) {
            return false;
        }
    }

    /** The bank may collect a copy at once, so its absence proves nothing. A directory in its place does, and so does a denial that is not one of the deletion. */
    private boolean wasRefusedBeforeCopying(SftpException refusal, String source, String target) throws IOException {
        if (refusal.getStatus() != SftpConstants.SSH_FX_PERMISSION_DENIED) {
            return findAttributes(target)
                    .filter(SftpClient.Attributes::isDirectory)
                    .isPresent();
        }
        if (isVisibleFile(target)) {
            return false;
        }
        String probe = source + "." + UUID.randomUUID() + ".probe";
        try {
            connect()
                    .write(probe, OpenMode.Write, OpenMode.Create, OpenMode.Exclusive)
                    .close();
            connect().remove(probe);
            return true;
        } catch (SftpException _) {
            return false;
        }
    }

    @Override
    public boolean hasStagedFile(RailFile file) throws IOException {
        return exists(getStagedPath(file));
    }

    @Override
    public void deleteStagedFile(RailFile file) throws IOException {
        if (hasStagedFile(file)) {
            connect().remove(getStagedPath(file));
        }
    }

    @Override
    public List<Report> listReports() throws IOException {
        List<Report> reports = new ArrayList<>();
        listDirectory("", reports, new HashSet<>());
        return reports;
    }

    /** {@code skippedPaths} are the canonical paths of the directories that a link must not lead into again. */
    private void listDirectory(String prefix, List<Report> reports, Set<String> skippedPaths) throws IOException {
        List<String> subdirectories = new ArrayList<>();
        try {
            for (SftpClient.DirEntry entry : connect().readDir(outboundDirectory + prefix)) {
                if (entry.getFilename().equals(".") || entry.getFilename().equals("..")) {
                    continue;
                }
                String name = prefix + entry.getFilename();
                SftpClient.Attributes attributes = followLink(name, entry.getAttributes());
                if (attributes.isDirectory()) {
                    subdirectories.add(name + "/");
                } else {
                    reports.add(new Report(
                            name,
                            attributes.getSize(),
                            attributes.getModifyTime() == null
                                    ? 0
                                    : attributes.getModifyTime().toMillis()));
                }
                if (reports.size() > MAX_REPORT_COUNT) {
                    throw new IOException(
                            "The directory %s has more than %d files".formatted(outboundDirectory, MAX_REPORT_COUNT));
                }
            }
        } catch (UncheckedIOException e) {
            if (prefix.isEmpty() || !(e.getCause() instanceof SftpException)) {
                throw new IOException("Cannot list %s%s: %s".formatted(outboundDirectory, prefix, e.getMessage()), e);
            }
            reports.add(new Report(prefix, 0, 0));
        }
        if (!subdirectories.isEmpty() && skippedPaths.isEmpty()) {
            for (String directory : List.of(outboundDirectory, stagingDirectory, inboundDirectory)) {
                skippedPaths.add(connect().canonicalPath(directory));
            }
        }
        for (String subdirectory : subdirectories) {
            if (CharMatcher.is('/').countIn(subdirectory) > MAX_DIRECTORY_DEPTH) {
                reports.add(new Report(subdirectory, 0, 0));
            } else if (skippedPaths.add(connect().canonicalPath(outboundDirectory + subdirectory))) {
                listDirectory(subdirectory, reports, skippedPaths);
            }
        }
    }

    /** Returns the attributes of a link's target, or its own if the server cannot follow it. */
    private SftpClient.Attributes followLink(String name, SftpClient.Attributes attributes) throws IOException {
        try {
            return attributes.isSymbolicLink() ? connect().stat(outboundDirectory + name) : attributes;
        } catch (SftpException _) {
            return attributes;
        }
    }

    @Override
    public byte[] readReport(Report report) throws IOException {
        if (report.name().endsWith("/")) {
            throw new IOException("it is a directory that cannot be listed, or is more than %d levels deep"
                    .formatted(MAX_DIRECTORY_DEPTH));
        }
        if (report.sizeBytes() <= MAX_REPORT_BYTES) {
            try (InputStream input = connect().read(outboundDirectory + report.name())) {
                byte[] content = input.readNBytes(MAX_REPORT_BYTES + 1);
                if (content.length <= MAX_REPORT_BYTES) {
                    return content;
                }
            }
        }
        throw new IOException("it has more than %d bytes".formatted(MAX_REPORT_BYTES));
    }

    @Override
    public void disconnect() {
        if (session != null) {
            LOG.debug("Closing the connection to url={}", url);
            session.close(true);
        }
        session = null;
        sftp = null;
    }

    @Override
    public void close() {
        disconnect();
        client.stop();
    }
}
