package dev.payoutdb.server.coordinator.zookeeper;

import dev.payoutdb.storage.disk.Directories;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's storage, with the fsyncs that it omits. It syncs only the snapshots that a leader sends, so a power loss
 * can leave a transaction log without a valid snapshot, from which it refuses to start. It also never syncs the
 * directory, so a power loss can remove a new transaction log whose transactions it has acknowledged.
 */
final class DurableTxnSnapLog extends FileTxnSnapLog {
    /** The transaction log that takes appends, or null if the next append creates one. */
    private volatile @Nullable Path openLogFile;

    DurableTxnSnapLog(File logDirectory, File snapshotDirectory) throws IOException {
        super(logDirectory, snapshotDirectory);
    }

    /** Returns the open transaction log if it was deleted. Its fsyncs then reach no file that a restart would find. */
    Optional<Path> findDeletedLog() {
        // A truncation may delete the file after it was read from openLogFile.
        return Optional.ofNullable(openLogFile).filter(file -> Files.notExists(file) && file.equals(openLogFile));
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncRequested)
            throws IOException {
        File snapshotFile = super.save(dataTree, sessionTimeouts, /* syncSnap= */ true);
        Directories.syncDirectory(getSnapDir().toPath());
        return snapshotFile;
    }

    @Override
    public boolean append(Request request) throws IOException {
        boolean appended = super.append(request);
        if (appended && openLogFile == null) {
            openLogFile = getDataLogDir()
                    .toPath()
                    .resolve(Util.makeLogName(request.getHdr().getZxid()));
            Directories.syncDirectory(getDataLogDir().toPath());
        }
        return appended;
    }

    @Override
    public void rollLog() throws IOException {
        super.rollLog();
        openLogFile = null;
    }

    @Override
    public boolean truncateLog(long zxid) {
        openLogFile = null;
        return super.truncateLog(zxid);
    }
}
