package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.api.Contract.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Authentication, roles and revocation. */
abstract class AccessCases {
    private final ApiFixture api;

    AccessCases(ApiFixture api) {
        this.api = api;
    }

    @Test
    void enforcesTheDocumentedRoleOfEveryOperation() {
        for (Operation operation : api.contract.getOperations()) {
            assertThat(getStatus(api.client.withToken("unknown"), operation))
                    .as(operation.id())
                    .isEqualTo(401);
            assertThat(getStatus(api.client, operation))
                    .as(operation.id())
                    .isEqualTo(operation.isForClients() ? 400 : 403);
            boolean isBackup = List.of("getBackup", "listRevokedTokens").contains(operation.id());
            assertThat(getStatus(api.auditor, operation))
                    .as(operation.id())
                    .isEqualTo(operation.isWrite() || isBackup || operation.id().endsWith("Salvage") ? 403 : 400);
            assertThat(getStatus(api.operator, operation)).as(operation.id()).isEqualTo(isBackup ? 403 : 400);
        }
    }

    /** The unknown query parameter turns every permitted call into a 400 that changes nothing. */
    private static int getStatus(ContractClient client, Operation operation) {
        return client.send(operation.method(), operation.fillPath("0") + "?unknown=1", "")
                .status();
    }

    @Test
    void appliesAnAddedAndARevokedCredentialWithoutARestart() throws IOException {
        CredentialFile file = new CredentialFile(
                ProcessSecrets.locate(api.cluster.getDirectory().resolve("secrets"), "router-west")
                        .getCredentialFile());
        ContractClient contractor = api.client.withToken(file.add("contractor", Role.AUDITOR));
        await().until(() ->
                contractor.get("/v1/credential").body().path("name").asText().equals("contractor"));

        file.revoke("contractor");

        await().until(() -> contractor.get("/v1/shards").status() == 401);
        api.auditor.get("/v1/shards").expectStatus(200);
    }

    @Test
    void servesTheOpenApiFileAndTheConsoleWithoutACredential() throws Exception {
        assertThat(getPublicFile("/openapi.yaml").body()).isEqualTo(Files.readString(Contract.FILE));
        assertThat(getPublicFile("/console")
                        .headers()
                        .firstValue("Content-Security-Policy")
                        .orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
    }

    private HttpResponse<String> getPublicFile(String path) throws IOException, InterruptedException {
        return api.http.send(
                HttpRequest.newBuilder(URI.create(api.client.url() + path)).build(), BodyHandlers.ofString());
    }
}
