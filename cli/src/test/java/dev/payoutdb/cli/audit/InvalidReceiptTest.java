package dev.payoutdb.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.cli.CommandRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code audit} against a scripted router and provider. The database has the one paid payout "a". */
class InvalidReceiptTest {
    private static final String FIELDS = """
            "idempotency_key": "a", "account_id": "w1", "amount_minor": 100, "currency": "USD", "receipt_id": "r1\"""";
    private static final String VALID = "{" + FIELDS + ", \"result\": \"paid\"}";
    private static final String OTHER = VALID.replace("\"a\"", "\"b\"").replace("r1", "r2");

    @TempDir
    Path directory;

    static Stream<Arguments> listInvalidReceipts() {
        return Stream.of(
                Arguments.of(OTHER.replace("100", "\"x\""), "b", "receipt r2 is invalid: amount_minor"),
                Arguments.of(OTHER.replace("100", "1.5"), "b", "amount_minor"),
                Arguments.of(OTHER.replace("100", "9".repeat(30)), "b", "amount_minor"),
                Arguments.of(OTHER.replace("\"b\"", "null"), "", "receipt r2 is invalid: idempotency_key"),
                Arguments.of(OTHER.replace("\"b\"", "{\"c\": [1]}"), "", "idempotency_key"),
                Arguments.of(OTHER.replace("\"b\"", '"' + "b".repeat(70_000) + '"'), "", "idempotency_key"),
                Arguments.of(OTHER.replace("\"w1\"", "null"), "b", "account_id"),
                Arguments.of(OTHER.replace("USD", "ZZZ"), "b", "currency"),
                Arguments.of(OTHER.replace("paid", "pending"), "b", "result"),
                Arguments.of(OTHER.replace("\"r2\"", "null"), "b", "receipt_id"),
                Arguments.of("null", "", "not a JSON object"),
                Arguments.of("[{}]", "", "not a JSON object"));
    }

    @ParameterizedTest(name = "[{index}] {2}")
    @MethodSource("listInvalidReceipts")
    void listsAnInvalidReceiptOnceAndBalancesTheRest(String invalid, String expectedKey, String expectedDetail)
            throws IOException {
        for (List<String> log : List.of(List.of(invalid, VALID), List.of(VALID, invalid))) {
            JsonNode report = runAudit(log);

            assertThat(report.get("findings")).singleElement().satisfies(finding -> {
                assertThat(finding.get("kind").asText()).isEqualTo("invalid_receipt");
                assertThat(finding.get("idempotency_key").asText()).isEqualTo(expectedKey);
                assertThat(finding.get("detail").asText()).contains(expectedDetail);
            });
            assertThat(report.get("currencies").findValuesAsText("provider_paid_minor"))
                    .containsExactly("100");
        }
    }

    @Test
    void countsAnInvalidReceiptAsAnArrivalButNotAsAPayment() throws IOException {
        String invalid = VALID.replace("100", "\"x\"").replace("r1", "r2");

        assertThat(runAudit(List.of(VALID, invalid)).findValuesAsText("kind"))
                .containsExactly("duplicate", "invalid_receipt");
        assertThat(runAudit(List.of(invalid)).findValuesAsText("kind"))
                .containsExactly("paid_without_receipt", "invalid_receipt");
    }

    private JsonNode runAudit(List<String> log) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> sendReply(exchange, log));
        server.start();
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort();
            Path tokenFile = Files.writeString(directory.resolve("token"), "secret");
            return CommandRun.run(
                            "audit",
                            "--json",
                            "--settle-timeout=0",
                            "--retry-timeout=1",
                            "--url=" + url,
                            "--token-file=" + tokenFile,
                            "--provider-url=" + url,
                            "--provider-token-file=" + tokenFile)
                    .expectExit(4)
                    .parseJson();
        } finally {
            server.stop(0);
        }
    }

    private static void sendReply(HttpExchange exchange, List<String> log) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String items = switch (path) {
            case "/v1/shards" -> "{\"shard\": 0, \"epoch\": 1, \"nodes\": []}";
            case "/v1/payouts" ->
                "{" + FIELDS + ", \"state\": \"paid\", \"commit\": {\"shard\": 0, \"epoch\": 1, \"position\": 2}}";

            case "/v1/receipts" ->
                String.join(",", selectAfter(log, exchange.getRequestURI().getQuery()));
            case "/v1/receipts/lookup" -> String.join(",", log);
            default -> "";
        };
        byte[] body = "{\"other_system_key_prefixes\": [], \"%s\": [%s]}"
                .formatted(path.equals("/v1/receipts/lookup") ? "receipts" : "data", items)
                .getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            exchange.getResponseHeaders()
                    .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static List<String> selectAfter(List<String> log, String query) {
        if (!query.contains("after=")) {
            return log;
        }
        String afterId = query.replaceAll(".*after=([^&]*).*", "\"$1\"");
        return log.stream()
                .dropWhile(receipt -> !receipt.contains(afterId))
                .skip(1)
                .toList();
    }
}
