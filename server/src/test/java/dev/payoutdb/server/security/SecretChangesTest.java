package dev.payoutdb.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretChangesTest {
    private final TopologyFile topology = TestTopologies.createTopology(1);

    @TempDir
    Path directory;

    private ProcessSecrets secrets;

    @BeforeEach
    void generateSecrets() {
        DeploymentSecrets.generate(topology, directory, "token");
        secrets = ProcessSecrets.locate(directory, "router");
    }

    @Test
    void trustsBothAuthoritiesUntilTheOldOneIsRetired() throws Exception {
        AuthorityRotation rotation = new AuthorityRotation(topology, directory, AuthorityRotation.Purpose.TRANSPORT);
        X500Principal oldIssuer = secrets.readCertificate().getIssuerX500Principal();
        assertThatThrownBy(() -> rotation.runStep(AuthorityRotation.Step.ISSUE)).hasMessageContaining("'trust'");
        rotation.runStep(AuthorityRotation.Step.TRUST);
        List<X500Principal> trustedBeforeIssue = listTrusted();
        assertThatThrownBy(() -> rotation.runStep(AuthorityRotation.Step.RETIRE))
                .hasMessageContaining("'issue'");
        rotation.runStep(AuthorityRotation.Step.ISSUE);
        X500Principal newIssuer = secrets.readCertificate().getIssuerX500Principal();
        assertThat(trustedBeforeIssue)
                .containsExactly(oldIssuer, newIssuer)
                .doesNotHaveDuplicates()
                .hasSameElementsAs(listTrusted());
        rotation.runStep(AuthorityRotation.Step.RETIRE);
        assertThat(listTrusted()).containsExactly(newIssuer);
    }

    @Test
    void appliesOnePermissionRuleToEverySecret() throws IOException {
        for (Path file : List.of(secrets.getPrivateKey(), secrets.getHttpsPrivateKey(), secrets.getCredentialFile())) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
            assertThatThrownBy(() -> secrets.verify(topology.toTopology(), "router"))
                    .hasMessageContaining("chmod 600 " + file);
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
            assertThat(secrets.verify(topology.toTopology(), "router")).isEqualTo(secrets.readCertificate());
        }
    }

    @Test
    void keepsTheOwnerAndTheGroupsAccessOfAnEditedCredentialFile() throws IOException {
        Path file = secrets.getCredentialFile();
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        if (Files.getAttribute(file, "unix:uid").equals(0)) {
            Files.setAttribute(file, "unix:uid", 12_345);
        }
        Object owner = Files.getAttribute(file, "unix:uid");
        new CredentialFile(file).revoke("auditor");
        assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(owner);
        assertThat(Files.getAttribute(file.resolveSibling("credentials.json.lock"), "unix:uid"))
                .isEqualTo(owner);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
        assertThat(new Authenticator(new CredentialFile(file)).getFileRevocations())
                .hasSize(1);
    }

    @Test
    void refusesATokenThatTheClusterHasRevokedOrMayHave() throws Exception {
        CredentialFile file = new CredentialFile(secrets.getCredentialFile());
        String header = "Bearer " + file.add("alice", Role.CLIENT);
        Authenticator authenticator = new Authenticator(file);
        MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
        authenticator.setClusterRevocations(List.of(), false);
        assertThat(authenticator.authenticate(header, sha256)).isNull();
        authenticator.setClusterRevocations(List.of(), true);
        assertThat(authenticator.authenticate(header, sha256)).isNotNull();
        authenticator.setClusterRevocations(List.of(file.read().getLast().tokenSha256()), true);
        assertThat(authenticator.authenticate(header, sha256)).isNull();
    }

    private List<X500Principal> listTrusted() throws Exception {
        return Pem.readCertificates(secrets.getAuthorityCertificate()).stream()
                .map(X509Certificate::getSubjectX500Principal)
                .toList();
    }
}
