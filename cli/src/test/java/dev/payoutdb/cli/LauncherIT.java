package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/payoutdb} in the layout of a release archive, on the jars that this build packaged. */
class LauncherIT {
    private static final String[] NODE_ARGUMENTS = {"node", "--topology", "missing.json", "--name", "node-0-0"};

    @TempDir
    Path directory;

    private Path releaseDirectory;
    private String javaOptions = "";

    private record Result(int exitCode, String output) {}

    @BeforeEach
    void createRelease() throws IOException {
        releaseDirectory = directory.resolve("release directory");
        Path binDirectory = Files.createDirectories(releaseDirectory.resolve("bin"));
        for (String name : List.of("payoutdb", "common.sh")) {
            Files.copy(Path.of("../bin", name), binDirectory.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Path libraryDirectory = Files.createDirectories(releaseDirectory.resolve("lib"));
        for (File jar : new File("target/lib").getAbsoluteFile().listFiles()) {
            Path jarDirectory = jar.getName().startsWith("payoutdb-testbed-")
                    ? Files.createDirectory(libraryDirectory.resolve("testbed"))
                    : libraryDirectory;
            Files.createSymbolicLink(jarDirectory.resolve(jar.getName()), jar.toPath());
        }
        Files.createSymbolicLink(
                libraryDirectory.resolve("jvm"),
                Path.of("../server/src/main/resources/jvm").toAbsolutePath());
        Files.createSymbolicLink(directory.resolve("link"), Path.of("release directory/bin/payoutdb"));
    }

    @Test
    void runsThroughASymbolicLink() throws Exception {
        Result result = runLauncher("--version");
        assertThat(result.exitCode()).isZero();
        assertThat(result.output()).matches("payoutdb \\d+\\.\\d+\\.\\d+\\S*\n");
    }

    @Test
    void startsAProcessCommandWithItsJvmOptionsAndReturnsItsExitCode() throws Exception {
        Result result = runLauncher(NODE_ARGUMENTS);
        assertThat(result).isEqualTo(new Result(1, "error: The topology file missing.json does not exist\n"));
    }

    @Test
    void keepsTheTestbedOffTheClassPathOfAServer() throws Exception {
        javaOptions = "-XshowSettings:properties";

        assertThat(runLauncher("gateway", "--topology", "missing.json", "--name", "gateway")
                        .output())
                .contains("payoutdb-server-", "error: The topology file missing.json does not exist")
                .doesNotContain("payoutdb-testbed-");
        assertThat(runLauncher("cluster", "--help").output()).contains("payoutdb-testbed-", "Usage: payoutdb cluster");
    }

    @Test
    void reusesTheClassArchiveUntilItIsDamaged() throws Exception {
        Result first = runLauncher(NODE_ARGUMENTS);
        Path archive;
        try (Stream<Path> files = Files.list(directory.resolve("cache/payoutdb"))) {
            archive = files.filter(file -> file.toString().endsWith(".jsa")).collect(MoreCollectors.onlyElement());
        }
        FileTime dumpTime = Files.getLastModifiedTime(archive);
        assertThat(runLauncher(NODE_ARGUMENTS)).isEqualTo(first);
        assertThat(Files.getLastModifiedTime(archive)).isEqualTo(dumpTime);

        byte[] bytes = Files.readAllBytes(archive);
        Arrays.fill(bytes, 1 << 20, 2 << 20, (byte) 0x55);
        Files.delete(archive);
        Files.write(archive, bytes);

        assertThat(runLauncher(NODE_ARGUMENTS)).isEqualTo(first);
        assertThat(Arrays.equals(Files.readAllBytes(archive), bytes)).isFalse();
    }

    @Test
    void startsANodeWithoutAUsableCacheDirectory() throws Exception {
        Files.writeString(directory.resolve("cache"), "not a directory");
        assertThat(runLauncher(NODE_ARGUMENTS).output())
                .contains("no class archive")
                .endsWith("error: The topology file missing.json does not exist\n");
    }

    @Test
    void saysHowToGetAJdkWhenNoneIsRecentEnough() throws Exception {
        Path script = releaseDirectory.resolve("bin/common.sh");
        Files.writeString(
                script, Files.readString(script).replaceFirst("MINIMUM_JAVA_VERSION=\\d+", "MINIMUM_JAVA_VERSION=999"));
        Result result = runLauncher("--version");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("needs JDK 999", "https://adoptium.net", "JAVA_HOME");
    }

    @Test
    void liftsNoPauseThatTakesEffectBeforeTheJvmStarts() throws Exception {
        Files.writeString(releaseDirectory.resolve("bin/common.sh"), "echo; read -r\n", StandardOpenOption.APPEND);
        AtomicLong pausedAtNanos = new AtomicLong();
        Set<String> methods = ConcurrentHashMap.newKeySet();
        HttpServer router = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        router.createContext("/", exchange -> {
            methods.add(exchange.getRequestMethod());
            byte[] body = """
                    {"data": [{"shard": 0}], "shard": 0, "outbox_paused": true, "pause_version": 17, "pause_age_ms": %d}
                    """.formatted(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - pausedAtNanos.get()))
                    .getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().add("Session-Token", "token");
            exchange.getResponseHeaders()
                    .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        router.start();
        try {
            String url = "http://127.0.0.1:" + router.getAddress().getPort();
            Process process = startLauncher("outbox", "resume", "--shard", "0", "--reason", "Done", "--url", url);
            assertThat(process.getInputStream().read()).isEqualTo('\n');
            Thread.sleep(100);
            pausedAtNanos.set(System.nanoTime());
            Thread.sleep(1_000);
            process.getOutputStream().write('\n');
            process.getOutputStream().close();

            Result result = awaitResult(process);

            assertThat(methods).as(result.output()).containsExactly("GET");
            assertThat(result.output()).contains("version_conflict");
        } finally {
            router.stop(0);
        }
    }

    private Result runLauncher(String... arguments) throws IOException, InterruptedException {
        return awaitResult(startLauncher(arguments));
    }

    private Process startLauncher(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(directory.resolve("link").toString())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        Collections.addAll(builder.command(), arguments);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("PAYOUTDB_JAVA_OPTIONS", javaOptions);
        builder.environment().put("PAYOUTDB_TOKEN", "token");
        builder.environment().put("XDG_CACHE_HOME", directory.resolve("cache").toString());
        return builder.start();
    }

    private static Result awaitResult(Process process) throws IOException, InterruptedException {
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(process.waitFor(), output);
    }
}
