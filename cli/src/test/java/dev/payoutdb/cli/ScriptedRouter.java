package dev.payoutdb.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers each item of a bulk request with the JSON that {@code itemHandler} returns for the request's path and that item.
 * {@code resourceHandler} returns the reply for a path under {@code /v1/pay-runs} or {@code /v1/pay-files}. */
record ScriptedRouter(
        Path directory, BiFunction<String, JsonNode, String> itemHandler, Function<String, String> resourceHandler) {
    static final String UNAVAILABLE =
            "{\"error\": {\"status\": 503, \"code\": \"shard_unavailable\", \"detail\": \"down\"}}";
    static final String NOT_FOUND = "{\"error\": {\"status\": 404, \"code\": \"not_found\", \"detail\": \"absent\"}}";

    /** As any item's reply, it makes a proxy answer the whole request with 429 and {@code Retry-After: 2}. */
    static final String THROTTLED = "<throttled>";

    /** As any item's reply, it makes the router refuse the whole request with 503 and {@code Retry-After: 3600}. */
    static final String OVERLOADED =
            "{\"status\": 503, \"code\": \"overloaded\", \"detail\": \"full\", \"outcome\": \"not_committed\"}";

    /** As {@link #OVERLOADED}, with {@code Retry-After: 1}. */
    static final String BRIEFLY_OVERLOADED = "<brief>" + OVERLOADED;

    /** A resource's reply that starts with this has the status 409, and the rest as its problem. */
    static final String CONFLICT_PREFIX = "<conflict>";

    /** By default, every file is admitted. */
    static final String ADMITTED_FILE = "{\"pay_file_id\": \"f\", \"state\": \"admitted\"}";

    ScriptedRouter(Path directory, BiFunction<String, JsonNode, String> itemHandler) {
        this(directory, itemHandler, _ -> ADMITTED_FILE);
    }

    CommandRun runCommand(String... arguments) throws IOException {
        return launchCommand(CommandRun::run, arguments);
    }

    CommandRun launchCommand(Function<String[], CommandRun> launcher, String... arguments) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendReply);
        server.start();
        try {
            return launcher.apply(Stream.concat(
                            Stream.of(arguments),
                            Stream.of(
                                    "--url=http://127.0.0.1:"
                                            + server.getAddress().getPort(),
                                    "--token-file=" + Files.writeString(directory.resolve("token"), "secret")))
                    .toArray(String[]::new));
        } finally {
            server.stop(0);
        }
    }

    private void sendReply(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String reply = path.startsWith("/v1/pay-")
                ? resourceHandler.apply(path)
                : new ObjectMapper()
                        .readTree(exchange.getRequestBody())
                        .valueStream()
                        .flatMap(JsonNode::valueStream)
                        .map(item -> itemHandler.apply(path, item))
                        .collect(Collectors.joining(",", "{\"results\": [", "]}"));
        boolean isOverloaded = reply.contains(OVERLOADED);
        boolean isConflict = reply.startsWith(CONFLICT_PREFIX);
        byte[] body = (isOverloaded ? OVERLOADED : reply.replace(CONFLICT_PREFIX, "")).getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            if (reply.contains(THROTTLED)) {
                exchange.getResponseHeaders().add("Retry-After", "2");
                exchange.sendResponseHeaders(429, -1);
                return;
            }
            exchange.getResponseHeaders()
                    .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
            if (isOverloaded || isConflict) {
                exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
            }
            if (isOverloaded) {
                exchange.getResponseHeaders().add("Retry-After", reply.contains(BRIEFLY_OVERLOADED) ? "1" : "3600");
            }
            exchange.sendResponseHeaders(isOverloaded ? 503 : isConflict ? 409 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
