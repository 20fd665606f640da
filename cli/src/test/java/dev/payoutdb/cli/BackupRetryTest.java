package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StateHeader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRetryTest {
    private final AtomicInteger streamCount = new AtomicInteger();

    @Test
    void copiesAShardAgainAfterItsStreamBreaks(@TempDir Path directory) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendReply);
        server.start();
        String backup = directory.resolve("backup").toString();
        try {
            CommandRun run = CommandRun.run(
                    "backup",
                    "create",
                    backup,
                    "--url=http://127.0.0.1:" + server.getAddress().getPort(),
                    "--token-file=" + Files.writeString(directory.resolve("token"), "secret"));
            assertThat(run.expectExit(0).errorOutput()).contains("Attempt 1 to copy shard 0 failed");
        } finally {
            server.stop(0);
        }
        assertThat(streamCount).hasValue(2);
        CommandRun.run("backup", "verify", backup).expectExit(0);
    }

    private void sendReply(HttpExchange exchange) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        boolean isTruncated = false;
        if (exchange.getRequestURI().getPath().endsWith("/backup")) {
            SnapshotPage.newBuilder()
                    .addKeys(ByteString.copyFromUtf8("z"))
                    .addValues(StateHeader.newBuilder()
                            .setClusterId("cluster")
                            .build()
                            .toByteString())
                    .build()
                    .writeDelimitedTo(body);
            isTruncated = streamCount.incrementAndGet() == 1;
        } else if (exchange.getRequestURI().getPath().equals("/v1/revoked-tokens")) {
            body.write("{\"token_sha256\": []}".getBytes(StandardCharsets.UTF_8));
        } else {
            body.write("{\"data\": [{\"shard\": 0, \"epoch\": 1, \"nodes\": []}]}".getBytes(StandardCharsets.UTF_8));
        }
        exchange.getResponseHeaders()
                .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
        exchange.sendResponseHeaders(200, body.size());
        exchange.getResponseBody().write(body.toByteArray(), 0, isTruncated ? body.size() / 2 : body.size());
        exchange.getResponseBody().flush();
        // With missing bytes this throws, and the server closes the connection.
        exchange.getResponseBody().close();
    }
}
