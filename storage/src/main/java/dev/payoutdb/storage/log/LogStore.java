package dev.payoutdb.storage.log;

import java.util.List;
import java.util.function.Consumer;

/**
 * The logs of one or more shards, in one checksummed, segmented, group-committed journal. It is used on one event loop.
 * Every change is visible at once. After a crash, the store holds a prefix of the changes, which includes all that a
 * completed {@link #sync} covered.
 */
public interface LogStore extends AutoCloseable {
    /** Returns the log of {@code shard}, which is empty if the journal has nothing for it. */
    ShardLog getLog(int shard);

    /**
     * Runs {@code onDurable} on the loop once all earlier changes are fsynced. Callbacks run in call order, never inside
     * this call, and concurrent calls share an fsync. With no unsynced change, it does not touch the disk.
     */
    void sync(Runnable onDurable);

    /** Returns the size of the journal's segments. */
    long getSizeBytes();

    /** Returns the space of the journal's disk that stays free once the queued entries are written, with a system call. */
    long getUsableBytes();

    /** Returns the number of elements in the indexes of all logs. Each takes about 40 bytes of heap. */
    long getIndexEntryCount();

    /** The result of {@link #verifyNext}. After a complete pass, the next step begins a new one. */
    record VerificationStep(long byteCount, boolean passComplete) {}

    /**
     * Verifies about {@code maxBytes} of the files on another thread, marks the unreadable chunks as damaged, and runs
     * {@code onDone} on the loop unless the store is closed. The next call must wait for that.
     */
    void verifyNext(int maxBytes, Consumer<VerificationStep> onDone);

    /** Returns the names of the files in which damage was found that is not yet repaired. */
    List<String> getDamagedFiles();

    /** Returns how many damaged ranges were found since the store was opened. */
    long getDamageCount();

    /** Returns whether the open erased bytes after the last complete entry. A torn write and a damaged one look alike there. */
    boolean hasDiscardedLastWrite();

    /**
     * Accepts the present state of every log as exact, and overwrites the invalid bytes of the damaged files if every
     * damaged chunk has been replaced or removed.
     */
    void completeRepair();

    /** Fsyncs all changes, blocking, and closes the files. */
    @Override
    void close();
}
