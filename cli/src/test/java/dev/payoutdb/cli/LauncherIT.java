package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/payoutdb} in the layout of a release archive, on the jars that this build packaged. */
class LauncherIT {
    @TempDir
    Path directory;

    private Path releaseDirectory;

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
            Files.createSymbolicLink(libraryDirectory.resolve(jar.getName()), jar.toPath());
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
        Result result = runLauncher("node", "--topology", "missing.json", "--name", "node-0-0");
        assertThat(result).isEqualTo(new Result(1, "error: The topology file missing.json does not exist\n"));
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

    private Result runLauncher(String... arguments) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(directory.resolve("link").toString())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        Collections.addAll(builder.command(), arguments);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(process.waitFor(), output);
    }
}
