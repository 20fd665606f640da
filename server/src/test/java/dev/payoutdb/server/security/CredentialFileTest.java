package dev.payoutdb.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFileTest {
    @TempDir
    Path directory;

    private CredentialFile file;

    @BeforeEach
    void createFile() {
        file = new CredentialFile(directory.resolve("credentials.json"));
    }

    @Test
    void keepsALinkToAManagedFile() throws IOException {
        file.add("alice", Role.CLIENT);
        Path symbolicLink = Files.createSymbolicLink(directory.resolve("symbolic.json"), file.getPath());
        new Authenticator(new CredentialFile(symbolicLink)).storeRevocations(List.of("00"));
        new CredentialFile(symbolicLink).revoke("alice");

        assertThat(symbolicLink).isSymbolicLink();
        assertThat(file.read()).isEmpty();

        Path hardLink = Files.createLink(directory.resolve("hard.json"), file.getPath());
        new Authenticator(new CredentialFile(hardLink)).storeRevocations(List.of("00"));

        assertThat(Files.isSameFile(hardLink, file.getPath())).isTrue();
    }

    @Test
    void refusesAFileWithASecondValue() throws IOException {
        file.add("alice", Role.CLIENT);
        String beforeRevocation = Files.readString(file.getPath());
        file.revoke("alice");
        Files.writeString(file.getPath(), beforeRevocation + Files.readString(file.getPath()));

        assertThatThrownBy(file::read).hasMessageContaining("credentials.json");
    }

    @Test
    void storesNoTokenAndIsPrivate() throws IOException {
        String token = file.add("payroll", Role.CLIENT);

        assertThat(Files.readString(file.getPath())).contains("payroll").doesNotContain(token);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file.getPath())))
                .isEqualTo("rw-------");
    }

    @Test
    void refusesDuplicateAndUnknownNames() throws IOException {
        file.add("alice", Role.AUDITOR);

        assertThatThrownBy(() -> file.add("alice", Role.OPERATOR)).hasMessageContaining("name=alice");
        assertThatThrownBy(() -> file.revoke("bob")).hasMessageContaining("name=bob");
        assertThat(file.read()).extracting(Credential::role).containsExactly(Role.AUDITOR);
    }

    @Test
    void refusesFileThatOtherUsersCanAccess() throws IOException {
        file.add("alice", Role.OPERATOR);
        Files.setPosixFilePermissions(file.getPath(), PosixFilePermissions.fromString("rw-rw----"));

        assertThatThrownBy(file::read).hasMessageContaining("chmod 600");
    }

    @Test
    void revokesOnlyTheNamedCredential() throws Exception {
        String revokedToken = file.add("alice", Role.OPERATOR);
        String keptToken = file.add("bob", Role.CLIENT);
        Authenticator authenticator = new Authenticator(file);
        assertThat(authenticateToken(authenticator, revokedToken)).isNotNull();

        file.revoke("alice");
        authenticator.reload();

        assertThat(authenticateToken(authenticator, revokedToken)).isNull();
        assertThat(authenticateToken(authenticator, keptToken).name()).isEqualTo("bob");
    }

    @Test
    void refusesEveryTokenWhileTheFileIsMalformed() throws Exception {
        String token = file.add("alice", Role.OPERATOR);
        Authenticator authenticator = new Authenticator(file);
        String content = Files.readString(file.getPath());

        Files.writeString(file.getPath(), content.substring(0, content.length() / 2));
        authenticator.reload();
        assertThat(authenticateToken(authenticator, token)).isNull();

        Files.writeString(file.getPath(), content);
        authenticator.reload();
        assertThat(authenticateToken(authenticator, token)).isNotNull();
    }

    private static Credential authenticateToken(Authenticator authenticator, String token)
            throws NoSuchAlgorithmException {
        return authenticator.authenticate("Bearer " + token, MessageDigest.getInstance("SHA-256"));
    }
}
