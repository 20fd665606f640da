package dev.payoutdb.cli.deployment;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names the topology file. */
final class TopologyOption {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The cluster's topology file.")
    private Path path;

    Path getPath() {
        return path;
    }
}
