package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link KeyValueStore} on RocksDB. A crash leaves a prefix of whole writes because a batch goes into one
 * memtable, and atomic flushes enter the manifest in order.
 */
public final class RocksKeyValueStore implements KeyValueStore {
    private static final Logger LOG = LoggerFactory.getLogger(RocksKeyValueStore.class);

    /** Lies among the database's files, so that their replacement removes it. */
    private static final String DAMAGE_MARKER_NAME = "DAMAGED";

    private static final int LAZY_BATCH_RESERVED_BYTES = 64 << 20;
    private static final int DIRECT_BUFFER_BYTES = 1 << 10;
    private static final Duration MANIFEST_CHANGE_DELAY = Duration.ofMillis(100);

    @FunctionalInterface
    interface Operation<T extends @Nullable Object> {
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
    private volatile @Nullable String damage;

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
            store.directories.deleteCheckpoints();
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
        // Reserved pages take no memory until they are used, where growing a large batch would copy it.
        try (WriteBatch batch = new WriteBatch(mutations instanceof Collection ? 0 : LAZY_BATCH_RESERVED_BYTES);
                Arena arena = Arena.ofConfined()) {
            // The JNI layer allocates and copies each array, and reads a direct buffer in place.
            ByteBuffer keyBuffer = arena.allocate(DIRECT_BUFFER_BYTES).asByteBuffer();
            ByteBuffer valueBuffer = arena.allocate(DIRECT_BUFFER_BYTES).asByteBuffer();
            for (Mutation mutation : mutations) {
                byte[] value = mutation.value();
                if (value == null) {
                    batch.delete(mutation.key());
                } else if (Math.max(mutation.key().length, value.length) <= DIRECT_BUFFER_BYTES) {
                    batch.put(
                            keyBuffer.clear().put(mutation.key()).flip(),
                            valueBuffer.clear().put(value).flip());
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
                return readRows(handle, readOptions.setIterateUpperBound(upperBound), startKey, limit);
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
        runOnStaged("write the staged rows of", staged -> {
            writeBatch(staged, mutations);
            return true;
        });
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        if (!directories.hasStaged()) {
            return List.of();
        }
        return runOnStaged("scan the staged rows of", staged -> {
            try (ReadOptions readOptions = new ReadOptions()) {
                return readPage(staged, readOptions, startKey, maxBytes);
            }
        });
    }

    private <T> T runOnStaged(String name, Operation<T> operation) {
        return runOnOtherFiles(name, _ -> {
            RocksDB staged = stagedDatabase;
            if (staged == null) {
                staged = RocksDB.open(
                        options.getDatabaseOptions(), directories.createStaged().toString());
                stagedDatabase = staged;
            }
            return operation.run(staged);
        });
    }

    /** Damage among staged or copied files does not count as the store's. */
    <T> T runOnOtherFiles(String name, Operation<T> operation) {
        return runOperation(name, handle -> {
            try {
                return operation.run(handle);
            } catch (RocksDBException e) {
                throw wrapFailure(name, e);
            }
        });
    }

    @Override
    public StoreFiles getFiles() {
        return new RocksStoreFiles(this, directories);
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.ofNullable(damage);
    }

    /**
     * Reads all files and verifies their checksums, blocking. {@link #findDamage} then has the result.
     *
     * @param onVerified receives the size of each file, and may block to limit the rate
     */
    public void verifyFiles(LongConsumer onVerified) {
        onVerified.accept(runOperation("verify", this::verifyManifest));
        for (LiveFileMetaData table : runOperation("verify", RocksDB::getLiveFilesMetaData)) {
            onVerified.accept(runOperation("verify", handle -> verifyTable(handle, table)));
        }
    }

    private long verifyManifest(RocksDB handle) throws IOException, RocksDBException {
        RocksDB.LiveFiles files = handle.getLiveFiles(false);
        Path manifest = findManifest(files);
        Optional<String> description = RocksFiles.findManifestDamage(manifest, files.manifestFileSize);
        if (description.isPresent()) {
            // RocksDB changes the file CURRENT shortly before it lists a new manifest.
            Uninterruptibles.sleepUninterruptibly(MANIFEST_CHANGE_DELAY);
            if (manifest.equals(findManifest(handle.getLiveFiles(false)))) {
                recordDamage(handle, description.get());
            }
        }
        return files.manifestFileSize;
    }

    private Path findManifest(RocksDB.LiveFiles files) {
        return directories.resolveFile(files.files.stream()
                .filter(name -> name.contains("MANIFEST-"))
                .findFirst()
                .orElseThrow());
    }

    private long verifyTable(RocksDB handle, LiveFileMetaData table) throws RocksDBException {
        Path file = directories.resolveFile(table.fileName());
        try {
            RocksFiles.verifyTable(file);
        } catch (RocksDBException e) {
            if (!RocksErrors.isDamage(e) && e.getStatus().getCode() == Status.Code.IOError) {
                throw e;
            }
            // A compaction may have deleted the table.
            if (handle.getLiveFilesMetaData().stream()
                    .anyMatch(live -> live.fileName().equals(table.fileName()))) {
                recordDamage(handle, "file=%s: %s".formatted(file, e.getMessage()));
            }
        }
        return table.size();
    }

    private synchronized void recordDamage(RocksDB handle, String description) {
        if (damage != null) {
            return;
        }
        damage = description;
        LOG.error("The key-value store in directory={} is damaged: {}", directory, description);
        try {
            DurableFiles.writePrivateFile(directories.resolveFile(DAMAGE_MARKER_NAME), description);
            // A compaction that read the damage would make RocksDB refuse all further writes.
            handle.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(true)
                    .build());
        } catch (IOException | RocksDBException e) {
            LOG.warn("Cannot mark the key-value store in directory={} as damaged", directory, e);
        }
    }

    @Override
    public void discardStaged() {
        runOperation("discard the staged rows of", _ -> {
            closeStagedDatabase();
            directories.deleteStaged();
            RocksDirectories.deleteIfExists(directories.getCopyPath());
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
                RocksDirectories.deleteIfExists(directories.getCopyPath());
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
        Path current = directories.prepareCurrent();
        try (Stream<Path> files = Files.list(current)) {
            // RocksDB would create an empty database, and delete the tables.
            if (!Files.exists(current.resolve(RocksFiles.CURRENT_FILE_NAME))
                    && files.anyMatch(file -> file.toString().endsWith(".sst"))) {
                throw new DamagedStoreException(
                        "directory=%s has tables, but no file CURRENT".formatted(current), null);
            }
        }
        Path marker = current.resolve(DAMAGE_MARKER_NAME);
        damage = Files.exists(marker) ? new String(Files.readAllBytes(marker), StandardCharsets.UTF_8) : null;
        database = RocksDB.open(
                options.getDatabaseOptions().setDisableAutoCompactions(damage != null), current.toString());
        options.getDatabaseOptions().setDisableAutoCompactions(false);
    }

    private void closeDatabases() throws RocksDBException {
        RocksDB handle = database;
        if (handle != null) {
            List.copyOf(openSnapshots).forEach(RocksSnapshot::close);
            database = null;
            try {
                closeStagedDatabase();
            } finally {
                if (damage == null) {
                    handle.closeE();
                } else {
                    // RocksDB repeats a background error here, which must not prevent the replacement.
                    handle.close();
                }
            }
        }
    }

    void closeStagedDatabase() throws RocksDBException {
        RocksDB staged = stagedDatabase;
        if (staged != null) {
            stagedDatabase = null;
            staged.closeE();
        }
    }

    <T extends @Nullable Object> T runOperation(String name, Operation<T> operation) {
        handleLock.readLock().lock();
        try {
            RocksDB handle = database;
            if (handle == null) {
                throw new IllegalStateException("The key-value store in directory=%s is closed".formatted(directory));
            }
            return operation.run(handle);
        } catch (IOException | RocksDBException e) {
            RuntimeException failure = wrapFailure(name, e);
            if (failure instanceof DamagedStoreException && database != null) {
                recordDamage(database, String.valueOf(e.getMessage()));
            }
            throw failure;
        } finally {
            handleLock.readLock().unlock();
        }
    }

    private static List<Row> readRows(RocksDB handle, ReadOptions readOptions, byte[] startKey, int limit)
            throws RocksDBException {
        List<Row> rows = new ArrayList<>();
        try (RocksIterator iterator = handle.newIterator(readOptions)) {
            for (iterator.seek(startKey); rows.size() < limit && iterator.isValid(); iterator.next()) {
                rows.add(new Row(iterator.key(), iterator.value()));
            }
            // An iterator also becomes invalid on a checksum mismatch, which must not look like the last row.
            iterator.status();
        }
        return rows;
    }

    private static List<Row> readPage(RocksDB handle, ReadOptions readOptions, byte[] startKey, int maxBytes)
            throws RocksDBException {
        List<Row> rows = new ArrayList<>();
        try (RocksIterator iterator = handle.newIterator(readOptions.setFillCache(false))) {
            long totalBytes = 0;
            for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
                Row row = new Row(iterator.key(), iterator.value());
                rows.add(row);
                totalBytes += row.key().length + row.value().length;
                if (totalBytes >= maxBytes) {
                    break;
                }
            }
            if (rows.isEmpty()) {
                iterator.status();
            }
        }
        return rows;
    }

    private RuntimeException wrapFailure(String operationName, Exception cause) {
        String message = "Cannot %s the key-value store in directory=%s: %s"
                .formatted(operationName, directory, cause.getMessage());
        return switch (cause) {
            case RocksDBException error
            when RocksErrors.isNewerFormat(error) ->
                new UnsupportedFormatException(
                        message
                                + ". Run the release that wrote it. If none is newer, the file is damaged: move the directory away.");
            case RocksDBException error when RocksErrors.isDamage(error) -> new DamagedStoreException(message, error);
            case IOException error -> new UncheckedIOException(message, error);
            default -> new UncheckedIOException(message, new IOException(cause));
        };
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
                        return readPage(handle, readOptions.setSnapshot(snapshot), startKey, maxBytes);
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
