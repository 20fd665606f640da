package dev.payoutdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A router refuses the new rows of a file that has a key ending in "!". A key's first letter is its run. */
class RunAdmissionTest {
    private static final String REFUSAL =
            "{\"status\": 409, \"code\": \"precondition_failed\", \"detail\": \"Findings\", \"finding_count\": 1}";

    private record Reply(int status, String body) {}

    private final Set<String> storedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> admittedKeys = ConcurrentHashMap.newKeySet();
    private final Map<String, List<String>> keysByFile = new ConcurrentHashMap<>();
    private volatile int maxBatchRowCount = Integer.MAX_VALUE;
    private volatile int maxUploadRowCount = Integer.MAX_VALUE;
    private final AtomicInteger oversizedUploadCount = new AtomicInteger();
    private volatile boolean requiresControlTotal;

    @Test
    void keepsARunInOneRequestAfterAnEarlierRunIsRefused() throws IOException {
        submitKeys(4, "a1 a2 a3 a4 a5! b1 b2 b3 c1 c2!");

        assertThat(storedKeys).containsExactlyInAnyOrder("b1", "b2", "b3");
    }

    @Test
    void declaresNoRunThatFitsIntoOneRequest() throws IOException {
        assertThat(submitKeys(4, "a1 a2 a3 b1 b2 b3 c1 c2")).containsOnly("ok");

        assertThat(keysByFile).isEmpty();
    }

    @Test
    void admitsARunBeforeItHalvesABatch() throws IOException {
        maxBatchRowCount = 2;

        List<String> codes = submitKeys(100, "a1 a2 a3 a4! b1 b2 b3");

        assertThat(storedKeys).containsExactlyInAnyOrder("b1", "b2", "b3");
        assertThat(codes.subList(0, 4)).containsOnly("precondition_failed");
    }

    @Test
    void replaysTheStoredRowsOfARefusedRun() throws IOException {
        storedKeys.addAll(List.of("a1", "a3"));

        assertThat(submitKeys(2, "a1 a2 a3 a4!"))
                .containsExactly("ok", "precondition_failed", "ok", "precondition_failed");
    }

    @Test
    void paysAnAdmittedFileThatNeedsAControlTotal() throws IOException {
        requiresControlTotal = true;
        admittedKeys.addAll(List.of("a1", "a2", "a3"));

        assertThat(submitKeys(2, "a1 a2 a3")).containsOnly("ok");
    }

    @Test
    void inventsNoControlTotalForNewRows() throws IOException {
        requiresControlTotal = true;
        admittedKeys.addAll(List.of("a1", "a2"));

        assertThat(submitKeys(2, "a1 a2 a3")).containsOnly("invalid_request");
        assertThat(admittedKeys).hasSize(2);
    }

    @Test
    void uploadsEachRowOnceThroughAProxyThatLimitsTheBody() throws IOException {
        maxUploadRowCount = 2;

        submitKeys(4, "a1 a2 a3 a4? a5");

        assertThat(keysByFile.get("f0")).containsExactly("a1", "a2", "a3", "a5");
        assertThat(oversizedUploadCount).hasValue(1);
    }

    /** Returns "ok" or the error's code for each key. */
    private List<String> submitKeys(int batchSize, String keys) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::sendReply);
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (PayoutdbClient client = new PayoutdbClient(new ClientOptions(List.of(url), "secret")
                .setBatchSize(batchSize)
                .setRetryTimeout(Duration.ofSeconds(2)))) {
            return client
                    .openSession()
                    .submitPayouts(Stream.of(keys.split(" ", -1))
                            .map(key -> new PayoutRequest(key, "w", 100, "USD", new Destination("1", "2", "A"))
                                    .withPayRunId(key.substring(0, 1)))
                            .toList())
                    .stream()
                    .map(result ->
                            result.error() == null ? "ok" : result.error().code())
                    .toList();
        } finally {
            server.stop(0);
        }
    }

    private void sendReply(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = createReply(
                    exchange.getRequestURI().getPath(), new ObjectMapper().readTree(exchange.getRequestBody()));
            exchange.getResponseHeaders()
                    .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
        }
    }

    private Reply createReply(String path, JsonNode body) {
        List<String> keys = body.findValuesAsText("idempotency_key");
        if (path.equals("/v1/payout-batches")) {
            return keys.size() > maxBatchRowCount ? new Reply(413, "") : writeBatch(keys);
        }
        if (path.equals("/v1/payout-lookups")) {
            return formatResults(
                    body.get("idempotency_keys")
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList(),
                    _ -> "{\"status\": 404, \"code\": \"not_found\", \"detail\": \"\"}");
        }
        if (path.equals("/v1/pay-files")) {
            if (requiresControlTotal && !body.has("control_total")) {
                return new Reply(
                        400,
                        "{\"status\": 400, \"code\": \"invalid_request\", \"detail\": \"\", \"field\": \"control_total\"}");
            }
            String fileId = "f" + keysByFile.size();
            keysByFile.put(fileId, new ArrayList<>());
            return formatFile(fileId, "open", 0);
        }
        String fileId = path.split("/", -1)[3];
        List<String> fileKeys = keysByFile.get(fileId);
        if (!path.endsWith("/seal")) {
            if (keys.size() > maxUploadRowCount) {
                oversizedUploadCount.incrementAndGet();
                return new Reply(413, "");
            }
            if (keys.contains("a4?")) {
                return new Reply(
                        400,
                        "{\"status\": 400, \"code\": \"invalid_request\", \"detail\": \"\", \"field\": \"payouts[%d].amount_minor\"}"
                                .formatted(keys.indexOf("a4?")));
            }
            fileKeys.addAll(keys);
            return formatFile(fileId, "open", 0);
        }
        if (hasFinding(fileKeys)) {
            return new Reply(409, REFUSAL);
        }
        long knownCount = fileKeys.stream().filter(admittedKeys::contains).count();
        if (body.path("dry_run").asBoolean()) {
            return formatFile(fileId, "passed", knownCount);
        }
        admittedKeys.addAll(fileKeys);
        return formatFile(fileId, "admitted", knownCount);
    }

    private Reply writeBatch(List<String> keys) {
        keys.stream().collect(Collectors.groupingBy(key -> key.charAt(0))).values().stream()
                .filter(runKeys -> !hasFinding(runKeys))
                .forEach(storedKeys::addAll);
        return formatResults(keys, _ -> REFUSAL);
    }

    private static boolean hasFinding(List<String> keys) {
        return keys.stream().anyMatch(key -> key.endsWith("!"));
    }

    private static Reply formatFile(String fileId, String state, long knownRowCount) {
        return new Reply(
                200,
                "{\"pay_file_id\": \"%s\", \"state\": \"%s\", \"known_row_count\": %d}"
                        .formatted(fileId, state, knownRowCount));
    }

    private Reply formatResults(List<String> keys, Function<String, String> formatProblem) {
        return new Reply(
                200,
                keys.stream()
                        .map(key -> storedKeys.contains(key)
                                ? """
                                {"payout": {"idempotency_key": "%s", "account_id": "w", "amount_minor": 100, "currency": "USD",
                                 "state": "pending", "commit": {"shard": 0, "epoch": 1, "position": 7}}}""".formatted(key)
                                : "{\"error\": %s}".formatted(formatProblem.apply(key)))
                        .collect(Collectors.joining(",", "{\"results\": [", "]}")));
    }
}
