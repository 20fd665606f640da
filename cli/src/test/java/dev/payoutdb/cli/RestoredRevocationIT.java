package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Revokes a token at one router, and restores a backup with credential files from before that. */
class RestoredRevocationIT extends AbstractCommandTest {
    @Test
    void refusesATokenThatWasRevokedBeforeTheBackup() throws Exception {
        startCluster(createOptions(), "west");
        String token = runCommand(0, "credential", "add", "alice", "--role", "operator")
                .output()
                .strip();
        await().atMost(TIMEOUT).until(() -> getStatusInWest(token) == 200);
        Path eastFile = getCredentialFile("router-east");
        Path westFile = getCredentialFile("router-west");
        String oldContent = Files.readString(westFile);
        CommandRun.run("credential", "revoke", "alice", "--file", eastFile.toString())
                .expectExit(0);
        await().atMost(TIMEOUT).until(() -> Files.readString(westFile).contains("revoked_token_sha256\" : [ \""));
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "create", backup.toString());

        cluster.destroy("east", "west", "central");
        Files.writeString(eastFile, oldContent);
        Files.writeString(westFile, oldContent);
        runCommand(0, "restore", backup.toString());
        cluster.start("east", "west", "central");

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> getStatusInWest(cluster.getClusterFile().operatorToken()) == 200);
        assertThat(getStatusInWest(token)).isEqualTo(401);
    }

    private Path getCredentialFile(String routerName) {
        return cluster.getDirectory().resolve("secrets/processes/" + routerName + "/credentials.json");
    }

    private int getStatusInWest(String token) throws IOException {
        URI uri = URI.create(cluster.getClusterFile().getApiUrl("west") + "/v1/credential");
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection.getResponseCode();
    }
}
