package dev.payoutdb.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.cli.PayoutdbCommand;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.proxy.NetworkFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCommandsIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void passesDemo() {
        assertThat(runCommand(0, "demo"))
                .contains("recovered", "reconstructed", "unresolved", "paying again", "The demo passed")
                .containsPattern("(?s)P1 +kept.*P2 +kept.*P3 +kept.*P4 +kept");
        assertThat(readProcesses()).noneMatch(ClusterProcess::isRunning);
    }

    @Test
    void recordsEachFaultInClusterFile() {
        runCommand(0, "cluster up --shards 1 --no-latency");
        try {
            runCommand(0, "cluster fault stall-replication --node node-0-4");
            runCommand(0, "cluster fault partition west central --one-way");
            runCommand(0, "cluster fault destroy node-0-3 --silent");
            ClusterFile file = ClusterFile.read(directory);
            assertThat(file.faults())
                    .isEqualTo(new NetworkFaults(
                            List.of(new NetworkFaults.Partition("west", "central")),
                            Map.of("node-0-4", NetworkFaults.ReplicationLimit.STALLED),
                            Map.of("node-0-3", NetworkFaults.Death.SILENT),
                            List.of()));
            assertThat(file.getProcess("node-0-3").pid()).isNull();
            assertThat(file.getProcess("node-0-3").dataDirectory()).doesNotExist();

            runCommand(0, "cluster fault heal");
            runCommand(0, "cluster fault resume-replication");
            runCommand(0, "cluster fault start --site east");
            assertThat(ClusterFile.read(directory).faults()).isEqualTo(NetworkFaults.NONE);
            assertThat(readProcesses()).allMatch(ClusterProcess::isRunning);

            assertThat(runCommand(1, "cluster fault kill node-9-9")).contains("no process with name=node-9-9");
            assertThat(runCommand(2, "cluster fault kill")).contains("NAME or --site");
        } finally {
            runCommand(0, "cluster down");
        }
        assertThat(runCommand(1, "cluster fault heal")).contains("The cluster is not up");
    }

    @Test
    void resumesABenchmarkAfterThePrimarysCertificateIsRevoked(@TempDir Path runs) throws IOException {
        String bench =
                "bench load --accounts-per-shard 100 --payouts-per-shard 20 --reads-per-shard 20 --warm-up 1 --duration 2 --exclusive";
        runCommand(0, "cluster up --shards 1 --no-latency");
        try {
            runCommand(0, bench + " --preload --output " + runs.resolve("first"));
            String topology = directory.resolve("config/topology.json").toString();
            // A running node would load its new certificate at once, so the operator works on a copy, as on separate
            // machines.
            Path operatorSecrets = runs.resolve("secrets");
            copyDirectory(directory.resolve("secrets"), operatorSecrets);
            assertThat(PayoutdbCommand.createCommandLine()
                            .execute(
                                    "revoke",
                                    "--topology",
                                    topology,
                                    "--name",
                                    "node-0-0",
                                    "--secrets-directory",
                                    operatorSecrets.toString()))
                    .isZero();
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runCommand(0, "status")).contains("node-0-0: Unreachable node"));
            runCommand(0, "cluster fault terminate node-0-0");
            copyDirectory(operatorSecrets, directory.resolve("secrets"));
            runCommand(0, "cluster fault start node-0-0");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runCommand(0, "status")).doesNotContain("Unreachable"));

            String resume = bench + " --resume " + runs.resolve("first");
            // The exit code is that of the history check.
            runCommand(0, resume);
            assertThat(runCommand(1, resume)).contains("Another run has already continued");
        } finally {
            runCommand(0, "cluster down");
        }
    }

    @ParameterizedTest(name = "forcibly={0}")
    @ValueSource(booleans = {false, true})
    void leavesNoProcessWhenUpIsKilled(boolean forcibly) throws IOException {
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        PayoutdbCommand.class.getName(),
                        "cluster",
                        "up",
                        "--dir",
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("up.log").toFile())
                .start();
        List<ProcessHandle> children;
        try {
            await().atMost(TIMEOUT)
                    .until(() -> Files.exists(directory.resolve(ClusterFile.FILE_NAME))
                            && readProcesses().stream().allMatch(ClusterProcess::isRunning));
            children = command.children().toList();
        } finally {
            if (forcibly) {
                command.destroyForcibly();
            } else {
                command.destroy();
            }
        }
        assertThat(children).isNotEmpty();
        // The command outlives its children, and could write into the directory during its deletion.
        await().atMost(TIMEOUT).until(() -> !command.isAlive());
        // A process that has exited has no command, also while it is a zombie.
        await().atMost(TIMEOUT)
                .until(() -> children.stream()
                        .allMatch(child -> child.info().command().isEmpty()));
        assertThat(readProcesses()).noneMatch(ClusterProcess::isRunning);
    }

    private List<ClusterProcess> readProcesses() {
        return ClusterFile.read(directory).processes();
    }

    private String runCommand(int expectedExitCode, String words) {
        List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
        arguments.addAll(List.of("--dir", directory.toString()));
        CommandRun run = CommandRun.run(arguments.toArray(String[]::new)).expectExit(expectedExitCode);
        return run.output() + run.errorOutput();
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path));
                if (!Files.isDirectory(copy)) {
                    Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }
}
