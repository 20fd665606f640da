package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.testbed.cluster.ClassArchive;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code sh} blocks of the documentation, as one script for each group of pages, against the clusters that they start. */
class DocumentationIT {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    /** Commands that other tests cover, or that never end. */
    private static final Pattern SKIPPED_LINE =
            Pattern.compile("(?m)^(bin/payoutdb demo|bin/test|bin/release|git clone|cd payoutdb|.* --watch)\\b.*$");

    private static final Pattern EXPECTED_EXIT = Pattern.compile("(?m)^(.*\\S) +# exits with (\\d+)$");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void runsReadme() throws Exception {
        runPages("README.md");
    }

    @Test
    void runsCommandTourWithHttpAndSdkExamples() throws Exception {
        Files.writeString(directory.resolve("Example.java"), extractBlocks("docs/sdk.md", "java"));
        assertThat(runPages("docs/cli.md", "docs/api.md", "docs/reads.md", "docs/upgrades.md", "docs/sdk.md"))
                .contains("8 rows: 8 new", "Balanced: 8 payouts", "No running process supports a newer one")
                .containsPattern("acme-2027-01-15-w1042 is (pending|paid)");
    }

    @Test
    void runsRunbook() throws Exception {
        assertThat(runPages("docs/runbook.md"))
                .contains(
                        "signed off by operator, with 8 entries",
                        "8 rows: 0 new, 8 replayed",
                        "fence confirmed",
                        "Balanced: 8 payouts");
    }

    @Test
    void runsRestoreDrill() throws Exception {
        assertThat(runPages("docs/backups.md"))
                .contains(
                        "Verified backup", "restore (INCOMPLETE)", "8 rows: 0 new, 8 replayed", "Balanced: 16 payouts");
    }

    @Test
    void runsTwoEmployers() throws Exception {
        assertThat(runPages("docs/employers.md"))
                .contains("e7q2xk9-acme.january", "under another employer", "Balanced: 8 payouts");
    }

    @Test
    void runsPayrollDay() throws Exception {
        assertThat(runPages("docs/pay-runs.md"))
                .contains(
                        "awaiting_approval",
                        "The run was released at",
                        "8 payouts are cancelled. It was too late for 0.",
                        "returned with code R02",
                        "Pay run january is fully paid.",
                        "Balanced")
                .containsPattern("bonus +8");
        assertThat(Files.readAllLines(directory.resolve("changes.jsonl"))).hasSize(25);
    }

    private String runPages(String... pages) throws Exception {
        StringBuilder blocks = new StringBuilder();
        for (String page : pages) {
            blocks.append(extractBlocks(page, "sh"));
        }
        String script = SKIPPED_LINE.matcher(blocks).replaceAll("").replace("/tmp/", directory + "/");
        script = EXPECTED_EXIT.matcher(script).replaceAll("exit_code=0; $1 || exit_code=\\$?; test \\$exit_code = $2");
        Files.writeString(directory.resolve("script.sh"), script);
        createWorkingDirectory();
        Path log = directory.resolve("script.log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-ex", "script.sh")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("PAYOUTDB_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            boolean hasExited = process.waitFor(TIMEOUT);
            String output = Files.readString(log);
            assertThat(hasExited && process.exitValue() == 0)
                    .as("The commands of %s succeed:%n%s", List.of(pages), output)
                    .isTrue();
            return output;
        } finally {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroyForcibly();
            stopClusters();
        }
    }

    /** Creates a launcher that uses the jars under test, builds nothing, and starts clusters for a short run. */
    private void createWorkingDirectory() throws IOException {
        Path binDirectory = Files.createDirectory(directory.resolve("bin"));
        Path launcher = Files.writeString(binDirectory.resolve("payoutdb"), """
                #!/usr/bin/env bash
                [[ "$1 $2" == "cluster up" ]] && set -- "$@" --jvm-options '*=%s' %s
                exec "$JAVA_HOME/bin/java" %s %s --enable-native-access=ALL-UNNAMED -cp '%s/*' %s "$@"
                """.formatted(
                        ClusterOptions.QUICK_START_JVM_OPTION,
                        ClusterOptions.isSmallMachine()
                                ? "--setting failure_timeout_ms=" + ClusterOptions.SMALL_MACHINE_FAILURE_TIMEOUT_MS
                                : "",
                        ClusterOptions.QUICK_START_JVM_OPTION,
                        ClassArchive.getJvmOptions().stream()
                                .map(option -> "'" + option + "'")
                                .collect(Collectors.joining(" ")),
                        ROOT.resolve("cli/target/lib"),
                        PayoutdbCommand.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        for (String name : List.of("examples", "cli")) {
            Files.createSymbolicLink(directory.resolve(name), ROOT.resolve(name));
        }
    }

    private void stopClusters() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            paths.filter(path -> Files.exists(path.resolve(ClusterFile.FILE_NAME)))
                    .forEach(path -> CommandRun.run("cluster", "down", "--dir", path.toString()));
        }
    }

    private static String extractBlocks(String page, String language) throws IOException {
        String blocks = Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
                .matcher(Files.readString(ROOT.resolve(page)))
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.joining());
        assertThat(blocks).as("%s blocks of %s", language, page).isNotEmpty();
        return blocks;
    }
}
