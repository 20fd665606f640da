package dev.payoutdb.storage.log;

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

    /** Returns the number of chunks that all logs retain. Each takes up to 30 bytes of heap. */
    long getChunkCount();

    /** Fsyncs all changes, blocking, and closes the files. */
    @Override
    void close();
}
