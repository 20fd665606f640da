package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StateHeader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRetryTest {
    private final AtomicInteger streamCount = new AtomicInteger();
    private volatile Runnable onRequest = () -> {};
    private volatile boolean hasFreshFollower = true;

    @Test
    void refusesADirectoryThatAnotherBackupIsWriting(@TempDir Path directory) throws IOException {
        List<CommandRun> otherRuns = new CopyOnWriteArrayList<>();
        HttpServer server = startServer();
        try {
            onRequest = () -> {
                onRequest = () -> {};
                otherRuns.add(createBackup(server, directory, "--retry-timeout=1"));
            };
            Files.writeString(directory.resolve("token"), "secret");
            createBackup(server, directory, "--retry-timeout=120").expectExit(0);
        } finally {
            server.stop(0);
        }

        assertThat(otherRuns.getFirst().expectExit(ExitCodes.REFUSED).errorOutput())
                .contains("Another backup");
        assertThat(directory.resolve("backup").toFile().list())
                .containsExactlyInAnyOrder("manifest.json", "shard-0.zst");
    }

    @Test
    void statesARecoveryPointThatAllowsForTheStaleness(@TempDir Path directory) throws IOException {
        HttpServer server = startServer();
        try {
            Files.writeString(directory.resolve("token"), "secret");
            createBackup(server, directory, "--max-staleness=3600").expectExit(0);
        } finally {
            server.stop(0);
        }

        Matcher times = Pattern.compile("begun at (\\S+), .* complete up to (\\S+)\\.")
                .matcher(CommandRun.run(
                                "backup", "verify", directory.resolve("backup").toString())
                        .expectExit(0)
                        .output());
        assertThat(times.find()).isTrue();
        assertThat(Duration.between(Instant.parse(times.group(2)), Instant.parse(times.group(1))))
                .hasHours(1);
    }

    @Test
    void refusesAManifestThatBeginsWithZeroBytes(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("manifest.json"), "\0\0\0\0\"format_version\": 2}");

        CommandRun.run("backup", "verify", directory.toString()).expectExit(ExitCodes.INVALID_INPUT);
    }

    private HttpServer startServer() throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendReply);
        server.start();
        return server;
    }

    private static CommandRun createBackup(HttpServer server, Path directory, String option) {
        return CommandRun.run(
                "backup",
                "create",
                directory.resolve("backup").toString(),
                "--url=http://127.0.0.1:" + server.getAddress().getPort(),
                "--token-file=" + directory.resolve("token"),
                option);
    }

    @Test
    void copiesAShardAgainAfterItsStreamBreaks(@TempDir Path directory) throws IOException {
        HttpServer server = startServer();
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

    @Test
    void failsAfterOneRetryTimeoutWhileNoFollowerIsFresh(@TempDir Path directory) throws IOException {
        hasFreshFollower = false;
        Files.writeString(directory.resolve("token"), "secret");
        HttpServer server = startServer();
        try {
            CommandRun run = createBackup(server, directory, "--retry-timeout=1");

            assertThat(run.errorOutput())
                    .doesNotContain("Attempt 2")
                    .contains("No follower of shard 0", "The backup is not finished", "--max-staleness");
            run.expectExit(ExitCodes.UNAVAILABLE);
        } finally {
            server.stop(0);
        }
        assertThat(directory.resolve("backup/manifest.json")).doesNotExist();
    }

    private void sendReply(HttpExchange exchange) throws IOException {
        onRequest.run();
        int status = 200;
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        boolean isTruncated = false;
        if (exchange.getRequestURI().getPath().endsWith("/backup") && !hasFreshFollower) {
            status = 503;
            exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
            body.write("""
                    {"status": 503, "code": "shard_unavailable", "detail": "No follower of shard 0 is within max_staleness_ms=60000."}
                    """.getBytes(StandardCharsets.UTF_8));
        } else if (exchange.getRequestURI().getPath().endsWith("/backup")) {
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
        exchange.sendResponseHeaders(status, body.size());
        exchange.getResponseBody().write(body.toByteArray(), 0, isTruncated ? body.size() / 2 : body.size());
        exchange.getResponseBody().flush();
        // With missing bytes this throws, and the server closes the connection.
        exchange.getResponseBody().close();
    }
}
