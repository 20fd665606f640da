package dev.payoutdb.testbed.cluster;

import dev.payoutdb.testbed.cluster.OsProcess.Signal;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, signals and stops the processes of a cluster, and keeps their PIDs in cluster.json current. */
final class ProcessSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessSupervisor.class);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration HEALTH_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(5);
    private static final int LOG_TAIL_BYTES = 6_000;
    private static final int LOG_TAIL_LINES = 30;

    private final ClusterDirectory directory;
    private volatile boolean launchesRefused;

    ProcessSupervisor(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Launches those of {@code names} that are not running. */
    void launch(List<String> names) {
        LaunchCommands commands = new LaunchCommands(directory, directory.readSpec());
        // One update for each process, so that a crash of this JVM leaves no PID unrecorded.
        for (String name : names) {
            directory.updateClusterFile(file -> file.mapProcesses(process ->
                    process.name().equals(name) && !process.isRunning() ? launch(process, commands) : process));
        }
    }

    /** Waits until each of {@code names} answers its health check, and fails as soon as one has exited. */
    void awaitHealthy(List<String> names) {
        ClusterFile file = directory.readClusterFile();
        List<ClusterProcess> pending =
                new ArrayList<>(names.stream().map(file::getProcess).toList());
        boolean healthy = Polling.pollCondition(START_TIMEOUT, HEALTH_POLL_INTERVAL, () -> {
            checkRunning(pending);
            while (!pending.isEmpty() && HealthChecks.hasStarted(pending.getFirst())) {
                pending.removeFirst();
            }
            return pending.isEmpty();
        });
        if (!healthy) {
            throw createFailure(pending.getFirst(), "did not start within " + START_TIMEOUT.toSeconds() + " s");
        }
    }

    static void checkRunning(List<ClusterProcess> processes) {
        for (ClusterProcess process : processes) {
            if (!process.isRunning()) {
                throw createFailure(process, "has exited");
            }
        }
    }

    void sendSignal(Signal signal, List<String> names) {
        OsProcess.sendSignal(signal, findOsProcesses(names));
    }

    void kill(List<String> names) {
        List<OsProcess> processes = findOsProcesses(names);
        OsProcess.sendSignal(Signal.KILL, processes);
        names.forEach(new CpuThrottle(directory)::stop);
        if (!awaitExit(processes)) {
            throw new ClusterException("A process of %s still runs after SIGKILL".formatted(names));
        }
        clearExitedPids();
    }

    /** Sends SIGTERM, also to paused processes, and kills those that have not exited in time. */
    void terminate(List<String> names) {
        List<OsProcess> processes = findOsProcesses(names);
        OsProcess.sendSignal(Signal.TERM, processes);
        OsProcess.sendSignal(Signal.CONT, processes);
        if (!awaitExit(processes)) {
            LOGGER.warn(
                    "Killing {}, which did not stop within {} s of SIGTERM",
                    directory
                            .readClusterFile()
                            .getProcessNames(process -> names.contains(process.name()) && process.isRunning()),
                    STOP_TIMEOUT.toSeconds());
        }
        kill(names);
    }

    /** Kills every process. This supervisor launches none afterwards, also if another thread is starting some. */
    void abort() {
        launchesRefused = true;
        if (directory.hasClusterFile()) {
            // The lock waits for a launch in progress.
            kill(directory.callLocked(directory::readClusterFile).getProcessNames(_ -> true));
        }
    }

    private ClusterProcess launch(ClusterProcess process, LaunchCommands commands) {
        if (launchesRefused) {
            throw new ClusterException("%s was not started, because the cluster is stopping".formatted(process.name()));
        }
        try {
            long pid = commands.createBuilder(process).start().pid();
            return process.withOsProcess(OsProcess.find(pid).orElse(null));
        } catch (IOException exception) {
            throw new ClusterException(
                    "Cannot start %s: %s".formatted(process.name(), exception.getMessage()), exception);
        }
    }

    private List<OsProcess> findOsProcesses(List<String> names) {
        ClusterFile file = directory.readClusterFile();
        return names.stream()
                .flatMap(name -> file.getProcess(name).findOsProcess().stream())
                .toList();
    }

    private void clearExitedPids() {
        directory.updateClusterFile(
                file -> file.mapProcesses(process -> process.isRunning() ? process : process.withOsProcess(null)));
    }

    static boolean awaitExit(List<OsProcess> processes) {
        return Polling.pollCondition(
                STOP_TIMEOUT, EXIT_POLL_INTERVAL, () -> processes.stream().noneMatch(OsProcess::isRunning));
    }

    static ClusterException createFailure(ClusterProcess process, String problem) {
        return new ClusterException("%s %s. The end of %s:%n%s"
                .formatted(process.name(), problem, process.logFile(), readLogTail(process.logFile())));
    }

    private static String readLogTail(Path logFile) {
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            long length = file.length();
            byte[] bytes = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
            file.seek(length - bytes.length);
            file.readFully(bytes);
            List<String> lines =
                    new String(bytes, StandardCharsets.UTF_8).lines().toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
        } catch (IOException exception) {
            return "(unreadable: " + exception + ")";
        }
    }
}
