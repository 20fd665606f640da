package dev.payoutdb.testbed.cluster;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A process of the operating system, which need not be a child of this JVM.
 *
 * @param startId tells this process from any other that has had, or will have, the same {@code pid}
 */
record OsProcess(long pid, String startId) {
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    // Indexes into the fields of /proc/PID/stat that follow the command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TICKS_INDEX = 19;

    enum Signal {
        KILL,
        TERM,
        STOP,
        CONT
    }

    /** Returns the process that has {@code pid} now, unless it has exited. */
    static Optional<OsProcess> find(long pid) {
        Optional<String> startId = Files.exists(BOOT_ID_FILE)
                ? readLinuxStartId(pid)
                : ProcessHandle.of(pid)
                        .flatMap(handle -> handle.info().startInstant())
                        .map(Instant::toString);
        return startId.map(id -> new OsProcess(pid, id));
    }

    boolean isRunning() {
        return find(pid).equals(Optional.of(this));
    }

    /** Signals those of {@code processes} that still run, and never another process that has reused a PID. */
    static void sendSignal(Signal signal, List<OsProcess> processes) {
        List<OsProcess> running =
                processes.stream().filter(OsProcess::isRunning).toList();
        switch (signal) {
            case KILL ->
                running.forEach(process -> ProcessHandle.of(process.pid).ifPresent(ProcessHandle::destroyForcibly));
            case TERM ->
                running.forEach(process -> ProcessHandle.of(process.pid).ifPresent(ProcessHandle::destroy));
            case STOP, CONT -> sendThroughShell(signal, running);
        }
    }

    /** Java cannot send these signals, and the shell's built-in command exists where the kill program does not. */
    private static void sendThroughShell(Signal signal, List<OsProcess> processes) {
        if (processes.isEmpty()) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", "kill -s " + signal + " \"$@\"", "sh"));
        processes.forEach(process -> command.add(Long.toString(process.pid)));
        try {
            Process shell = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            // The command also fails if a process has exited since the check, which is harmless.
            if (shell.onExit().join().exitValue() != 0 && processes.stream().allMatch(OsProcess::isRunning)) {
                throw new ClusterException("Cannot send SIG%s to %s".formatted(signal, processes));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Unlike {@link ProcessHandle.Info#startInstant}, the boot ID and the start tick survive a step of the clock. */
    private static Optional<String> readLinuxStartId(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
            List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
            // In a container, nothing may reap an orphan. A zombie has closed its files once its other threads are
            // gone.
            boolean exited =
                    fields.get(STATE_INDEX).matches("[ZX]") && Integer.parseInt(fields.get(THREAD_COUNT_INDEX)) <= 1;
            return exited
                    ? Optional.empty()
                    : Optional.of(Files.readString(BOOT_ID_FILE).strip() + "/" + fields.get(START_TICKS_INDEX));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
