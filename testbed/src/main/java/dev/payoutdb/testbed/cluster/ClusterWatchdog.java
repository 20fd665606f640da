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

    ClusterWatchdog(ClusterDirectory directory, ProcessSupervisor supervisor, boolean temporary) throws IOException {
        process = new LaunchCommands(directory, directory.readSpec())
                .createWatchdogBuilder(temporary)
                .start();
        shutdownHook = new Thread(
                () -> {
                    abortCluster(directory, supervisor, temporary);
                    stopProcess();
                },
                "cluster-shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** The arguments are the cluster's directory, and whether to delete it. */
    public static void main(String[] arguments) throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
        abortCluster(directory, new ProcessSupervisor(directory), Boolean.parseBoolean(arguments[1]));
    }

    private static void abortCluster(ClusterDirectory directory, ProcessSupervisor supervisor, boolean temporary) {
        supervisor.abort();
        if (temporary) {
            directory.delete();
        }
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
