package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;

/** A journal and the locked directory that holds it. */
record OpenLog(FileDisk disk, LogStore store) implements AutoCloseable {
    private static final long FILE_CHECK_INTERVAL_MS = 500;

    static OpenLog open(DataDirectory directory, Environment environment) {
        FileDisk disk = new FileDisk(directory.getLogPath());
        try {
            long segmentBytes = environment.getSetting(Setting.LOG_SEGMENT_BYTES);
            boolean isWitness = environment
                            .getTopology()
                            .getProcess(environment.processName())
                            .kind()
                    == ProcessKind.WITNESS;
            scheduleFileCheck(disk, environment.loop());
            return new OpenLog(
                    disk,
                    isWitness
                            ? JournalLogStore.openSparse(disk, environment.loop(), segmentBytes)
                            : JournalLogStore.open(disk, environment.loop(), segmentBytes));
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    /** A deleted segment stops the process, whose next start then finds the loss and repairs it. */
    private static void scheduleFileCheck(FileDisk disk, EventLoop loop) {
        loop.schedule(
                FILE_CHECK_INTERVAL_MS,
                () -> loop.executeBlocking(disk::verifyOpenFiles, () -> scheduleFileCheck(disk, loop)));
    }

    @Override
    public void close() {
        try (disk) {
            store.close();
        }
    }
}
