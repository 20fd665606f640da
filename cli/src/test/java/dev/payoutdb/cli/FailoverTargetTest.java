package dev.payoutdb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTargetTest {
    /** Both nodes have heard of epoch 2, but one still has the longer history that this epoch abandoned. */
    private static final String SHARDS = """
            {"data": [{"shard": 0, "epoch": 2, "nodes": [
              {"name": "diverged", "role": "replica", "site": "east", "epoch": 2, "applied_epoch": 1, "applied_position": 900},
              {"name": "current", "role": "replica", "site": "west", "epoch": 2, "applied_epoch": 2, "applied_position": 50}]}]}
            """;

    private static final String PROMOTION = """
            {"shard": 0, "old_epoch": 2, "epoch": 3, "primary": "node", "ledger_id": "s0-e3"}
            """;

    private volatile String promotionRequest = "";

    @Test
    void prefersTheLaterEpochToTheHigherPosition(@TempDir Path directory) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendReply);
        server.start();
        try {
            CommandRun.run(
                            "failover",
                            "--all",
                            "--force",
                            "--yes",
                            "--statement=The site is dead",
                            "--reason=Test",
                            "--url=http://127.0.0.1:" + server.getAddress().getPort(),
                            "--token-file=" + Files.writeString(directory.resolve("token"), "secret"))
                    .expectExit(0);
        } finally {
            server.stop(0);
        }

        assertThat(promotionRequest).contains("\"target\":\"current\"").contains("\"lost_witnesses\":[]");
    }

    private void sendReply(HttpExchange exchange) throws IOException {
        boolean isPromotion = exchange.getRequestMethod().equals("POST");
        if (isPromotion) {
            promotionRequest = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        }
        byte[] body = (isPromotion ? PROMOTION : SHARDS).getBytes(UTF_8);
        exchange.getResponseHeaders()
                .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
