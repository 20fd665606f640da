package dev.payoutdb.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.cli.PayoutdbCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentCommandsTest {
    private final StringWriter errorOutput = new StringWriter();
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
        assertThat(execute("init", "--topology", topology, "--bank-token-file", bankTokenFile.toString()))
                .isZero();
        assertThat(directory.resolve("secrets/processes/gateway-east/bank-token"))
                .hasContent("token");
        assertThat(directory.resolve("secrets/processes/node-0-0/https-certificate.pem"))
                .exists();
        assertThat(directory.resolve("secrets/clients/operator-token")).exists();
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
        assertThat(execute(arguments)).isZero();
        assertThat(execute(arguments)).isEqualTo(1);
        assertThat(errorOutput.toString()).startsWith("error: Cannot format").hasLineCount(1);
    }

    @Test
    void reportsAMissingOptionAsAUsageError() {
        assertThat(execute("node", "--topology", topology)).isEqualTo(2);
        assertThat(errorOutput.toString()).contains("--name", "payoutdb node --help");
    }

    private int execute(String... arguments) {
        return PayoutdbCommand.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments);
    }
}
