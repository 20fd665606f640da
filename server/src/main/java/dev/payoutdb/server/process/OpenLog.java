package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;

/** A journal and the locked directory that holds it. */
record OpenLog(FileDisk disk, LogStore store) implements AutoCloseable {
    static OpenLog open(DataDirectory directory, Environment environment) {
        FileDisk disk = new FileDisk(directory.getLogPath());
        try {
            long segmentBytes = environment.getSetting(Setting.LOG_SEGMENT_BYTES);
            boolean isWitness = environment
                            .getTopology()
                            .getProcess(environment.processName())
                            .kind()
                    == ProcessKind.WITNESS;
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

    @Override
    public void close() {
        try (disk) {
            store.close();
        }
    }
}
