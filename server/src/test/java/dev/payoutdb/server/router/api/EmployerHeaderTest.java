package dev.payoutdb.server.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmployerHeaderTest {
    @Test
    void refusesARequestWhoseEmployerHeaderWasDropped(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            HttpRequest.Builder request = HttpRequest.newBuilder().header("Accept", "*/*;employer=acme");

            HttpResponse<String> dropped = api.sendRequest("/v1/pay-files/none/findings", request.copy());
            HttpResponse<String> passed =
                    api.sendRequest("/v1/pay-files/none/findings", request.header("Payoutdb-Employer", "acme"));

            assertThat(dropped.statusCode()).isEqualTo(400);
            assertThat(dropped.body()).contains("proxy");
            assertThat(passed.statusCode()).isEqualTo(404);
        }
    }
}
