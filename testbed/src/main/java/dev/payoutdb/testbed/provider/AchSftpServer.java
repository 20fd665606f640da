package dev.payoutdb.testbed.provider;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.CopyOption;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.file.virtualfs.VirtualFileSystemFactory;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.keyprovider.SimpleGeneratorHostKeyProvider;
import org.apache.sshd.server.session.ServerSession;
import org.apache.sshd.sftp.server.SftpEventListener;
import org.apache.sshd.sftp.server.SftpSubsystemFactory;
import org.jspecify.annotations.Nullable;

/** The simulated bank's SFTP server. The settings for lost requests and replies end the session before or after a rename. */
final class AchSftpServer implements AutoCloseable {
    private final SshServer server = SshServer.setUpDefaultServer();

    AchSftpServer(Path rootDirectory, Path hostKeyFile, URI url, String password, SettingsFile settingsFile)
            throws IOException {
        SftpSubsystemFactory sftp = new SftpSubsystemFactory();
        sftp.addSftpEventListener(new SftpEventListener() {
            @Override
            public void moving(ServerSession session, Path source, Path target, Collection<CopyOption> options)
                    throws IOException {
                if (ProviderApi.drawEvent(settingsFile.getSettings().lostRequestProbability())) {
                    session.close(true);
                    throw new IOException("Simulated loss of a rename");
                }
            }

            @Override
            public void moved(
                    ServerSession session,
                    Path source,
                    Path target,
                    Collection<CopyOption> options,
                    @Nullable Throwable error) {
                if (ProviderApi.drawEvent(settingsFile.getSettings().lostReplyProbability())) {
                    session.close(true);
                }
            }
        });
        server.setHost(url.getHost());
        server.setPort(url.getPort());
        server.setKeyPairProvider(new SimpleGeneratorHostKeyProvider(hostKeyFile));
        server.setPasswordAuthenticator((user, actual, _) -> user.equals(AchBank.USER)
                && MessageDigest.isEqual(
                        password.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8)));
        server.setFileSystemFactory(new VirtualFileSystemFactory(rootDirectory));
        server.setSubsystemFactories(List.of(sftp));
        server.start();
    }

    /** Returns the public key of {@code hostKeyFile} in OpenSSH's form. It creates the file if that is missing. */
    static String readHostKey(Path hostKeyFile) {
        return PublicKeyEntry.toString(new SimpleGeneratorHostKeyProvider(hostKeyFile)
                .loadKeys(null)
                .getFirst()
                .getPublic());
    }

    @Override
    public void close() throws IOException {
        server.stop(true);
    }
}
