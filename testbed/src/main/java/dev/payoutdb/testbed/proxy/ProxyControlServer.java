package dev.payoutdb.testbed.proxy;

import com.fasterxml.jackson.core.JacksonException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** Serves {@code PUT /faults} on loopback, to callers with the bearer token, and {@code GET /healthz}. */
final class ProxyControlServer implements AutoCloseable {
    static final String FAULTS_PATH = "/faults";
    private static final int MAX_BODY_BYTES = 4 << 20;

    private final FaultProxy proxy;
    private final byte[] expectedAuthorization;
    private final HttpServer server;

    ProxyControlServer(ProxyConfig config, FaultProxy proxy) throws IOException {
        this.proxy = proxy;
        expectedAuthorization = ("Bearer " + config.controlToken()).getBytes(StandardCharsets.UTF_8);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), config.controlPort()), 0);
        server.createContext(FAULTS_PATH, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(handleRequest(exchange), -1);
            }
        });
        server.createContext("/healthz", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
            }
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private int handleRequest(HttpExchange exchange) throws IOException {
        String authorization = exchange.getRequestHeaders().getFirst("Authorization");
        if (authorization == null
                || !MessageDigest.isEqual(expectedAuthorization, authorization.getBytes(StandardCharsets.UTF_8))) {
            return HttpURLConnection.HTTP_UNAUTHORIZED;
        }
        if (!exchange.getRequestMethod().equals("PUT")) {
            return HttpURLConnection.HTTP_BAD_METHOD;
        }
        try {
            byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES);
            proxy.setFaults(JsonFiles.MAPPER.readValue(body, NetworkFaults.class));
            return HttpURLConnection.HTTP_NO_CONTENT;
        } catch (JacksonException _) {
            return HttpURLConnection.HTTP_BAD_REQUEST;
        }
    }
}
