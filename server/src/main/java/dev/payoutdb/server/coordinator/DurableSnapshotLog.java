package dev.payoutdb.server.coordinator;

import dev.payoutdb.storage.disk.Directories;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's storage, with every snapshot fsynced. ZooKeeper itself syncs only the snapshots that a leader sends, so a
 * power loss can leave a transaction log without a valid snapshot, from which it refuses to start.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    DurableSnapshotLog(File logDirectory, File snapshotDirectory) throws IOException {
        super(logDirectory, snapshotDirectory);
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncRequested)
            throws IOException {
        File snapshotFile = super.save(dataTree, sessionTimeouts, /* syncSnap= */ true);
        Directories.syncDirectory(getSnapDir().toPath());
        return snapshotFile;
    }
}
