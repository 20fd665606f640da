package dev.payoutdb.cli.cluster;

import dev.payoutdb.testbed.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the cluster commands. */
final class ClusterDirectoryOption {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's directory.")
    Path directory;

    LocalCluster attachCluster() {
        return LocalCluster.attach(directory);
    }
}
