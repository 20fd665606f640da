package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.storage.disk.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * A {@link KeyValueStore} on RocksDB. A crash leaves a prefix of whole writes because a batch goes into one
 * memtable, and atomic flushes enter the manifest in order.
 */
public final class RocksKeyValueStore implements KeyValueStore {
    @FunctionalInterface
    private interface Operation<T extends @Nullable Object> {
        T run(RocksDB database) throws IOException, RocksDBException;
    }

    private final Path directory;
    private final RocksDirectories directories;
    private final RocksOptions options = new RocksOptions();
    /** Held exclusively to close the database, because a call on a closed native handle would crash the JVM. */
    private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

    private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private @Nullable RocksDB database;
    private volatile @Nullable RocksDB stagedDatabase;

    private RocksKeyValueStore(Path directory) {
        this.directory = directory;
        directories = new RocksDirectories(directory);
    }

    /** Opens the store in {@code directory}, or creates an empty one. One process at a time can open it. */
    public static RocksKeyValueStore open(Path directory) {
        try {
            Directories.createPrivateDirectory(directory);
            RocksLibrary.loadLibrary(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot prepare the key-value store in directory=" + directory, e);
        }
        RocksKeyValueStore store = new RocksKeyValueStore(directory);
        try {
            store.openDatabase();
            return store;
        } catch (IOException | RocksDBException e) {
            store.close();
            throw store.wrapFailure("open", e);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return this.<byte @Nullable []>runOperation("read", handle -> handle.get(key));
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        runOperation("write", handle -> {
            writeBatch(handle, mutations);
            return true;
        });
    }

    private void writeBatch(RocksDB handle, Iterable<Mutation> mutations) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (Mutation mutation : mutations) {
                byte[] value = mutation.value();
                if (value == null) {
                    batch.delete(mutation.key());
                } else {
                    batch.put(mutation.key(), value);
                }
            }
            handle.write(options.getWriteOptions(), batch);
        }
    }

    @Override
    public void flush() {
        runOperation("flush", handle -> {
            flushMemtables(handle);
            return true;
        });
    }

