package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetryNotesTest {
    @Test
    void exportPrintsTheCauseOfARetry(@TempDir Path directory) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer router =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    // The second reply is final, and ends the command.
                    boolean isFirst = requestCount.incrementAndGet() == 1;
                    int status = isFirst ? 503 : 403;
                    byte[] body = "{\"status\": %d, \"code\": \"%s\", \"detail\": \"Cause %d\"}"
                            .formatted(status, isFirst ? "shard_unavailable" : "forbidden", status)
                            .getBytes(StandardCharsets.UTF_8);
                    try (exchange) {
                        exchange.getResponseHeaders()
                                .add(
                                        "Payoutdb-Reply-To",
                                        exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
                        exchange.sendResponseHeaders(status, body.length);
                        exchange.getResponseBody().write(body);
                    }
                });
        router.start();
        try {
            CommandRun run = CommandRun.run(
                    "export",
                    "--output=" + directory.resolve("export.csv"),
                    "--url=http://127.0.0.1:" + router.getAddress().getPort(),
                    "--token-file=" + Files.writeString(directory.resolve("token"), "secret"));

            assertThat(run.errorOutput())
                    .contains("Retrying after shard_unavailable: Cause 503")
                    .doesNotContain("Retrying after forbidden");
        } finally {
            router.stop(0);
        }
    }
}
