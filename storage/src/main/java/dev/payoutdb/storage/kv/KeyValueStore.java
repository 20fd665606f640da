package dev.payoutdb.storage.kv;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A sorted, thread-safe byte store without a write-ahead log. Keys compare as unsigned bytes. After a crash it holds a
 * prefix of the {@link #write} calls, which includes all before the last completed {@link #flush}. Failures throw, and
 * damage throws {@link DamagedStoreException}, so that an unreadable row is never taken for an absent one.
 */
public interface KeyValueStore extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    /** Returns the result of {@link #get} for each of {@code keys}, which all start with the same byte. It is fastest for a few dozen. */
    default List<byte @Nullable []> getAll(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(key)));
        return values;
    }

    /** Returns whether a cache probably has the row of {@code key}. It never blocks. */
    default boolean isCached(byte[] key) {
        return false;
    }

    /** Returns whether {@link #write} is faster if the keys that start with {@code prefix} come in ascending order. */
    default boolean needsSortedKeys(byte prefix) {
        return true;
    }

    /**
     * Applies {@code mutations} after it has taken the last of them. Snapshots and crashes see all or none, and only a concurrent
     * {@link #get} may see a part. Their keys are distinct. A lazy iterable keeps a large write off the heap.
     */
    void write(Iterable<Mutation> mutations);

    /** Asks the store to start no optional background work for {@code delay}, instead of for any earlier delay. It never blocks. */
    default void delayCompactions(Duration delay) {}

    /** Makes all earlier writes durable, blocking. */
    void flush();

    /** Returns up to {@code limit} rows of {@code [startKey, endKey)}, in order. */
    List<Row> scan(byte[] startKey, byte[] endKey, int limit);

    /** Returns the last {@code limit} rows of {@code [startKey, endKey)}, in descending order. No table of a {@link RowLayout} supports it. */
    List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit);

    Snapshot createSnapshot();

    /**
     * Applies {@code mutations} to the staged rows, a second set that no read sees. A crash keeps a prefix of these writes. No two calls
     * that concern staged rows may overlap.
     */
    void writeStaged(Iterable<Mutation> mutations);

    /** As {@link Snapshot#scan}, for the staged rows. */
    List<Row> scanStaged(byte[] startKey, int maxBytes);

    /** Also discards an unfinished copy of files. */
    void discardStaged();

    /** Returns the store's files. Only a node's store has to support this. */
    default StoreFiles getFiles() {
        throw new UnsupportedOperationException("This store cannot be copied as files");
    }

    /**
     * Replaces all rows with the staged ones, atomically and durably, blocking. Without staged rows it empties the store.
     * The caller has no open snapshot and no concurrent call.
     *
     * @param archive whether to keep the old files aside for an operator
     */
    void installStaged(boolean archive);

    /** Describes the first damage that was found since {@link #installStaged}, also before a restart. */
    Optional<String> findDamage();

    @Override
    void close();

    /** Puts {@code value}, or deletes {@code key} if it is null. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and copying would double the cost of a write.
    record Mutation(byte[] key, byte @Nullable [] value) {}

    @SuppressWarnings("ArrayRecordComponent") // As for Mutation.
    record Row(byte[] key, byte[] value) {}

    /** The rows at one instant. */
    interface Snapshot extends AutoCloseable {
        /** Returns rows from {@code startKey} in order, up to the one that reaches {@code maxBytes}. It stops before damage, and throws only if the first row is unreadable. */
        List<Row> scan(byte[] startKey, int maxBytes);

        @Override
        void close();
    }
}
