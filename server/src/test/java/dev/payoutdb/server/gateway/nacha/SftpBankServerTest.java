package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.RailFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.writer.openssh.OpenSSHKeyPairResourceWriter;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.command.AbstractCommandSupport;
import org.apache.sshd.server.command.Command;
import org.apache.sshd.server.subsystem.SubsystemFactory;
import org.apache.sshd.sftp.SftpModuleProperties;
import org.apache.sshd.sftp.server.SftpFileSystemAccessor;
import org.apache.sshd.sftp.server.SftpSubsystemFactory;
import org.apache.sshd.sftp.server.SftpSubsystemProxy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs OpenSSH's {@code sftp-server} behind an SSH server of this process, because {@code sshd} needs an account. */
class SftpBankServerTest {
    private static final String SFTP_SERVER = "/usr/lib/openssh/sftp-server";
    private static final String PASSWORD = "test-password";
    private static final ByteSource CONTENT =
            ByteSource.wrap("9".repeat(300_000).getBytes(StandardCharsets.US_ASCII));

    private static final RailFile FILE = RailFile.newBuilder().setName("a.ach").build();

    @TempDir
    Path directory;

    private final SshServer server = SshServer.setUpDefaultServer();
    private final KeyPair hostKey = generateKey();
    private final KeyPair clientKey = generateKey();

    private static KeyPair generateKey() {
        try {
            return KeyUtils.generateKeyPair(KeyPairProvider.SSH_ED25519, 256);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static final class OpenSshSubsystem extends AbstractCommandSupport {
        OpenSshSubsystem() {
            super("sftp", null);
        }

        @Override
        public void run() {
            try {
                Process process = new ProcessBuilder(SFTP_SERVER).start();
                Thread.ofVirtual().start(() -> copyStream(getInputStream(), process.getOutputStream()));
                copyStream(process.getInputStream(), getOutputStream());
                process.destroy();
                onExit(0);
            } catch (IOException e) {
                onExit(1, e.toString());
            }
        }

        private static void copyStream(InputStream input, OutputStream output) {
            try (output) {
                byte[] buffer = new byte[1 << 16];
                for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                    output.write(buffer, 0, count);
                    output.flush();
                }
            } catch (IOException _) {
                // The other side has closed the connection.
            }
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        assumeTrue(Files.isExecutable(Path.of(SFTP_SERVER)), "needs OpenSSH's sftp-server");
        for (String name : List.of("staging", "inbound", "outbound")) {
            Files.createDirectory(directory.resolve(name));
        }
        server.setHost("127.0.0.1");
        server.setKeyPairProvider(KeyPairProvider.wrap(hostKey));
        server.setPasswordAuthenticator((_, password, _) -> password.equals(PASSWORD));
        server.setPublickeyAuthenticator((_, key, _) -> KeyUtils.compareKeys(key, clientKey.getPublic()));
        server.setSubsystemFactories(List.of(new SubsystemFactory() {
            @Override
            public Command createSubsystem(ChannelSession channel) {
                return new OpenSshSubsystem();
            }

            @Override
            public String getName() {
                return "sftp";
            }
        }));
        server.start();
    }

    @AfterEach
    void stopServer() throws IOException {
        server.stop(true);
    }

    private BankServer createClient(String credential, Map<String, String> furtherOptions) {
        Map<String, String> options =
                new HashMap<>(Map.of("user", "payroll", "host_key", PublicKeyEntry.toString(hostKey.getPublic())));
        options.putAll(furtherOptions);
        return new SftpBankServer(
                URI.create("sftp://127.0.0.1:" + server.getPort() + directory), credential, new RailOptions(options));
    }

    @Test
    void stagesAFileOnceAndReleasesItOnce() throws IOException {
        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            bank.stageFile("a.ach", CONTENT);
            assertThatThrownBy(() -> bank.stageFile("a.ach", ByteSource.empty()))
                    .isInstanceOf(IOException.class);
            assertThat(directory.resolve("inbound")).isEmptyDirectory();
            bank.disconnect();

            assertThat(bank.releaseFile(FILE)).isTrue();
            assertThat(directory.resolve("inbound/a.ach")).hasBinaryContent(CONTENT.read());
            Files.delete(directory.resolve("inbound/a.ach"));

            assertThat(bank.releaseFile(FILE)).isFalse();
            assertThat(directory.resolve("inbound")).isEmptyDirectory();
        }
    }

    @Test
    void takesNoFailedRenameForAnEarlierRelease() throws IOException {
        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            bank.stageFile("a.ach", CONTENT);
            Files.createDirectories(directory.resolve("inbound/a.ach/occupied"));

            assertThatThrownBy(() -> bank.releaseFile(FILE))
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(BankServer.UncertainReleaseException.class);

            bank.deleteStagedFile(FILE);
            assertThat(directory.resolve("staging")).isEmptyDirectory();
        }
    }

    @Test
    void releasesAFileFromTheDirectoryThatItWasStagedIn() throws IOException {
        Files.createDirectory(directory.resolve("uploads"));
        try (BankServer earlier = createClient(PASSWORD, Map.of());
                BankServer later = createClient(PASSWORD, Map.of("staging_directory", "uploads"))) {
            RailFile file = earlier.setStagingLocation(FILE.toBuilder()).build();
            earlier.stageFile("a.ach", CONTENT);

            assertThat(later.hasStagedFile(file)).isTrue();
            assertThat(later.releaseFile(file)).isTrue();

            assertThat(directory.resolve("inbound/a.ach")).hasBinaryContent(CONTENT.read());
        }
    }

