package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the scripts of src/test/node with Node.js. */
final class NodeProject {
    /** The working directory is that of testbed under Maven, and that of cli under bin/test. */
    private static final Path DIRECTORY = Path.of("../testbed/src/test/node");

    private static final long TIMEOUT_SECONDS = 300;

    private NodeProject() {}

    /** Finds one of {@code names} on the PATH. If there is none, the test is skipped, or fails where CI is set. */
    private static Path findProgram(String... names) {
        Optional<Path> program = Splitter.on(File.pathSeparator)
                .splitToStream(System.getenv("PATH"))
                .flatMap(directory -> Stream.of(names).map(name -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .findFirst();
        String message =
                "This test needs '%s' on the PATH. On Debian: apt-get install %s".formatted(names[0], names[0]);
        if (program.isEmpty()) {
            assertThat(System.getenv("CI")).withFailMessage(message).isNull();
            System.err.println("SKIPPED: " + message);
        }
        assumeTrue(program.isPresent(), message);
        return program.orElseThrow();
    }

    /** Runs {@code script} of package.json, with the path of Chromium in the variable CHROMIUM. */
    static void runBrowserScript(String script, Map<String, String> environment)
            throws IOException, InterruptedException {
        Map<String, String> browserEnvironment = new HashMap<>(environment);
        browserEnvironment.put(
                "CHROMIUM",
                findProgram("chromium", "chromium-browser", "google-chrome").toString());
        runScript(script, browserEnvironment);
    }

    /** Installs the locked packages if necessary, and runs {@code script} of package.json. */
    static void runScript(String script, Map<String, String> environment) throws IOException, InterruptedException {
        String npm = findProgram("npm").toString();
        installPackages(npm);
        run(List.of(npm, "run", "--no-update-notifier", script), environment, Path.of("target", script + ".log"));
    }

    private static synchronized void installPackages(String npm) throws IOException, InterruptedException {
        Path installedLock = DIRECTORY.resolve("node_modules/.package-lock.json");
        if (installedLock.toFile().lastModified()
                < DIRECTORY.resolve("package-lock.json").toFile().lastModified()) {
            run(List.of(npm, "ci", "--ignore-scripts", "--no-audit", "--no-fund"), Map.of(), Path.of("target/npm.log"));
        }
    }

    private static void run(List<String> command, Map<String, String> environment, Path outputFile)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(DIRECTORY.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            boolean succeeded = process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && process.exitValue() == 0;
            assertThat(succeeded)
                    .withFailMessage("%s failed:%n%s", command, Files.readString(outputFile))
                    .isTrue();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }
}
