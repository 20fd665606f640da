package dev.payoutdb.testbed.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A minimal client of a JSON API with a bearer token: a router's or the provider's. It never retries a POST. */
public final class ClusterApi {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    /** A reply of any status. */
    public record Reply(int status, JsonNode body) {
        /** Returns the body, and throws a {@link ClusterException} unless the status is 2xx. */
        public JsonNode requireSuccess() {
            if (status / 100 != 2) {
                throw new ClusterException("The request failed with status=%d: %s".formatted(status, body));
            }
            return body;
        }
    }

    private final String baseUrl;
    private final String token;

    public ClusterApi(String baseUrl, String token) {
        this.baseUrl = baseUrl;
        this.token = token;
    }

    public Reply get(String path) {
        return sendRequest(path, HttpRequest.newBuilder().GET());
    }

    /** Posts {@code body}, which Jackson serializes. */
    public Reply post(String path, Object body) {
        return sendJson("POST", path, body);
    }

    public Reply put(String path, Object body) {
        return sendJson("PUT", path, body);
    }

    /** Returns the items of every page of a list. */
    public List<JsonNode> listAll(String path) {
        List<JsonNode> items = new ArrayList<>();
        forEachItem(path, items::add);
        return items;
    }

    /** As {@link #listAll}, with one page in memory. */
    public void forEachItem(String path, Consumer<JsonNode> consumer) {
        String firstPage = path + (path.contains("?") ? "&" : "?") + "limit=10000";
        JsonNode page = get(firstPage).requireSuccess();
        page.required("data").forEach(consumer);
        while (page.hasNonNull("next_cursor")) {
            String cursor = URLEncoder.encode(page.required("next_cursor").asText(), StandardCharsets.UTF_8);
            page = get(firstPage + "&cursor=" + cursor).requireSuccess();
            page.required("data").forEach(consumer);
        }
    }

    private Reply sendJson(String method, String path, Object body) {
        String json = JsonFiles.MAPPER.valueToTree(body).toString();
        return sendRequest(
                path,
                HttpRequest.newBuilder()
                        .header("Content-Type", "application/json")
                        .method(method, HttpRequest.BodyPublishers.ofString(json)));
    }

    private Reply sendRequest(String path, HttpRequest.Builder request) {
        request.uri(URI.create(baseUrl + path)).timeout(TIMEOUT).header("Authorization", "Bearer " + token);
        try {
            HttpResponse<byte[]> response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            return new Reply(response.statusCode(), JsonFiles.MAPPER.readTree(response.body()));
        } catch (IOException exception) {
            throw new ClusterException("The request to %s%s failed: %s".formatted(baseUrl, path, exception), exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new ClusterException("The request to %s%s was interrupted".formatted(baseUrl, path), exception);
        }
    }
}
