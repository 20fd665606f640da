package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayRetryAfterTest {
    @Test
    void sendsNothingBeforeAProxysRetryAfter(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                acme-w1,w1,1.00,USD,011000015,123,Ann
                """);
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer proxy =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        requestCount.incrementAndGet();
                        exchange.getRequestBody().readAllBytes();
                        exchange.getResponseHeaders().add("Retry-After", "3600");
                        exchange.sendResponseHeaders(429, -1);
                    }
                });
        proxy.start();
        try {
            CommandRun run = CommandRun.run(
                    "pay",
                    path.toString(),
                    "--retry-timeout=1",
                    "--url=http://127.0.0.1:" + proxy.getAddress().getPort(),
                    "--token-file=" + Files.writeString(directory.resolve("token"), "secret"));

            assertThat(requestCount).hasValue(1);
            assertThat(run.expectExit(6).errorOutput()).contains("Retry-After");
        } finally {
            proxy.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"true,2", "false,1"})
    void repeatsNoFileCheckBeforeARoutersRetryAfter(
            boolean isDelayWithinTimeout, int expectedSealCount, @TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                acme-w1,w1,1.00,USD,011000015,123,Ann
                """);
        List<Long> sealTimesNanos = new CopyOnWriteArrayList<>();
        String refusal = isDelayWithinTimeout ? ScriptedRouter.BRIEFLY_OVERLOADED : ScriptedRouter.OVERLOADED;
        ScriptedRouter router = new ScriptedRouter(directory, (_, _) -> ScriptedRouter.NOT_FOUND, requestPath -> {
            if (!requestPath.endsWith("/seal")) {
                return ScriptedRouter.ADMITTED_FILE;
            }
            sealTimesNanos.add(System.nanoTime());
            return sealTimesNanos.size() == 1 ? refusal : ScriptedRouter.ADMITTED_FILE;
        });

        CommandRun run = router.runCommand("pay", path.toString(), "--retry-timeout=60");

        assertThat(sealTimesNanos).hasSize(expectedSealCount);
        if (isDelayWithinTimeout) {
            assertThat(Duration.ofNanos(sealTimesNanos.getLast() - sealTimesNanos.getFirst()))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        } else {
            assertThat(run.expectExit(6).errorOutput()).contains("overloaded", "Nothing was sent");
            assertThat(run.output()).contains("0 new", "1 unsent");
        }
    }

    @Test
    void repeatsNoRowBeforeARoutersRetryAfter(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name
                acme-w1,w1,1.00,USD,011000015,123,Ann
                """);
        AtomicInteger writeCount = new AtomicInteger();
        ScriptedRouter router = new ScriptedRouter(directory, (_, _) -> {
            // The second reply is final, and ends the command.
            return writeCount.incrementAndGet() == 1 ? ScriptedRouter.OVERLOADED : ScriptedRouter.NOT_FOUND;
        });

        CommandRun run = router.runCommand("pay", path.toString(), "--retry-timeout=60");

        assertThat(writeCount).hasValue(1);
        assertThat(run.expectExit(6).errorOutput()).contains("overloaded");
    }
}
