package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProviderServerTest {
    private static final String TOKEN = "test-token";

    @TempDir
    Path directory;

    private final HttpClient client = HttpClient.newHttpClient();
    private ProviderServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = ProviderServer.start(directory, "127.0.0.1", 0, TOKEN);
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.close();
    }

    @Test
    void givesEachArrivalItsOwnReceiptAcrossARestartWithATornTail() throws Exception {
        callApi(200, "POST", "/v1/submissions", createSubmission("a", "b"));
        callApi(200, "PUT", "/v1/settings", "{\"decline_probability\": 1}");
        server.close();
        Files.write(
                directory.resolve(ReceiptLog.FILE_NAME),
                new byte[] {0, 0, 0, 99, 1, 2, 3, 4, 5},
                StandardOpenOption.APPEND);
        startServer();
        callApi(200, "POST", "/v1/submissions", createSubmission("a"));

        JsonNode receipts = callApi(200, "POST", "/v1/receipts/lookup", "{\"idempotency_keys\": [\"a\", \"z\"]}");
        assertThat(receipts.findValuesAsText("receipt_id")).containsExactly("rcpt_1", "rcpt_3");
        assertThat(receipts.findValuesAsText("result")).containsExactly("paid", "declined");
        assertThat(callApi(200, "GET", "/v1/stats", "").get("duplicate_count").asInt())
                .isEqualTo(1);
    }

    @Test
    void reversesOmitsAndChangesEntriesOnRequest() throws Exception {
        callApi(200, "POST", "/v1/submissions", createSubmission("a", "b", "c"));
        callApi(200, "PUT", "/v1/settings", """
                {"lists_newest_first": true, "unlogged_key": "b", "changed_key": "a"}""");

        JsonNode firstPage = callApi(200, "GET", "/v1/receipts?limit=2", "");
        JsonNode lastPage = callApi(
                200,
                "GET",
                "/v1/receipts?cursor=" + firstPage.get("next_cursor").asText(),
                "");

        assertThat(firstPage.findValuesAsText("idempotency_key")).containsExactly("c");
        assertThat(lastPage.findValuesAsText("result")).containsExactly("declined");
        assertThat(lastPage.get("next_cursor").isNull()).isTrue();
    }

    @Test
    void returnsAPaidPayoutOnceAndCountsNoDuplicate() throws Exception {
        String keys = "{\"idempotency_keys\": [\"b\", \"z\"]}";
        callApi(200, "POST", "/v1/submissions", createSubmission("a", "b"));
        callApi(200, "POST", "/v1/returns?code=R04", keys);
        callApi(200, "POST", "/v1/returns", keys);
        server.close();
        startServer();

        JsonNode log = callApi(200, "GET", "/v1/receipts", "");
        assertThat(log.findValuesAsText("result")).containsExactly("paid", "paid", "returned");
        assertThat(log.findValuesAsText("returned_receipt_id")).containsExactly("rcpt_2");
        assertThat(log.findValuesAsText("code")).containsExactly("R04");
        assertThat(callApi(200, "GET", "/v1/stats", "").get("duplicate_count").asInt())
                .isZero();
    }

    @Test
    void keepsItsLogAndANewDirectoryPrivate() throws IOException {
        Path newDirectory = directory.resolve("new");
        ProviderServer.start(newDirectory, "127.0.0.1", 0, TOKEN).close();

        assertThat(Files.getPosixFilePermissions(newDirectory)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(directory.resolve(ReceiptLog.FILE_NAME)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void refusesToStartWithADamagedReceipt(@TempDir Path copyDirectory) throws Exception {
        callApi(200, "POST", "/v1/submissions", createSubmission("a", "b"));
        byte[] log = Files.readAllBytes(directory.resolve(ReceiptLog.FILE_NAME));
        log[20] ^= 1;
        Files.write(copyDirectory.resolve(ReceiptLog.FILE_NAME), log);
        assertThatThrownBy(() -> ProviderServer.start(copyDirectory, "127.0.0.1", 0, TOKEN))
                .hasMessageContaining("corrupt at receipt index=0");
    }

    @Test
    void listsTheLogByCursorLimitAndAfter() throws Exception {
        callApi(200, "POST", "/v1/submissions", createSubmission("a", "b", "c", "d"));
        JsonNode first = callApi(200, "GET", "/v1/receipts?limit=2", "");
        JsonNode second = callApi(
                200,
                "GET",
                "/v1/receipts?limit=2&cursor=" + first.get("next_cursor").asText(),
                "");
        assertThat(first.findValuesAsText("idempotency_key")).containsExactly("a", "b");
        assertThat(second.findValuesAsText("idempotency_key")).containsExactly("c", "d");
        assertThat(second.get("next_cursor").isNull()).isTrue();
        assertThat(callApi(200, "GET", "/v1/receipts?after=rcpt_4", "").get("data"))
                .isEmpty();
        server.updateSettings("{\"max_page_size\": 1}");
        assertThat(callApi(200, "GET", "/v1/receipts?after=rcpt_1", "").findValuesAsText("idempotency_key"))
                .containsExactly("b");
        callApi(400, "GET", "/v1/receipts?after=rcpt_5", "");
        callApi(400, "GET", "/v1/receipts?limit=0", "");
    }

    @Test
    void hidesReceiptsDuringTheVisibilityDelay() throws Exception {
        server.updateSettings("{\"visibility_delay_ms\": 600000}");
        callApi(200, "POST", "/v1/submissions", createSubmission("a"));
        assertThat(callApi(200, "GET", "/v1/receipts", "").get("data")).isEmpty();
        assertThat(callApi(200, "POST", "/v1/receipts/lookup", "{\"idempotency_keys\": [\"a\"]}")
                        .get("receipts"))
                .isEmpty();
        server.updateSettings("{\"visibility_delay_ms\": 1}");
        assertThat(callApi(200, "GET", "/v1/receipts", "").get("data")).hasSize(1);
    }

    @Test
    void refusesInvalidRequestsWithoutLoggingThem() throws Exception {
        callApi(400, "POST", "/v1/submissions", "{\"payouts\": [{}]}");
        callApi(400, "POST", "/v1/submissions", "{\"payouts\": [");
        for (String settings : List.of("{\"latency\": 1}", "{\"latency_ms\": -1}", "{\"hold_ms\": null}", "[]", "{")) {
            callApi(400, "PUT", "/v1/settings", settings);
        }
        server.updateSettings("{\"max_payouts_per_request\": 1}");
        callApi(413, "POST", "/v1/submissions", createSubmission("a", "b"));
        assertThat(server.getReceiptCount()).isZero();
    }

    @Test
    void throttlesAboveTheRateLimit() throws Exception {
        server.updateSettings("{\"max_requests_per_second\": 1, \"latency_ms\": 0}");
        List<Integer> statuses = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            statuses.add(sendRequest("POST", "/v1/submissions", createSubmission("k" + index))
                    .statusCode());
        }
        assertThat(statuses).startsWith(200).contains(429);
        assertThat(server.getReceiptCount()).isEqualTo(Collections.frequency(statuses, 200));
    }

    private static String createSubmission(String... keys) {
        return Stream.of(keys).map("""
                {"idempotency_key": "%s", "account_id": "w1", "amount_minor": 1, "currency": "USD",
                 "destination": {"routing_number": "1", "account_number": "2", "holder_name": "H"}}"""::formatted).collect(Collectors.joining(",", "{\"payouts\": [", "]}"));
    }

    private JsonNode callApi(int expectedStatus, String method, String path, String body) throws Exception {
        HttpResponse<String> response = sendRequest(method, path, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return new ObjectMapper().readTree(response.body());
    }

    private HttpResponse<String> sendRequest(String method, String path, String body) throws Exception {
        return client.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                        .header("Authorization", "Bearer " + TOKEN)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
