package dev.payoutdb.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentSecretsTest {
    private static final String BANK_TOKEN = "bank-token-value";

    private final TopologyFile topology = TestTopologies.createTopology(1);
    private Path directory;
    private DeploymentSecrets.Tokens tokens;

    @BeforeEach
    void generateSecrets(@TempDir Path parent) {
        directory = parent.resolve("secrets");
        tokens = DeploymentSecrets.generate(topology, directory, BANK_TOKEN);
    }

    @Test
    void keepsEveryFilePrivateAndGivesTheBankCredentialToGatewaysOnly() throws IOException {
        List<Path> bankTokenFiles = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as(path.toString())
                        .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
                if (Files.isRegularFile(path) && Files.readString(path).contains(BANK_TOKEN)) {
                    bankTokenFiles.add(path);
                }
            }
        }
        assertThat(bankTokenFiles).containsExactly(locateSecrets("gateway").getBankTokenFile());
    }

    @Test
    void addsARouterWithoutChangingSecretsOrRevivingARevokedCredential() throws Exception {
        X509Certificate original = Pem.readCertificate(locateSecrets("node-0-0").getCertificate());
        new CredentialFile(locateSecrets("router").getCredentialFile()).revoke("client");
        List<ProcessConfig> processes = new ArrayList<>(topology.processes());
        processes.add(ProcessConfig.createRouter(
                "added", "west", TestTopologies.allocateAddress(), 1, TestTopologies.allocateAddress()));

        assertThat(DeploymentSecrets.generate(topology.withProcesses(processes), directory, null))
                .isEqualTo(tokens);
        assertThat(Pem.readCertificate(locateSecrets("node-0-0").getCertificate()))
                .isEqualTo(original);
        assertThat(locateSecrets("gateway").readBankToken(null)).isEqualTo(BANK_TOKEN);
        assertThatThrownBy(() -> locateSecrets("gateway").readBankToken("retired-token"))
                .hasMessageContainingAll("Copy that file from another gateway", "only the current provider's");
        Pem.readCertificate(locateSecrets("added").getCertificate())
                .verify(Pem.readCertificate(locateSecrets("node-0-0").getAuthorityCertificate())
                        .getPublicKey());
        assertThat(new CredentialFile(locateSecrets("added").getCredentialFile()).read())
                .extracting(Credential::name)
                .containsExactlyInAnyOrder("auditor", "operator", "backup");
    }

    @Test
    void zooKeeperDoesNotTrustTransportCertificates() throws Exception {
        X509Certificate authority =
                Pem.readCertificate(locateSecrets("coordinator-east").getZooKeeperTrustStore());
        X509Certificate node = Pem.readCertificate(locateSecrets("node-0-0").getCertificate());
        assertThatThrownBy(() -> node.verify(authority.getPublicKey())).isInstanceOf(GeneralSecurityException.class);
    }

    @Test
    void replacesZooKeepersAuthorityWithTheKeysOfACoordinator() throws Exception {
        X509Certificate exposed = readZooKeeperCertificate("coordinator-east");
        X509Certificate peer = locateSecrets("coordinator-west").readCertificate();
        DeploymentSecrets.replaceKeys(topology, directory, "coordinator-east");

        for (ProcessConfig coordinator : topology.getProcesses(ProcessKind.COORDINATOR)) {
            PublicKey authorityKey = Pem.readCertificate(
                            locateSecrets(coordinator.name()).getZooKeeperTrustStore())
                    .getPublicKey();
            assertThatThrownBy(() -> exposed.verify(authorityKey)).isInstanceOf(GeneralSecurityException.class);
            readZooKeeperCertificate("coordinator-east").verify(authorityKey);
            readZooKeeperCertificate("coordinator-west").verify(authorityKey);
        }
        assertThat(locateSecrets("coordinator-west").readCertificate()).isEqualTo(peer);
    }

    @Test
    void endsTheTrustInZooKeepersPreviousAuthorityWithTheKeysOfACoordinator() throws IOException {
        Path trustStore = locateSecrets("coordinator-west").getZooKeeperTrustStore();
        String previousAuthority = Files.readString(trustStore);
        AuthorityRotation rotation = new AuthorityRotation(topology, directory, AuthorityRotation.Purpose.ZOOKEEPER);
        rotation.runStep(AuthorityRotation.Step.TRUST);
        rotation.runStep(AuthorityRotation.Step.ISSUE);
        assertThat(trustStore).content().contains(previousAuthority);

        DeploymentSecrets.replaceKeys(topology, directory, "coordinator-east");

        assertThat(trustStore).content().doesNotContain(previousAuthority);
    }

    @Test
    void refusesAnotherShardCountAndAKeyThatOthersCanRead() throws IOException {
        ProcessSecrets secrets = locateSecrets("router");
        assertThatThrownBy(() -> secrets.verify(TestTopologies.createTopology(2).toTopology(), "router"))
                .hasMessageContaining("OU=shards-2");
        Files.setPosixFilePermissions(secrets.getPrivateKey(), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> secrets.verify(topology.toTopology(), "router"))
                .hasMessageContaining("chmod 600");
    }

    @Test
    void refusesATrustStoreOrADirectoryThatOthersCanChange() throws Exception {
        ProcessSecrets secrets = locateSecrets("node-0-0");
        Path secretsDirectory = secrets.getCertificate().getParent();
        for (Path path : List.of(secretsDirectory.resolve("transport-ca.pem"), secretsDirectory)) {
            Set<PosixFilePermission> original = Files.getPosixFilePermissions(path);
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xrwx"));
            assertThatThrownBy(() -> secrets.verify(topology.toTopology(), "node-0-0"))
                    .hasMessageContaining("chmod go-w " + path);
            Files.setPosixFilePermissions(path, original);
        }
    }

    private X509Certificate readZooKeeperCertificate(String name) throws Exception {
        String keyStore = Files.readString(locateSecrets(name).getZooKeeperKeyStore());
        Path file = directory.resolveSibling("certificate.pem");
        return Pem.readCertificate(
                Files.writeString(file, keyStore.substring(keyStore.indexOf("-----BEGIN CERTIFICATE"))));
    }

    private ProcessSecrets locateSecrets(String name) {
        return ProcessSecrets.locate(directory, name);
    }
}
