package dev.payoutdb.testbed.cluster;

import java.nio.file.Path;

final class ClusterDirectory {
    ClusterDirectory(Path root) {}

    ClusterFile readClusterFile() {
        throw new UnsupportedOperationException();
    }
}
