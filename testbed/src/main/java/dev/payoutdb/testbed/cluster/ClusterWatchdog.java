package dev.payoutdb.testbed.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/**
 * Kills a cluster when the JVM that owns it exits. A shutdown hook handles Ctrl-C. For SIGKILL and crashes, a second
 * process reads a pipe from the owner, whose end it sees however the owner dies.
 */
public final class ClusterWatchdog {
    private final Process process;
    private final Thread shutdownHook;

    ClusterWatchdog(ClusterDirectory directory, ProcessSupervisor supervisor) throws IOException {
        process = new LaunchCommands(directory, directory.readSpec())
                .createWatchdogBuilder()
                .start();
        shutdownHook = new Thread(
                () -> {
                    supervisor.abort();
                    stopProcess();
                },
                "cluster-shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public static void main(String[] arguments) throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        new ProcessSupervisor(new ClusterDirectory(Path.of(arguments[0]))).abort();
    }

    /** Lets the cluster's processes outlive this JVM. */
    void cancel() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is exiting, so the hook has started.
            return;
        }
        stopProcess();
    }

    private void stopProcess() {
        process.destroyForcibly().onExit().join();
    }
}
