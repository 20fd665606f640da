package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.BackupId;
import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.node.state.StateBackup;
import dev.payoutdb.server.node.state.StateStores;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;

/** Fills the data directory of a node or a coordinator from a backup. */
public final class Restorer {
    private Restorer() {}

    /** Returns whether {@code dataDirectory} is absent, or holds nothing that a restore would overwrite. */
    public static boolean isEmpty(Path dataDirectory) throws IOException {
        return DataDirectory.isEmpty(dataDirectory);
    }

    /** Writes the {@link StateBackup} in {@code rows} into the empty {@code dataDirectory} of the node {@code name}. */
    public static void restoreNode(
            TopologyFile topology, String name, Path dataDirectory, BackupId backup, InputStream rows)
            throws IOException {
        try (DataDirectory directory = DataDirectory.create(dataDirectory, topology, topology.getProcess(name));
                KeyValueStore store = StateStores.openStore(directory.getStatePath(), topology.toTopology())) {
            StateBackup.restoreRows(rows, backup, store);
        }
    }

    /** Gives the formatted {@code dataDirectory} of the coordinator {@code name} the revocations of a backup. */
    public static void restoreRevocations(
            TopologyFile topology, String name, Path dataDirectory, List<String> revokedTokenHashes) {
        try (DataDirectory directory = DataDirectory.open(dataDirectory, topology, topology.getProcess(name))) {
            new RecordFile(directory)
                    .writeRecords(ClusterRecords.newBuilder()
                            .addAllRevokedTokenHashes(new TreeSet<>(revokedTokenHashes))
                            .build());
        }
    }
}
