package dev.payoutdb.cli.deployment;

import dev.payoutdb.server.process.DataDirectoryInitializer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Formats one data directory of a new cluster. */
@Command(
        name = "format",
        description = {
            "Prepare a witness's or coordinator's data directory for a new cluster.",
            "Never format the replacement for a lost disk: it would assert that the cluster has committed nothing."
                    + " Start the process on an empty directory instead, and it catches up."
        })
public final class FormatCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TopologyOption topology;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The process's name in the topology.")
    private String name;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "An empty or absent directory.")
    private Path dataDirectory;

    @Override
    public void run() {
        DataDirectoryInitializer.format(topology.getPath(), name, dataDirectory);
        spec.commandLine()
                .getOut()
                .printf("Formatted %s for %s.%n", dataDirectory, name)
                .flush();
    }
}