    /** The bank has collected any copy before the client looks for it. */
    @ParameterizedTest
    @CsvSource({"true,true,true", "false,false,true", "true,false,false"})
    void takesAFailedRenameForUncertainUnlessOnlyItsTargetIsDenied(
            boolean isDenial, boolean deniesDeletions, boolean isUncertain) throws IOException {
        server.setSubsystemFactories(List.of(new SftpSubsystemFactory.Builder()
                .withFileSystemAccessor(new SftpFileSystemAccessor() {
                    @Override
                    public void renameFile(
                            SftpSubsystemProxy subsystem, Path source, Path target, Collection<CopyOption> options)
                            throws IOException {
                        throw isDenial
                                ? new AccessDeniedException(source.toString())
                                : new IOException("Input/output error");
                    }

                    @Override
                    public void removeFile(SftpSubsystemProxy subsystem, Path path, boolean isDirectory)
                            throws IOException {
                        if (deniesDeletions) {
                            throw new AccessDeniedException(path.toString());
                        }
                        Files.delete(path);
                    }
                })
                .build()));
        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            bank.stageFile("a.ach", CONTENT);

            assertThatThrownBy(() -> bank.releaseFile(FILE))
                    .isInstanceOf(IOException.class)
                    .matches(error -> error instanceof BankServer.UncertainReleaseException == isUncertain);
        }
    }

    @Test
    void renamesNoFileThatBothDirectoriesHave() throws IOException {
        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            bank.stageFile("a.ach", CONTENT);
            Files.copy(directory.resolve("staging/a.ach"), directory.resolve("inbound/a.ach"));

            assertThatThrownBy(() -> bank.releaseFile(FILE)).isInstanceOf(BankServer.UncertainReleaseException.class);
        }
    }

    @Test
    void readsReportsWithAPrivateKey() throws IOException, GeneralSecurityException {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        OpenSSHKeyPairResourceWriter.INSTANCE.writePrivateKey(clientKey, "", null, key);
        Files.write(directory.resolve("outbound/1.csv"), CONTENT.read());
        Files.createDirectory(directory.resolve("outbound/old"));

        try (BankServer bank = createClient(key.toString(StandardCharsets.US_ASCII), Map.of())) {
            List<BankServer.Report> reports = bank.listReports();

            assertThat(reports).extracting(BankServer.Report::name).containsExactly("1.csv");
            assertThat(bank.readReport(reports.getFirst())).isEqualTo(CONTENT.read());
        }
    }

    @Test
    void listsLinksSubdirectoriesAndHiddenFiles() throws IOException {
        Path outbound = directory.resolve("outbound");
        Files.write(directory.resolve("stored.ach"), CONTENT.read());
        Files.write(directory.resolve("staging/payments.ach"), CONTENT.read());
        Files.write(outbound.resolve(".hidden.ach"), CONTENT.read());
        Files.write(Files.createDirectory(outbound.resolve("returns")).resolve("1.ach"), CONTENT.read());
        Files.createDirectories(outbound.resolve("1/2/3/4/5/6"));
        Files.createSymbolicLink(outbound.resolve("link.ach"), Path.of("../stored.ach"));
        Files.createSymbolicLink(outbound.resolve("broken.ach"), Path.of("../missing.ach"));
        Files.createSymbolicLink(outbound.resolve("returns/loop"), Path.of(".."));
        Files.createSymbolicLink(outbound.resolve("sent"), Path.of("../staging"));

        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            List<BankServer.Report> reports = bank.listReports();

            assertThat(reports)
                    .extracting(BankServer.Report::name)
                    .containsExactlyInAnyOrder(
                            ".hidden.ach", "returns/1.ach", "link.ach", "broken.ach", "1/2/3/4/5/6/");
            for (BankServer.Report report : reports) {
                if (report.name().matches("broken.ach|.*/")) {
                    assertThatThrownBy(() -> bank.readReport(report)).isInstanceOf(IOException.class);
                } else {
                    assertThat(report.sizeBytes()).isEqualTo(CONTENT.size());
                    assertThat(bank.readReport(report)).isEqualTo(CONTENT.read());
                }
            }
        }
    }

    @Test
    void refusesAnotherHostKey() {
        try (BankServer bank =
                createClient(PASSWORD, Map.of("host_key", PublicKeyEntry.toString(clientKey.getPublic())))) {
            assertThatThrownBy(bank::checkConnection)
                    .hasMessageContaining(KeyUtils.getFingerPrint(hostKey.getPublic()));
        }
    }

    @Test
    void refusesAServerWithoutAnAtomicRename() {
        server.setSubsystemFactories(List.of(new SftpSubsystemFactory()));
        SftpModuleProperties.OPENSSH_EXTENSIONS.set(server, "fsync@openssh.com=1");
        SftpModuleProperties.SFTP_VERSION.set(server, 3);

        try (BankServer bank = createClient(PASSWORD, Map.of())) {
            assertThatThrownBy(bank::checkConnection).hasMessageContaining("posix-rename");
        }
    }

    @Test
    void refusesAStagingDirectoryThatTheBankProcesses() throws IOException {
        assertThatThrownBy(() -> createClient(PASSWORD, Map.of("staging_directory", "inbound/new")))
                .hasMessageContaining("must be outside");

        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("inbound"));
        try (BankServer bank = createClient(PASSWORD, Map.of("staging_directory", "link"))) {
            assertThatThrownBy(bank::checkConnection).hasMessageContaining("is a link");
        }
    }
}
