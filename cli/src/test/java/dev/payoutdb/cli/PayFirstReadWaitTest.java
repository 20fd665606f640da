package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayFirstReadWaitTest {
    @Test
    void waitsForTheFirstReadAfterAnotherTransientError(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                account_id,amount,currency,routing_number,account_number,holder_name
                w1,1.00,USD,011000015,123,Ann
                """);
        List<String> requestPaths = new CopyOnWriteArrayList<>();
        HttpServer router =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    requestPaths.add(exchange.getRequestURI().getPath());
                    // The replies after the second are final, and end the command.
                    int status = requestPaths.size() <= 2 ? 503 : 403;
                    byte[] body = "{\"status\": %d, \"code\": \"%s\", \"detail\": \"Any text\", \"blocker\": \"%s\"}"
                            .formatted(
                                    status,
                                    status == 503 ? "shard_unavailable" : "forbidden",
                                    requestPaths.size() == 2 ? "first_read_pending" : "state_unavailable")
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
                    "pay",
                    path.toString(),
                    "--pay-run=january",
                    "--url=http://127.0.0.1:" + router.getAddress().getPort(),
                    "--token-file=" + Files.writeString(directory.resolve("token"), "secret"));

            assertThat(run.errorOutput()).contains("Waiting. " + Blockers.describeBlocker(Blocker.FIRST_READ_PENDING));
            assertThat(requestPaths.subList(0, 3)).allMatch(requestPath -> requestPath.startsWith("/v1/pay-files"));
        } finally {
            router.stop(0);
        }
    }
}
