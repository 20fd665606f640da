package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.server.security.Credential;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialCommandTest {
    @TempDir
    Path directory;

    @Test
    void addsAndRevokesOneCredentialOnEveryRouter() throws IOException {
        List<CredentialFile> files = List.of(createRouterFile("router-east"), createRouterFile("router-west"));

        String token = runCommand("add", "alice", "--role", "auditor")
                .expectExit(0)
                .output()
                .strip();
        String expectedHash =
                Hashing.sha256().hashString(token, StandardCharsets.US_ASCII).toString();
        for (CredentialFile file : files) {
            assertThat(file.read().getLast().tokenSha256()).isEqualTo(expectedHash);
        }

        assertThat(runCommand("list").expectExit(0).output())
                .containsPattern("alice +auditor")
                .doesNotContain(token);

        runCommand("revoke", "alice").expectExit(0);
        for (CredentialFile file : files) {
            assertThat(file.read()).extracting(Credential::name).containsExactly("initial");
        }
        runCommand("revoke", "alice").expectExit(1);
    }

    @Test
    void revokesOnTheOtherRoutersIfOneFileIsUnreadable() throws IOException {
        Files.writeString(createRouterFile("router-east").getPath(), "{");
        CredentialFile westFile = createRouterFile("router-west");

        assertThat(runCommand("revoke", "initial").expectExit(1).errorOutput()).contains("router-east");

        assertThat(westFile.read()).isEmpty();
    }

    @Test
    void listsNoCredentialThatAnotherRouterHasRevoked() throws IOException {
        CredentialFile file = createRouterFile("router-east");
        file.add("alice", Role.AUDITOR);
        JsonMapper mapper = new JsonMapper();
        ObjectNode content = (ObjectNode) mapper.readTree(file.getPath().toFile());
        content.putArray("revoked_token_sha256").add(file.read().getLast().tokenSha256());
        Files.writeString(file.getPath(), content.toString());

        assertThat(runCommand("list").expectExit(0).output())
                .contains("initial")
                .doesNotContain("alice");
    }

    @Test
    void refusesAnEmptyListOfEmployers() throws IOException {
        CredentialFile file = createRouterFile("router-east");

        runCommand("add", "alice", "--role", "auditor", "--employer", ",").expectExit(2);

        assertThat(file.read()).extracting(Credential::name).containsExactly("initial");
    }

    @Test
    void namesAMissingSecretsDirectory() {
        assertThat(runCommand("list").expectExit(1).errorOutput())
                .isEqualToIgnoringNewLines(
                        "error: %s does not exist".formatted(directory.resolve("secrets/processes")));
    }

    private CredentialFile createRouterFile(String name) throws IOException {
        Path secrets =
                Files.createDirectories(directory.resolve("secrets/processes").resolve(name));
        CredentialFile file = new CredentialFile(secrets.resolve("credentials.json"));
        file.add("initial", Role.OPERATOR);
        return file;
    }

    private CommandRun runCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("credential"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--dir", directory.toString()));
        return CommandRun.run(command.toArray(String[]::new));
    }
}
