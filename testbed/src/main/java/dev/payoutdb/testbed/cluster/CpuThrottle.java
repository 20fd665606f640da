package dev.payoutdb.testbed.cluster;

import dev.payoutdb.testbed.cluster.OsProcess.Signal;
import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Limits a process's CPU time by stopping it for a part of every 100 ms, as a cgroup's quota does. The signals come from a
 * shell, which outlives this JVM and ends with the process.
 */
final class CpuThrottle {
    private static final int PERIOD_MS = 100;
    private static final String SCRIPT =
            "while kill -s STOP \"$1\"; do sleep \"$2\"; kill -s CONT \"$1\" || exit; sleep \"$3\"; done";

    private final ClusterDirectory directory;

    CpuThrottle(ClusterDirectory directory) {
        this.directory = directory;
    }

    void start(String name, OsProcess process, int cpuPercent) {
        stop(name);
        int runningMs = PERIOD_MS * cpuPercent / 100;
        List<String> command = LaunchCommands.createSessionPrefix();
        command.addAll(List.of("/bin/sh", "-c", SCRIPT, "sh", Long.toString(process.pid())));
        command.add(BigDecimal.valueOf(PERIOD_MS - runningMs, 3).toPlainString());
        command.add(BigDecimal.valueOf(runningMs, 3).toPlainString());
        try {
            Process shell = new ProcessBuilder(command)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectErrorStream(true)
                    .start();
            OsProcess.find(shell.pid()).ifPresent(found -> JsonFiles.write(directory.getThrottleFile(name), found));
        } catch (IOException exception) {
            throw new ClusterException("Cannot limit the CPU time of " + name, exception);
        }
    }

    /** Ends the limit of {@code name}, if it has one. */
    void stop(String name) {
        Path file = directory.getThrottleFile(name);
        if (!Files.exists(file)) {
            return;
        }
        List<OsProcess> shell = List.of(JsonFiles.read(file, OsProcess.class));
        OsProcess.sendSignal(Signal.KILL, shell);
        if (!ProcessSupervisor.awaitExit(shell)) {
            throw new ClusterException("The shell that limits the CPU time of %s survived SIGKILL".formatted(name));
        }
        ClusterDirectory.deleteRecursively(file);
        OsProcess.sendSignal(
                Signal.CONT,
                directory.readClusterFile().getProcess(name).findOsProcess().stream()
                        .toList());
    }
}
