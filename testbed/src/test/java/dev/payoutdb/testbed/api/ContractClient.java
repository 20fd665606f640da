package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Calls one router with one credential, and checks every reply against the contract. */
record ContractClient(HttpClient http, Contract contract, String url, String token) {
    static final ObjectMapper JSON = new ObjectMapper();

    record Reply(int status, HttpHeaders headers, JsonNode body) {
        @CanIgnoreReturnValue
        JsonNode expectStatus(int expectedStatus) {
            assertThat(status).as("%s", body).isEqualTo(expectedStatus);
            return body;
        }

        @CanIgnoreReturnValue
        JsonNode expectProblem(int expectedStatus, String expectedCode) {
            assertThat(expectStatus(expectedStatus).path("code").asText())
                    .as("%s", body)
                    .isEqualTo(expectedCode);
            return body;
        }

        String getSessionToken() {
            return headers.firstValue("Session-Token").orElseThrow();
        }
    }

    static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    ContractClient withToken(String otherToken) {
        return new ContractClient(http, contract, url, otherToken);
    }

    Reply get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    JsonNode getJson(String path) {
        return get(path).expectStatus(200);
    }

    Reply post(String path, Object body, String... headers) {
        return send("POST", path, JSON.valueToTree(body).toString(), headers);
    }

    /** Follows the cursors of a list. {@code path} must have a query. */
    List<JsonNode> listAll(String path) {
        List<JsonNode> items = new ArrayList<>();
        String cursor = null;
        do {
            JsonNode page = getJson(cursor == null ? path : path + "&cursor=" + cursor);
            page.get("data").forEach(items::add);
            cursor = page.get("next_cursor").textValue();
        } while (cursor != null);
        return items;
    }

    /** Sends a request. {@code headers} alternates names and values. */
    Reply send(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .timeout(Duration.ofSeconds(60))
                .header("Authorization", "Bearer " + token)
                .method(method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        try {
            HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
            boolean isBackup =
                    response.statusCode() == 200 && response.uri().getPath().endsWith("/backup");
            if (!isBackup) {
                assertThat(response.body()).doesNotContain(ApiFixture.ACCOUNT_NUMBER);
            }
            boolean isExport =
                    response.statusCode() == 200 && response.uri().getPath().endsWith("export");
            JsonNode json = isExport || isBackup ? TextNode.valueOf(response.body()) : JSON.readTree(response.body());
            contract.verifyReply(response, json);
            return new Reply(response.statusCode(), response.headers(), json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