    private static void flushMemtables(RocksDB handle) throws RocksDBException {
        try (FlushOptions flushOptions = new FlushOptions()) {
            handle.flush(flushOptions.setWaitForFlush(true));
        }
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
            return List.of();
        }
        return runOperation("scan", handle -> {
            try (Slice upperBound = new Slice(endKey);
                    ReadOptions readOptions = new ReadOptions()) {
                return readRows(handle, readOptions.setIterateUpperBound(upperBound), startKey, limit, Long.MAX_VALUE);
            }
        });
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
            return List.of();
        }
        return runOperation("scan", handle -> {
            try (Slice lowerBound = new Slice(startKey);
                    Slice upperBound = new Slice(endKey);
                    ReadOptions readOptions = new ReadOptions();
                    RocksIterator iterator = handle.newIterator(
                            readOptions.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound))) {
                List<Row> rows = new ArrayList<>();
                for (iterator.seekToLast(); rows.size() < limit && iterator.isValid(); iterator.prev()) {
                    rows.add(new Row(iterator.key(), iterator.value()));
                }
                iterator.status();
                return rows;
            }
        });
    }

    @Override
    public Snapshot createSnapshot() {
        return runOperation("snapshot", handle -> {
            RocksSnapshot snapshot = new RocksSnapshot(handle.getSnapshot());
            openSnapshots.add(snapshot);
            return snapshot;
        });
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        runOperation("write", _ -> {
            RocksDB staged = stagedDatabase;
            if (staged == null) {
                staged = RocksDB.open(
                        options.getDatabaseOptions(), directories.createStaged().toString());
                stagedDatabase = staged;
            }
            writeBatch(staged, mutations);
            return true;
        });
    }

    @Override
    public void discardStaged() {
        runOperation("discard the staged rows of", _ -> {
            closeStagedDatabase();
            directories.deleteStaged();
            return true;
        });
    }

    @Override
    public void installStaged(boolean archive) {
        handleLock.writeLock().lock();
        try {
            runOperation("replace", _ -> {
                RocksDB staged = stagedDatabase;
                if (staged != null) {
                    flushMemtables(staged);
                }
                closeDatabases();
                directories.retireCurrent(archive);
                openDatabase();
                return true;
            });
        } finally {
            handleLock.writeLock().unlock();
        }
    }

    /** Waits for calls in progress, flushes, and releases the open snapshots. Later calls throw. */
    @Override
    public void close() {
        handleLock.writeLock().lock();
        try {
            closeDatabases();
        } catch (RocksDBException e) {
            throw wrapFailure("close", e);
        } finally {
            options.close();
            handleLock.writeLock().unlock();
        }
    }

    private void openDatabase() throws IOException, RocksDBException {
        database = RocksDB.open(
                options.getDatabaseOptions(), directories.prepareCurrent().toString());
    }

    private void closeDatabases() throws RocksDBException {
        RocksDB handle = database;
        if (handle != null) {
            List.copyOf(openSnapshots).forEach(RocksSnapshot::close);
            database = null;
            try {
                closeStagedDatabase();
            } finally {
                handle.closeE();
            }
        }
    }

    private void closeStagedDatabase() throws RocksDBException {
        RocksDB staged = stagedDatabase;
        if (staged != null) {
            stagedDatabase = null;
            staged.closeE();
        }
    }

    private <T extends @Nullable Object> T runOperation(String name, Operation<T> operation) {
        handleLock.readLock().lock();
        try {
            RocksDB handle = database;
            if (handle == null) {
                throw new IllegalStateException("The key-value store in directory=%s is closed".formatted(directory));
            }
            return operation.run(handle);
        } catch (IOException | RocksDBException e) {
            throw wrapFailure(name, e);
        } finally {
            handleLock.readLock().unlock();
        }
    }

    private static List<Row> readRows(
            RocksDB handle, ReadOptions readOptions, byte[] startKey, int maxRowCount, long maxBytes)
            throws RocksDBException {
        List<Row> rows = new ArrayList<>();
        try (RocksIterator iterator = handle.newIterator(readOptions)) {
            long totalBytes = 0;
            for (iterator.seek(startKey); rows.size() < maxRowCount && iterator.isValid(); iterator.next()) {
                Row row = new Row(iterator.key(), iterator.value());
                rows.add(row);
                totalBytes += row.key().length + row.value().length;
                if (totalBytes >= maxBytes) {
                    break;
                }
            }
            // An iterator also becomes invalid on a checksum mismatch, which must not look like the last row.
            iterator.status();
        }
        return rows;
    }

    private UncheckedIOException wrapFailure(String operationName, Exception cause) {
        return new UncheckedIOException(
                "Cannot %s the key-value store in directory=%s: %s"
                        .formatted(operationName, directory, cause.getMessage()),
                cause instanceof IOException ioException ? ioException : new IOException(cause));
    }

    private final class RocksSnapshot implements Snapshot {
        private final org.rocksdb.Snapshot snapshot;

        RocksSnapshot(org.rocksdb.Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public List<Row> scan(byte[] startKey, int maxBytes) {
            return runOperation("scan", handle -> {
                synchronized (this) {
                    checkState(openSnapshots.contains(this), "The snapshot is closed");
                    try (ReadOptions readOptions = new ReadOptions()) {
                        readOptions.setSnapshot(snapshot).setFillCache(false);
                        return readRows(handle, readOptions, startKey, Integer.MAX_VALUE, maxBytes);
                    }
                }
            });
        }

        @Override
        public void close() {
            handleLock.readLock().lock();
            try {
                synchronized (this) {
                    if (openSnapshots.remove(this)) {
                        requireNonNull(database).releaseSnapshot(snapshot);
                    }
                }
            } finally {
                handleLock.readLock().unlock();
            }
        }
    }
}
