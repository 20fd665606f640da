package dev.payoutdb.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.security.ProcessSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentCommandsTest {
    private String topology;

    @TempDir
    Path directory;

    @BeforeEach
    void copyExample() throws IOException {
        topology = Files.copy(Path.of("../deploy/topology.example.json"), directory.resolve("topology.json"))
                .toString();
    }

    @Test
    void initGeneratesTheSecretsOfTheExampleTopology() throws IOException {
        Path bankTokenFile = Files.writeString(directory.resolve("bank-token"), "token\n");
        CommandRun.run("init", "--topology", topology, "--bank-token-file", bankTokenFile.toString())
                .expectExit(0);
        assertThat(directory.resolve("secrets/processes/gateway-east/bank-token"))
                .hasContent("token");
        assertThat(directory.resolve("secrets/processes/node-0-0/https-certificate.pem"))
                .exists();
        assertThat(directory.resolve("secrets/clients/operator-token")).exists();
    }

    @Test
    void initWritesTheCredentialOfTheCurrentBankAfterAChangeOfBank() throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("token"), "retired-token");
        String[] initArguments = {"init", "--topology", topology, "--bank-token-file", tokenFile.toString()};
        CommandRun.run(initArguments).expectExit(0);
        String providerFields = """
                "https://second.example", "token_file": "second-token", "retired": [
                  {"url": "https://bank.example", "max_payouts_per_request": 1000, "max_requests_per_second": 100}]
                """;
        Files.writeString(
                Path.of(topology),
                Files.readString(Path.of(topology)).replace("\"https://bank.example\"", providerFields));
        String outputWithoutToken =
                CommandRun.run("init", "--topology", topology).expectExit(0).output();

        Files.writeString(tokenFile, "current-token");
        String output = CommandRun.run(initArguments).expectExit(0).output();

        Path secretsDirectory = directory.resolve("secrets/processes/gateway-east");
        assertThat(secretsDirectory.resolve("bank-token")).hasContent("retired-token");
        assertThat(secretsDirectory.resolve("second-token")).hasContent("current-token");
        assertThat(outputWithoutToken).contains("gateway-east has no bank credential");
        assertThat(output).doesNotContain("has no bank credential", "retired provider");

        Files.delete(secretsDirectory.resolve("bank-token"));
        assertThat(CommandRun.run(initArguments).expectExit(0).output())
                .contains(
                        "gateway-east has no credential for the retired provider https://bank.example. Copy bank-token");
    }

    @Test
    void initRefusesToWriteTheDefaultTokenFileOfARetiredBank() throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("token"), "retired-token");
        String[] initArguments = {"init", "--topology", topology, "--bank-token-file", tokenFile.toString()};
        CommandRun.run(initArguments).expectExit(0);
        String providerFields = """
                "https://second.example", "retired": [
                  {"url": "https://bank.example", "max_payouts_per_request": 1000, "max_requests_per_second": 100}]
                """;
        Files.writeString(
                Path.of(topology),
                Files.readString(Path.of(topology)).replace("\"https://bank.example\"", providerFields));
        Files.writeString(tokenFile, "current-token");

        CommandRun run = CommandRun.run(initArguments);

        assertThat(directory.resolve("secrets/processes/gateway-east/bank-token"))
                .hasContent("retired-token");
        assertThat(run.expectExit(1).errorOutput()).contains("token_file");
    }

    @Test
    void revokeListsTheOldCertificateAndIssuesANewOne() throws IOException {
        assertThat(CommandRun.run("revoke", "--topology", topology, "--name", "router-east")
                        .expectExit(1)
                        .errorOutput())
                .contains("Cannot read the certificate");
        CommandRun.run("init", "--topology", topology).expectExit(0);
        TopologyFile original = TopologyFile.read(Path.of(topology));
        ProcessSecrets secrets = ProcessSecrets.locate(directory.resolve("secrets"), "router-east");
        X509Certificate exposed = secrets.readCertificate();
        String exposedKey = Files.readString(secrets.getPrivateKey());
        String credentials = Files.readString(secrets.getCredentialFile());

        CommandRun.run("revoke", "--topology", topology, "--name", "router-east")
                .expectExit(0);
        TopologyFile file = TopologyFile.read(Path.of(topology));
        assertThat(file)
                .isEqualTo(original.withRevokedCertificate(TopologyFile.formatSerialNumber(exposed))
                        .withCertificateGeneration("router-east", 1));
        assertThat(new TopologySource(file).isRevoked(exposed)).isTrue();
        assertThat(new TopologySource(file).isRevoked(secrets.readCertificate()))
                .isFalse();
        assertThat(secrets.getPrivateKey()).content().isNotEqualTo(exposedKey);
        assertThat(secrets.getCredentialFile()).content().isEqualTo(credentials);
    }

    @Test
    void revokeCoversTheCertificatesFromBeforeARenewalOrARotation() throws IOException {
        CommandRun.run("init", "--topology", topology).expectExit(0);
        ProcessSecrets secrets = ProcessSecrets.locate(directory.resolve("secrets"), "gateway-east");
        ProcessSecrets peer = ProcessSecrets.locate(directory.resolve("secrets"), "router-east");
        X509Certificate original = secrets.readCertificate();
        Files.delete(secrets.getCertificate());
        CommandRun.run("init", "--topology", topology).expectExit(0);
        X509Certificate renewed = secrets.readCertificate();
        CommandRun.run("rotate-authority", "trust", "--topology", topology).expectExit(0);
        CommandRun.run("rotate-authority", "issue", "--topology", topology).expectExit(0);

        CommandRun.run("revoke", "--topology", topology, "--name", "gateway-east")
                .expectExit(0);
        X509Certificate replacement = secrets.readCertificate();
        Files.delete(secrets.getCertificate());
        CommandRun.run("init", "--topology", topology).expectExit(0);

        TopologySource source = new TopologySource(TopologyFile.read(Path.of(topology)));
        assertThat(List.of(original, renewed)).allMatch(source::isRevoked);
        assertThat(List.of(replacement, secrets.readCertificate(), peer.readCertificate()))
                .noneMatch(source::isRevoked);
    }

    @Test
    void revokeAndInitNeedNoInitialTokenFile() throws IOException {
        CommandRun.run("init", "--topology", topology).expectExit(0);
        Path tokenFile = directory.resolve("secrets/clients/operator-token");
        Files.delete(tokenFile);

        CommandRun.run("revoke", "--topology", topology, "--name", "node-0-0").expectExit(0);
        assertThat(directory.resolve("secrets/processes/node-0-0/transport-certificate.pem"))
                .exists();
        CommandRun.run("init", "--topology", topology).expectExit(0);
        assertThat(tokenFile).doesNotExist();
    }

    @Test
    void refusesZooKeeperIdThatReordersCoordinators() throws IOException {
        Path path = Path.of(topology);
        String original = Files.readString(path);
        TopologySource source = new TopologySource(TopologyFile.read(path));
        CommandRun.run("init", "--topology", topology).expectExit(0);

        Files.writeString(path, original.replace("\"id\": 1", "\"id\": 4"));
        assertThat(CommandRun.run("init", "--topology", topology).expectExit(1).errorOutput())
                .contains("zookeeper.id cannot change");
        assertThatThrownBy(() -> source.update(TopologyFile.read(path)))
                .hasMessageContaining("zookeeper.id cannot change");

        Files.writeString(
                path, original.replace("\"id\": 3", "\"id\": 4").replace("coordinator-east", "coordinator-new"));
        CommandRun.run("init", "--topology", topology).expectExit(0);
        source.update(TopologyFile.read(path));
    }

    @Test
    void formatFailsTheSecondTimeWithOneLine() {
        String[] arguments = {
            "format",
            "--topology",
            topology,
            "--name",
            "coordinator-east",
            "--data-directory",
            directory.resolve("data").toString()
        };
        CommandRun.run(arguments).expectExit(0);
        assertThat(CommandRun.run(arguments).expectExit(1).errorOutput())
                .startsWith("error: Cannot format")
                .hasLineCount(1);
    }

    @Test
    void reportsAMissingOptionAsAUsageError() {
        assertThat(CommandRun.run("node", "--topology", topology).expectExit(2).errorOutput())
                .contains("--name", "payoutdb node --help");
    }
}
